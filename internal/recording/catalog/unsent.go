package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// Unsent is what the webhook is owed of a room, as far as one entry of a pack knows. It is posted if the ledger is lost.
type Unsent struct {
	// Room describes the room, with its metadata, as of the version Described.
	Room      json.RawMessage `json:"room"`
	Described uint64          `json:"described"`
	// Next is the version of the first event that the webhook has not accepted, or 0 if it has not accepted the opening.
	Next uint64 `json:"next"`
	// Events are some of those from Next on.
	Events []room.Event `json:"events,omitempty"`
}

// MergeUnsent returns what some entries of one room say together, in whatever order they come.
func MergeUnsent(entries []Unsent) (all Unsent) {
	for _, u := range entries {
		if all.Room == nil || u.Described > all.Described {
			all.Room, all.Described = u.Room, u.Described
		}
		all.Next, all.Events = max(all.Next, u.Next), append(all.Events, u.Events...)
	}
	all.Events = slices.DeleteFunc(all.Events, func(e room.Event) bool { return e.Version < all.Next })
	slices.SortFunc(all.Events, func(a, b room.Event) int { return cmp.Compare(a.Version, b.Version) })
	all.Events = slices.CompactFunc(all.Events, func(a, b room.Event) bool { return a.Version == b.Version })
	return all
}

// Entry returns u as a pack keeps it.
func (u Unsent) Entry(id room.ID) (pack.Label, []byte) {
	text, _ := json.Marshal(u) // It has no type that can fail.
	return pack.Label{Room: id, Kind: pack.Unsent}, text
}

// RegisterUnsent saves what the webhook is owed of a room.
func (r *Registrar) RegisterUnsent(ctx context.Context, id room.ID, u Unsent) error {
	label, text := u.Entry(id)
	return r.add(ctx, label, text)
}
