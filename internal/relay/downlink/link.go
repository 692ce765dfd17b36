// Package downlink carries a relay's packets to one listener, and repairs what that listener's link loses.
//
// The relay's slots decide what a listener gets. A [Link] decides how it travels: with which RED, FEC, padding and
// transport-wide sequence number, and what is retransmitted, within a budget and a bandwidth estimate.
// A Link is a state machine with no socket and no clock. Packets and feedback go in, and datagrams come out of its [Outbox].
//
// It guarantees that:
//   - two datagrams with the same SRTP nonce are the same to the last byte;
//   - nothing is retransmitted that the [Slots] do not hand out again at that moment.
//
// All the links of a loop share one Outbox. So whoever has a Link queue anything must call [Link.Send] before turning to another.
package downlink

import (
	"net/netip"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/bwe"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// UDPOverhead is what UDP and IPv4 add to each datagram, in bytes.
const UDPOverhead = 28

// Slots are the streams that a Link carries. They keep the packets, and a [Record] of each that has been sent.
type Slots interface {
	// Find returns the record of a packet that has been sent, or nil if there is none any more.
	Find(id PacketID) *Record
	// Again sets p to a packet that has a record, and returns its place. It reports false if the listener may no longer get it.
	Again(now clock.Time, id PacketID, p *trunk.Packet) (Place, bool)
	// Earlier appends the audio packets directly before p, whose number in the slot is seq, newest first and up to the capacity of dst.
	Earlier(now clock.Time, slot int, seq rtc.Seq, p *trunk.Packet, dst []rtc.REDBlock) []rtc.REDBlock
	// Abandoned reports whether a video packet is of no more use to the listener.
	Abandoned(now clock.Time, id PacketID) bool
	// Bitrate returns that of a slot's video, in bit/s.
	Bitrate(slot int) int
}

// A Place is the part of an RTP header that a slot gives a packet.
type Place struct {
	Seq     rtc.Seq
	Time    uint32
	Speaker room.Speaker
	Playout rtc.PlayoutDelay // of video
	Records uint16           // how many of its latest packets a video slot has records of, which is a power of two
}

// A PacketID names a packet by its slot, and by the sequence number that the listener sees.
type PacketID struct {
	Seq  uint16
	Slot uint8
	Kind rtc.Kind
}

// A Link is the downlink to one listener. The fields that every tick needs come first, so that they lie in few cache lines.
type Link struct {
	out     *Outbox
	formats formats
	budget  budget
	log     *sendLog   // nil until a packet has had a transport-wide sequence number
	waiting []request  // for the next Retransmit
	oldest  clock.Time // the earliest capture time among those
	repeats []request  // for later ticks
	// The smoothed RTT, and the least.
	rtt, leastRTT time.Duration
	measured      bool          // rtt is the path's own, and no longer the default
	tick          time.Duration // the length of the last tick
	slots         Slots
	audio         audioNeed

	// Bandwidth is the estimate of what the link can carry.
	Bandwidth bwe.Estimator

	answers answers
	// The last sequence numbers on each slot's RTX and FEC SSRCs.
	rtxSeq, fecSeq [room.Slots]uint32
}

// formats holds the payload types and header extensions of the slots. One that was not agreed on is 0.
type formats struct {
	types, red, rtx [rtc.Codecs]uint8
	takes           [rtc.Codecs]bool
	transportID     [rtc.Kinds]uint8
	playoutID       uint8
	fec             uint8
	padding         uint8 // one of the types of RTX
}

// New returns the link of a listener who has agreed on some formats.
func New(out *Outbox, slots Slots, agreed *rtc.Formats) Link {
	f := formats{red: agreed.SlotRED, transportID: agreed.SlotTransportCC, playoutID: agreed.SlotPlayoutDelay, fec: agreed.SlotFEC}
	for codec := range rtc.Codec(rtc.Codecs) {
		f.types[codec], f.takes[codec] = agreed.SlotType(codec)
		f.rtx[codec] = agreed.SlotVideo[codec].RTX
		f.padding = max(f.padding, f.rtx[codec])
	}
	return Link{out: out, slots: slots, formats: f, rtt: capture.DefaultRTT}
}

// SetRTT takes the path's smoothed RTT, and its least.
func (l *Link) SetRTT(smoothed, least time.Duration) {
	l.rtt, l.leastRTT, l.measured = smoothed, least, true
}

// ForgetRTT goes back to the default RTT, for a listener who has moved to another network.
func (l *Link) ForgetRTT() { l.rtt, l.measured = capture.DefaultRTT, false }

// RTT returns the smoothed RTT.
func (l *Link) RTT() time.Duration { return l.rtt }

// Takes reports whether the listener can receive a codec.
func (l *Link) Takes(codec rtc.Codec) bool { return l.formats.takes[codec] }

// TakesPlayoutDelay reports whether the listener's video can carry bounds for their jitter buffer.
func (l *Link) TakesPlayoutDelay() bool { return l.formats.playoutID != 0 }

// Tick takes the time since the listener's last tick.
func (l *Link) Tick(elapsed time.Duration) {
	l.tick = min(elapsed, budgetMemory)
	l.budget.age(l.tick)
}

// QueueVideo queues a slot's video packet for its first transmission. The record must stay where it is until Send.
//
// A frame gets no FEC if it was already past its deadline when its slot opened. A slot opens with up to 2 s of such frames. A loss among
// them holds up every later frame, and their FEC would spend the budget that the retransmissions then need.
func (l *Link) QueueVideo(now, opened clock.Time, slot int, at Place, p *trunk.Packet, record *Record) {
	l.queueFirst(now, slot, at, p, record)
	if l.formats.fec != 0 && opened.Sub(p.Capture) <= RepairDeadline {
		l.out.noteFrame(slot, p.Capture)
	}
}

// queueFirst queues a packet for its first transmission, and starts its record.
func (l *Link) queueFirst(now clock.Time, slot int, at Place, p *trunk.Packet, record *Record) *outgoing {
	record.start(now, p.Capture)
	l.budget.media += float32(len(p.Payload))
	l.out.Counts.Forwarded++
	l.Bandwidth.Forwarded(1)
	next := l.out.add(p.Payload)
	l.address(&next.header, slot, at, p)
	// Padding for GSO saves our CPU at the cost of the listener's bandwidth.
	next.record, next.window, next.paddable = record, at.Records, !l.Bandwidth.Limited()
	return next
}

// address fills in the header of a packet that has a place in a slot.
func (l *Link) address(h *rtc.Header, slot int, at Place, p *trunk.Packet) {
	h.Seq, h.Time, h.CSRC, h.Playout, h.Marker = at.Seq, at.Time, uint32(at.Speaker), at.Playout, p.Marker
	kind := rtc.Audio
	if p.Video {
		kind, h.PlayoutID = rtc.Video, l.formats.playoutID
	}
	h.SSRC, h.TransportID, h.Type = rtc.SlotSSRC(slot, kind), l.formats.transportID[kind], l.formats.types[p.Codec()]
}

// QueueRTCP queues some RTCP messages as a datagram of their own. They must stay as they are until Send.
func (l *Link) QueueRTCP(messages []byte) { l.out.add(messages).rtcp = true }

// Probe queues the padding that a bandwidth probe needs until the next tick, and reports whether one is under way.
// The padding is RTX with no payload, so a listener without RTX gets none.
func (l *Link) Probe(now clock.Time, tick time.Duration, timestamp uint32) bool {
	bytes := l.Bandwidth.Padding(now, tick)
	h := rtc.Header{SSRC: rtc.SlotRTXSSRC(0), Type: l.formats.padding, Time: timestamp, TransportID: l.formats.transportID[rtc.Video]}
	for queued := 0; h.Type != 0 && queued < bytes; {
		l.rtxSeq[0]++
		h.Seq = rtc.Seq(l.rtxSeq[0])
		padding := l.out.add(nil)
		padding.header, padding.padding = h, rtc.MaxPadding
		queued += padding.size() + UDPOverhead
		l.out.Counts.ProbeBytes += padding.size() + UDPOverhead
	}
	return bytes > 0
}

// Sent is the work of one Send.
type Sent struct {
	Packets, Bytes int
	Batches        int // of GSO, without those of FEC
}

// Send seals all that is queued, and then the FEC for it. A loop that is late sends none, which would only add to its work.
func (l *Link) Send(now clock.Time, to netip.AddrPort, cipher *rtc.Cipher, late bool) Sent {
	o, r := l.out, recipient{l, to, cipher, now}
	batches, bytes, media := len(o.datagrams), len(o.sealed), len(o.queued)
	o.sealFrom(0, &r)
	batches = len(o.datagrams) - batches
	if !late {
		l.queueFEC(now)
		o.sealFrom(media, &r)
	}
	sent := Sent{Packets: len(o.queued), Bytes: len(o.sealed) - bytes, Batches: batches}
	o.finish()
	return sent
}
