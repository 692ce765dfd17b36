package federation

import (
	"context"
	"math/rand/v2"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// candidates returns the IDs of the cells to ask for a new room, best first.
func candidates(members []Member, ask api.NewRoom) []string {
	return choose(members, ask, rand.New(rand.NewPCG(rand.Uint64(), 0)))
}

// NewRoomID gets an id from the best cell for a room that answers the request.
func (f *Federation) NewRoomID(ctx context.Context, ask api.NewRoom, request Request) (api.RoomID, error) {
	v, failure := f.view.Load(), errNoCell
	cells := candidates(v.members(), ask)
	for i, cell := range cells {
		id, err := Ask[api.RoomID](ctx, f, v.peer(cell).Cell, request)
		if api.CodeOf(err) == api.Unavailable {
			failure = err
			continue
		}
		for _, other := range cells[i+1:] {
			id.Alternatives = append(id.Alternatives, v.peer(other).Name)
		}
		return id, err
	}
	return api.RoomID{}, failure
}

// SuggestAnother returns the refusal in a cell's answer to an opening, or nil.
// If that leaves the outcome open, and the cell takes no rooms at present, it names one that does.
func (f *Federation) SuggestAnother(asked ledger.Cell, ask api.NewRoom, answer error) *api.Error {
	v, refusal := f.view.Load(), api.AsRefusal(answer)
	if p := v.peer(asked.ID); api.CodeOf(answer) == api.Unavailable && p != nil && !p.takesRooms() {
		refusal.Instead = v.bestBut(asked.ID, ask)
	}
	return refusal
}

// bestBut returns the name of the best cell for a room, leaving one out, or "".
func (v *view) bestBut(id string, ask api.NewRoom) string {
	others := candidates(slices.DeleteFunc(v.members(), func(m Member) bool { return m.ID == id }), ask)
	if len(others) == 0 {
		return ""
	}
	return v.peer(others[0]).Name
}
