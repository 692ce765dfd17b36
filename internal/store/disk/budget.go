package disk

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/space"
)

// ErrFull says that a pack was refused for lack of bytes or inodes.
var ErrFull = errors.New("the disk is full")

// A priority says how much of a nearly full disk a write may use. Deleting a recording
// takes writes of its own, and they must succeed when media is refused.
type priority struct {
	// bytes and inodes are the shares of the reserve that the write may use, after all free space.
	bytes, inodes float64
}

var (
	// media stops while the share of --keep-free is still free.
	media = priority{}
	// metadata is a pack without media, such as a checkpoint or the catalog's pages.
	metadata = priority{0.25, 0.25}
	// urgent is a pack that a cold start or a recovery waits for.
	urgent = priority{0.375, 0.375}
	// deletion is a pack of tombstones, which no other pack must keep out.
	deletion = priority{0.5, 0.5}
	// replacement takes the place of a larger or equal file, and so gives back what it takes.
	replacement = priority{1, 1}
)

func priorityOf(id feed.PackID, data []byte) priority {
	switch entries, err := pack.Contents(id, data); {
	case err != nil || slices.ContainsFunc(entries, isMedia):
		return media
	case slices.ContainsFunc(entries, func(e pack.Entry) bool { return e.Kind == pack.Tombstone }):
		return deletion
	}
	return metadata
}

func isMedia(e pack.Entry) bool {
	switch e.Kind {
	case pack.IndexPage, pack.Head, pack.CatalogPage, pack.Checkpoint, pack.Proposal, pack.Tombstone, pack.UnsentEnd, pack.Namings,
		pack.AirLog, pack.AirNews, pack.Directory, pack.Init, pack.Unsent:
		return false
	default:
		return e.Ref.Size > 0 // The entry that ends a feed is a part of no bytes.
	}
}

// A budget decides which writes a file system has space for. It owns a reserve, so that
// recordings can be deleted even after another program has taken the last byte or inode.
type budget struct {
	dir      string
	keepFree float64 // a share of the file system

	reserve     space.Reserve
	reserveSize space.Amount
	lacking     atomic.Pointer[space.Amount] // what the reserve is short of
	refusedAt   atomic.Pointer[time.Time]    // when media was last refused
	// writing is held exclusively while the reserve changes, so that space which is
	// released for one write is not taken by another.
	writing sync.RWMutex
}

func newBudget(dir string, keepFree float64) *budget {
	b := &budget{dir: dir, keepFree: keepFree, reserve: space.Reserve{Dir: filepath.Join(dir, "reserve")}}
	// Half of the reserve holds the largest pack. A small file system gives up a sixteenth at most.
	_, size, _ := space.Of(dir)
	b.reserveSize = space.Amount{Bytes: min(2*pack.MaxSize, size.Bytes/16), Inodes: min(256, size.Inodes/16)}
	b.refill()
	return b
}

func (b *budget) refill() { b.lacking.Store(new(b.reserve.Grow(b.reserveSize, space.Amount{}))) }

// unavailable returns the free space that media may not use, on a file system of that size.
func (b *budget) unavailable(size space.Amount) space.Amount {
	return size.Times(b.keepFree).Plus(*b.lacking.Load())
}

// check returns ErrFull, and how much to free, if media may not take need.
func (b *budget) check(need space.Amount) error {
	free, size, err := space.Of(b.dir)
	if short := need.Plus(b.unavailable(size)).Minus(free); err == nil && short != (space.Amount{}) {
		return fmt.Errorf("%w: free at least %v on the file system of %s, by deleting recordings or other files", ErrFull, short, b.dir)
	}
	return nil // If the space cannot be measured, the write will say what is wrong.
}

// use runs write, which makes one file of that many bytes and may be repeated, if its priority allows.
func (b *budget) use(bytes int, p priority, write func() error) (err error) {
	if p == media {
		defer func() {
			if errors.Is(err, ErrFull) {
				b.refusedAt.Store(new(time.Now()))
			}
		}()
		if err := b.check(space.Amount{Bytes: int64(bytes), Inodes: 1}); err != nil {
			return err
		}
	}
	b.writing.RLock()
	err = write()
	b.writing.RUnlock()
	if space.IsFull(err) && p != media {
		err = b.useReserve(bytes, p, write)
	}
	if space.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// refusing reports whether media has just been refused. A mixer retries many times a second, so
// this stays true while a feed is held, even by a quota that the free space does not show.
func (b *budget) refusing() bool {
	at := b.refusedAt.Load()
	return at != nil && time.Since(*at) < time.Second
}

// useReserve releases only as much as one write needs, and takes back at once what is
// left afterwards, because whatever filled the disk may still be writing.
func (b *budget) useReserve(bytes int, p priority, write func() error) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	defer b.refill()
	kept := space.Amount{Bytes: b.reserveSize.Times(1 - p.bytes).Bytes, Inodes: b.reserveSize.Times(1 - p.inodes).Inodes}
	available := b.reserve.Held().Minus(kept)
	// The slack is for the pack range's folder, blocks that are partly used, and the file system's own records.
	need := space.Amount{Bytes: int64(bytes+bytes/4) + 256<<10, Inodes: 2}
	free, _, _ := space.Of(b.dir)
	b.reserve.Spend(need.Minus(free).AtMost(available))
	return write()
}

// UseFreedSpace gives space that has been freed to the reserve, if that is short of any, and then to the packs in the overflow.
func (d *Disk) UseFreedSpace() error {
	if b := d.space; *b.lacking.Load() != (space.Amount{}) {
		b.writing.Lock()
		b.refill()
		b.writing.Unlock()
	}
	return d.drainOverflow()
}

// Space returns how much more media fits, and the file system's size. Both are zero if they cannot be measured.
func (d *Disk) Space() (free, size space.Amount) {
	free, size, _ = space.Of(d.space.dir)
	return free.Minus(d.space.unavailable(size)), size
}

// Full returns [ErrFull], and how much to free, if media is being refused or a pack of the largest
// size would be. On a small file system that size is taken to be half of the reserve.
func (d *Disk) Full() error {
	err := d.space.check(space.Amount{Bytes: d.space.reserveSize.Bytes / 2, Inodes: 1})
	if err == nil && d.space.refusing() {
		return fmt.Errorf("%w: free space, or raise the quota, on the file system of %s", ErrFull, d.space.dir)
	}
	return err
}
