package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A Tenure is one claim of one room by one log. A writer numbers its slots from 1, and uses none twice.
type Tenure struct {
	Log  LogID
	Slot uint64
}

// During a tenure, the value of a room's head key begins with tenureMark and the tenure's three numbers.
// The mark is no version of a head, so a build that knows no logs refuses the value, and does not take the checkpoint for the feed's end.
const (
	tenureMark = 0x40
	tenureSize = 1 + 3*8
)

// prefix is empty for the zero tenure.
func (t Tenure) prefix() []byte {
	if t == (Tenure{}) {
		return nil
	}
	prefix := []byte{tenureMark}
	for _, n := range [...]uint64{t.Log.Writer, t.Log.Term, t.Slot} {
		prefix = binary.BigEndian.AppendUint64(prefix, n)
	}
	return prefix
}

// cutTenure splits the value of a head key.
func cutTenure(value []byte) (_ Tenure, head []byte) {
	if len(value) < tenureSize || value[0] != tenureMark {
		return Tenure{}, value
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(value[1+8*i:]) }
	return Tenure{LogID{number(0), number(1)}, number(2)}, value[tenureSize:]
}

// lasts holds if a room's head key still names the tenure.
func (t Tenure) lasts(id room.ID) []Compare {
	next := Tenure{t.Log, t.Slot + 1}
	return []Compare{ValueIs(HeadKey(id), Greater, t.prefix()), ValueIs(HeadKey(id), Less, next.prefix())}
}

func putHead(id room.ID, t Tenure, h *feed.Head) Op {
	return Put(HeadKey(id), append(t.prefix(), h.Encode()...))
}

// ErrLogClosed says that a log commits nothing more. Its mixer must claim its rooms into another.
var ErrLogClosed = errors.New("the log is closed")

// A LogClaim asks for one room.
type LogClaim struct {
	Room room.ID
	// From is the revision of a head key that names no open log. It must have been read after the claiming log was opened:
	// a cold start closes that log, so no claim rests on a read of a ledger that has since gone back.
	From int64
	// Head has the bid's epoch, and all that the log in that key had committed. If it has ended, it is written with no tenure.
	Head feed.Head
	Slot uint64
	// OnlyRead leaves the head key as it is. That is for a room that an earlier try has won.
	OnlyRead bool
}

// ClaimInLog has an open log continue up to [HeadsPerTxn] rooms, each of which succeeds or fails alone.
// A claim has won if its head names its tenure. Any revocation after its RevocationRev then waits for the log's mixer.
// No pack of those rooms may be saved until the stores have witnessed the claim.
func ClaimInLog(ctx context.Context, kv KV, l *Log, claims []LogClaim) ([]Claimed, error) {
	t := Txn{If: []Compare{l.stillOpen()}}
	for _, c := range claims {
		tenure := Tenure{l.ID, c.Slot}
		if c.Head.Ended {
			tenure = Tenure{}
		}
		from := c.From
		if c.OnlyRead {
			from = -1 // The transaction still counts as a write, so that it moves the node's high-water mark past the earlier try.
		}
		reads := []Op{Get(HeadKey(c.Room)), Get(RevocationKey(c.Room))}
		t.Then = append(t.Then, Nest(Txn{
			If: []Compare{Unchanged(HeadKey(c.Room), from)}, Then: append([]Op{putHead(c.Room, tenure, &c.Head)}, reads...), Else: reads,
		}))
	}
	res, err := kv.Do(ctx, t)
	if err == nil && !res.OK {
		err = ErrLogClosed
	}
	if err != nil {
		return nil, fmt.Errorf("claim %d rooms for log %s: %w", len(claims), l.ID, err)
	}
	claimed := make([]Claimed, len(claims))
	for i, step := range res.Ops {
		reads := step.Ops[len(step.Ops)-2:]
		claimed[i] = Claimed{headOf(reads[0].Entry()), reads[1].Entry().Rev}
	}
	return claimed, nil
}
