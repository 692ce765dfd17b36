package control

import (
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A price is what rooms use of each thing that can run out.
type price [goods]int64

// A good is one term of a price.
type good int

const (
	relayTime good = iota // Microseconds of CPU a second.
	mixerTime
	storeTime
	realTime  // The part of mixerTime that needs the real engine.
	feedBytes // Bytes a second, of one copy.
	roomCount
	goods
)

// timeOf names the good that is each priced role's CPU.
var timeOf = map[ledger.Role]good{ledger.Relay: relayTime, ledger.Mixer: mixerTime, ledger.Store: storeTime}

// priceOf is the list price of a room. Only its shape has to be right, since the
// meter scales it to the machines at hand: a relay receives each speaker once and
// sends them to each other speaker, and a mixer decodes each and encodes once.
func priceOf(p *room.Placement, speakers int) price {
	n := int64(speakers)
	switch {
	case p.Engine == room.Real:
		const codec = 250_000
		return price{relayTime: 800*n + 250*n*(n-1), mixerTime: codec, realTime: codec, storeTime: 1200, feedBytes: 200_000, roomCount: 1}
	case p.Profile == feed.Thin:
		return price{relayTime: 150*n + 30*n*(n-1), mixerTime: 800 + 100*n, storeTime: 150, feedBytes: 13_000, roomCount: 1}
	}
	return price{relayTime: 350*n + 90*n*(n-1), mixerTime: 2000 + 250*n, storeTime: 600, feedBytes: 102_000, roomCount: 1}
}

func (p price) plus(q price, times int64) price {
	for g := range p {
		p[g] += times * q[g]
	}
	return p
}

const (
	// meterInterval is how often the meter is read, and meterMemory how long it
	// takes to follow a change: long enough to average out who is talking.
	meterInterval = 250 * time.Millisecond
	meterMemory   = 3 * time.Second
	// meterDelay is how long a seat takes to show in a beat: its speaker connects, and
	// the node averages over a second. Without it, a flood would make rooms look cheap
	// just when it matters.
	meterDelay = 1500 * time.Millisecond
	// meterRest is how long the meter looks away when a node comes or goes. What
	// the others spend on catching up is not what their rooms cost.
	meterRest = 3 * time.Second
	// idleCores is what a node uses with no rooms at all.
	idleCores = 0.02
	// listWeight is the load, in cores, at which the measurement and the list price
	// count alike. It is a dozen rooms.
	listWeight = 0.05
	// leastMarkup keeps seats that send nothing from making rooms look free.
	leastMarkup = 0.4
)

// A meter compares the CPU that the nodes use with the list price of their rooms.
type meter struct {
	delayed [meterDelay / meterInterval]price // What was seated at the last readings, oldest first.
	rest    time.Duration
	seated  [goods]float64 // Smoothed in step with the members' busy.
}

// measure takes one reading. It is called every meterInterval.
func (c *Cell) measure() {
	defer c.calibrate()
	seated := c.meter.delayed[0]
	copy(c.meter.delayed[:], append(c.meter.delayed[1:], c.seated))
	if c.meter.rest > 0 {
		c.meter.rest -= meterInterval
		return
	}
	smooth := func(mean *float64, x float64) { *mean += (x - *mean) * float64(meterInterval) / float64(meterMemory) }
	for g := range goods {
		smooth(&c.meter.seated[g], float64(seated[g]))
	}
	for _, role := range roles {
		for _, m := range c.roster[role] {
			// A dead node's share fades as that of its heirs grows, so the sum holds.
			if m.State == ledger.Down {
				smooth(&m.busy, 0)
			} else {
				smooth(&m.busy, max(0, m.beat.Busy-m.beat.Passing))
			}
		}
	}
}

// coresPer returns the cores that a role really spends on one unit of its time.
func (c *Cell) coresPer(role ledger.Role) float64 {
	const unit = 1e-6
	var busy float64
	for _, m := range c.roster[role] {
		busy += max(0, m.busy-idleCores)
	}
	return unit * max(leastMarkup, (busy+listWeight)/(unit*c.meter.seated[timeOf[role]]+listWeight))
}
