package mixer

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/tariff"
	"kiteline.dev/kiteline/internal/trunk"
)

// These split a standard speaker's price, on a typical core, between their frames of video and their packets.
const (
	frameTime  = 9 * time.Microsecond
	packetTime = 2500 * time.Nanosecond
)

// took returns the CPU time that the draft's codec needed to encode it, or 0 if it has no process of its own.
func (d Draft) took() time.Duration {
	if timed, ok := d.encoder.(media.Timed); ok && !d.Last {
		return timed.Took()
	}
	return 0
}

// coreSpeed returns how many typical cores one of a mixer's is worth.
func coreSpeed(roomsPerCore float64) float64 {
	return cmp.Or(roomsPerCore*float64(tariff.Of(&room.Placement{}).Mixer(benchmarkSpeakers).CPU)/1e6, 1)
}

func (m *mixer) resizePools() {
	size, _ := m.node.Capacity(tariff.MixerShare, tariff.Of(&room.Placement{}).Mixer(benchmarkSpeakers))
	resize(m.pools, size)
}

// resize leaves the link unrationed. A backlog would look like dear rooms, and the video that relays drop is gone for good.
func resize(pools tariff.Pools, size tariff.Cost) {
	pools.Resize(size)
	pools.CPU.Ration(size.CPU, tariff.MixerShare)
}

// meter notes what a part has cost. It goes by the feed's time, so a room that catches up costs no more for that.
// The packets that come with a late part may be those of a whole replay, and say nothing.
func (p *post) meter(r *receipt, speed float64) {
	var packets, bytes int
	if r.lag <= courtesy {
		packets, bytes = r.report.Packets, max(r.report.Bytes, tariff.Copies*r.saved)
	}
	t, cpu := tariff.Of(&p.placement), time.Duration(speed*float64(r.took))
	if p.usage.Timed = p.placement.Engine == room.Real; !p.usage.Timed {
		cpu = time.Duration(t.Encode)*time.Microsecond/feed.PartsPerSegment + time.Duration(r.report.Decoded)*frameTime
	}
	standing := p.usage.Observe(cpu+time.Duration(packets)*packetTime, bytes, t.Mixer(p.speakers), partLength)
	// A real room's engine keeps to the CPU that it is lent. All other work follows from the packets, which only a relay may drop.
	p.capped = p.usage.OverInBytes() || standing != tariff.Within && p.placement.Engine != room.Real
}

// wants returns what the relays are to be told.
func (p *post) wants() trunk.Wants {
	wants := p.room.Wants()
	for seat := range wants {
		wants[seat].Capped = p.capped
	}
	return wants
}

// A lender is the [media.Lender] of one part. Its price is in typical cores, and the engine's times are in the mixer's own.
type lender struct {
	meter         *tariff.Meter
	price, camera int64 // the room's CPU, and each speaker's part of that
	speed         float64
	ration        time.Duration // see media.Composition
}

func (p *post) lender(speed float64) lender {
	t := tariff.Of(&p.placement)
	l := lender{meter: &p.usage, price: t.Mixer(p.speakers).CPU, camera: t.Decode, speed: speed}
	if p.usage.OverRation() {
		l.ration = time.Duration(float64(t.Decode) / speed * float64(time.Microsecond))
	}
	return l
}

func (d Draft) borrowFrom(l lender) {
	if !d.Last {
		d.composition.Lender, d.composition.Ration = l, l.ration
	}
}

func (l lender) Lend(cameras int, have, want time.Duration) time.Duration {
	priced := int64(cameras) * l.camera
	rest := max(0, l.price-priced)
	asked := rest + int64(l.speed*float64((have+want).Microseconds()))
	got := l.meter.Borrow(rest+tariff.Guarantee*priced, asked)
	if got == asked {
		return want
	}
	return max(0, time.Duration(float64(got-rest)/l.speed)*time.Microsecond-have)
}
