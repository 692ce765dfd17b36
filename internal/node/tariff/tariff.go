// Package tariff says what rooms are expected to cost, and holds each to its allowance.
//
// A room's price is the CPU time and the traffic that it is expected to take, and admission books that much for it. Speakers choose
// what they send, so relays and mixers also meter their rooms ([Meter]). A room that needs more than its price borrows from its
// node's unbooked capacity ([Pool]), and admission counts what is borrowed as booked.
// CPU is in microseconds a second on a core of typical speed, and traffic in bytes a second.
package tariff

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A Tariff is what rooms of one kind cost.
type Tariff struct {
	Receive, Forward int64 // A relay's CPU for each speaker, and for each pair of a speaker and a listener.
	// StockReceive and StockForward are added to those in a synthetic room with a stock client, who needs a short tick, FEC and
	// transport-cc. A real room's price assumes such clients.
	StockReceive, StockForward int64

	Encode, Decode int64 // A mixer's CPU for the feed, and for each speaker.
	Store          int64 // The stores' CPU for all copies.
	Stream, Feed   int64 // One speaker's packets, with headers and repair at 5% loss, and one copy of the feed.
	// Track is one copy of a speaker's saved track. Late frames alone are within admission's slack.
	Track int64
	// largeTiles is how many speakers each listener is priced for. With more cameras they get smaller layers, which cost less in all.
	largeTiles int
	// alone is a mixer's CPU for a real room with one speaker, whose camera covers the canvas.
	// Up to largeCameras speakers send it a large layer, whatever Decode says.
	alone        int64
	largeCameras int
}

// The relay's prices are fitted to rooms of one to nine speakers. See journal/what-a-full-relay-costs.md.
var (
	standardTariff = Tariff{
		Receive: 570, Forward: 46, StockReceive: 120, StockForward: 120,
		Encode: 2000, Decode: 250, Store: 900, Stream: 43_000, Feed: 102_000, largeTiles: room.MaxSeats,
	}
	thinTariff = Tariff{
		Receive: 245, Forward: 11, StockReceive: 55, StockForward: 21,
		Encode: 800, Decode: 100, Store: 350, Stream: 8_000, Feed: 13_000, largeTiles: room.MaxSeats,
	}
)

// Handshake is a relay's CPU time for one connection, from the offer to the keys, on a core of typical speed.
const Handshake = 1700 * time.Microsecond

// Reconnect is that time for one of the many connections of a failover. Their turns are paced by it.
const Reconnect = time.Millisecond

// Copies is how many stores keep each pack.
const Copies = 3

// Of returns the tariff of a room.
func Of(p *room.Placement) *Tariff {
	t := &standardTariff
	switch {
	case p.Engine == room.Real:
		t = realTariff(p)
	case p.Profile == feed.Thin:
		t = &thinTariff
	}
	if p.Booking.WholeTracks {
		t = new(*t)
		t.Track = t.Stream
	}
	return t
}

// A Cost is what a room takes from the nodes of one role, in their busier direction.
type Cost struct {
	CPU   int64 `json:"cpu,omitempty"`
	Bytes int64 `json:"bytes,omitempty"`
}

// Plus returns the sum of two costs.
func (c Cost) Plus(d Cost) Cost { return Cost{c.CPU + d.CPU, c.Bytes + d.Bytes} }

// Relay returns a relay's price. It sends each speaker to every other speaker, to the mixer and to the standby.
func (t *Tariff) Relay(speakers int) Cost {
	n, pairs := int64(speakers), int64(min(speakers, t.largeTiles)*(speakers-1))
	return Cost{t.Receive*n + t.Forward*pairs, t.Stream * (pairs + 2*n)}
}

// StockSurcharge returns the CPU that stock clients add to a relay's price.
func (t *Tariff) StockSurcharge(speakers int) int64 {
	n := int64(speakers)
	return t.StockReceive*n + t.StockForward*n*(n-1)
}

// Mixer returns a mixer's price. A real room may cost more with fewer speakers on air, so its price is for the costliest number.
func (t *Tariff) Mixer(speakers int) Cost {
	cpu := t.Encode + max(t.Decode*int64(speakers), largeCameraCPU*int64(min(speakers, t.largeCameras)))
	if speakers > 0 {
		cpu = max(cpu, t.alone)
	}
	return Cost{cpu, max(t.Stream*int64(speakers), Copies*t.saved(speakers))}
}

// Stores returns the stores' CPU for all copies, and the bytes of one.
func (t *Tariff) Stores(speakers int) Cost {
	return Cost{t.Store * t.saved(speakers) / t.Feed, t.saved(speakers)}
}

func (t *Tariff) saved(speakers int) int64 { return t.Feed + t.Track*int64(speakers) }
