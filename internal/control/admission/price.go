package admission

import (
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A usage is an amount of each thing that can run out.
type usage [terms]int64

// A term is one entry of a usage.
type term int

const (
	// The CPU time of all of a role's nodes, in microseconds a second on a core of typical speed.
	relayCPU term = iota
	mixerCPU
	storeCPU
	edgeCPU
	controlCPU
	realCPU  // The part of mixerCPU that needs the real engine.
	stockCPU // What would be added to relayCPU if all clients were stock clients.

	// The traffic of all of a role's nodes in their busier direction, in bytes a second.
	relayBytes
	mixerBytes
	storeBytes
	edgeBytes

	feedBytes // Bytes a second, of one copy of the feeds.
	commits   // Commits of heads in a second.
	roomCount
	speakerCount
	terms
)

var (
	cpuOf = map[ledger.Role]term{
		ledger.Relay: relayCPU, ledger.Mixer: mixerCPU, ledger.Store: storeCPU, ledger.Edge: edgeCPU, ledger.Control: controlCPU,
	}
	bytesOf = map[ledger.Role]term{ledger.Relay: relayBytes, ledger.Mixer: mixerBytes, ledger.Store: storeBytes, ledger.Edge: edgeBytes}
)

// copies is how many stores keep each pack.
const copies = tariff.Copies

// roomOfSix is the room that the nodes' benchmarks measure. Prices only have to be right in proportion to it.
var roomOfSix = price(&room.Placement{}, 6)

// price returns what a room uses with that many speakers. The edges send at least one copy of the feed, as they do to a CDN.
func price(p *room.Placement, speakers int) (u usage) {
	t := tariff.Of(p)
	relay, mixer := t.Relay(speakers), t.Mixer(speakers)
	u[relayCPU], u[relayBytes], u[stockCPU] = relay.CPU, relay.Bytes, t.StockSurcharge(speakers)
	u[mixerCPU], u[mixerBytes] = mixer.CPU, mixer.Bytes
	if p.Engine == room.Real {
		u[realCPU] = mixer.CPU
	}
	stores := t.Stores(speakers)
	u[storeCPU], u[storeBytes] = stores.CPU, copies*stores.Bytes
	u[edgeBytes], u[feedBytes], u[roomCount] = t.Feed, stores.Bytes, 1
	u[commits], u[speakerCount] = feed.PartsPerSegment, int64(speakers)
	return u
}

// booked returns the price of what a room holds capacity for.
func booked(r *cell.Room) usage {
	if r.Ended {
		return usage{}
	}
	return price(&r.Placement, r.Booked)
}

func (u usage) plus(v usage, times int64) usage {
	for t := range u {
		u[t] += times * v[t]
	}
	return u
}
