package relay

import (
	"math"
	"net/netip"
	"slices"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// flushAt is how many sealed bytes are gathered before a system call. That many stay in the core's cache until
	// the kernel has copied them.
	flushAt = 64 << 10
	// maxGSOSegments is how many datagrams of the largest size the kernel takes as one GSO batch.
	maxGSOSegments = rtc.MaxGSOBytes / rtc.MaxDatagram
	// sortWindow is how many packets are sorted into batches at a time. If their sizes all differ, sorting takes
	// time in the square of their number. A full room's tick has about 60 at most, unless it is abused.
	sortWindow = 96
	// audioPadding lets a packet of audio grow by a third. That joins most of what a variable bitrate makes of speech.
	audioPadding = 3
)

// An outgoing is one datagram on its way to one listener: an RTP packet, or RTCP.
type outgoing struct {
	header   rtc.Header
	payload  []byte // in a history, or from outbox.keep
	padding  uint8
	feedback bool // the payload is RTCP
	paddable bool // the outbox may pad it to the size of a GSO batch
	audio    bool // it is padded by no more than its size over audioPadding
	rtx      bool // the payload is the sequence number and payload of an earlier video packet
	// repeat marks a packet whose SSRC and sequence number have been sealed before. They are SRTP's nonce, so the
	// packet must be the same to the last byte. It gets no new transport-wide sequence number.
	repeat bool
	record *wireRecord // if not nil, where the outbox notes what it has chosen
}

// A wireRecord holds what was chosen for a packet as it left, so that the packet can be made again.
type wireRecord struct {
	transportSeq uint16 // of its latest transmission
	padding      uint8
	redDepth     uint8
	hasFEC       bool
}

// size returns the size of the sealed datagram, if its cipher has the longest tag.
func (p *outgoing) size() int {
	if p.feedback {
		return len(p.payload) + rtc.RTCPOverhead
	}
	return len(p.payload) + int(p.padding) + p.header.Overhead()
}

// fits reports whether the packet has a size, or can be padded to it.
func (p *outgoing) fits(size int) bool {
	short, most := size-p.size(), rtc.MaxPadding
	if p.audio {
		most = min(most, p.size()/audioPadding)
	}
	return short == 0 || p.paddable && short > 0 && short <= most
}

func (p *outgoing) padTo(size int) {
	if short := size - p.size(); short > 0 {
		if p.padding = uint8(short); p.record != nil && !p.rtx {
			p.record.padding = p.padding
		}
	}
}

// blocked reports whether a packet must wait for one before it. The packets of one SSRC are added together, and
// leave in order: a browser that gets a keyframe's slice before its parameter sets cannot decode it.
func blocked(before []outgoing, p *outgoing) bool {
	return len(before) > 0 && before[len(before)-1].header.SSRC == p.header.SSRC
}

// A recipient is the listener for whom the queued packets are sealed, at the time now.
type recipient struct {
	addr   netip.AddrPort
	cipher *rtc.Cipher
	now    clock.Time
	usage  *usage
	numberer
}

// A numberer hands out transport-wide sequence numbers. It is called in wire order, once a packet's padding is final.
type numberer interface {
	number(now clock.Time, p outgoing) uint16
}

// An outbox queues one listener's packets at a time, seals them, and hands many listeners' datagrams to the socket at once.
//
// Most of a datagram's cost is its trip through the kernel, and a GSO batch of datagrams to one address makes one
// trip. All segments of a batch must have one size, except that the last may be shorter. So media is padded to match,
// and a tick's packets mostly leave as one batch of video and one of audio.
type outbox struct {
	write      func([]rtc.Datagram)
	queued     []outgoing
	composed   []byte // the payloads of queued packets that lie in no history
	sealed     []byte
	datagrams  []rtc.Datagram
	unnumbered int // see sendQueued
}

func (o *outbox) add(p outgoing) { o.queued = append(o.queued, p) }

func (o *outbox) empty() bool { return len(o.queued) == 0 }

// wireSize returns the size on the wire of the queued packets from an index on.
func (o *outbox) wireSize(from int) (bytes int) {
	for i := range o.queued[from:] {
		bytes += o.queued[from+i].size() + udpOverhead
	}
	return bytes
}

// space returns an empty slice to which one payload may be appended, and then passed to keep.
func (o *outbox) space() []byte {
	o.composed = slices.Grow(o.composed, 2*rtc.MaxDatagram)
	return o.composed[len(o.composed):]
}

// keep makes a payload that was appended to space last until the next sendQueued.
func (o *outbox) keep(payload []byte) []byte {
	o.composed = o.composed[:len(o.composed)+len(payload)]
	return payload
}

// sendQueued seals the queued packets, and the RTCP in feedback, for one listener. It returns the size on the wire
// of those that got no new transport-wide sequence number.
func (o *outbox) sendQueued(to *recipient, feedback []byte) (unnumbered int) {
	if len(feedback) > 0 {
		o.add(outgoing{payload: feedback, feedback: true})
	}
	o.unnumbered = 0
	batches, bytes := len(o.datagrams), len(o.sealed)
	for queued := range slices.Chunk(o.queued, sortWindow) {
		for len(queued) > 0 {
			queued = o.sealBatch(queued, to)
		}
	}
	to.usage.sent(len(o.queued), len(o.datagrams)-batches, len(o.sealed)-bytes)
	o.queued, o.composed = o.queued[:0], o.composed[:0]
	if len(o.sealed) >= flushAt {
		o.flush()
	}
	return o.unnumbered
}

// sealBatch makes one GSO batch of all the packets that can have its size, and one smaller packet as its last segment.
// It returns the packets that are left.
func (o *outbox) sealBatch(queued []outgoing, to *recipient) []outgoing {
	start, size := len(o.sealed), segmentSize(queued)
	segments, rest := 0, queued[:0]
	for i := range queued {
		if p := &queued[i]; segments < maxGSOSegments-1 && !blocked(rest, p) && p.fits(size) {
			p.padTo(size)
			o.seal(to, p)
			segments++
		} else {
			rest = append(rest, *p)
		}
	}
	if tail := largestFree(rest, size); tail >= 0 {
		o.seal(to, &rest[tail])
		rest = slices.Delete(rest, tail, tail+1)
	}
	o.datagrams = append(o.datagrams, rtc.Datagram{Addr: to.addr, Data: o.sealed[start:], Segment: size - to.cipher.Saving()})
	return rest
}

// segmentSize returns the largest size that the largest unblocked packet can share with another.
func segmentSize(queued []outgoing) int {
	largest := &queued[largestFree(queued, math.MaxInt)]
	size := largest.size()
	for i := range queued {
		if other := queued[i].size(); other > size && largest.fits(other) {
			size = other
		}
	}
	return size
}

// largestFree returns the index of the largest unblocked packet of at most limit bytes, or -1.
func largestFree(queued []outgoing, limit int) int {
	best, bestSize := -1, 0
	for i := range queued {
		if size := queued[i].size(); size > bestSize && size <= limit && !blocked(queued[:i], &queued[i]) {
			best, bestSize = i, size
		}
	}
	return best
}

func (o *outbox) seal(to *recipient, p *outgoing) {
	if p.header.TransportID == 0 || p.repeat {
		o.unnumbered += p.size() + udpOverhead
	}
	if p.feedback {
		o.sealed = to.cipher.SealRTCP(o.sealed, p.payload)
		return
	}
	if p.header.TransportID != 0 {
		if !p.repeat {
			p.header.TransportSeq = to.number(to.now, *p)
		}
		switch {
		case p.record == nil:
		case p.repeat:
			p.header.TransportSeq = p.record.transportSeq
		default:
			p.record.transportSeq = p.header.TransportSeq
		}
	}
	o.sealed = to.cipher.SealRTP(o.sealed, p.header, p.payload, int(p.padding))
}

// send queues a datagram as it is.
func (o *outbox) send(to netip.AddrPort, data []byte) {
	o.datagrams = append(o.datagrams, rtc.Datagram{Addr: to, Data: data})
}

func (o *outbox) flush() {
	if len(o.datagrams) > 0 {
		o.write(o.datagrams)
	}
	o.sealed, o.datagrams = o.sealed[:0], o.datagrams[:0]
}
