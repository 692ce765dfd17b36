package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// lookAgainAfter is when a pack that was erased is looked at again. S3 may carry out a PUT of its
// earlier bytes long after the sender has given that up.
var lookAgainAfter = []time.Duration{30 * time.Second, 15 * time.Minute}

// bucketLimits are sized for a cell of 4,000 standard rooms, which saves 408 MB and 150 packs a second, at 100 ms a request.
// A summary is saved only after the last look, so a store that restarts before that looks at once.
var bucketLimits = eraseLimits{atOnce: bucket.MaxS3Calls, rewrites: 64, rate: 768 << 20, quiet: 16 * time.Minute}

// inBucket is S3 as an eraser's storage. The stores that are not down divide its pack ranges among them.
type inBucket struct {
	kv     ledger.KV
	s3     *bucket.S3
	eraser *eraser
	team   func() team

	owners team              // as of the last discovery
	seen   map[uint64]uint64 // how many of each writer's packs were settled then
	// distrusted says that the bucket has gone back or come forward, so that no summary holds.
	distrusted atomic.Bool
	rereading  bool // The backlog is from such a time.

	mu     sync.Mutex
	erased map[time.Time][]feed.PackID // by when to look at them again
}

// A team is the stores that share a bucket's chores, as one of them sees it.
type team struct {
	self   string
	others []string
}

func teamOf(self string, cell *ledger.Mirror) team {
	t := team{self: self}
	for _, s := range cell.Nodes(ledger.Store) {
		if s.State == ledger.Up && s.Name != self {
			t.others = append(t.others, s.Name)
		}
	}
	return t
}

// owns reports whether a pack range is this store's. Stores that disagree on the team do some work twice, or leave it until they agree.
func (t team) owns(packRange pack.Range) bool {
	first := packRange.Pack(packRange.First)
	return !slices.ContainsFunc(t.others, func(other string) bool { return bucket.Weight(first, other) > bucket.Weight(first, t.self) })
}

func (b *inBucket) owns(packRange pack.Range) bool { return b.owners.owns(packRange) }

func (b *inBucket) discover(ctx context.Context) error {
	b.lookAgain(time.Now())
	writers, err := ledger.Writers(ctx, b.kv)
	if err != nil {
		return err
	}
	if _, old := b.eraser.waiting(); old == 0 && len(b.seen) == len(writers) {
		b.rereading = false
	}
	owners, distrusted := b.team(), b.distrusted.Swap(false)
	shrunk := slices.ContainsFunc(b.owners.others, func(name string) bool { return !slices.Contains(owners.others, name) })
	if b.owners = owners; b.seen == nil || shrunk || distrusted {
		b.seen, b.rereading = map[uint64]uint64{}, b.rereading || distrusted
		b.eraser.dropBacklog()
	}
	for _, w := range writers {
		from, known := b.seen[w.ID]
		switch {
		case !known:
			if failure := b.findRanges(ctx, w); failure != nil {
				err = cmp.Or(err, failure)
				continue
			}
		case from < w.Settled:
			for _, packRange := range rangesOf(w.ID, from, w.Reach()) {
				if b.owns(packRange) {
					b.eraser.changed(packRange, packSet{})
				}
			}
		}
		b.seen[w.ID] = w.Settled
	}
	return err
}

// findRanges adds a writer's pack ranges to the backlog, but not those at the start that a retention has emptied.
func (b *inBucket) findRanges(ctx context.Context, w ledger.Writer) (err error) {
	var first uint64
	if w.Reach() > pack.RangeSize {
		if first, err = b.s3.FirstPack(ctx, w.ID); err != nil {
			return err
		}
	}
	if packRanges := rangesOf(w.ID, first, w.Reach()); b.rereading { // The other stores may not know.
		b.eraser.found(packRanges, everyPack)
	} else {
		b.eraser.found(slices.DeleteFunc(packRanges, func(s pack.Range) bool { return !b.owns(s) }), packSet{})
	}
	return nil
}

// rangesOf returns the pack ranges of a writer's packs in [from, to).
func rangesOf(writer, from, to uint64) (packRanges []pack.Range) {
	for s := pack.RangeOf(feed.PackID{Writer: writer, Seq: from}); from < to && s.First < to; s.First += pack.RangeSize {
		packRanges = append(packRanges, s)
	}
	return packRanges
}

// revisit is for a pack range whose turn has come in an audit, whoever owns it. That finds a pack which was put there very late.
func (b *inBucket) revisit(packRange pack.Range) {
	if _, old := b.eraser.waiting(); old < rangesAtOnce {
		b.eraser.found([]pack.Range{packRange}, packSet{})
	}
}

func (b *inBucket) list(ctx context.Context, packRange pack.Range) ([]uint64, error) {
	return b.s3.List(ctx, packRange.Writer, packRange.First, packRange.First+pack.RangeSize)
}

func (b *inBucket) tail(ctx context.Context, id feed.PackID, size int) ([]byte, error) {
	return b.s3.Tail(ctx, id, size)
}

// rewrite may overwrite another store's work with an older version of the pack. This one then finds that when it looks again.
func (b *inBucket) rewrite(ctx context.Context, id feed.PackID, gone func(room.ID) bool) (int, error) {
	data, err := b.s3.Tail(ctx, id, pack.MaxSize)
	if err != nil {
		return 0, err
	}
	erased, _, err := pack.Erase(id, data, gone)
	if erased == nil {
		return len(data), err
	}
	defer b.lookAgainAt(id)
	return len(data), b.s3.Rewrite(ctx, id, erased)
}

// discard deletes packs once the bucket has a record of that, without which an audit would take them for lost.
func (b *inBucket) discard(ctx context.Context, packRange pack.Range, seqs []uint64) error {
	spent := make([]feed.PackID, len(seqs))
	for i, seq := range seqs {
		spent[i] = packRange.Pack(seq)
	}
	if err := b.s3.NoteAbsent(ctx, packRange, bucket.SpansOf(spent)[packRange]); err != nil {
		return err
	}
	return b.delete(ctx, spent)
}

func (b *inBucket) delete(ctx context.Context, ids []feed.PackID) error {
	return atOnce(bucketLimits.atOnce, len(ids), func(i int) error {
		defer b.lookAgainAt(ids[i])
		return b.s3.Delete(ctx, ids[i])
	})
}

func (b *inBucket) loadSummary(ctx context.Context, packRange pack.Range) ([]byte, error) {
	return b.s3.Summary(ctx, packRange)
}

func (b *inBucket) saveSummary(ctx context.Context, packRange pack.Range, data []byte) error {
	return b.s3.SaveSummary(ctx, packRange, data)
}

func (b *inBucket) lookAgainAt(id feed.PackID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, wait := range lookAgainAfter {
		due := time.Now().Add(wait).Truncate(round)
		b.erased[due] = append(b.erased[due], id)
	}
}

// lookAgain has the eraser read the packs that are due, if they are there.
func (b *inBucket) lookAgain(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for due, ids := range b.erased {
		if now.Before(due) {
			continue
		}
		for _, id := range ids {
			b.eraser.arrived(id)
		}
		delete(b.erased, due)
	}
}
