package recovery

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const day = 24 * time.Hour

// catalogEnded puts a recording with a date in the catalog.
func (c *cell) catalogEnded(id room.ID, at clock.Time) {
	head := feed.Head{Profile: feed.Standard, Ended: true, EndedAt: at}
	c.do(ledger.Put(ledger.HeadKey(id), head.Encode()))
	c.archive()
}

func (c *cell) saveUptime(from clock.Time, lasting time.Duration) {
	b := pack.NewBuilder(feed.PackID{Writer: uint64(100 + c.written)})
	uptime := ledger.Uptime{Intervals: []ledger.Interval{{From: from, To: from.Add(lasting)}}}
	catalog.SavedUptime{Uptime: uptime, Root: must(ledger.ReadCatalog(c.Context(), c.kv)).Root}.AddTo(b)
	check(c.Write(c.Context(), b.Finish()))
}

func TestARecoveryKeepsTheCountOfTheRetentionAndShortensNone(t *testing.T) {
	t.Parallel()
	start := clock.At(time.Now().Add(-100 * day))
	for name, step := range map[string]struct {
		// A room ends after the last copy of the uptime, with this date. The cutoff of a retention of 30 days is then expected.
		dated, cutoff time.Duration
	}{
		"under a right clock":           {dated: 90 * day, cutoff: 60 * day},
		"under a clock that was behind": {dated: 5 * day, cutoff: 5 * day},
	} {
		c := newCell(t)
		c.catalogEnded("old", start.Add(day))
		c.saveUptime(start, 10*day)
		c.saveUptime(start, 90*day)
		c.catalogEnded("recent", start.Add(step.dated))
		for range 2 { // The second recovery has the same packs to go by.
			c.replaceLedger(memory.New())
			check(c.recovery().run(t.Context()))
			uptime, _, _, err := ledger.ReadUptime(t.Context(), c.kv)
			if got := uptime.Cutoff(30 * day); err != nil || got != start.Add(step.cutoff) {
				t.Errorf("%s, recordings expire up to %v after the start, want %v (%v)", name, got.Sub(start), step.cutoff, err)
			}
		}
	}
}

func TestAnUptimeWhoseCatalogIsLostExpiresNothing(t *testing.T) {
	t.Parallel()
	start, c := clock.At(time.Now().Add(-100*day)), newCell(t)
	c.catalogEnded("old", start.Add(day))
	b := pack.NewBuilder(feed.PackID{Writer: 99})
	uptime := ledger.Uptime{Intervals: []ledger.Interval{{From: start, To: start.Add(90 * day)}}}
	catalog.SavedUptime{Uptime: uptime, Root: feed.Ref{Pack: feed.PackID{Writer: 98}, Size: 1}}.AddTo(b)
	check(c.Write(t.Context(), b.Finish()))
	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	if uptime, _, _, err := ledger.ReadUptime(t.Context(), c.kv); err != nil || uptime.Cutoff(day) != 0 {
		t.Errorf("recordings expire up to %v (%v)", uptime.Cutoff(day), err)
	}
}
