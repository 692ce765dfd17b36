package store

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// revisitAfter is how often a janitor starts over, for the packs that a paused
// mixer sent after their time. S3 charges for each request, so it is seldom.
const revisitAfter = time.Hour

// lookAgainAfter is when a pack that was erased is read again. S3 may carry out a PUT of its
// earlier bytes long after the sender has given that up.
var lookAgainAfter = []time.Duration{30 * time.Second, 15 * time.Minute}

// A janitor is a store in a cell whose packs are in S3, which keeps copies and
// finds rot by itself. What is left is to settle, collect, erase and audit, and no feed
// waits for that.
type janitor struct {
	kv      ledger.KV
	s3      *bucket.S3
	witness witness
	visits  map[uint64]*visit
	started time.Time

	mu     sync.Mutex
	erased map[time.Time][]feed.PackID // by when to read them again
}

// A visit is what a janitor knows of one writer.
type visit struct {
	collected uint64 // the void packs before this have been deleted
	listed    bool   // S3 has been searched since that last moved
	reach     uint64 // one past the highest pack found
}

func janitorDuties(n *node.Node) (duties, error) {
	s3, err := bucket.OpenS3(n)
	if err != nil {
		return duties{}, err
	}
	j, recordings := &janitor{kv: n.Ledger, s3: s3, witness: n.CallStores, erased: map[time.Time][]feed.PackID{}}, catalog.New(s3.Read)
	settler := newSettler(n.Ledger, func(writer uint64) uint64 { return j.visit(writer).reach })
	// These two share the visits, so they take turns.
	tidy := func(ctx context.Context) error { return errors.Join(j.collect(ctx), settler.settle(ctx)) }
	eraser := newEraser(n.Ledger, recordings, j, n.Log)
	// A bucket that has gone back may also hold what was erased, and so may packs that return to it.
	auditor := newBucketAuditor(n.Ledger, s3, n.Log, newWantingGauge(n.Metrics), eraser.summaries.Clear)
	n.Unready = auditor.unready
	return duties{
		chores: []chore{
			tidy, eraser.erase, func(ctx context.Context) error { return j.lookAgain(ctx, eraser) },
			auditor.report, chore(auditor.audit).onDuty(n.Name, n.Mirror, bucketAuditEvery),
			chore(auditor.baseline).onDuty(n.Name, n.Mirror, baselineEvery),
		},
		bucket: s3, catalog: recordings,
		report: func() heartbeat.Report { return heartbeat.Report{} },
		drain:  func(context.Context) {},
		finish: func(context.Context) {},
	}, nil
}

func (j *janitor) visit(writer uint64) *visit {
	if j.visits[writer] == nil {
		j.visits[writer] = &visit{}
	}
	return j.visits[writer]
}

func (j *janitor) collect(ctx context.Context) error {
	if time.Since(j.started) > revisitAfter {
		j.visits, j.started = map[uint64]*visit{}, time.Now()
	}
	writers, err := ledger.Writers(ctx, j.kv)
	for _, w := range writers {
		if v := j.visit(w.ID); v.collected < w.Settled {
			err = errors.Join(err, j.deleteVoids(ctx, w, v))
		} else if !v.listed {
			err = errors.Join(err, j.search(ctx, w, v))
		}
	}
	return err
}

// deleteVoids first records the packs as void in the bucket. S3 may carry out a DELETE late, and a recovery must not build on them meanwhile.
// They are confirmed before that, since the record is final, and again after it, which shows that no recovery has begun without it.
func (j *janitor) deleteVoids(ctx context.Context, w ledger.Writer, v *visit) error {
	voids, err := ledger.Voids(ctx, j.kv, w.ID, v.collected, w.Settled)
	if err == nil && len(voids) > 0 {
		if err = j.witness.confirmVoids(ctx, j.kv, w.ID, voids); err == nil {
			err = j.s3.NoteVoid(ctx, w.ID, voids)
		}
		if err == nil {
			err = j.witness.confirmVoids(ctx, j.kv, w.ID, voids)
		}
	}
	if err != nil {
		return err
	}
	for _, seq := range voids {
		if err := j.s3.Delete(ctx, feed.PackID{Writer: w.ID, Seq: seq}); err != nil {
			return err
		}
	}
	v.collected, v.listed = w.Settled, false
	return nil
}

// search looks for what a writer that has fallen quiet left after its last commit.
func (j *janitor) search(ctx context.Context, w ledger.Writer, v *visit) error {
	seqs, err := j.s3.List(ctx, w.ID, w.Settled, math.MaxUint64)
	if v.listed = err == nil; len(seqs) > 0 {
		v.reach = seqs[len(seqs)-1] + 1
	}
	return err
}

func (j *janitor) list(ctx context.Context, shelf pack.Shelf) ([]uint64, error) {
	return j.s3.List(ctx, shelf.Writer, shelf.First, shelf.First+pack.ShelfSize)
}

func (j *janitor) tail(ctx context.Context, id feed.PackID, size int) ([]byte, error) {
	return j.s3.Tail(ctx, id, size)
}

// erase may overwrite another janitor's work with an older version of the pack.
// This one then has that deletion still to come, and erases it in its turn.
func (j *janitor) erase(ctx context.Context, id feed.PackID, gone func(room.ID) bool) (int, bool, error) {
	data, err := j.s3.Tail(ctx, id, pack.MaxSize)
	if err != nil {
		return 0, false, err
	}
	erased, left, err := pack.Erase(id, data, gone)
	if erased == nil {
		return len(data), false, err
	}
	if !left {
		return len(data), true, nil
	}
	defer j.lookAgainAt(id)
	return len(data), false, j.s3.Write(ctx, pack.Pack{ID: id, Chunks: [][]byte{erased}})
}

// discard deletes packs once the bucket has a record of that, without which an audit would take them for lost.
func (j *janitor) discard(ctx context.Context, spent []feed.PackID) error {
	for shelf, spans := range bucket.SpansOf(spent) {
		if err := j.s3.NoteAbsent(ctx, shelf, spans); err != nil {
			return err
		}
	}
	return inParallel(len(spent), func(i int) error {
		defer j.lookAgainAt(spent[i])
		return j.s3.Delete(ctx, spent[i])
	})
}

func (j *janitor) lookAgainAt(id feed.PackID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, wait := range lookAgainAfter {
		due := time.Now().Add(wait).Truncate(round)
		j.erased[due] = append(j.erased[due], id)
	}
}

// lookAgain erases the packs that are due once more, if they have come back.
func (j *janitor) lookAgain(ctx context.Context, e *eraser) error {
	j.mu.Lock()
	batches := maps.Clone(j.erased)
	j.mu.Unlock()
	for due, ids := range batches {
		if time.Now().Before(due) {
			continue
		}
		if _, err := e.erasePacks(ctx, ids, nil); err != nil {
			return err
		}
		j.mu.Lock()
		delete(j.erased, due)
		j.mu.Unlock()
	}
	return nil
}
