package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A numbering is the sequence numbers and timestamps of one slot's SSRC, which stay continuous whichever
// speaker or layer the slot forwards. The timestamps follow the room clock, so a change of source does not move them.
type numbering struct {
	newest rtc.Seq
	bytes  uint32
	skew   uint32 // of the timestamps from the room clock
	// When the last few packets were first sent, in milliseconds that wrap.
	sentAt [16]uint16
}

func millis(t clock.Time) uint16 { return uint16(t / clock.Time(time.Millisecond)) }

// note takes the first transmission of a packet with a payload of some size.
func (n *numbering) note(now clock.Time, seq rtc.Seq, size int) {
	if n.newest-seq < rtc.Seq(len(n.sentAt)) {
		n.sentAt[uint(seq)%uint(len(n.sentAt))] = millis(now)
	}
	n.bytes += uint32(size)
}

// sentBy reports whether a packet had been sent by time t, as far as we can tell.
func (n *numbering) sentBy(t clock.Time, wire uint16) bool {
	back := int(int16(uint16(n.newest) - wire))
	return back >= len(n.sentAt) || back >= 0 && int16(millis(t)-n.sentAt[int(wire)%len(n.sentAt)]) >= 0
}

func (n *numbering) reading(now clock.Time, codec rtc.Codec) rtc.Reading {
	return rtc.Reading{NTP: rtc.NTPAt(now), Time: uint32(codec.Ticks(now)) + n.skew, Packets: uint32(n.newest), Bytes: n.bytes}
}
