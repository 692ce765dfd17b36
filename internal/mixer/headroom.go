package mixer

import (
	"context"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/heap"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// A takeover of a thousand rooms allocates most of a gigabyte within a second. If the heap has to grow for that, page faults and
// collections hold up the trunks' readers and the cutters. So a mixer keeps that memory resident. See journal/mixer-headroom.md.

// bytesPerTakeover is about what one room allocates between its takeover and its catching up.
const bytesPerTakeover = 1 << 20

// keepHeadroom keeps the heap ready for the death of another mixer, until ctx ends.
func (m *mixer) keepHeadroom(ctx context.Context) {
	var headroom atomic.Int64
	memory := machine.Memory()
	go heap.KeepHeadroom(ctx, headroom.Load, memory/2, time.Second/4, m.pools.Gauge.Exclude)
	for clock.Sleep(ctx, feed.SegmentDuration) {
		// If the ledger does not answer, the headroom stays. The publisher reports the outage.
		if rooms, err := ledger.CountRooms(ctx, m.node.Ledger); err == nil {
			inherited := roomsToInherit(rooms, m.latest.Load().rooms, m.node.Mirror.Nodes(ledger.Mixer))
			headroom.Store(min(nextHeadroom(headroom.Load(), inherited), memory/4))
		}
	}
}

// A roomCount is a mixer's own rooms. One that is over keeps its placement for 30 s, and no mixer would take it over.
type roomCount struct{ live, over int }

func (c *roomCount) add(p *assignment) {
	if p.over {
		c.over++
	} else {
		c.live++
	}
}

// roomsToInherit returns how many more rooms a mixer would have, if another died and the rest shared the cell's rooms evenly.
// The ledger's count of those includes the rooms that are over, and each mixer is taken to have as many of them as this one.
func roomsToInherit(inCell int, own roomCount, mixers []ledger.Node) int {
	survivors := -1
	for _, n := range mixers {
		if n.State != ledger.Down {
			survivors++
		}
	}
	if survivors <= 0 {
		return 0
	}
	return max(0, (inCell-(survivors+1)*own.over)/survivors-own.live)
}

// nextHeadroom returns the bytes to keep for some rooms. They fall only slowly, since a takeover ends the need for the headroom
// before it has made use of it.
func nextHeadroom(last int64, rooms int) int64 {
	return max(int64(rooms)*bytesPerTakeover, last-last/8)
}
