package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A relay that is cut off from control may miss a speaker's return to the air. So it keeps what they send while it takes them to be
// off air, and judges that by the ledger's date once it hears. See journal/bugs/a-relay-missed-a-return.md.

// A connection keeps at most maxUnjudged bytes, and a loop maxAllUnjudged. The oldest go first.
const maxUnjudged, maxAllUnjudged = 32 << 20, 64 << 20

// unjudged has those packets of a connection, in order of arrival.
type unjudged struct {
	packets []unjudgedPacket
	bytes   int
}

type unjudgedPacket struct {
	trunk.Packet
	arrived, earliest clock.Time
}

func (p *unjudgedPacket) size() int { return 4*trunk.RecordHeader + len(p.Payload) }

// keepUnjudged takes a packet from off air. A cut takes a moment to notice, which a speaker with a standby can spare, but no encoder.
func (c *conn) keepUnjudged(now clock.Time, p *trunk.Packet, earliest clock.Time) {
	core, u := c.core(), &c.unjudged
	if !core.outOfTouch && !c.sendOnly() {
		return
	}
	kept := unjudgedPacket{*p, now, earliest}
	kept.Payload, kept.Held = slices.Clone(p.Payload), true
	u.packets = append(u.packets, kept)
	c.countUnjudged(kept.size())
	c.trimUnjudged(now)
}

func (c *conn) countUnjudged(bytes int) {
	c.unjudged.bytes += bytes
	c.core().unjudged += bytes
}

// trimUnjudged forgets the packets that do not fit, or of which no more news is to come.
func (c *conn) trimUnjudged(now clock.Time) {
	core, u := c.core(), &c.unjudged
	for len(u.packets) > 0 {
		settled := !core.outOfTouch && now.Sub(u.packets[0].arrived) > newsTime
		fits := u.bytes <= maxUnjudged && core.unjudged <= maxAllUnjudged
		if fits && !settled && !c.closed {
			return
		}
		c.countUnjudged(-u.packets[0].size())
		u.packets[0], u.packets = unjudgedPacket{}, u.packets[1:]
	}
	u.packets = nil
}

// judgeAgain puts those on air that the seat's new state shows to be from after its return.
func (c *conn) judgeAgain(now clock.Time) {
	seat := &c.room.seats[c.seat]
	c.unjudged.packets = slices.DeleteFunc(c.unjudged.packets, func(p unjudgedPacket) bool {
		if !seat.Live() || !seat.admits(&p.Packet, p.earliest) {
			return false
		}
		c.countUnjudged(-p.size())
		c.accept(now, &p.Packet, p.earliest)
		return true
	})
}
