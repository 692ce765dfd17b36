package relay

import (
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A stockEnd makes a test guest repair loss as a browser does.
type stockEnd struct {
	*end
	formats       rtc.Formats
	arrivals      rtc.Arrivals
	feedbackEvery time.Duration
	retransmitted map[rtc.Header]clock.Time // by SSRC and Seq
	nacked        map[rtc.Header]clock.Time // the packets that are missing
	newest        map[uint32]rtc.Seq
	drop          func(rtc.Packet) bool // loses packets on the downlink
	videoAnswered bool                  // a receiver report has shown the video its RTT
	recovered     int                   // packets, from FEC
	bytes         map[uint8]int         // received, by payload type, with padding
}

// offerFormats has the guests who join from now on offer some formats, and behave as stock clients.
func (c *cell) offerFormats(f rtc.Formats) {
	c.stock = true
	c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: f, Slots: [rtc.Kinds]int{room.Slots, room.Slots}} }
}

func newStockEnd(e *end, formats rtc.Formats) *stockEnd {
	for i := range e.receivers {
		e.receivers[i] = rtc.NewReceiver(rtc.Kind(i%rtc.Kinds), formats.OfSlots())
	}
	return &stockEnd{
		end: e, formats: formats, feedbackEvery: 50 * ms, retransmitted: map[rtc.Header]clock.Time{}, nacked: map[rtc.Header]clock.Time{},
		newest: map[uint32]rtc.Seq{}, drop: func(rtc.Packet) bool { return false }, bytes: map[uint8]int{},
	}
}

func (s *stockEnd) rtt() time.Duration { return 2*s.guest.up.delay + s.guest.up.jitter }

// mayRetransmit allows one retransmission of a packet in each RTT, if its stream knows the RTT.
func (s *stockEnd) mayRetransmit(key rtc.Header) bool {
	now := s.guest.cell.now
	if now.Sub(s.retransmitted[key]) < s.rtt() && (key.SSRC == rtc.AudioSSRC || s.videoAnswered) {
		return false
	}
	s.retransmitted[key] = now
	return true
}

// arrive notes a datagram, and returns the SSRC of the media that it carries or repairs.
func (s *stockEnd) arrive(p rtc.Packet) uint32 {
	s.arrivals.Record(s.guest.cell.now, p, s.formats.SlotTransportCC[rtc.Video])
	s.bytes[p.Type] += len(p.Payload) + p.Padding
	if slot, ok := rtc.SlotOfRepair(p.SSRC); ok {
		return rtc.SlotSSRC(slot, rtc.Video)
	}
	return p.SSRC
}

// decoded notes a media packet, however it came, and the gap before it.
func (s *stockEnd) decoded(p rtc.Packet, carrier uint8) {
	if carrier == s.formats.SlotFEC && carrier != 0 {
		s.recovered++
	}
	delete(s.nacked, rtc.Header{SSRC: p.SSRC, Seq: p.Seq})
	newest, started := s.newest[p.SSRC]
	for seq := newest + 1; started && seq < p.Seq; seq++ {
		s.nacked[rtc.Header{SSRC: p.SSRC, Seq: seq}] = 0
	}
	s.newest[p.SSRC] = max(newest, p.Seq)
}

func (s *stockEnd) step(age time.Duration) {
	now := s.guest.cell.now
	if age%s.feedbackEvery == 0 {
		s.sendRTCP(s.arrivals.AppendFeedback(nil, rtc.VideoSSRC, rtc.SlotSSRC(0, rtc.Video)))
	}
	var nacks []byte
	inOrder := func(a, b rtc.Header) int { return (int(a.SSRC)-int(b.SSRC))<<20 + int(a.Seq-b.Seq) }
	for _, key := range slices.SortedFunc(maps.Keys(s.nacked), inOrder) {
		if s.newest[key.SSRC]-key.Seq > 128 {
			delete(s.nacked, key)
		} else if now.Sub(s.nacked[key]) >= s.rtt() {
			s.nacked[key], nacks = now, rtc.AppendNack(nacks, rtc.VideoSSRC, key.SSRC, []rtc.Seq{key.Seq})
		}
	}
	s.sendRTCP(nacks)
}

// videoDelays returns, for each frame that the guests captured in a span, how long each other guest waited until it
// was whole, and so were all the frames back to the keyframe before it. The result is sorted.
func videoDelays(guests []*guest, since, until clock.Time) (delays []time.Duration) {
	for _, to := range guests {
		for _, from := range guests {
			var decodable clock.Time
			for frame := uint32(0); frame < from.frames[rtc.Video] && to != from; frame++ {
				id := frameID{from.id, true, frame}
				if frame%from.keyEvery == 0 {
					decodable = 0
				}
				if decodable = max(decodable, to.whole[id]); to.whole[id] == 0 {
					decodable = never
				}
				if captured := from.captured[id]; captured >= since && captured < until {
					delays = append(delays, decodable.Sub(captured))
				}
			}
		}
	}
	slices.Sort(delays)
	return delays
}
