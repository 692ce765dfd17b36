package admission

import (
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
