package ledger

import (
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

// A room that was refused has only a key under refusalsPrefix, which keeps another try
// from opening it when its owner has given up.
const refusalsPrefix = "refusals/"

func refusalKey(id room.ID) string { return refusalsPrefix + string(id) }

// A key under plansPrefix holds the cells that an opening asks, in order. It is forgotten like a refusal.
const plansPrefix = refusalsPrefix + "plans/"

// A key under pointersOf names another cell that may have an opening's room. It is kept for good.
func pointersOf(opening string) string { return "pointers/" + opening + "/" }

// PutPointer records that a cell may have an opening's room.
func PutPointer(ctx context.Context, kv KV, opening, cell string) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{Put(pointersOf(opening)+cell, nil)}}); err != nil {
		return fmt.Errorf("record the cell of an opening: %w", err)
	}
	return nil
}

// Plan returns the cells that every try of one opening must ask, and those that [PutPointer] has recorded for it.
// If there is no plan yet and one is proposed, it records that. It may be called again after an error.
func Plan(ctx context.Context, kv KV, opening string, propose []string, now clock.Time) (cells, pointers []string, _ error) {
	type plan struct {
		At    clock.Time `json:"at"` // as in a Refusal
		Cells []string   `json:"cells"`
	}
	key, prefix := plansPrefix+opening, pointersOf(opening)
	reads := []Op{GetRange(prefix, PrefixEnd(prefix), 0), Get(key)}
	t := Txn{Then: reads}
	if len(propose) > 0 {
		t = Txn{If: []Compare{Absent(key)}, Then: append([]Op{PutJSON(key, plan{now, propose})}, reads...), Else: reads}
	}
	res, err := kv.Do(ctx, t)
	if err != nil {
		return nil, nil, fmt.Errorf("record the plan of an opening: %w", err)
	}
	results := res.Ops[len(res.Ops)-len(reads):]
	for _, e := range results[0].Entries {
		pointers = append(pointers, e.Key[len(prefix):])
	}
	p, err := Decode[plan](results[1].Entry())
	return p.Cells, pointers, err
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
			old = append(old, Txn{If: []Compare{Unchanged(e.Key, e.Rev)}, Then: []Op{Delete(e.Key)}})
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
