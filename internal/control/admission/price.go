package admission

import (
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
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
	realCPU      // The part of mixerCPU that needs the real engine.
	syntheticCPU // The part of relayCPU that is for synthetic rooms.

	// The traffic of all of a role's nodes in their busier direction, in bytes a second.
	relayBytes
	mixerBytes
	storeBytes
	edgeBytes

	feedBytes // Bytes a second, of one copy of the feeds.
	roomCount
	terms
)

// stockSurcharge is how much more a synthetic room costs a relay if it has stock clients, who need a short tick,
// downlink FEC and transport-cc. journal/admission.md has the measurement.
const stockSurcharge = 0.4

// copies is how many stores keep each pack.
const copies = 3

var (
	cpuOf   = map[ledger.Role]term{ledger.Relay: relayCPU, ledger.Mixer: mixerCPU, ledger.Store: storeCPU, ledger.Edge: edgeCPU, ledger.Control: controlCPU}
	bytesOf = map[ledger.Role]term{ledger.Relay: relayBytes, ledger.Mixer: mixerBytes, ledger.Store: storeBytes, ledger.Edge: edgeBytes}
)

// A tariff is what rooms of one kind cost. CPU is in microseconds a second, and traffic in bytes a second.
type tariff struct {
	receive, forward int64 // A relay's CPU for each speaker, and for each pair of a speaker and a listener.
	encode, decode   int64 // A mixer's CPU for the feed, and for each speaker.
	store            int64 // The stores' CPU for all copies.
	stream, feed     int64 // One speaker's packets, with headers and repair at 5% loss, and one copy of the feed.
}

var (
	standardTariff = tariff{receive: 350, forward: 90, encode: 2000, decode: 250, store: 900, stream: 43_000, feed: 102_000}
	thinTariff     = tariff{receive: 150, forward: 30, encode: 800, decode: 100, store: 350, stream: 8_000, feed: 13_000}
	// A seat is booked before we know what will be sent. On a mixer a real speaker is priced as a camera of 720p at 30 frames/s
	// and 2.5 Mbit/s that has no smaller layer (journal/codec-libraries.md). On a relay they are priced as our client's three
	// simulcast layers, of which each listener gets the largest (journal/simulcast.md).
	realTariff = tariff{receive: 1400, forward: 750, encode: 140_000, decode: 90_000, store: 1800, stream: 210_000, feed: 200_000}

	// roomOfSix is the room that the nodes' benchmarks measure. Prices only have to be right in proportion to it.
	roomOfSix = price(&room.Placement{}, 6)
)

// price returns what a room uses with that many speakers. A relay sends each speaker to every other
// speaker, to the mixer and to the standby. The edges send at least one copy of the feed, as they do to a CDN.
func price(p *room.Placement, speakers int) (u usage) {
	t, n := standardTariff, int64(speakers)
	pairs := n * (n - 1)
	switch {
	case p.Engine == room.Real:
		t, u[realCPU] = realTariff, realTariff.encode+realTariff.decode*n
		pairs = min(n, room.MaxLargeTiles) * (n - 1) // With more cameras the listeners get smaller layers, which cost less in all.
	case p.Profile == feed.Thin:
		t = thinTariff
	}
	u[relayCPU], u[relayBytes] = t.receive*n+t.forward*pairs, t.stream*(pairs+2*n)
	if p.Engine != room.Real {
		u[syntheticCPU] = u[relayCPU]
	}
	u[mixerCPU], u[mixerBytes] = t.encode+t.decode*n, max(t.stream*n, copies*t.feed)
	u[storeCPU], u[storeBytes] = t.store, copies*t.feed
	u[edgeBytes], u[feedBytes], u[roomCount] = t.feed, t.feed, 1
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
