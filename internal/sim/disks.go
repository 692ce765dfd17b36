package sim

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/recovery"
	"kiteline.dev/kiteline/internal/room"
)

// loseDisk kills a store, which comes back with an empty disk or an old one, and copies what it lacks once all is healed.
// A run loses one disk at most.
func loseDisk(c *cell, _ *host) func() {
	if c.trial.lostDisk {
		return func() {}
	}
	d := pick(c.world, c.disks)
	restart, since := crash(c, d.host), c.now.Add(-pick(c.world, []time.Duration{c.between(0, 3*time.Second), time.Hour}))
	c.note("%s loses what it has saved since %v", d.name, since.Sub(startTime))
	c.count(LostDisks)
	c.trial.lostDisk, d.witnessed, d.lost = true, 0, map[feed.PackID]bool{}
	for id, at := range d.savedAt {
		if at >= since && d.packs[id] != nil {
			d.lost[id] = true
			delete(d.packs, id)
		}
	}
	c.after(startTime.Add(time.Second+troubleTime+recoveryTime/8).Sub(c.now), func() {
		for id := range d.lost {
			for _, other := range c.disks {
				if d.packs[id] == nil && other.packs[id] != nil {
					d.packs[id] = other.packs[id]
				}
			}
		}
	})
	return restart
}

// A diskSource is a disk as a cold start or a recovery reads it. Those run at one instant, on several goroutines.
type diskSource struct {
	*disk
	mu *sync.RWMutex
}

func (c *cell) sources(disks []*disk) (sources []recovery.Source) {
	for _, d := range disks {
		sources = append(sources, diskSource{d, new(sync.RWMutex)})
	}
	return sources
}

func (d diskSource) Superblock(context.Context) (ledger.Superblock, error) {
	return ledger.Superblock{Name: d.name}, nil
}

func (d diskSource) ids() []feed.PackID {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Collect(maps.Keys(d.packs))
}

func (d diskSource) Ranges(context.Context) (ranges []pack.Range, _ error) {
	for _, id := range d.ids() {
		if !slices.Contains(ranges, pack.RangeOf(id)) {
			ranges = append(ranges, pack.RangeOf(id))
		}
	}
	return ranges, nil
}

func (d diskSource) List(_ context.Context, r pack.Range) (seqs []uint64, _ error) {
	for _, id := range d.ids() {
		if pack.RangeOf(id) == r {
			seqs = append(seqs, id.Seq)
		}
	}
	return seqs, nil
}

func (d diskSource) Walk(_ context.Context, spans recovery.Spans, visit func(feed.PackID)) error {
	for _, id := range d.ids() {
		if spans.Wants(id) {
			visit(id)
		}
	}
	return nil
}

func (d diskSource) Tail(_ context.Context, id feed.PackID, size int) ([]byte, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if data := d.packs[id]; data != nil {
		return data[max(0, len(data)-size):], nil
	}
	return nil, fs.ErrNotExist
}

func (d diskSource) Read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	data, err := d.Tail(ctx, ref.Pack, pack.MaxSize)
	if data = pack.Slice(data, ref); err == nil && !ref.Proves(data) {
		err = pack.ErrDamaged
	}
	return data, err
}

func (d diskSource) Write(_ context.Context, p pack.Pack) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.save(p.ID, bytes.Join(p.Chunks, nil))
	return nil
}

// deleteRecording has a control node delete a room that has ended, in the steps of [catalog.Deleter]. Its mixer may still be at work.
func (s *show) deleteRecording() {
	c, p := s.cell, pick(s.cell.world, s.cell.hostsOf(ledger.Control)).process
	if p.dead {
		return
	}
	p.spawn(func(t *task) {
		id, key := feed.PackID{Writer: c.Uint64()}, catalog.KeyOf(s.id)
		b := pack.NewBuilder(id)
		b.Add(pack.Label{Kind: pack.Tombstone}, key[:])
		if ledger.BeginDeletions(ctx, c.kv(t), id.Writer, []room.ID{s.id}) != nil {
			return
		}
		if s.deleting = true; c.bucket(t).Write(ctx, b.Finish()) == nil {
			_ = ledger.DeleteRecordings(ctx, c.kv(t), id, s.id) // If it fails, the recording may stay.
		}
	})
}

// erase takes the deleted rooms out of a disk's settled packs. A pack that is left with only a directory goes too, unless a log lists that.
func (c *cell) erase(d *disk, t *task, writers []ledger.Writer) {
	if !slices.ContainsFunc(c.opened, func(s *show) bool { return s.deleting }) {
		return
	}
	feeds, err := ledger.Feeds(ctx, c.kv(t))
	if err != nil {
		return
	}
	listed, err := ledger.ListedPacks(ctx, c.kv(t))
	if err != nil || c.witnessLedger(t) != nil {
		return
	}
	gone := func(id room.ID) bool {
		return slices.ContainsFunc(feeds, func(f ledger.Feed) bool { return f.Room == id && f.Deleted })
	}
	for _, w := range writers {
		for seq := range w.Settled {
			c.erasePack(d, feed.PackID{Writer: w.ID, Seq: seq}, gone, listed)
		}
	}
}

func (c *cell) erasePack(d *disk, id feed.PackID, gone func(room.ID) bool, listed map[feed.PackID]bool) {
	entries, _ := pack.Contents(id, d.packs[id])
	if slices.ContainsFunc(entries, func(e pack.Entry) bool { return gone(e.Room) }) {
		d.packs[id], _, _ = pack.Erase(id, bytes.Clone(d.packs[id]), gone) // No pack is damaged.
		entries = must(pack.Contents(id, d.packs[id]))
	}
	switch entries = slices.DeleteFunc(entries, func(e pack.Entry) bool { return e.Kind == pack.Erased || e.IsSpare() }); {
	case len(entries) != 1 || entries[0].Kind != pack.Directory:
	case listed[id]:
		c.count(KeptDirectories)
	default:
		c.count(DroppedDirectories)
		d.packs[id] = bytes.Join(pack.NewBuilder(id).Finish().Chunks, nil)
	}
}
