package ledger

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

// A room that was refused has only a key under refusalsPrefix, which keeps another try
// from opening it when its owner has given up.
const refusalsPrefix = "refusals/"

func refusalKey(id room.ID) string { return refusalsPrefix + string(id) }

// A key under plansPrefix holds the cells that an opening asks, in order. It is forgotten like a refusal,
// and leaves an empty head under the opening's name, which moves to the catalog as a deleted room's does.
const plansPrefix = refusalsPrefix + "plans/"

// A Plan lists the cells that every try of one opening asks, in order.
type Plan struct {
	Cells []string `json:"cells,omitempty"`
	// Age is the time since the plan was first recorded, in any cell.
	Age time.Duration `json:"age,omitempty"`
}

// RecordPlan returns the plan of an opening, or zero. If there is none yet and the proposal
// has cells, it records that. It may be called again after an error.
func RecordPlan(ctx context.Context, kv KV, opening room.ID, proposal Plan, now clock.Time) (Plan, error) {
	type stored struct {
		At    clock.Time `json:"at"` // as in a Refusal
		Cells []string   `json:"cells"`
	}
	key := plansPrefix + string(opening)
	t := Txn{Then: []Op{Get(key)}}
	if len(proposal.Cells) > 0 {
		t = Txn{If: []Compare{Absent(key)}, Then: []Op{PutJSON(key, stored{now.Add(-proposal.Age), proposal.Cells}), Get(key)}, Else: t.Then}
	}
	res, err := kv.Do(ctx, t)
	if err != nil {
		return Plan{}, fmt.Errorf("record the plan of an opening: %w", err)
	}
	p, err := Decode[stored](res.Ops[len(res.Ops)-1].Entry())
	if p.Cells == nil {
		return Plan{}, err
	}
	return Plan{p.Cells, now.Sub(p.At)}, err
}

// HasPlans reports whether the ledger holds the plan of any opening.
func HasPlans(ctx context.Context, kv KV) (bool, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(plansPrefix, PrefixEnd(plansPrefix), 1)}})
	if err != nil {
		return false, fmt.Errorf("look for the plans of openings: %w", err)
	}
	return len(res.Ops[0].Entries) > 0, nil
}

// UsedIDs returns the names of the openings that were planned before the directory's last change, and then the ids of all the heads.
func UsedIDs(ctx context.Context, kv KV) (ids []room.ID, _ error) {
	directory, err := read(ctx, kv, directoryKey)
	for _, prefix := range []string{plansPrefix, HeadsPrefix} {
		if err != nil {
			break
		}
		err = scan(ctx, kv, prefix, func(e Entry) error {
			if prefix == HeadsPrefix || e.Rev < directory.Rev {
				ids = append(ids, room.ID(strings.TrimPrefix(e.Key, prefix)))
			}
			return nil
		})
	}
	return ids, err
}

// A Refusal is the answer to an opening that was refused.
type Refusal struct {
	Answer
	At clock.Time `json:"at"`
}

// ForgetRefusals forgets the openings whose refusal or plan is old.
func ForgetRefusals(ctx context.Context, kv KV, now clock.Time) error {
	var old []Txn
	err := scan(ctx, kv, refusalsPrefix, func(e Entry) error {
		refusal, err := Decode[Refusal](e)
		if err == nil && now.Sub(refusal.At) > room.AnswerLife {
			t := Txn{If: []Compare{Unchanged(e.Key, e.Rev)}, Then: []Op{Delete(e.Key)}}
			if opening, isPlan := strings.CutPrefix(e.Key, plansPrefix); isPlan {
				t.Then = append(t.Then, Put(HeadKey(room.ID(opening)), nil))
			}
			old = append(old, t)
		}
		return err
	})
	for batch := range slices.Chunk(old, RoomsPerTxn) {
		if err == nil {
			_, _, err = DoEach(ctx, kv, batch)
		}
	}
	if err != nil {
		return fmt.Errorf("forget old refusals: %w", err)
	}
	return nil
}
