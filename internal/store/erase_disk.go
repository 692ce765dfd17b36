package store

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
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
	packRanges, err := d.disk.Ranges()
	if d.listed = err == nil; d.listed {
		d.eraser.found(packRanges, packSet{})
	}
	return err
}

func (*onDisk) owns(pack.Range) bool { return true }

func (d *onDisk) list(_ context.Context, packRange pack.Range) ([]uint64, error) {
	return d.disk.List(packRange)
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
func (d *onDisk) discard(_ context.Context, packRange pack.Range, seqs []uint64) error {
	return d.disk.Empty(packRange, seqs...)
}

func (d *onDisk) loadSummary(_ context.Context, packRange pack.Range) ([]byte, error) {
	return d.disk.Summary(packRange)
}

func (d *onDisk) saveSummary(_ context.Context, packRange pack.Range, data []byte) error {
	return d.disk.SaveSummary(packRange, data)
}
