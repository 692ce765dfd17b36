package ledger

import (
	"context"
	"fmt"
	"maps"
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
// and leaves an empty head under the name of its mark, which moves to the catalog as a deleted room's does.
const plansPrefix = refusalsPrefix + "plans/"

// A Plan lists the cells that every try of one opening asks, in order.
type Plan struct {
	Cells []string `json:"cells,omitempty"`
	// Age is the time since the plan was first recorded, in any cell.
	Age time.Duration `json:"age,omitempty"`
	// Copied says that another cell has handed the plan over to this one.
	Copied bool `json:"copied,omitempty"`
	// Rev is that of the plan's key in the ledger that it was read from.
	Rev int64 `json:"-"`
}

type storedPlan struct {
	At     clock.Time `json:"at"` // as in a Refusal
	Cells  []string   `json:"cells"`
	Copied bool       `json:"copied,omitempty"`
}

func (p storedPlan) at(now clock.Time, rev int64) Plan {
	return Plan{p.Cells, now.Sub(p.At), p.Copied, rev}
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

// MarkName returns the name of an opening's mark, which says that the service's first so many removals took no cell of its plan.
func MarkName(opening room.ID, removals uint64) room.ID {
	if removals == 0 {
		return opening
	}
	return room.ID(fmt.Sprint(opening, "-", removals))
}

// Outlasted returns the removals that the mark of a plan counts. A cell that has left may know of some that its service does not.
func (d Directory) Outlasted(plan []string) uint64 {
	if d.LacksAny(plan) || !d.IsMember(d.Self) {
		return 0
	}
	return d.Removals()
}

// LacksAny reports whether any of a plan's cells has left the service.
func (d Directory) LacksAny(plan []string) bool {
	return slices.ContainsFunc(plan, func(id string) bool { _, listed := d.ByID(id); return listed && !d.IsMember(id) })
}

// RecordPlan returns the plan of an opening, or zero. If there is none yet and the proposal
// has cells, it records that. It may be called again after an error.
func RecordPlan(ctx context.Context, kv KV, opening room.ID, proposal Plan, now clock.Time) (Plan, error) {
	key := plansPrefix + string(opening)
	t := Txn{Then: []Op{Get(key)}}
	if len(proposal.Cells) > 0 {
		t = Txn{If: []Compare{Absent(key)}, Then: []Op{PutJSON(key, storedPlan{At: now.Add(-proposal.Age), Cells: proposal.Cells}), Get(key)}, Else: t.Then}
	}
	res, err := kv.Do(ctx, t)
	if err != nil {
		return Plan{}, fmt.Errorf("record the plan of an opening: %w", err)
	}
	e := res.Ops[len(res.Ops)-1].Entry()
	p, err := Decode[storedPlan](e)
	if p.Cells == nil {
		return Plan{}, err
	}
	return p.at(now, e.Rev), err
}

// HasPlans reports whether the ledger holds the plan of any opening.
func HasPlans(ctx context.Context, kv KV) (bool, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(plansPrefix, PrefixEnd(plansPrefix), 1)}})
	if err != nil {
		return false, fmt.Errorf("look for the plans of openings: %w", err)
	}
	return len(res.Ops[0].Entries) > 0, nil
}

// EarlierPlans returns the plans that were recorded before the directory's last change.
func EarlierPlans(ctx context.Context, kv KV, now func() clock.Time) (map[room.ID]Plan, error) {
	directory, err := read(ctx, kv, directoryKey)
	if err != nil {
		return nil, err
	}
	plans := map[room.ID]Plan{}
	err = scan(ctx, kv, plansPrefix, func(e Entry) error {
		p, err := Decode[storedPlan](e)
		if e.Rev < directory.Rev || p.Copied { // A copy may have rewritten an earlier plan.
			plans[room.ID(strings.TrimPrefix(e.Key, plansPrefix))] = p.at(now(), e.Rev)
		}
		return err
	})
	return plans, err
}

// CopyPlans records another cell's plans, whose ages are as of asked or later. Of two equal plans the older
// stays. It returns the openings that have a different plan here, which stays too.
func CopyPlans(ctx context.Context, kv KV, plans map[room.ID]Plan, asked clock.Time) (rivals []room.ID, _ error) {
	for left := slices.Sorted(maps.Keys(plans)); len(left) > 0; {
		batch := left[:min(len(left), RoomsPerTxn)]
		left = left[len(batch):]
		var reads Txn
		for _, opening := range batch {
			reads.Then = append(reads.Then, Get(plansPrefix+string(opening)))
		}
		res, err := kv.Do(ctx, reads)
		if err != nil {
			return nil, fmt.Errorf("read the plans of openings: %w", err)
		}
		var writes []Txn
		var written []room.ID
		for i, opening := range batch {
			key, e, theirs := plansPrefix+string(opening), res.Ops[i].Entry(), plans[opening]
			ours, err := Decode[storedPlan](e)
			if err != nil {
				return nil, err
			}
			next := storedPlan{asked.Add(-theirs.Age), theirs.Cells, true}
			if ours.Cells != nil {
				next.At = min(next.At, ours.At)
			}
			if ours.Cells != nil && !slices.Equal(ours.Cells, theirs.Cells) {
				rivals = append(rivals, opening)
				continue
			}
			writes, written = append(writes, Txn{If: []Compare{Unchanged(key, e.Rev)}, Then: []Op{PutJSON(key, next)}}), append(written, opening)
		}
		done, _, err := DoEach(ctx, kv, writes)
		if err != nil {
			return nil, fmt.Errorf("copy the plans of openings: %w", err)
		}
		for i, ok := range done {
			if !ok {
				left = append(left, written[i])
			}
		}
	}
	return rivals, nil
}

// UsedIDs returns the ids of all the heads.
func UsedIDs(ctx context.Context, kv KV) (ids []room.ID, _ error) {
	err := scan(ctx, kv, HeadsPrefix, func(e Entry) error {
		ids = append(ids, room.ID(strings.TrimPrefix(e.Key, HeadsPrefix)))
		return nil
	})
	return ids, err
}

// A Refusal is the answer to an opening that was refused.
type Refusal struct {
	Answer
	At clock.Time `json:"at"`
}

// ForgetRefusals forgets the openings whose refusal or plan is old.
func ForgetRefusals(ctx context.Context, kv KV, now clock.Time) error {
	d, err := ReadDirectory(ctx, kv)
	if err != nil {
		return fmt.Errorf("forget old refusals: %w", err)
	}
	var old []Txn
	err = scan(ctx, kv, refusalsPrefix, func(e Entry) error {
		refusal, err := Decode[storedPlan](e)
		if err == nil && now.Sub(refusal.At) > room.AnswerLife {
			t := Txn{If: []Compare{Unchanged(e.Key, e.Rev)}, Then: []Op{Delete(e.Key)}}
			if opening, isPlan := strings.CutPrefix(e.Key, plansPrefix); isPlan {
				t.Then = append(t.Then, Put(HeadKey(MarkName(room.ID(opening), d.Outlasted(refusal.Cells))), nil))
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
