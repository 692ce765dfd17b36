package relay

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A numbering is the sequence numbers and timestamps of one slot's SSRC, which stay continuous whichever
// speaker or layer the slot forwards. The timestamps follow the room clock, so a change of source does not move them.
type numbering struct {
	newest rtc.Seq
	bytes  uint32 // of the payloads
	skew   uint32 // of the timestamps from the room clock
}

func (n *numbering) reading(now clock.Time, codec rtc.Codec) rtc.Reading {
	return rtc.Reading{NTP: rtc.NTPAt(now), Time: uint32(codec.Ticks(now)) + n.skew, Packets: uint32(n.newest), Bytes: n.bytes}
}
