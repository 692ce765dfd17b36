package ledger

import (
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

// answersKey lies outside the state, so that recording a refusal wakes no mirror. It
// outlasts the state, and goes when the head moves to the catalog.
func answersKey(id room.ID) string { return "answers/" + string(id) }

// A room that was refused has only a key under refusalsPrefix, which keeps another try
// from opening it when its owner has given up.
const refusalsPrefix = "refusals/"

func refusalKey(id room.ID) string { return refusalsPrefix + string(id) }

// An Answer is how a change was decided, kept for whoever asks again.
type Answer struct {
	Key uint64     `json:"key"` // a hash of the idempotency key
	At  clock.Time `json:"at"`
	// Caller tells apart those who share an Event.By. Class names the budget that the answer counts against.
	Caller uint64 `json:"caller,omitempty"`
	Class  string `json:"class,omitempty"`
	// Event is the change as it happened, or as it was asked for if it was refused.
	Event  room.Event `json:"event"`
	Code   string     `json:"code,omitempty"` // of a refusal
	Reason string     `json:"reason,omitempty"`
}

// SameCaller reports whether two answers are for the same client.
func (a Answer) SameCaller(b Answer) bool { return a.Event.By == b.Event.By && a.Caller == b.Caller }

// Old reports whether the answer may be forgotten.
func (a Answer) Old(now clock.Time) bool { return now.Sub(a.At) > room.AnswerLife }

// ForgetRefusals forgets the openings whose refusal is old.
func ForgetRefusals(ctx context.Context, kv KV, now clock.Time) error {
	var old []Txn
	err := scan(ctx, kv, refusalsPrefix, func(e Entry) error {
		refusal, err := Decode[Answer](e)
		if err == nil && refusal.Old(now) {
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
