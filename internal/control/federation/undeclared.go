package federation

import (
	"context"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A cell that had rooms while it was alone may be restored from a backup of that time. Only --peer then tells it that
// it is in a service. Without the flag it takes every idempotency key for its own, so no key may have a room in another cell.

// withServedAlone returns d, which has just met its first other cell, with whether this one has had rooms.
func (f *Federation) withServedAlone(ctx context.Context, d ledger.Directory) (ledger.Directory, error) {
	own := d.Own()
	had, err := ledger.HasRooms(ctx, f.config.Ledger)
	if had {
		own.ServedAlone, own.Version = true, own.Version+1
	}
	return d.With(own), err
}

func (v *view) names(ids []string) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = v.peer(id).Name
	}
	return strings.Join(names, ", ")
}

// undeclared returns the IDs of the members that had rooms while alone, and have a control node with no --peer in another cell.
func (v *view) undeclared() (ids []string) {
	for _, p := range v.peers {
		if p.ServedAlone && slices.ContainsFunc(p.Control, func(e ledger.Endpoint) bool { return e.NoPeer }) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// mayTakeKeys returns the members in which an idempotency key may open a room.
func (v *view) mayTakeKeys() []Member {
	undeclared := v.undeclared()
	return slices.DeleteFunc(v.members(), func(m Member) bool { return len(undeclared) > 0 && !slices.Equal(undeclared, []string{m.ID}) })
}

const declareAdvice = "restart its control nodes, one at a time, with a --peer in another cell"

// explainFull replaces the refusal of a key that has found no space, if a cell that may not take keys has some.
func (f *Federation) explainFull(o Opening, err error) error {
	v := f.view.Load()
	undeclared := v.undeclared()
	if len(undeclared) == 0 || api.CodeOf(err) != api.AtCapacity {
		return err
	}
	others := slices.DeleteFunc(v.members(), func(m Member) bool { return m.left() == 0 || slices.Equal(undeclared, []string{m.ID}) })
	spacious := candidates(others, o.Ask)
	if len(spacious) == 0 {
		return err
	}
	refusal := api.Refusal(api.Unavailable, "an idempotency key opens no room outside cell %s, which has served alone and has no --peer; "+
		"%s, or name a cell with ?cell=", v.names(undeclared), declareAdvice)
	refusal.Instead = v.names(spacious[:1])
	return refusal
}
