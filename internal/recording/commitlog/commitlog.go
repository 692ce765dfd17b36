// Package commitlog is how every role meets the mixers' commit logs. journal/commit-log.md has the protocol and its invariants.
//
// A mixer commits packs to its log, and writes a room's head to the ledger only now and then. Each pack has a [Directory], which leads
// from the log's tenures to the heads that packs propose. The log's key in the ledger lists the directories that are in force.
//
// A [Reader] finds committed heads, [Claim] takes rooms over, and a [Revoker] waits until a kick may be acknowledged.
// They have no goroutines or timers of their own unless asked to read in parallel, so the simulation runs them unchanged.
package commitlog

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Sequencer decides what a log holds. Of an append and a close that race, it puts one first for everybody.
type Sequencer interface {
	// Append is [ledger.AppendToLog].
	Append(ctx context.Context, a *ledger.Append) (ledger.AppendVerdict, error)
	// Close is [ledger.CloseLog].
	Close(ctx context.Context, id ledger.LogID) error
}

// SequencerIn returns the sequencer that decides by comparisons in the ledger.
func SequencerIn(kv ledger.KV) Sequencer { return ledgerSequencer{kv} }

type ledgerSequencer struct{ kv ledger.KV }

func (s ledgerSequencer) Append(ctx context.Context, a *ledger.Append) (ledger.AppendVerdict, error) {
	return ledger.AppendToLog(ctx, s.kv, a)
}

func (s ledgerSequencer) Close(ctx context.Context, id ledger.LogID) error {
	return ledger.CloseLog(ctx, s.kv, id)
}

const (
	// Patience is how long a node that is up may take to confirm a room's seats, or a mixer to release a room. A mixer's log is then closed.
	// It leaves a planned move half of the 3 s for which a feed may hold still.
	Patience = 1500 * time.Millisecond
	// patientAnswers is how often the ledger must have answered the waiting node meanwhile. A slow ledger delays the mixer too,
	// and a close would only give it more work.
	patientAnswers = 4
)

// A Wait is one node's wait for one open log. The zero Wait has not begun.
type Wait struct {
	log     ledger.LogID
	since   clock.Time
	answers int
}

// Note records that the ledger has just shown a log to be in the way. The wait begins anew if that is another log than before.
func (w *Wait) Note(now clock.Time, log ledger.LogID) {
	if w.log != log {
		*w = Wait{log: log, since: now}
	}
	w.answers++
}

// Overdue returns the log that has been waited for long enough to be closed, or else the zero LogID.
func (w *Wait) Overdue(now clock.Time) ledger.LogID { return w.hasLasted(now, Patience) }

// Slow returns the log that a successor has waited for long enough to close it if its mixer is degraded, or else the zero LogID.
// Such a mixer may be unable to release a room, and it took control part of the feed's 3 s to find that out.
func (w *Wait) Slow(now clock.Time) ledger.LogID { return w.hasLasted(now, Patience/5) }

func (w *Wait) hasLasted(now clock.Time, d time.Duration) ledger.LogID {
	if w.answers < patientAnswers || now.Sub(w.since).Abs() < d {
		return ledger.LogID{}
	}
	return w.log
}

// closeIfLost closes an open log that is overdue, whose mixer is gone, or that is slow and whose mixer is degraded.
// It reports whether it did.
func closeIfLost(ctx context.Context, kv ledger.KV, l *ledger.Log, overdue, slow bool) (closed bool, err error) {
	if closed = overdue; !closed {
		var state ledger.State
		state, err = ledger.HolderState(ctx, kv, l.Holder)
		closed = state == ledger.Down || slow && state == ledger.Degraded
	}
	if closed {
		err = SequencerIn(kv).Close(ctx, l.ID)
	}
	return closed && err == nil, err
}
