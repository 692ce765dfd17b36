package store

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// rangesAtOnce bounds the tables in memory, and how long new deletions wait behind older work.
	rangesAtOnce = 16
	// maxPass is when a pass with much to do stops, so that the pack ranges that have failed get their next try.
	maxPass = 30 * time.Second
	// maxUnchecked rooms are gathered before they are looked up, so that each page of the catalog is read for several.
	maxUnchecked = 1 << 20
	// checkedAtOnce is how many of those a page that cannot be read holds up.
	checkedAtOnce = 1024
)

// storage is where an eraser finds packs: on a disk, or in S3. What has gone meanwhile gives fs.ErrNotExist.
type storage interface {
	// discover tells the eraser of the pack ranges that it has yet to hear of.
	discover(ctx context.Context) error
	// owns reports whether this store is to erase new deletions from a pack range.
	owns(packRange pack.Range) bool
	list(ctx context.Context, packRange pack.Range) ([]uint64, error)
	// tail returns the last size bytes of a pack, or all if it is shorter.
	tail(ctx context.Context, id feed.PackID, size int) ([]byte, error)
	// rewrite applies pack.Erase, and returns how many bytes it read.
	rewrite(ctx context.Context, id feed.PackID, gone func(room.ID) bool) (size int, _ error)
	// discard drops packs of which nothing is wanted.
	discard(ctx context.Context, packRange pack.Range, seqs []uint64) error
	loadSummary(ctx context.Context, packRange pack.Range) ([]byte, error)
	saveSummary(ctx context.Context, packRange pack.Range, data []byte) error
}

// eraseLimits suit an eraser to its storage.
type eraseLimits struct {
	// atOnce bounds the small requests under way, and rewrites the whole packs in memory.
	atOnce, rewrites int
	// rate bounds the bytes a second that are rewritten. A pack is rewritten whole, so that a crash cannot harm the other rooms in it.
	rate rate.Limit
	// quiet is how long a pack range must have been left alone before its summary is saved.
	quiet time.Duration
}

// An eraser takes the bytes of deleted recordings out of the packs. It goes by the packs' own tables, not by a
// feed's index, so it also finds parts that were refused, what was saved late, and what is on a disk that has come back old.
//
// It reads each table once, soon after the pack is saved, into the pack range's [summary].
// Its index leads from a room to those pack ranges.
// A deletion takes the room out of the index and has its pack ranges visited,
// so it costs what the recording is long, whatever else is kept.
type eraser struct {
	eraseLimits
	bareDirectories
	catalog    *catalog.Catalog
	deletions  *catalog.Deletions
	storage    storage
	log        *slog.Logger
	pace       *rate.Limiter
	generation uint64
	index      roomIndex
	// open holds the summaries of the pack ranges that have changed lately.
	open map[pack.Range]*summary
	// indexed has the checksum of each saved summary whose rooms have been added to the index.
	indexed map[pack.Range]uint32
	// unchecked lists the rooms that the index has from those, and that may have been deleted long ago.
	unchecked []catalog.Key
	// deleted has the rooms that are yet to be erased from each pack range.
	deleted map[pack.Range][]catalog.Key

	mu sync.Mutex
	// due holds the pack ranges with new packs or deletions. They go before the backlog, which has each old pack range after a start.
	due     map[pack.Range]packSet
	backlog []rangeTask
}

// A rangeTask asks for a visit to a pack range.
type rangeTask struct {
	packRange pack.Range
	// reread has the packs that may differ from what the summary says.
	reread packSet
	// old says that the pack range is not expected to change.
	old bool
}

func newEraser(kv ledger.KV, c *catalog.Catalog, s storage, limits eraseLimits, generation uint64, log *slog.Logger) *eraser {
	return &eraser{
		eraseLimits: limits, catalog: c, deletions: catalog.NewDeletions(kv, c), storage: s, log: log, generation: generation,
		bareDirectories: bareDirectories{kv: kv, held: map[feed.PackID]bool{}},
		pace:            rate.NewLimiter(limits.rate, pack.MaxSize), index: roomIndex{runs: map[catalog.Key][]rangeRun{}},
		open: map[pack.Range]*summary{}, due: map[pack.Range]packSet{},
		indexed: map[pack.Range]uint32{}, deleted: map[pack.Range][]catalog.Key{},
	}
}

// changed asks for a prompt visit to a pack range.
func (e *eraser) changed(packRange pack.Range, reread packSet) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.due[packRange] = e.due[packRange].union(reread)
}

// arrived says that a pack is new, or has been replaced by a copy that may hold more.
func (e *eraser) arrived(id feed.PackID) {
	var one packSet
	one.set(id.Seq, true)
	e.changed(pack.RangeOf(id), one)
}

// found adds old pack ranges to the backlog.
func (e *eraser) found(packRanges []pack.Range, reread packSet) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, packRange := range packRanges {
		e.backlog = append(e.backlog, rangeTask{packRange, reread, true})
	}
}

// dropBacklog is for a storage that is about to find all of its pack ranges again.
func (e *eraser) dropBacklog() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.backlog = nil
}

// waiting counts the pack ranges that are yet to be visited.
func (e *eraser) waiting() (due, old int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.due), len(e.backlog)
}

// next takes the tasks of one batch. The backlog always gets a share.
func (e *eraser) next() (visits []*rangeVisit) {
	e.mu.Lock()
	defer e.mu.Unlock()
	tasks := map[pack.Range]rangeTask{}
	for packRange, reread := range e.due {
		if len(tasks) == rangesAtOnce*3/4 {
			break
		}
		tasks[packRange] = rangeTask{packRange, reread, false}
		delete(e.due, packRange)
	}
	for ; len(e.backlog) > 0 && len(tasks) < rangesAtOnce; e.backlog = e.backlog[1:] {
		task := e.backlog[0]
		if other, taken := tasks[task.packRange]; taken {
			task.reread, task.old = task.reread.union(other.reread), other.old
		}
		tasks[task.packRange] = task
	}
	for _, task := range tasks {
		visits = append(visits, &rangeVisit{rangeTask: task, summary: e.open[task.packRange]})
	}
	return visits
}

// erase is the chore. It goes on while work is waiting.
func (e *eraser) erase(ctx context.Context) (err error) {
	var failed []rangeTask
	defer func() {
		for _, task := range failed {
			e.changed(task.packRange, task.reread)
		}
	}()
	released, err := e.takeReleased(ctx)
	for _, id := range released {
		e.arrived(id)
	}
	for began, more := time.Now(), true; more && len(failed) < 4*rangesAtOnce && time.Since(began) < maxPass; {
		if err := e.followDeletions(ctx); err != nil {
			return err
		}
		err = cmp.Or(e.storage.discover(ctx), err)
		due, old := e.waiting()
		visits := e.next()
		e.visit(ctx, visits)
		for _, v := range visits {
			if e.open[v.packRange] = v.summary; !v.old || len(v.uncovered) > 0 || v.err != nil {
				v.touched = time.Now()
			}
			if v.err != nil {
				err, failed = cmp.Or(err, v.err), append(failed, rangeTask{packRange: v.packRange})
			}
		}
		e.closeQuiet(ctx)
		more = due+old > len(visits)
		if old < rangesAtOnce || len(e.unchecked) >= maxUnchecked {
			found, failure := e.checkOldRooms(ctx)
			more, err = more || found, cmp.Or(err, failure)
		}
	}
	return err
}

func (e *eraser) followDeletions(ctx context.Context) error {
	deleted, err := e.deletions.Update(ctx)
	for _, key := range deleted {
		for _, packRange := range e.index.remove(key) {
			if e.storage.owns(packRange) {
				e.eraseFrom(packRange, key)
			} else { // Should the pack range become this store's, it starts from what the owner has saved.
				delete(e.open, packRange)
				delete(e.indexed, packRange)
			}
		}
	}
	return err
}

func (e *eraser) eraseFrom(packRange pack.Range, key catalog.Key) {
	e.deleted[packRange] = append(e.deleted[packRange], key)
	e.changed(packRange, packSet{})
}

// checkOldRooms looks up the unchecked rooms, and reports whether any was deleted.
func (e *eraser) checkOldRooms(ctx context.Context) (found bool, err error) {
	slices.SortFunc(e.unchecked, catalog.Key.Compare)
	var left []catalog.Key
	for keys := range slices.Chunk(e.unchecked, checkedAtOnce) {
		gone, failure := e.deletions.Among(ctx, keys)
		if failure != nil {
			left, err = append(left, keys...), failure
		}
		for key := range gone {
			for _, packRange := range e.index.remove(key) {
				e.eraseFrom(packRange, key)
				found = true
			}
		}
	}
	e.unchecked = left
	return found, err
}

// closeQuiet saves the summaries of the pack ranges that have been left alone, and drops them from memory.
func (e *eraser) closeQuiet(ctx context.Context) {
	var saves errgroup.Group
	saves.SetLimit(e.atOnce)
	for packRange, s := range e.open {
		if time.Since(s.touched) < e.quiet {
			continue
		}
		if delete(e.open, packRange); s.unsaved {
			data, checksum := s.encode(packRange, e.generation)
			e.indexed[packRange] = checksum
			saves.Go(func() error { return e.storage.saveSummary(ctx, packRange, data) })
		}
	}
	if err := saves.Wait(); err != nil {
		e.log.Debug("cannot save a summary, so the next visit will read more tables", "err", err)
	}
}
