package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

const (
	// A pack is durable on this many of the three stores.
	durableCopies = 2
	writeTimeout  = time.Second
	readTimeout   = 50 * time.Millisecond
	// slowWriteTimeout is how long a writer waits for stores that are only slow.
	slowWriteTimeout = 3 * time.Second
	// collectInterval is far shorter than the real one, and gives a pack no grace.
	// That must cost nothing but work.
	collectInterval = time.Second
)

// A disk holds the packs that a store has synced.
type disk struct {
	*host
	io    *server
	packs map[feed.PackID][]byte
	reach map[uint64]uint64 // For each writer, the pack after the last that came.
	cell  *cell

	savedAt map[feed.PackID]clock.Time
	// lost has the packs that it had synced, and lost with its disk.
	lost map[feed.PackID]bool
	// witnessed is the revision before which its superblock refuses any copy of the ledger.
	witnessed int64
}

func (d *disk) save(id feed.PackID, data []byte) {
	d.packs[id], d.reach[id.Writer], d.savedAt[id] = data, max(d.reach[id.Writer], id.Seq+1), d.cell.now
}

// syncTime draws how long a disk takes to sync a file.
func (w *world) syncTime() time.Duration { return w.between(time.Millisecond, 30*time.Millisecond) }

// write sends a pack to the disk's store, and calls synced when the writer hears that it is safe there.
func (d *disk) write(writer *process, id feed.PackID, data []byte, synced func()) {
	w, store := writer.world, d.process
	w.send(writer.host, store, func() {
		store.after(w.syncTime(), func() {
			d.io.submit(packCost, func() {
				if d.save(id, data); d.cell.trial != nil {
					d.cell.witnessPack(id, data)
				}
				w.send(d.host, writer, synced)
			})
		})
	})
}

// bootStore starts the collector, which is the ledger's real code under the
// most aggressive timing that it allows.
func (c *cell) bootStore(d *disk, p *process) {
	d.io = &server{owner: p}
	emptyDisk := func() heartbeat.Report { return heartbeat.Report{DiskFree: 1 << 40, DiskSize: 1 << 40} }
	c.register(p, emptyDisk, func(ledger.Node) {
		p.spawn(func(t *task) {
			for {
				t.sleep(c.between(0, 2*collectInterval))
				c.collect(d, t)
			}
		})
	})
}

// collect deletes the packs that can never be committed. Until all is healed, it
// first makes that true of every pack that has not been committed yet.
func (c *cell) collect(d *disk, t *task) {
	kv := c.kv(t)
	writers, _ := ledger.Writers(ctx, kv)
	for _, w := range writers {
		reach, voidBefore := d.reach[w.ID], uint64(0)
		if !c.healed {
			voidBefore = reach
		}
		if ledger.Settle(ctx, kv, w, reach, voidBefore) != nil {
			return
		}
		voids, _ := ledger.Voids(ctx, kv, w.ID, 0, reach)
		if c.trial != nil {
			voids = c.confirmVoids(d, t, w.ID, voids)
		}
		for _, seq := range voids {
			id := feed.PackID{Writer: w.ID, Seq: seq}
			if d.packs[id] != nil {
				c.note("%s: collects pack %s", d.name, id)
				c.result.Collected++
				delete(d.packs, id)
			}
		}
	}
	if c.trial != nil {
		c.erase(d, t, writers)
		_ = ledger.SweepLogs(ctx, kv) // The next round tries again.
	}
}

// confirmVoids returns those of a writer's packs that are void in every ledger that can still be served, if the disk has any of some.
func (c *cell) confirmVoids(d *disk, t *task, writer uint64, seqs []uint64) []uint64 {
	saved := func(seq uint64) bool { return d.packs[feed.PackID{Writer: writer, Seq: seq}] != nil }
	if !slices.ContainsFunc(seqs, saved) || c.witnessLedger(t) != nil {
		return nil
	}
	voids, _ := ledger.Voids(ctx, c.kv(t), writer, 0, seqs[len(seqs)-1]+1)
	return slices.DeleteFunc(seqs, func(seq uint64) bool { return !slices.Contains(voids, seq) })
}

// stores is the bucket as one task reaches it.
type stores struct {
	task *task
	cell *cell
}

// Write sends a pack to every store, and goes on when two have synced it.
func (b stores) Write(_ context.Context, p pack.Pack) error {
	if c := b.cell; c.trial != nil && c.trial.slowPacks > 0 && c.chance(0.3) {
		b.task.sleep(c.between(0, writeTimeout))
	}
	data, copies, sent := bytes.Join(p.Chunks, nil), 0, b.cell.now
	onlySlow := func() bool {
		return b.cell.now.Sub(sent) < slowWriteTimeout && slices.ContainsFunc(b.cell.disks, func(d *disk) bool { return len(d.io.queue) > 0 })
	}
	durable := b.task.awaitWhile(writeTimeout, onlySlow, func(done func()) {
		for _, d := range b.cell.disks {
			d.write(b.task.process, p.ID, data, func() {
				if copies++; copies == durableCopies {
					done()
				}
			})
		}
	})
	if !durable {
		return fmt.Errorf("write pack %s: %w", p.ID, errNoAnswer)
	}
	return nil
}

// Read asks one store after another, and gives each a moment.
func (b stores) Read(_ context.Context, ref feed.Ref) (data []byte, _ error) {
	c, t, first := b.cell, b.task, b.cell.IntN(nodesPerRole)
	for i := range c.disks {
		d := c.disks[(first+i)%nodesPerRole]
		var sent []byte
		answered := t.await(readTimeout, func(done func()) {
			c.send(t.host, d.process, func() {
				sent = pack.Slice(d.packs[ref.Pack], ref)
				c.send(d.host, t.process, done)
			})
		})
		if answered && ref.Proves(sent) {
			return sent, nil
		}
	}
	return nil, fmt.Errorf("read pack %s: %w", ref.Pack, errNoAnswer)
}

// readAny returns what ref points at, if any disk has it.
func (c *cell) readAny(ref feed.Ref) ([]byte, error) {
	for _, d := range c.disks {
		if data := pack.Slice(d.packs[ref.Pack], ref); ref.Proves(data) {
			return data, nil
		}
	}
	return nil, fmt.Errorf("no disk holds what it needs of pack %s", ref.Pack)
}

// read returns what ref points at, if it is durable, or was until a disk was lost.
func (c *cell) read(ref feed.Ref) ([]byte, error) {
	var found [][]byte
	lost := 0
	for _, d := range c.disks {
		if data := pack.Slice(d.packs[ref.Pack], ref); ref.Proves(data) {
			found = append(found, data)
		} else if d.lost[ref.Pack] {
			lost++
		}
	}
	if len(found)+lost < durableCopies {
		return nil, fmt.Errorf("only %d disks hold what it needs of pack %s", len(found), ref.Pack)
	}
	return found[0], nil
}
