package ledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// WritesPerAppend is how many packs and heads one [Append] may have in all. The rest of [MaxOps] is for the fence and the nesting.
const WritesPerAppend = MaxOps - fenceOps - 4

// An Append is one commit of a log. With no packs and no heads it writes nothing, and only shows that the log is still open.
type Append struct {
	// Log is as of its last commit, and Next is its state after this one.
	Log  Log
	Next LogState
	// Packs are the numbers of the durable packs that it commits.
	Packs []uint64
	Heads []HeadCopy
}

// A HeadCopy writes a room's committed head to its key, unless that no longer names the room's tenure.
type HeadCopy struct {
	Room room.ID
	Slot uint64
	Head feed.Head
	// Release ends the tenure. Otherwise the copy is a checkpoint.
	Release bool
}

// An AppendVerdict is the ledger's answer to an [Append].
type AppendVerdict struct {
	// Committed says that the append has applied, and StateRev is then the revision of the log's state.
	Committed bool
	StateRev  int64
	// Settled says, of an append that is refused, that the packs before this number are void. It never applies.
	Settled uint64
}

// AppendToLog commits to a log, which must have no other append under way.
//
// After any error but [ErrLogClosed], the caller must repeat the call unchanged until it has an answer. At most one try applies.
// After ErrLogClosed an earlier try may have applied, and the claims of the next log show whether it did.
func AppendToLog(ctx context.Context, kv KV, a *Append) (AppendVerdict, error) {
	l := &a.Log
	open, state, settled := l.ID.key(openLogsPrefix), l.ID.key(LogStatesPrefix), settledKey(l.ID.Writer)
	t, value := Txn{If: []Compare{l.stillOpen()}, Else: []Op{Get(open), Get(state), Get(settled)}}, a.Next.encode()
	writes := len(a.Packs)+len(a.Heads) > 0
	if writes {
		t.If, t.Then = append(t.If, Unchanged(state, l.StateRev)), append(a.steps(), Put(state, value))
	}
	if len(a.Packs) > 0 {
		t.If = append(t.If, ValueIs(settled, Less, settledValue(slices.Min(a.Packs)+1)))
	}
	res, err := kv.Do(ctx, t)
	switch {
	case err != nil:
		return AppendVerdict{}, fmt.Errorf("commit %d packs to log %s: %w", len(a.Packs), l.ID, err)
	case res.OK && writes:
		return AppendVerdict{Committed: true, StateRev: res.Rev}, nil
	case res.OK:
		return AppendVerdict{Committed: true, StateRev: l.StateRev}, nil
	case res.Ops[0].Entry().Rev != l.OpenRev:
		return AppendVerdict{}, fmt.Errorf("commit to log %s: %w", l.ID, ErrLogClosed)
	}
	found := res.Ops[1].Entry()
	if bytes.Equal(found.Value, value) { // An earlier try got through.
		return AppendVerdict{Committed: true, StateRev: found.Rev}, nil
	}
	packs, err := Decode[uint64](res.Ops[2].Entry())
	if err != nil || found.Rev != l.StateRev || len(a.Packs) == 0 || packs <= slices.Min(a.Packs) {
		// Nothing of ours writes such keys. The next log starts from what this one has.
		if err = CloseLog(ctx, kv, l.ID); err == nil {
			err = fmt.Errorf("the keys of log %s have been changed by hand, so %w", l.ID, ErrLogClosed)
		}
		return AppendVerdict{}, err
	}
	return AppendVerdict{Settled: packs}, nil
}

// steps returns the append's marks and heads.
func (a *Append) steps() (steps []Op) {
	for _, seq := range a.Packs {
		steps = append(steps, Put(packKey(keptPrefix, feed.PackID{Writer: a.Log.ID.Writer, Seq: seq}), nil))
	}
	for _, c := range a.Heads {
		tenure := Tenure{a.Log.ID, c.Slot}
		next := tenure
		if c.Release {
			next = Tenure{}
		}
		steps = append(steps, Nest(Txn{If: tenure.lasts(c.Room), Then: []Op{putHead(c.Room, next, &c.Head)}}))
	}
	return steps
}
