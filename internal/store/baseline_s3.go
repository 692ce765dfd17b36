package store

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// Formats 2 and 3 left no record of the packs that they erased from a bucket. Those are the missing
// packs that no recording needs. Once that is recorded, their writers are audited like all others.

// baselineEvery is the time between two tries, each of which may read every old recording's index.
const baselineEvery = 30 * time.Second

// baseline is the chore that makes those records.
func (a *bucketAuditor) baseline(ctx context.Context) error {
	writers, err := ledger.UnauditedWriters(ctx, a.kv)
	if err != nil || len(writers) == 0 {
		return err
	}
	needs := &neededPacks{bucketAuditor: a, packRanges: map[pack.Range]*[pack.RangeSize]bool{}}
	var packRanges []pack.Range
	for _, w := range writers {
		for first := uint64(0); first < w.Reach(); first += pack.RangeSize {
			packRange := pack.Range{Writer: w.ID, First: first}
			packRanges, needs.packRanges[packRange] = append(packRanges, packRange), new([pack.RangeSize]bool)
		}
	}
	if err := needs.addRecordings(ctx); err != nil {
		return err
	}
	err = inParallel(len(packRanges), func(i int) error {
		lacking, err := a.s3.Lacks(ctx, a.kv, packRanges[i])
		erased := slices.DeleteFunc(lacking, func(id feed.PackID) bool { return needs.packRanges[packRanges[i]][id.Seq-packRanges[i].First] })
		if err != nil || len(erased) == 0 {
			return err
		}
		return a.s3.NoteAbsent(ctx, packRanges[i], bucket.SpansOf(erased)[packRanges[i]])
	})
	if err != nil {
		return err
	}
	a.log.Info("the packs of older formats are audited from now on", "writers", len(writers))
	return ledger.AuditAllWriters(ctx, a.kv)
}

// neededPacks says which packs in some pack ranges the recordings lead to.
type neededPacks struct {
	*bucketAuditor
	mu         sync.Mutex
	packRanges map[pack.Range]*[pack.RangeSize]bool
}

func (n *neededPacks) add(id feed.PackID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if packRange := pack.RangeOf(id); n.packRanges[packRange] != nil {
		n.packRanges[packRange][id.Seq-packRange.First] = true
	}
}

// read returns a page or a head. Without it nobody can tell what else is needed, so the loss of its pack is reported at once.
func (n *neededPacks) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	n.add(ref.Pack)
	data, err := n.s3.Read(ctx, ref)
	if packRange := pack.RangeOf(ref.Pack); errors.Is(err, fs.ErrNotExist) {
		if lacking, _ := n.s3.Lacks(ctx, n.kv, packRange); slices.Contains(lacking, ref.Pack) {
			err = errors.Join(err, ledger.NoteLacking(ctx, n.kv, packRange.Pack(packRange.First), 1))
		}
	}
	return data, err
}

func (n *neededPacks) addRecordings(ctx context.Context) error {
	feeds, err := ledger.Feeds(ctx, n.kv)
	if err != nil {
		return err
	}
	current, err := ledger.ReadCatalog(ctx, n.kv) // It is read second, so a head that moves meanwhile is not missed.
	if err != nil {
		return err
	}
	tree, heads := catalog.New(n.read), map[room.ID]feed.Head{}
	var inLedger []room.ID
	logs := &commitlog.Reader{Read: n.read}
	for _, f := range feeds {
		if err := logs.Complete(ctx, n.kv, &f); err != nil {
			return err
		}
		inLedger, heads[f.Room] = append(inLedger, f.Room), f.Head.Head
	}
	ids, err := tree.EndedBefore(ctx, current.Root, math.MaxInt64, inLedger)
	if err != nil {
		return err
	}
	ids = append(ids, inLedger...)
	return inParallel(len(ids), func(i int) (err error) {
		head, found := heads[ids[i]]
		if !found {
			head, _, err = tree.Head(ctx, current.Root, ids[i])
		}
		if err == nil {
			err = n.addFeed(ctx, &head)
		}
		if err != nil {
			if now, _ := tree.Statuses(ctx, n.kv, ids[i:i+1]); slices.Equal(now, []catalog.Status{catalog.Deleted}) {
				return nil
			}
		}
		return err
	})
}

func (n *neededPacks) addFeed(ctx context.Context, head *feed.Head) error {
	n.add(head.Init.Pack)
	pages := map[feed.Ref][]byte{}
	read := func(ref feed.Ref) (_ []byte, err error) {
		if pages[ref] == nil {
			pages[ref], err = n.read(ctx, ref)
		}
		return pages[ref], err
	}
	for part := range head.Next {
		ref, err := feed.Locate(head, part, read)
		if err != nil {
			return err
		}
		n.add(ref.Pack)
	}
	return nil
}
