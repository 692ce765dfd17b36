package store

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// inherit gives every store a history's packs, and the ledger its catalog.
func (c *cell) inherit(h *history) {
	for writer, packs := range h.packs {
		for seq, data := range packs {
			id := feed.PackID{Writer: writer, Seq: uint64(seq)}
			for i, m := range c.stores {
				if seq%pack.RangeSize == 0 {
					c.must(os.MkdirAll(filepath.Dir(m.disk.Path(id)), 0o700))
				}
				if i == 0 {
					c.must(os.WriteFile(m.disk.Path(id), data, 0o600))
				} else {
					c.must(os.Link(c.stores[0].disk.Path(id), m.disk.Path(id)))
				}
			}
		}
	}
	current, err := ledger.ReadCatalog(c.t.Context(), h.kv)
	c.must(err)
	c.must(ledger.MoveToCatalog(c.t.Context(), c.kv, nil, ledger.Catalog{}, current.Root, current.Root.Pack))
}

// erase runs the erasers until they have nothing to do, and returns the milliseconds of CPU that this took.
func (c *cell) erase() float64 {
	var before, after syscall.Rusage
	c.must(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for _, m := range c.stores {
		m.eraser.quiet = 0
		for due, old := 1, 0; due+old > 0; due, old = m.eraser.waiting() {
			c.must(m.eraser.erase(c.t.Context()))
		}
	}
	c.must(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1e6
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkHistory has three real stores, and reports the CPU of all. Run it with -benchtime 100x.
func BenchmarkHistory(b *testing.B) {
	for _, recordings := range []int{2_000, 20_000, 200_000} {
		c := newCell(b, 3)
		c.inherit(newHistory(b, recordings))
		c.delete(roomNumber(0))
		firstStart := c.erase()
		indexed := heapBytes()
		c.stores[0].eraser.index.runs = nil
		perRecording := (indexed - heapBytes()) / float64(recordings)
		for i, m := range c.stores {
			c.start(i, m.dir, Config{})
		}
		restart := c.erase()

		b.Run(fmt.Sprint("page/", recordings), func(b *testing.B) {
			var after catalog.Cursor
			for b.Loop() {
				page, err := catalog.New(c.client.Read).List(b.Context(), c.kv, after, 1000, nil)
				if c.must(err); len(page) == 1000 {
					after.Advance(page[999].Position.String())
				} else {
					after = catalog.Cursor{}
				}
			}
		})
		b.Run(fmt.Sprint("deletion/", recordings), func(b *testing.B) {
			cpu, a := 0.0, c.archiver(c.kv)
			for i := 1; b.Loop(); i++ {
				c.delete(roomNumber(i * 7919 % recordings))
				cpu += c.erase()
				c.must(a.archive(b.Context()))
			}
			b.ReportMetric(cpu/float64(b.N), "cpu-ms/op")
			b.ReportMetric(firstStart, "cpu-ms/first-start")
			b.ReportMetric(restart, "cpu-ms/restart")
			b.ReportMetric(perRecording, "index-B/recording")
		})
	}
}
