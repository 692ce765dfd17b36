package commitlog

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Question asks a log's mixer to promise that it takes no further part of a room that ignores the seats of a revision.
type Question struct {
	Room     room.ID       `json:"room"`
	Tenure   ledger.Tenure `json:"tenure"`
	SeatsRev int64         `json:"seats_rev"`
}

// A Revoker is a control node's side of a revocation. A log's commits compare no seats, so the acknowledgement waits for the mixer.
type Revoker struct {
	KV ledger.KV
	// Ask reports whether a log's mixer has confirmed. It returns as soon as the mixer has, and otherwise after about a tenth of a second,
	// even if the mixer refuses the connection. A confirmation that comes later may be the answer to a later call with the same question.
	// Later calls must also ask by way of other nodes, so that no log is closed because one control node cannot reach its mixer.
	Ask func(ctx context.Context, to ledger.Holder, q Question) bool
	Now func() clock.Time
}

// Await returns nil once no part that is composed from now on can be announced, unless its seats are at least as new as a revision.
// Those seats must have been written before the call. The caller has the stores witness them, which it may do meanwhile.
func (r Revoker) Await(ctx context.Context, id room.ID, seatsRev int64) error {
	tenure, log, err := ledger.ReadTenure(ctx, r.KV, id)
	var wait Wait
	// Any claim after this read has read the seats too, so only the tenure that it found is waited for.
	for awaited := tenure; err == nil && tenure == awaited && log.IsOpen(); tenure, log, err = ledger.ReadTenure(ctx, r.KV, id) {
		if wait.Note(r.Now(), log.ID); r.Ask(ctx, log.Holder, Question{id, tenure, seatsRev}) {
			return nil
		}
		if closed, err := closeIfLost(ctx, r.KV, log, wait.Overdue(r.Now()) == log.ID, false); closed || err != nil {
			return err
		}
	}
	return err
}
