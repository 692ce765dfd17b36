package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trial"
)

// trials is the state of the downlink repair that is on trial.
type trials struct {
	parity    rtc.Parity
	covered   int
	paritySeq [room.Slots]rtc.Seq
}

// protect follows a video packet with parity or a probe, where one is due.
func (c *conn) protect(out *outbox, slot int, h rtc.Header, payload []byte) {
	t := &c.downlink.trials
	if trial.Probe && h.Marker {
		s := &c.downlink.pictures[slot]
		s.newest++
		s.sent[s.newest%sentSize] = sentPacket{time: h.Time, probe: true}
		h.Seq = s.newest
		out.add(parcel{header: h, padding: 1})
	}
	if !trial.DownParity {
		return
	}
	t.parity.Add(h, payload)
	if t.covered++; t.covered == 2 || h.Marker {
		t.covered = 0
		t.paritySeq[slot]++
		h = rtc.Header{Type: c.formats.Parity, Seq: t.paritySeq[slot], Time: h.Time, SSRC: h.SSRC + rtc.ParityOffset, CSRC: h.SSRC}
		out.add(parcel{header: h, payload: slices.Clone(t.parity.Take())})
	}
}
