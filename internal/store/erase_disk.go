package store

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/pack"
)

// diskLimits leave a disk most of its time.
var diskLimits = eraseLimits{atOnce: parallelPacks, rewrites: parallelPacks, rate: 64 << 20, quiet: 30 * time.Second}

// onDisk is a store's own storage. The store tells its eraser of each pack that it writes.
type onDisk struct {
	*store
	listed bool
}

func (d *onDisk) discover(context.Context) error {
	if d.listed {
		return nil
	}
	shelves, err := d.disk.Shelves()
	if d.listed = err == nil; d.listed {
		d.eraser.found(shelves, packSet{})
	}
	return err
}

func (*onDisk) owns(pack.Shelf) bool { return true }

func (d *onDisk) list(_ context.Context, shelf pack.Shelf) ([]uint64, error) {
	return d.disk.List(shelf)
}

func (s *store) tail(_ context.Context, id feed.PackID, size int) ([]byte, error) {
	return s.disk.Tail(id, size)
}

func (d *onDisk) rewrite(_ context.Context, id feed.PackID, gone func(room.ID) bool) (int, error) {
	buf, err := d.disk.Get(id)
	if err != nil {
		return 0, err
	}
	defer buf.Release()
	erased, _, damage := pack.Erase(id, buf.Data, gone)
	if damage != nil {
		defer d.check(id)
	}
	if erased == nil {
		return len(buf.Data), damage
	}
	return len(buf.Data), d.disk.Replace(id, erased)
}

// discard keeps packs with nothing in them, since the ledger still counts them. The disk needs no file for that.
func (d *onDisk) discard(_ context.Context, shelf pack.Shelf, seqs []uint64) error {
	return d.disk.Empty(shelf, seqs...)
}

func (d *onDisk) loadSummary(_ context.Context, shelf pack.Shelf) ([]byte, error) {
	return d.disk.Summary(shelf)
}

func (d *onDisk) saveSummary(_ context.Context, shelf pack.Shelf, data []byte) error {
	return d.disk.SaveSummary(shelf, data)
}
