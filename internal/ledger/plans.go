package ledger

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A key under plansPrefix holds a [Plan], in the service's home. It is forgotten like a refusal, and leaves
// an empty head under the name of its tombstone, which moves to the catalog as a deleted room's does.
const plansPrefix = refusalsPrefix + "plans/"

// A Plan lists the cells that every try of one idempotency key asks, in order. The key fixes its room's id in each.
type Plan struct {
	At    clock.Time `json:"at"` // as in a Refusal
	Cells []string   `json:"cells"`
	Epoch KeyEpoch   `json:"epoch,omitempty"`
}

// Removals counts the times that a cell has been removed from the service.
func (d Directory) Removals() (n uint64) {
	for _, c := range d.Cells {
		if n += c.Term; c.State == CellRemoved {
			n++
		}
	}
	return n
}

// PlanTombstoneName returns the name of an opening's tombstone, which says that the service's first so many removals
// took no cell of its plan.
func PlanTombstoneName(opening room.ID, removals uint64) room.ID {
	if removals == 0 {
		return opening
	}
	return room.ID(fmt.Sprint(opening, "-", removals))
}

// LacksAny reports whether any of a plan's cells has left the service.
func (d Directory) LacksAny(p Plan) bool {
	return slices.ContainsFunc(p.Cells, func(id string) bool { _, listed := d.ByID(id); return listed && !d.IsMember(id) })
}

// putTombstone writes the tombstone of a plan. A cell that has left may know of removals that its service does not,
// so its tombstones count none.
func (d Directory) putTombstone(opening room.ID, p Plan) Op {
	if d.LacksAny(p) || !d.IsMember(d.Self) {
		return Put(HeadKey(opening), nil)
	}
	return Put(HeadKey(PlanTombstoneName(opening, d.Removals())), nil)
}

// ReadPlan returns the plan of an opening, or zero.
func ReadPlan(ctx context.Context, kv KV, opening room.ID) (Plan, error) {
	e, err := read(ctx, kv, plansPrefix+string(opening))
	if err != nil {
		return Plan{}, err
	}
	return Decode[Plan](e)
}

// RecordPlan returns the plan of an opening, and whether that is the proposal. It records the proposal if there is none, or only one that
// is due to be forgotten. The plan is zero if the ledger has left the proposal's epoch. It may be called again after an error.
func RecordPlan(ctx context.Context, kv KV, d Directory, opening room.ID, proposal Plan) (_ Plan, recorded bool, _ error) {
	key := plansPrefix + string(opening)
	t := Txn{If: []Compare{Absent(key), proposal.Epoch.holds()}, Then: []Op{PutJSON(key, proposal)}, Else: []Op{Get(key), Get(keyEpochKey)}}
	for {
		res, err := kv.Do(ctx, t)
		switch {
		case err != nil:
			return Plan{}, false, fmt.Errorf("record the plan of an opening: %w", err)
		case res.OK:
			return proposal, true, nil
		case keyEpochIn(res.Ops[1].Entry()) != proposal.Epoch:
			return Plan{}, false, nil
		}
		held, err := Decode[Plan](res.Ops[0].Entry())
		if err != nil || proposal.At.Sub(held.At) <= room.AnswerLife {
			return held, false, err
		}
		t.If[0], t.Then = Unchanged(key, res.Ops[0].Entry().Rev), []Op{t.Then[0], d.putTombstone(opening, held)}
	}
}

// OrphanedPlans returns the openings whose plans have a cell that has left the service.
func OrphanedPlans(ctx context.Context, kv KV, d Directory) (openings []room.ID, _ error) {
	err := scan(ctx, kv, plansPrefix, func(e Entry) error {
		p, err := Decode[Plan](e)
		if d.LacksAny(p) {
			openings = append(openings, room.ID(strings.TrimPrefix(e.Key, plansPrefix)))
		}
		return err
	})
	return openings, err
}
