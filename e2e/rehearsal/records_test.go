package rehearsal

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

var records = flag.Bool("records", false, "commit each pack as one record under one compare for its mixer, and have the edges watch the records")

const (
	recordsPrefix = "records/"
	// recordRing is how many of its records a mixer keeps. They must cover the time between two checkpoints.
	recordRing = 512
	// checkpointEvery is how many parts pass before a room's own key is written again.
	checkpointEvery = 16
	// refSize stands for the one new Ref in a row.
	refSize = 32
)

var recordTries, recordRefusals atomic.Int64

// A recorder is the other side of trade-off 9. It stands between the real publisher and the ledger, and turns each
// commit into one put under one compare, of the key that control writes at any exit from one of the mixer's rooms.
// The mixer watches that key, and itself refuses the parts of rooms that had an exit. A takeover is not built.
type recorder struct {
	ledger.KV
	mixer string
	next  atomic.Int64

	mu    sync.Mutex
	heard *sync.Cond
	seen  int64                   // the revision of the last exit that the mixer has heard of
	exits map[room.ID]int64       // each room's last exit
	heads map[string]ledger.Entry // what the ledger would hold with a key for each room
}

func newRecorder(ctx context.Context, l ledger.Ledger, mixer string) *recorder {
	r := &recorder{KV: l, mixer: ledger.MixerExitsKey(mixer), exits: map[room.ID]int64{}, heads: map[string]ledger.Entry{}}
	r.heard = sync.NewCond(&r.mu)
	go l.Watch(ctx, r.mixer, func(u ledger.Update) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, e := range u.Events {
			for id := range strings.FieldsSeq(string(e.Value)) {
				r.exits[room.ID(id)] = e.Rev
			}
		}
		r.seen = u.Rev
		r.heard.Broadcast()
	})
	return r
}

func (r *recorder) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if len(t.If) != 1 || len(t.Then) < 2 || t.Then[0].Txn == nil || len(t.Then[0].Txn.If) != 2 {
		return r.KV.Do(ctx, t) // It is not a commit.
	}
	advances, kept := t.Then[:len(t.Then)-1], t.Then[len(t.Then)-1]
	key := fmt.Sprint(recordsPrefix, r.mixer, r.next.Add(1)%recordRing)
	for {
		seen, results, rows, checkpoints := r.prepare(advances)
		recordTries.Add(1)
		res, err := r.KV.Do(ctx, ledger.Txn{
			If:   append(slices.Clip(t.If), ledger.NotSince(r.mixer, seen)),
			Then: append(checkpoints, ledger.Put(key, rows), kept),
			Else: []ledger.Op{ledger.Get(r.mixer)},
		})
		if err != nil {
			return res, err
		}
		r.mu.Lock()
		if res.OK {
			for i, a := range advances {
				if put := a.Txn.Then[0]; results[i].OK {
					r.heads[put.Key] = ledger.Entry{Key: put.Key, Value: put.Value, Rev: res.Rev}
				}
			}
			r.mu.Unlock()
			return ledger.Result{Rev: res.Rev, OK: true, Ops: results}, nil
		}
		exit := res.Ops[0].Entry().Rev
		for r.seen < exit {
			r.heard.Wait()
		}
		r.mu.Unlock()
		if exit <= seen {
			return res, nil // The pack is void.
		}
		recordRefusals.Add(1)
	}
}

// prepare judges each advance by the exits up to revision seen, and encodes those that stand.
func (r *recorder) prepare(advances []ledger.Op) (seen int64, results []ledger.Result, rows []byte, checkpoints []ledger.Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range advances {
		put := a.Txn.Then[0]
		id := room.ID(strings.TrimPrefix(put.Key, ledger.HeadsPrefix))
		// A room's first commit has no head here to be refused with. It comes before any exit in the rehearsal.
		if last, known := r.heads[put.Key]; known && r.exits[id] >= a.Txn.If[1].Rev {
			results = append(results, ledger.Result{Ops: []ledger.Result{{Entries: []ledger.Entry{last}}, {Entries: []ledger.Entry{{Rev: r.exits[id]}}}}})
			continue
		}
		results = append(results, ledger.Result{OK: true})
		head := must(feed.DecodeHead(put.Value))
		row := slices.Concat([]byte(id), []byte{0}, make([]byte, refSize), head.Cursors)
		rows = append(binary.BigEndian.AppendUint16(rows, uint16(len(row))), row...)
		if (uint32(head.Next)+crc32.ChecksumIEEE([]byte(id)))%checkpointEvery == 0 {
			checkpoints = append(checkpoints, put)
		}
	}
	return r.seen, results, rows, checkpoints
}

// watchRecords is an edge's part: it cannot know which record holds a room, so it reads them all.
func (u *understudy) watchRecords(ctx context.Context) {
	latest := map[string]int64{}
	u.client.Watch(ctx, recordsPrefix, func(update ledger.Update) {
		for _, e := range update.Events {
			for rows := e.Value; len(rows) > 0; rows = rows[2+binary.BigEndian.Uint16(rows):] {
				latest[string(rows[2:2+slices.Index(rows[2:], 0)])] = e.Rev
			}
		}
	})
}
