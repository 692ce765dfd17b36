package relay

import (
	"iter"
	"net/netip"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// When a speaker's address changes, their media comes from the new one before the ICE check that admits it. A NACK may not bring that
// media again, since the speaker hears nothing from us meanwhile, and may leave for the other relay. So we keep it until the check comes.

// maxStrays bounds a loop's strays to 3 MB. A browser checks at least every 2.5 s, and sends about 250 datagrams in that time.
const maxStrays = 2048

// strays are the latest SRTP datagrams from addresses that belong to no connection.
type strays struct {
	ring []stray
	next int // the place of the oldest, once the ring is full
}

type stray struct {
	from    netip.AddrPort // not valid once the datagram has been taken
	arrived clock.Time
	data    []byte
}

// keep takes a copy of a datagram, in place of the oldest if there is no room.
func (s *strays) keep(now clock.Time, d rtc.Datagram) {
	if len(s.ring) < maxStrays {
		s.ring, s.next = append(s.ring, stray{}), len(s.ring)
	}
	kept := &s.ring[s.next]
	*kept = stray{d.Addr, now, append(kept.data[:0], d.Data...)}
	s.next = (s.next + 1) % len(s.ring)
}

// take yields the datagrams from an address, oldest first and each with its arrival, and forgets them.
func (s *strays) take(now clock.Time, from netip.AddrPort) iter.Seq2[clock.Time, rtc.Datagram] {
	return func(yield func(clock.Time, rtc.Datagram) bool) {
		for i := range s.ring {
			kept := &s.ring[(s.next+i)%len(s.ring)]
			if kept.from != from || now.Sub(kept.arrived) > room.LongestStall {
				continue
			}
			if kept.from = (netip.AddrPort{}); !yield(kept.arrived, rtc.Datagram{Addr: from, Data: kept.data}) {
				return
			}
		}
	}
}

// receiveStrays takes the strays from an address that a check has just admitted. Each is dated by its arrival, unless the connection has
// heard from the speaker since. Its bounds would then rest on a round trip or a report that says nothing of so early a packet.
func (c *conn) receiveStrays(now clock.Time, from netip.AddrPort) {
	heard := min(now, max(c.heard, c.checkedAt.Add(c.checkRTT)))
	for arrived, d := range c.core().strays.take(now, from) {
		if arrived < heard {
			c.receiveRTP(now, d, heard, true)
		} else {
			c.receiveRTP(now, d, arrived, false)
		}
	}
}
