package downlink

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/bwe"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// AudioLeadIn is how many sequence numbers a slot keeps free before its first packet, for packets that the first may have overtaken.
	AudioLeadIn = 3

	// ResidualLoss is the share of packets that may be lost with all their copies. RED is made just deep enough for that. The two
	// hops together then stay under the promised 1% of concealed audio.
	ResidualLoss = 0.005
	maxREDDepth  = 3

	// Audio comes in talk spurts. So the bandwidth that is reserved for it rises at once, and falls only by
	// audioRelease at each measurement.
	audioRelease = 1.0 / 16
)

// An audioNeed is how much of a link the audio needs.
type audioNeed struct {
	// The payloads, which each level of RED repeats, and the headers.
	payloads, headers audioReserve
	measured          clock.Time
	maxREDDepth       uint8 // that the link has room for
}

// An audioReserve is the recent peak of a bitrate.
type audioReserve struct {
	bytes int     // since the last measurement
	rate  float64 // in bit/s
}

func (r *audioReserve) update(elapsed time.Duration) {
	r.bytes, r.rate = 0, max(float64(8*r.bytes)/elapsed.Seconds(), r.rate*(1-audioRelease))
}

// rate returns the audio's bitrate with RED of some depth.
func (a *audioNeed) rate(depth uint8) float64 {
	return a.headers.rate + float64(1+depth)*a.payloads.rate
}

// ReserveAudio fits the depth of RED to the bandwidth, and returns the bitrate that the audio then needs.
func (l *Link) ReserveAudio(now clock.Time) float64 {
	a := &l.audio
	if elapsed := now.Sub(a.measured); elapsed >= bwe.Window {
		a.measured = now
		a.payloads.update(elapsed)
		a.headers.update(elapsed)
	}
	for a.maxREDDepth = maxREDDepth; a.maxREDDepth > 0 && !l.Bandwidth.Fits(a.rate(a.maxREDDepth)); {
		a.maxREDDepth--
	}
	if l.formats.red == [rtc.Codecs]uint8{} {
		return a.rate(0)
	}
	return a.rate(l.redDepth())
}

// redDepth returns how many earlier packets each audio packet should carry: as many as the link's loss calls for, and it has room for.
func (l *Link) redDepth() (depth uint8) {
	loss := l.Bandwidth.RandomLoss()
	for residual := loss; residual > ResidualLoss && depth < l.audio.maxREDDepth; residual *= loss {
		depth++
	}
	return depth
}

// SendsPlainAudio reports whether audio has neither RED nor transport-cc. The Record of a packet that is never padded is then blank.
func (l *Link) SendsPlainAudio() bool {
	return l.formats.red == [rtc.Codecs]uint8{} && l.formats.transportID[rtc.Audio] == 0
}

// QueueAudio is QueueVideo for audio.
func (l *Link) QueueAudio(now clock.Time, slot int, at Place, p *trunk.Packet, record *Record) {
	next := l.queueFirst(now, slot, at, p, record)
	if next.audio = true; l.formats.red[p.Codec()] != 0 {
		record.redDepth = l.addRED(now, next, slot, p, l.redDepth())
	}
	l.audio.payloads.bytes += len(p.Payload)
	l.audio.headers.bytes += next.header.Overhead() + UDPOverhead
	// If a slot's first packets are lost, the listener sees no gap and sends no NACK. So each of them is sent twice.
	if at.Seq <= AudioLeadIn {
		next.paddable = false
		twin := *next
		twin.repeat = true
		l.out.queued = append(l.out.queued, twin)
	}
}

// addRED turns next, which holds p, into a RED packet with up to depth of the packets before p. It returns how many of those the slot still
// had. A later call with that number as its depth gives the same bytes, or else returns a smaller number.
func (l *Link) addRED(now clock.Time, next *outgoing, slot int, p *trunk.Packet, depth uint8) uint8 {
	if depth == 0 {
		return 0
	}
	o := l.out
	blocks := l.slots.Earlier(now, slot, next.header.Seq, p, o.blocks[:0:depth])
	if len(blocks) > 0 {
		next.payload = o.keep(rtc.AppendRED(o.space(), next.header.Type, p.Payload, blocks...))
		next.header.Type = l.formats.red[p.Codec()]
	}
	return uint8(len(blocks))
}

// audioAgain returns an audio packet exactly as it was first sent. Audio has no RTX, so the SRTP nonce is the same.
func (l *Link) audioAgain(now clock.Time, id PacketID, first *Record) (again outgoing, ok bool) {
	p := &l.out.packet
	at, ok := l.slots.Again(now, id, p)
	if !ok {
		return again, false
	}
	l.address(&again.header, int(id.Slot), at, p)
	again.header.TransportSeq, again.payload, again.padding, again.repeat = first.transportSeq, p.Payload, first.padding, true
	ok = l.addRED(now, &again, int(id.Slot), p, first.redDepth) == first.redDepth
	return again, ok
}
