package ledger

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room that was refused has only a key under refusalsPrefix, which keeps another try
// from opening it when its owner has given up. A retired room has one for the rest of its answers' minute.
const refusalsPrefix = "refusals/"

func refusalKey(id room.ID) string { return refusalsPrefix + string(id) }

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
	// Opened is set instead of the Answer if the room was opened, ended At, and has been retired.
	Opened *Opened `json:"opened,omitempty"`
}

// Opened is what a repeated opening is answered from.
type Opened struct {
	Placement room.Placement `json:"placement"`
	Digest    uint64         `json:"digest,omitempty"` // See [room.Identities.Opening].
	// Rehearsal says that the room never went live.
	Rehearsal bool `json:"rehearsal,omitempty"`
}

// Opening returns what a room was opened with, or nil if that is not known, and when it ended, or 0.
func (f *File) Opening() (*Opened, clock.Time) {
	switch {
	case f.Placement.Version > 0:
		return &Opened{f.Placement, f.Seats.Identities.Opening, f.Seats.Rehearsal}, f.Seats.EndedAt
	case f.Refusal != nil:
		return f.Refusal.Opened, f.Refusal.At
	}
	return nil, 0
}

// KeepOpening is the step by which the answer to an ended room's opening outlasts [Retire].
func KeepOpening(r Room) Op {
	opened, ended := (&File{Room: r}).Opening()
	return PutJSON(refusalKey(r.ID), Refusal{At: ended, Opened: opened})
}

// ForgetRefusals forgets the openings whose refusal or plan is old.
func ForgetRefusals(ctx context.Context, kv KV, now clock.Time) error {
	d, err := ReadDirectory(ctx, kv)
	if err != nil {
		return fmt.Errorf("forget old refusals: %w", err)
	}
	var old []Txn
	err = scan(ctx, kv, refusalsPrefix, func(e Entry) error {
		refusal, err := Decode[Plan](e)
		if err == nil && now.Sub(refusal.At) > room.AnswerLife {
			t := Txn{If: []Compare{Unchanged(e.Key, e.Rev)}, Then: []Op{Delete(e.Key)}}
			if opening, isPlan := strings.CutPrefix(e.Key, plansPrefix); isPlan {
				t.Then = append(t.Then, d.putTombstone(room.ID(opening), refusal))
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
