package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// The other side of trade-off 5. A commit puts one record, with a row for each
// room: its new part and its cursors. A room's own key is only a checkpoint,
// written every checkpointParts, so that old records can go. An owner key per
// room is the epoch fence.
const (
	recordsPrefix   = "records/"
	checkpointParts = 16
	keptRecords     = 400 // more than checkpointParts of the busiest mixer
)

func recordKey(id feed.PackID) string {
	return fmt.Sprintf("%s%016x/%016x", recordsPrefix, id.Writer, id.Seq)
}
func ownerKey(id room.ID) string { return "owners/" + string(id) }

type row struct {
	room    room.ID
	part    feed.Part
	ref     feed.Ref
	cursors []byte
}

func appendRow(b []byte, a ledger.Advance) []byte {
	ref := a.Head.Recent[len(a.Head.Recent)-1]
	b = append(append(b, byte(len(a.Room))), a.Room...)
	for _, n := range []uint32{uint32(a.Head.Next - 1), ref.Offset, ref.Size, ref.CRC} {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	return append(append(b, byte(len(a.Head.Cursors))), a.Head.Cursors...)
}

func rows(b []byte, use func(row)) {
	for len(b) > 0 {
		n := 1 + int(b[0])
		u := func(i int) uint32 { return binary.BigEndian.Uint32(b[n+4*i:]) }
		end := n + 17 + int(b[n+16])
		use(row{room.ID(b[1:n]), feed.Part(u(0)), feed.Ref{Offset: u(1), Size: u(2), CRC: u(3)}, b[n+17 : end]})
		b = b[end:]
	}
}

// commitRecord is ledger.Commit with one record. Advance.From is the revision of
// the owner key. The record is all or nothing, so when a room is refused the
// seats are read and the others try again.
func commitRecord(ctx context.Context, kv ledger.KV, id feed.PackID, advances []ledger.Advance) (refused map[room.ID]bool, err error) {
	refused = map[room.ID]bool{}
	for len(advances) > 0 {
		var record []byte
		var writes, reads []ledger.Op
		var fences []ledger.Compare
		for _, a := range advances {
			record = appendRow(record, a)
			fences = append(fences, ledger.Unchanged(ownerKey(a.Room), a.From), ledger.Unchanged(ledger.SeatsKey(a.Room), a.SeatsRev))
			if (uint64(a.Head.Next)+uint64(a.Room[len(a.Room)-1])+10*uint64(a.Room[len(a.Room)-2]))%checkpointParts == 0 {
				writes = append(writes, ledger.Put(ledger.HeadKey(a.Room), a.Head.Encode()))
			}
		}
		writes = append(writes, ledger.Put(recordKey(id), record))
		if id.Seq >= keptRecords {
			writes = append(writes, ledger.Delete(recordKey(feed.PackID{Writer: id.Writer, Seq: id.Seq - keptRecords})))
		}
		res, err := kv.Do(ctx, ledger.Txn{If: append(fences, ledger.Absent(recordKey(id))), Then: writes})
		if err != nil || res.OK {
			return refused, err
		}
		for _, a := range advances {
			reads = append(reads, ledger.Get(ownerKey(a.Room)), ledger.Get(ledger.SeatsKey(a.Room)))
		}
		if res, err = kv.Do(ctx, ledger.Txn{Then: append(reads, ledger.Get(recordKey(id)))}); err != nil || res.Ops[len(reads)].Entry().Rev != 0 {
			return refused, err
		}
		for i, a := range advances {
			refused[a.Room] = res.Ops[2*i].Entry().Rev != a.From || res.Ops[2*i+1].Entry().Rev != a.SeatsRev
		}
		advances = slices.DeleteFunc(slices.Clone(advances), func(a ledger.Advance) bool { return refused[a.Room] })
	}
	return refused, nil
}

// claimRecords fences the rooms' last writer, and rebuilds their heads from the
// checkpoints and its records. It returns them with their owner keys' revisions.
func claimRecords(ctx context.Context, kv ledger.KV, lastWriter uint64, ids []room.ID) ([]ledger.Head, error) {
	var revs []int64
	for batch := range slices.Chunk(ids, ledger.HeadsPerTxn) {
		var ops []ledger.Op
		for _, id := range batch {
			ops = append(ops, ledger.Put(ownerKey(id), nil))
		}
		res, err := kv.Do(ctx, ledger.Txn{Then: ops})
		if err != nil {
			return nil, err
		}
		revs = append(revs, slices.Repeat([]int64{res.Rev}, len(batch))...)
	}
	heads, err := ledger.Heads(ctx, kv, ids)
	if err != nil {
		return nil, err
	}
	byRoom := map[room.ID]*ledger.Head{}
	for i, id := range ids {
		heads[i].Rev, byRoom[id] = revs[i], &heads[i]
	}
	res, err := kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.GetPrefix(fmt.Sprintf("%s%016x/", recordsPrefix, lastWriter))}})
	if err != nil {
		return nil, err
	}
	for _, e := range res.Ops[0].Entries {
		rows(e.Value, func(r row) {
			if h := byRoom[r.room]; h != nil && h.Next == r.part {
				h.Next, h.Recent, h.Cursors = r.part+1, append(h.Recent, r.ref), r.cursors
			}
		})
	}
	return heads, nil
}
