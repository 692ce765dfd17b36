package mixer

import (
	"cmp"
	"math"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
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
	return cmp.Or(roomsPerCore*float64(benchmarkPrice.CPU)/1e6, 1)
}

func (m *mixer) resizePools() {
	size, link := m.node.Capacity(tariff.MixerShare, m.node.RoomsPerCore, benchmarkPrice)
	resize(m.pools, size, link)
}

// resize takes how much the rooms may book, and how much the link alone would let them book, or 0 if its speed is unknown.
func resize(pools tariff.Pools, size tariff.Cost, link int64) {
	pools.Resize(size)
	pools.CPU.Ration(size.CPU, tariff.MixerShare)
	pools.Bytes.Ration(link, tariff.LinkShare)
}

// backfillParts is for how many parts after its arrival a relay's backlog may still be on its way into the saved tracks.
const backfillParts = 10

// noteDelivery takes the watermark that comes with a run of packets. One that the feed has passed is of a backlog.
func (p *assignment) noteDelivery(watermark clock.Time) {
	if watermark < p.since {
		p.backfill.Store(backfillParts)
	}
}

// meter notes what a part has cost. It goes by the feed's time, so a room that catches up costs no more for that.
// The video that relays drop is gone for good, so a backlog must never look like a costly room.
func (p *assignment) meter(r *receipt, speed float64) {
	t := tariff.Of(&p.placement)
	price := t.Mixer(p.speakers)
	packets, bytes := r.report.Packets, max(r.report.Bytes, tariff.Copies*r.saved)
	switch priced := int(float64(price.Bytes) * feed.PartLength.Seconds()); {
	case p.backfill.Load() > 0:
		p.backfill.Add(-1)
		packets, bytes = 0, min(bytes, priced)
	case r.lag > deadline.Tolerance: // Its packets may be those of many parts. Or it is late because costly rooms fill the link.
		packets, bytes = 0, min(bytes, tariff.Guarantee*priced)
	}
	cpu, synthetic := time.Duration(speed*float64(r.took)), p.placement.Engine != room.Real
	if p.usage.Timed = !synthetic; synthetic {
		cpu = time.Duration(t.Encode)*time.Microsecond/feed.PartsPerSegment + time.Duration(r.report.Decoded)*frameTime
	}
	cpu += time.Duration(packets) * packetTime
	standing := p.usage.Observe(cpu, bytes, price, feed.PartLength)
	if gauge := p.usage.Pools.Gauge; synthetic {
		gauge.CreditUse(price.CPU+p.usage.Excess().CPU, feed.PartLength, cpu, usualUse)
		if !p.metered { // The room has been claimed, and has taken in packets since before this part began.
			gauge.CreditSetup(time.Duration(setupSeconds*float64(price.CPU)) * time.Microsecond)
		}
	} else { // A real room's price is for the costliest cameras, so it earns only what it used.
		gauge.CreditUse(math.MaxInt32, feed.PartLength, cpu, codecShare)
	}
	p.metered = true
	// A real room's engine keeps to the CPU that it is lent. All other work follows from the packets, which only a relay may drop.
	p.capped = p.usage.OverInBytes() || synthetic && standing != tariff.Within
	p.rationed = p.usage.OverRationInBytes() || synthetic && p.usage.OverRation()
}

// wants returns what the relays are to be told.
func (p *assignment) wants() trunk.Wants {
	wants := p.room.Wants()
	for seat := range wants {
		wants[seat].Capped, wants[seat].Rationed = p.capped, p.rationed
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

func (p *assignment) lender(speed float64) lender {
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
