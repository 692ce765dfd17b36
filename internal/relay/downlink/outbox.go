package downlink

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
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
	// audioPadding lets padding grow an audio packet by a third. That brings most packets of variable-bitrate speech to one
	// size, and so into one GSO batch.
	audioPadding = 3
)

// An outgoing is one datagram on its way to one listener: an RTP packet, or RTCP.
type outgoing struct {
	header   rtc.Header
	payload  []byte  // in a history, or from Outbox.keep
	record   *Record // if not nil, where the outbox notes what it has chosen
	window   uint16  // how many of its SSRC's latest packets may be sent late or again, if over rtc.SealWindow
	padding  uint8
	rtcp     bool // the payload is RTCP
	paddable bool // the outbox may pad it to the size of a GSO batch
	audio    bool // it is padded by no more than its size over audioPadding
	rtx      bool // the payload is the sequence number and payload of an earlier video packet
	// repeat marks a packet whose SSRC and sequence number have been encrypted before. Those make up SRTP's nonce, so the packet must be
	// the same to the last byte. It gets no new transport-wide sequence number.
	repeat bool
}

// size returns the size of the sealed datagram, if its cipher has the longest tag.
func (p *outgoing) size() int {
	if p.rtcp {
		return len(p.payload) + rtc.RTCPOverhead
	}
	return len(p.payload) + int(p.padding) + p.header.Overhead()
}

// A shape is all that sorting needs of a queued packet.
type shape struct {
	size, most uint16 // the packet can be padded to any size from size to most
	ssrc       uint16 // folded to 16 bits, which still tells our SSRCs apart
	index      uint16 // in its window of the queue
}

func (p *outgoing) shape(index int) shape {
	size, room := p.size(), 0
	if p.paddable && p.audio {
		room = min(rtc.MaxPadding, size/audioPadding)
	} else if p.paddable {
		room = rtc.MaxPadding
	}
	return shape{uint16(size), uint16(size + room), uint16(p.header.SSRC ^ p.header.SSRC>>16), uint16(index)}
}

func (s shape) fits(size uint16) bool { return s.size <= size && size <= s.most }

// blocked reports whether a packet must wait for one before it. The packets of one SSRC are added together, and
// leave in order: a browser that gets a keyframe's slice before its parameter sets cannot decode it.
func (s shape) blocked(before []shape) bool {
	return len(before) > 0 && before[len(before)-1].ssrc == s.ssrc
}

// A recipient is the listener for whom the queued packets are sealed, at the time now.
type recipient struct {
	link   *Link
	addr   netip.AddrPort
	cipher *rtc.Cipher
	now    clock.Time
}

// Counts are what the links of one Outbox have done.
type Counts struct {
	Forwarded, Retransmitted, FEC int // packets
	Refused                       int // retransmissions
	ProbeBytes                    int
}

// An Outbox queues one listener's packets at a time, seals them with SRTP, and hands many listeners' datagrams to the socket at once.
//
// Most of a datagram's cost is its trip through the kernel, and a GSO batch of datagrams to one address makes one trip. All segments of a
// batch must have one size, except that the last may be shorter. So media is padded to match, and a tick's packets mostly leave as one
// batch of video and one of audio.
type Outbox struct {
	// Write sends datagrams, and is done with them when it returns.
	Write func([]rtc.Datagram)
	// Slack is how far past RepairDeadline a frame may be expected to complete, before it gets FEC or further copies to prevent that.
	Slack time.Duration
	// Counts is for the owner to read and clear.
	Counts Counts

	queued    []outgoing
	frames    []queuedFrame
	composed  []byte // the payloads of queued packets that lie in no history
	sealed    []byte
	datagrams []rtc.Datagram

	// This is scratch memory, which all the links share.
	shapes [sortWindow]shape
	packet trunk.Packet
	blocks [maxREDDepth]rtc.REDBlock
	fec    rtc.FEC
}

// add queues a packet, for the caller to complete before the next is queued. To build it elsewhere and copy it would be slower.
func (o *Outbox) add(payload []byte) *outgoing {
	o.queued = append(o.queued, outgoing{})
	next := &o.queued[len(o.queued)-1]
	next.payload = payload
	return next
}

// Queued returns how many packets wait for [Link.Send].
func (o *Outbox) Queued() int { return len(o.queued) }

// WireSize returns the size on the wire of the queued packets from an index on.
func (o *Outbox) WireSize(from int) (bytes int) {
	for i := range o.queued[from:] {
		bytes += o.queued[from+i].size() + UDPOverhead
	}
	return bytes
}

// space returns an empty slice to which one payload may be appended, and then passed to keep.
func (o *Outbox) space() []byte {
	o.composed = slices.Grow(o.composed, 2*rtc.MaxDatagram)
	return o.composed[len(o.composed):]
}

// keep makes a payload that was appended to space last until the end of the next [Link.Send].
func (o *Outbox) keep(payload []byte) []byte {
	o.composed = o.composed[:len(o.composed)+len(payload)]
	return payload
}

// sealFrom seals the queued packets from an index on.
func (o *Outbox) sealFrom(first int, to *recipient) {
	for ; first < len(o.queued); first += sortWindow {
		window := o.queued[first:min(first+sortWindow, len(o.queued))]
		shapes := o.shapes[:len(window)]
		for i := range window {
			shapes[i] = window[i].shape(i)
		}
		for len(shapes) > 0 {
			shapes = o.sealBatch(window, shapes, to)
		}
	}
}

// finish empties the queue, once it is sealed.
func (o *Outbox) finish() {
	o.queued, o.frames, o.composed = o.queued[:0], o.frames[:0], o.composed[:0]
	if len(o.sealed) >= flushAt {
		o.Flush()
	}
}

// sealBatch makes one GSO batch of all the packets that can have its size, and one smaller packet as its last segment.
// It returns the packets that are left.
func (o *Outbox) sealBatch(window []outgoing, shapes []shape, to *recipient) []shape {
	start, size := len(o.sealed), segmentSize(shapes)
	segments, rest := 0, shapes[:0]
	for _, s := range shapes {
		if segments < maxGSOSegments-1 && s.fits(size) && !s.blocked(rest) {
			window[s.index].padding += uint8(size - s.size)
			o.seal(to, &window[s.index])
			segments++
		} else {
			rest = append(rest, s)
		}
	}
	if tail := largestFree(rest, size); tail >= 0 {
		o.seal(to, &window[rest[tail].index])
		rest = slices.Delete(rest, tail, tail+1)
	}
	if len(o.sealed) > start { // The cipher may have refused them all.
		o.datagrams = append(o.datagrams, rtc.Datagram{})
		d := &o.datagrams[len(o.datagrams)-1] // It is completed in place, as in add.
		d.Addr, d.Data, d.Segment = to.addr, o.sealed[start:], int(size)-to.cipher.Saving()
	}
	return rest
}

// segmentSize returns the largest size that the largest unblocked packet can share with another.
func segmentSize(shapes []shape) uint16 {
	largest := shapes[largestFree(shapes, math.MaxUint16)]
	size := largest.size
	for _, other := range shapes {
		if other.size > size && other.size <= largest.most {
			size = other.size
		}
	}
	return size
}

// largestFree returns the index of the largest unblocked packet of at most limit bytes, or -1.
func largestFree(shapes []shape, limit uint16) int {
	best, bestSize := -1, uint16(0)
	for i, s := range shapes {
		if s.size > bestSize && s.size <= limit && !s.blocked(shapes[:i]) {
			best, bestSize = i, s.size
		}
	}
	return best
}

// seal gives a packet whose padding is final its transport-wide sequence number, and appends it to the sealed bytes.
func (o *Outbox) seal(to *recipient, p *outgoing) {
	if p.header.TransportID == 0 || p.repeat {
		to.link.Bandwidth.Charge(to.now, p.size()+UDPOverhead)
	} else {
		p.header.TransportSeq = to.link.number(to.now, p)
	}
	switch {
	case p.rtcp:
		o.sealed = to.cipher.SealRTCP(o.sealed, p.payload)
		return
	case p.record == nil:
	case p.repeat:
		p.header.TransportSeq = p.record.transportSeq
	case p.rtx:
		p.record.transportSeq = p.header.TransportSeq
	default: // A burst may have put several packets of one record in the queue. The last is its owner, so even no padding is noted.
		p.record.transportSeq, p.record.padding = p.header.TransportSeq, p.padding
	}
	o.sealed = to.cipher.SealRTPAt(o.sealed, &p.header, p.payload, int(p.padding), max(rtc.SealWindow, int(p.window)))
}

// SendPlain sends a datagram that needs no sealing. It must stay as it is until Flush.
func (o *Outbox) SendPlain(to netip.AddrPort, data []byte) {
	o.datagrams = append(o.datagrams, rtc.Datagram{Addr: to, Data: data})
}

// SendCheck sends an ICE check.
func (o *Outbox) SendCheck(to netip.AddrPort, checker *rtc.Checker, id rtc.Transaction) {
	start := len(o.sealed)
	o.sealed = checker.Append(o.sealed, id)
	o.SendPlain(to, o.sealed[start:])
}

// Flush writes all that has been sent.
func (o *Outbox) Flush() {
	if len(o.datagrams) > 0 {
		o.Write(o.datagrams)
	}
	o.sealed, o.datagrams = o.sealed[:0], o.datagrams[:0]
}
