package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/retry"
)

// HeadsPerTxn is how many rooms one claim or commit may hold. It leaves room
// within [MaxOps] for what is nested in each, and for the pack's own keys.
const HeadsPerTxn = 100

// Head is a feed's head as the ledger holds it. Rev is 0 if it has none for
// the room.
type Head struct {
	feed.Head
	Rev int64
	// Tenure, unless zero, says that a log continues the feed. The head is then only a checkpoint: see package commitlog.
	Tenure Tenure
	// Deleted says that the recording has been. The head has ended, and is otherwise empty.
	Deleted bool
	// Damaged says that the head cannot be decoded. It is otherwise empty, and must not be written.
	Damaged bool
}

// NewFeed is the step that gives a new room its empty feed.
func NewFeed(id room.ID, first *feed.Head) Op {
	return Put(HeadKey(id), first.Encode())
}

func decodeHead(e Entry) (Head, error) {
	if e.Rev == 0 {
		return Head{}, nil
	}
	if len(e.Value) == 0 {
		return Head{Head: feed.Head{Ended: true}, Rev: e.Rev, Deleted: true}, nil
	}
	tenure, encoded := cutTenure(e.Value)
	h, err := feed.DecodeHead(encoded)
	if err != nil {
		return Head{}, fmt.Errorf("decode ledger key %s: %w", e.Key, err)
	}
	return Head{Head: h, Rev: e.Rev, Tenure: tenure}, nil
}

var damageReports = rate.Sometimes{Interval: retry.LogInterval}

// headOf is decodeHead for a batch, whose other rooms must not suffer.
func headOf(e Entry) Head {
	h, err := decodeHead(e)
	if err != nil {
		damageReports.Do(func() { slog.Error("a feed is neither served nor continued", "err", err) })
		return Head{Rev: e.Rev, Damaged: true}
	}
	return h
}

// Heads returns the heads of any number of rooms, in the order of ids. Each
// shows every commit that was acknowledged before the call.
func Heads(ctx context.Context, kv KV, ids []room.ID) ([]Head, error) {
	heads := make([]Head, 0, len(ids))
	for batch := range slices.Chunk(ids, MaxOps-fenceOps) {
		gets := make([]Op, len(batch))
		for i, id := range batch {
			gets[i] = Get(HeadKey(id))
		}
		res, err := kv.Do(ctx, Txn{Then: gets})
		if err != nil {
			return nil, fmt.Errorf("read the heads of %d rooms: %w", len(batch), err)
		}
		for _, got := range res.Ops {
			heads = append(heads, headOf(got.Entry()))
		}
	}
	return heads, nil
}

// Bid asks for a room's feed, under the epoch of its placement.
type Bid struct {
	Room  room.ID
	Epoch uint64
}

// Claimed is the ledger's answer to a [Bid].
type Claimed struct {
	Head
	// RevocationRev is the revision at which a speaker had last gone off the air, when the head was read. Any later revocation
	// follows all of the head's parts. It is [AnySeats] if that is not known.
	RevocationRev int64
}

var errLogsInUse = errors.New("the cell's mixers commit to logs now, so only a log may claim a room")

// Claim raises the heads of up to [HeadsPerTxn] rooms to the bids' epochs, so
// that no earlier mixer can commit again, and returns them. A bid has won if its
// head has its epoch and has not ended. Claim never makes a head, so a deleted
// recording stays deleted. It also makes writer known to the stores, and may be
// called again after an error.
func Claim(ctx context.Context, kv KV, writer uint64, bids []Bid) ([]Claimed, error) {
	ids := make([]room.ID, len(bids))
	for i, bid := range bids {
		ids[i] = bid.Room
	}
	found, err := Heads(ctx, kv, ids)
	if err != nil {
		return nil, err
	}
	heads := each(found, func(h Head) Claimed { return Claimed{h, AnySeats} })
	for {
		var open []int
		var ops []Op
		for i, bid := range bids {
			if h := heads[i]; h.Tenure != (Tenure{}) {
				return nil, errLogsInUse
			} else if h.Rev != 0 && h.Epoch < bid.Epoch && !h.Ended && !h.Damaged {
				open, ops = append(open, i), append(ops, claim(bid, h.Head))
			}
		}
		if len(open) == 0 {
			return heads, nil
		}
		res, err := kv.Do(ctx, Txn{If: []Compare{Absent(logsInUseKey)}, Then: append(ops, enrol(writer))})
		if err == nil && !res.OK {
			err = errLogsInUse
		}
		if err != nil {
			return nil, fmt.Errorf("claim %d rooms: %w", len(open), err)
		}
		for k, i := range open {
			steps := res.Ops[k].Ops
			heads[i] = Claimed{headOf(steps[len(steps)-1].Entry()), steps[0].Entry().Rev}
		}
	}
}

// claim raises a head if it is still as seen, and reads the last revocation and the head either way.
func claim(bid Bid, seen Head) Op {
	key := HeadKey(bid.Room)
	seen.Epoch = bid.Epoch
	return Nest(Txn{
		If:   []Compare{Unchanged(key, seen.Rev)},
		Then: []Op{Get(RevocationKey(bid.Room)), Put(key, seen.Encode()), Get(key)},
		Else: []Op{Get(RevocationKey(bid.Room)), Get(key)},
	})
}

// Advance is one room's share of a commit.
type Advance struct {
	Room room.ID
	// From is the revision of the head that Head continues. Any claim or commit
	// changes it, so it stands for both the epoch and the last number.
	From int64
	// SeatsRev is the revision of the seats under which the new parts were mixed.
	// They are refused if anyone has gone off the air since. Other changes do not
	// count, or seats that changed faster than a commit takes would stop the feed.
	SeatsRev int64
	Head     feed.Head
}

// AnySeats is the SeatsRev of an advance whose parts have been shown to be older than any kick or mute.
const AnySeats = 1 << 62

// A LastRevocation is the revision at which a speaker last went off the air in a room, and the room's seats as of the same read.
type LastRevocation struct {
	Rev   int64
	Seats room.Seats
}

// LastRevocations reads the last revocation of each room. Any revocation that it misses was acknowledged after the call began.
// It is zero for a room that has had none since its revision in known. After an error it returns what it had read.
func LastRevocations(ctx context.Context, kv KV, ids []room.ID, known []int64) (revocations []LastRevocation, _ error) {
	for batch := range slices.Chunk(ids, HeadsPerTxn) {
		gets := make([]Op, len(batch))
		for i, id := range batch {
			gets[i] = Nest(Txn{
				If: []Compare{NotSince(RevocationKey(id), known[len(revocations)+i])}, Else: []Op{Get(RevocationKey(id)), Get(SeatsKey(id))},
			})
		}
		res, err := kv.Do(ctx, Txn{Then: gets})
		if err != nil {
			return revocations, fmt.Errorf("check the seats of %d rooms: %w", len(batch), err)
		}
		for _, got := range res.Ops {
			revocations = append(revocations, lastRevocation(got.Ops))
		}
	}
	return revocations, nil
}

// RevocationRevs is the revisions alone of [LastRevocations], which takes a plain read.
func RevocationRevs(ctx context.Context, kv KV, ids []room.ID) (revs []int64, _ error) {
	for batch := range slices.Chunk(ids, HeadsPerTxn) {
		gets := make([]Op, len(batch))
		for i, id := range batch {
			gets[i] = Get(RevocationKey(id))
		}
		res, err := kv.Do(ctx, Txn{Then: gets})
		if err != nil {
			return nil, fmt.Errorf("read the revocations of %d rooms: %w", len(batch), err)
		}
		for _, got := range res.Ops {
			revs = append(revs, got.Entry().Rev)
		}
	}
	return revs, nil
}

// lastRevocation decodes the reads of a room's revocation and seats, if they were made. Seats that do not decode permit no part.
func lastRevocation(reads []Result) (revocation LastRevocation) {
	if len(reads) == 2 {
		revocation.Rev = reads[0].Entry().Rev
		revocation.Seats, _ = Decode[room.Seats](reads[1].Entry())
	}
	return revocation
}

// Verdict is the ledger's answer to an [Advance].
type Verdict struct {
	// Committed says that Head is the one that was asked for. If it is false,
	// either the advance never applies, or a later epoch has built on it.
	Committed bool
	// Head is the room's as of the answer, and so is Revocation unless it was committed.
	Head       Head
	Revocation LastRevocation
}

// ErrVoid says that a pack was given up for lost before it was committed. No room
// will ever advance by it, and none has, unless a later epoch has since taken that room.
var ErrVoid = errors.New("the pack is void")

// Commit announces what a pack holds for up to [HeadsPerTxn] rooms, each of
// which succeeds or fails alone. The pack must be durable.
//
// After any error but [ErrVoid], the caller must repeat the call unchanged until
// it has an answer. That is safe, and final: revisions only grow, so of all the
// tries at most one advances a room, and none does after one has been refused.
func Commit(ctx context.Context, kv KV, pack feed.PackID, advances []Advance) ([]Verdict, error) {
	ops := make([]Op, len(advances), len(advances)+1)
	values := make([][]byte, len(advances))
	for i, a := range advances {
		head := HeadKey(a.Room)
		values[i] = a.Head.Encode()
		ops[i] = Nest(Txn{
			If:   []Compare{Unchanged(head, a.From), NotSince(RevocationKey(a.Room), a.SeatsRev)},
			Then: []Op{Put(head, values[i])},
			Else: []Op{Get(head), Get(RevocationKey(a.Room)), Get(SeatsKey(a.Room))},
		})
	}
	kept := packKey(keptPrefix, pack)
	res, err := commitPack(ctx, kv, pack, Txn{Then: append(ops, Nest(Txn{If: []Compare{Absent(kept)}, Then: []Op{Put(kept, nil)}}))})
	if errors.Is(err, ErrVoid) {
		res, err = repeatSettled(ctx, kv, advances, ops)
	}
	if err != nil {
		return nil, fmt.Errorf("commit pack %s: %w", pack, err)
	}

	verdicts := make([]Verdict, len(advances))
	for i, a := range advances {
		if res.Ops[i].OK {
			verdicts[i] = Verdict{Committed: true, Head: Head{Head: a.Head, Rev: res.Rev}}
			continue
		}
		found := res.Ops[i].Ops[0].Entry()
		head := headOf(found)
		// Finding the very head that we asked for means that an earlier try got through.
		verdicts[i] = Verdict{Committed: bytes.Equal(found.Value, values[i]), Head: head, Revocation: lastRevocation(res.Ops[i].Ops[1:])}
	}
	return verdicts, nil
}

// repeatSettled runs the steps of a commit whose pack is settled, if the heads show that they cannot point into a void pack:
// either an earlier try has advanced a room, or every head has changed, so that all are refused. Otherwise it returns [ErrVoid].
func repeatSettled(ctx context.Context, kv KV, advances []Advance, steps []Op) (Result, error) {
	ids := make([]room.ID, len(advances))
	for i, a := range advances {
		ids[i] = a.Room
	}
	heads, err := Heads(ctx, kv, ids)
	if err != nil {
		return Result{}, err
	}
	advanced, allChanged := false, len(heads) > 0
	for i, h := range heads {
		changed := h.Rev != advances[i].From
		advanced = advanced || changed && bytes.Equal(h.Encode(), advances[i].Head.Encode())
		allChanged = allChanged && changed
	}
	if !advanced && !allChanged {
		return Result{}, ErrVoid
	}
	return kv.Do(ctx, Txn{Then: steps})
}
