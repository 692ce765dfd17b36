package link

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// Between returns one direction between two regions. The seed fixes its losses and delays. Its outages fall at the same
// times as those of every other such path of the scenario, in any process.
func Between(s *scenario.Scenario, seed uint64) *Path { return Across(s.Regions.Between, s.Seed, seed) }

// Across returns one direction of a link between regions or zones. All paths with the same outageSeed have their outages together.
func Across(l scenario.Link, outageSeed, seed uint64) *Path {
	outage := l.Break()
	outages := newSchedule(time.Unix(0, 0), outage.Every, outage.For, rand.New(rand.NewPCG(outageSeed, drawOnce)))
	return newPath(l, outages, seed, drawUp)
}

// A Regional is the link of a speaker in a region. The way to a node in another region crosses a border as well.
type Regional struct {
	*Link
	regions map[netip.Addr]int // of the nodes
	borders []*border          // to each region; nil to its own
}

var _ speaker.Router = (*Regional)(nil)

// A border is what lies between one speaker and another region.
type border struct {
	up, down crossing
	zero     time.Time // from which the partings count
	partings []scenario.Parting
}

// A crossing is one direction of a speaker's link and of a border.
type crossing struct {
	*border
	own, between *Path
	outward      bool // the speaker's own link comes first
	bytes        int64
}

// In puts a link in a region of a scenario whose ramp ends at zero. Nodes that regions does not list are in the first.
func (l *Link) In(region int, s *scenario.Scenario, regions map[netip.Addr]int, zero time.Time) *Regional {
	r := &Regional{l, regions, make([]*border, len(s.Regions.Names))}
	seeds := rand.New(rand.NewPCG(^l.seed, drawOnce))
	for other := range r.borders {
		if other != region {
			b := &border{zero: zero, partings: s.Partings(region, other)}
			b.up = crossing{border: b, own: l.Up, between: Between(s, seeds.Uint64()), outward: true}
			b.down = crossing{border: b, own: l.Down, between: Between(s, seeds.Uint64())}
			r.borders[other] = b
		}
	}
	return r
}

// PathsTo returns the ways to a node and back.
func (r *Regional) PathsTo(node netip.Addr) (up, down speaker.Path) {
	if b := r.borders[r.regions[node]]; b != nil {
		return &b.up, &b.down
	}
	return r.Paths()
}

// DialSignaling is like that of Link. A connection to another region also suffers the border's delay, outages and partings.
func (r *Regional) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	node, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return r.dial(ctx, network, address, r.forSignaling(), r.borders[r.regions[node.Addr()]])
}

// Crossed calls count for each other region, with the bytes of the datagrams that have set out to it and from it since
// the last call, IP headers included. It belongs to the goroutine that uses the paths.
func (r *Regional) Crossed(count func(region int, to, from int64)) {
	for region, b := range r.borders {
		if b != nil {
			count(region, b.up.bytes, b.down.bytes)
			b.up.bytes, b.down.bytes = 0, 0
		}
	}
}

// Pass is like that of Path. If both links duplicate a datagram, it still arrives only twice.
func (c *crossing) Pass(now time.Time, size int) (delays [2]time.Duration, n int) {
	firsts, copies := c.leg(c.outward, now, size)
	for _, first := range firsts[:copies] {
		seconds, more := c.leg(!c.outward, now.Add(first), size)
		for _, second := range seconds[:min(more, len(delays)-n)] {
			delays[n] = first + second
			n++
		}
	}
	return delays, n
}

func (c *crossing) leg(own bool, now time.Time, size int) (delays [2]time.Duration, n int) {
	switch {
	case own:
		return c.own.Pass(now, size)
	case c.healed(now).After(now):
		return delays, 0
	}
	c.bytes += int64(size + wireOverhead)
	return c.between.Pass(now, size)
}

// healed returns the first moment from t on at which the regions are not parted.
func (b *border) healed(t time.Time) time.Time {
	for _, p := range b.partings {
		if at := t.Sub(b.zero); p.From <= at && at < p.Until {
			t = b.zero.Add(p.Until)
		}
	}
	return t
}

// carry returns when the bytes of a stream that reach the border at t have crossed it.
func (b *border) carry(t time.Time, random *rand.Rand) time.Time {
	between := b.up.between
	t = b.healed(t)
	return t.Add(between.outages.remaining(t) + flight(&between.settings, random))
}
