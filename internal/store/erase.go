package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// eraseRate, in bytes a second, leaves a disk most of its time. A pack is
// rewritten whole, so that a crash cannot harm the other rooms in it.
const eraseRate = 64 << 20

// storage is where an eraser finds packs: on a disk, or in S3. A pack that has
// gone meanwhile gives fs.ErrNotExist.
type storage interface {
	list(ctx context.Context, shelf pack.Shelf) ([]uint64, error)
	// tail returns the last size bytes of a pack, or all if it is shorter.
	tail(ctx context.Context, id feed.PackID, size int) ([]byte, error)
	// erase applies pack.Erase, and returns how many bytes it read. It may leave a spent pack, of which nothing is wanted, to discard.
	erase(ctx context.Context, id feed.PackID, gone func(room.ID) bool) (size int, spent bool, _ error)
	discard(ctx context.Context, spent []feed.PackID) error
}

// An eraser takes the bytes of deleted recordings out of the packs. It goes by the
// packs' own tables, not by a feed's index, so it also finds parts that were
// refused, and those on a disk that has come back old.
type eraser struct {
	kv      ledger.KV
	catalog *catalog.Catalog
	storage storage
	log     *slog.Logger
	pace    *rate.Limiter
	// summaries holds a *shelfSummary for each shelf, so that a deletion costs reads only
	// on the shelves that it touches.
	summaries sync.Map
	// strays are the shelves of a disk that a recovery has not seen, and to which no writer in the ledger leads.
	strays atomic.Pointer[[]pack.Shelf]
}

// A shelfSummary is what an eraser remembers of a shelf from its last pass.
type shelfSummary struct {
	packs   int
	rooms   []room.ID // in order; those in the shelf's packs that were not deleted
	checked int64     // the last deletion that has been carried out here
	settled uint64    // the packs before this one had all arrived by then
	// listed is settled, from when a pass begins. It alone is read by other goroutines.
	listed atomic.Uint64
}

func newEraser(kv ledger.KV, c *catalog.Catalog, s storage, log *slog.Logger) *eraser {
	return &eraser{kv: kv, catalog: c, storage: s, log: log, pace: rate.NewLimiter(eraseRate, pack.MaxSize)}
}

// invalidate drops a shelf's summary. The shelf has received a pack from another store, which may not have erased it yet.
func (e *eraser) invalidate(shelf pack.Shelf) { e.summaries.Delete(shelf) }

// arrived invalidates a pack's shelf if the pack has come later than the eraser expects any to.
func (e *eraser) arrived(id feed.PackID) {
	if entry, ok := e.summaries.Load(pack.ShelfOf(id)); ok && id.Seq < entry.(*shelfSummary).listed.Load() {
		e.invalidate(pack.ShelfOf(id))
	}
}

func (e *eraser) erase(ctx context.Context) error {
	last, err := ledger.LastDeletion(ctx, e.kv)
	if last == 0 {
		return err
	}
	writers, err := ledger.Writers(ctx, e.kv)
	for _, w := range writers {
		for first := uint64(0); first <= w.Reach() && ctx.Err() == nil; first += pack.ShelfSize {
			shelf := pack.Shelf{Writer: w.ID, First: first}
			entry, _ := e.summaries.LoadOrStore(shelf, &shelfSummary{})
			d, settled := entry.(*shelfSummary), max(first, min(w.Settled, first+pack.ShelfSize))
			d.listed.Store(settled)
			var failure error
			if d.checked < last {
				failure = e.eraseShelf(ctx, shelf, d, first, nil)
			} else if d.settled < settled {
				// A mixer that full stores held up saves a room's parts after the room was deleted.
				failure = e.eraseShelf(ctx, shelf, d, d.settled, d.rooms)
			}
			if err = cmp.Or(err, failure); failure == nil {
				d.checked, d.settled = last, settled
			}
		}
	}
	return cmp.Or(err, e.eraseStrays(ctx, last))
}

func (e *eraser) eraseStrays(ctx context.Context, last int64) (err error) {
	for _, shelf := range *cmp.Or(e.strays.Load(), &[]pack.Shelf{}) {
		entry, _ := e.summaries.LoadOrStore(shelf, &shelfSummary{})
		if d := entry.(*shelfSummary); d.checked < last {
			failure := e.eraseShelf(ctx, shelf, d, shelf.First, nil)
			if err = cmp.Or(err, failure); failure == nil {
				d.checked = last
			}
		}
	}
	return err
}

// eraseShelf erases a shelf's packs from number from on. The rooms in known, which is sorted,
// have been looked up since the last deletion, and are not deleted.
func (e *eraser) eraseShelf(ctx context.Context, shelf pack.Shelf, d *shelfSummary, from uint64, known []room.ID) error {
	seqs, err := e.storage.list(ctx, shelf)
	if err != nil {
		return err
	}
	packs := len(seqs)
	if packs == d.packs && known == nil {
		if gone, _, err := e.splitDeleted(ctx, d.rooms); len(gone) == 0 {
			return err
		}
	}
	var ids []feed.PackID
	for _, seq := range seqs {
		if seq >= from {
			ids = append(ids, shelf.Pack(seq))
		}
	}
	kept, err := e.erasePacks(ctx, ids, known)
	if err == nil {
		d.packs, d.rooms = packs, slices.Sorted(slices.Values(slices.Concat(known, kept)))
	}
	return err
}

// erasePacks takes the deleted rooms out of some packs, and returns the others that they hold, but for the known.
func (e *eraser) erasePacks(ctx context.Context, ids []feed.PackID, known []room.ID) (kept []room.ID, _ error) {
	tables := make([][]room.ID, len(ids))
	unread := inParallel(len(ids), func(i int) (err error) {
		tables[i], err = e.roomsIn(ctx, ids[i])
		return err
	})
	rooms := slices.Compact(slices.Sorted(slices.Values(slices.Concat(tables...))))
	gone, kept, err := e.splitDeleted(ctx, slices.DeleteFunc(rooms, func(id room.ID) bool { return has(known, id) }))
	if err != nil {
		return nil, err
	}
	isGone := func(id room.ID) bool { return gone[id] }
	var spent []feed.PackID
	var mu sync.Mutex
	unerased := inParallel(len(ids), func(i int) error {
		if !slices.ContainsFunc(tables[i], isGone) {
			return nil
		}
		size, isSpent, err := e.storage.erase(ctx, ids[i], isGone)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("erase deleted recordings from pack %s: %w", ids[i], err)
		}
		if isSpent {
			mu.Lock()
			spent = append(spent, ids[i])
			mu.Unlock()
		}
		return e.pace.WaitN(ctx, size)
	})
	if err = cmp.Or(unread, unerased, e.storage.discard(ctx, spent)); err == nil && len(gone) > 0 {
		e.log.Info("erased deleted recordings", "rooms", len(gone), "from", ids[0])
	}
	return kept, err
}

func (e *eraser) roomsIn(ctx context.Context, id feed.PackID) ([]room.ID, error) {
	entries, err := pack.ReadTable(ctx, id, e.storage.tail)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var rooms []room.ID
	for _, entry := range entries {
		if entry.Room != "" {
			rooms = append(rooms, entry.Room)
		}
	}
	return slices.Compact(rooms), err
}

// splitDeleted separates the rooms whose deletion is on record from all others. A room that
// the ledger does not know is kept.
func (e *eraser) splitDeleted(ctx context.Context, rooms []room.ID) (gone map[room.ID]bool, kept []room.ID, err error) {
	statuses, err := e.catalog.Statuses(ctx, e.kv, rooms)
	gone = map[room.ID]bool{}
	for i, status := range statuses {
		if status == catalog.Deleted {
			gone[rooms[i]] = true
		} else {
			kept = append(kept, rooms[i])
		}
	}
	return gone, kept, err
}

// onDisk is a store's own storage.
type onDisk struct{ *store }

func (d onDisk) list(_ context.Context, shelf pack.Shelf) ([]uint64, error) {
	return d.disk.List(shelf)
}

func (d onDisk) tail(_ context.Context, id feed.PackID, size int) ([]byte, error) {
	return d.disk.Tail(id, size)
}

// erase keeps a pack with nothing left in it, since the ledger still counts it. The disk needs no file for that.
func (d onDisk) erase(_ context.Context, id feed.PackID, gone func(room.ID) bool) (int, bool, error) {
	buf, err := d.disk.Get(id)
	if err != nil {
		return 0, false, err
	}
	defer buf.Release()
	erased, _, damage := pack.Erase(id, buf.Data, gone)
	if damage != nil {
		defer d.check(id)
	}
	if erased == nil {
		return len(buf.Data), false, damage
	}
	return len(buf.Data), false, d.disk.Replace(id, erased)
}

func (onDisk) discard(context.Context, []feed.PackID) error { return nil }
