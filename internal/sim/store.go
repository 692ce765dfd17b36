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
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

const (
	// A pack is durable on this many of the three stores.
	durableCopies = 2
	writeTimeout  = time.Second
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
}

// write sends a pack to the disk's store, and calls synced when the writer hears that it is safe there.
func (d *disk) write(writer *process, id feed.PackID, data []byte, synced func()) {
	w, store := writer.world, d.process
	w.send(writer.host, store, func() {
		store.after(w.between(time.Millisecond, 30*time.Millisecond), func() {
			d.io.submit(packCost, func() {
				d.packs[id], d.reach[id.Writer] = data, max(d.reach[id.Writer], id.Seq+1)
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
				c.collect(d, c.kv(t))
			}
		})
	})
}

// collect deletes the packs that can never be committed. Until all is healed, it
// first makes that true of every pack that has not been committed yet.
func (c *cell) collect(d *disk, kv ledger.KV) {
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
		for _, seq := range voids {
			id := feed.PackID{Writer: w.ID, Seq: seq}
			if d.packs[id] != nil {
				c.note("%s: collects pack %s", d.name, id)
				c.result.Collected++
				delete(d.packs, id)
			}
		}
	}
}

// stores is the bucket as one task reaches it.
type stores struct {
	task *task
	cell *cell
}

// Write sends a pack to every store, and goes on when two have synced it.
func (b stores) Write(_ context.Context, p pack.Pack) error {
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

func (b stores) Read(_ context.Context, ref feed.Ref) ([]byte, error) { return b.cell.read(ref) }

// read returns what ref points at, if it is durable.
func (c *cell) read(ref feed.Ref) ([]byte, error) {
	var found [][]byte
	for _, d := range c.disks {
		if data := pack.Slice(d.packs[ref.Pack], ref); ref.Proves(data) {
			found = append(found, data)
		}
	}
	if len(found) < durableCopies {
		return nil, fmt.Errorf("only %d disks hold what it needs of pack %s", len(found), ref.Pack)
	}
	return found[0], nil
}
