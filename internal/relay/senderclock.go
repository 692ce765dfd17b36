package relay

import (
	"net/netip"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A speaker who moves to the other relay may leave media here that only their own clock can date. So each relay tells the other whose
// clock it sees, and when that client's last sender report arrived. A packet's time on that clock would not do for an upper bound:
// pion dates its reports by the sending, so one that it writes while it lags makes the next packets seem later than they are.

// A senderClock is what a connection knows of its sender's clock.
type senderClock struct {
	client     uint64 // see trunk.SenderClock
	reported   capture.SenderTime
	reportedAt clock.Time

	// A client with no name is known by its address, and by its connection to the other relay. See [conn.adopt].
	nameless, mayAdopt bool
	partner            trunk.Stream // with no version
}

func newSenderClock(client string) senderClock {
	if client == "" {
		return senderClock{}
	}
	return senderClock{client: xxhash.Sum64String(client)}
}

func (s *senderClock) export(now clock.Time) trunk.SenderClock {
	return trunk.SenderClock{Client: s.client, Reported: s.reported, Age: now.Sub(s.reportedAt)}
}

// times reports whether a run is timed by this clock. Two connections that give no name may be from two devices.
func (s *senderClock) times(run *trunk.Run) bool {
	return s.client != 0 && s.client == run.Clock.Client && (!s.nameless || s.partner == connectionOf(run))
}

func connectionOf(run *trunk.Run) trunk.Stream { return trunk.NewStream(0, uint64(run.Stream)) }

// namelessClock is for a connection whose offer named no client. If it displaces another, the other relay may still have that one's device.
func namelessClock(from netip.Addr, displaces bool) senderClock {
	return senderClock{client: xxhash.Sum64(from.AsSlice()), nameless: true, mayAdopt: !displaces}
}

// adopt has a nameless connection, which stands by and has had no media, take the one that its address sends from as its own client's.
// It does so once, since any later one may be another device's.
func (c *conn) adopt(run *trunk.Run) {
	onAir := !run.Replay && run.Stream.Within(c.room.seats[c.seat].Since)
	if s := &c.clock; s.mayAdopt && c.rtpAt == 0 && onAir && s.client == run.Clock.Client {
		s.partner, s.mayAdopt = connectionOf(run), false
	}
}
