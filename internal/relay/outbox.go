package relay

import (
	"math"
	"net/netip"
	"slices"

	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// flushAt is how many sealed bytes we gather before a system call. They stay in
	// the core's cache until the kernel has copied them.
	flushAt = 64 << 10
	// maxGSOSegments is how many datagrams of the largest size the kernel takes as one train.
	maxGSOSegments = rtc.MaxGSOBytes / rtc.MaxDatagram
	// sortWindow is how many packets are sorted into trains at a time. Sorting takes the square of
	// their number if their sizes all differ. A full room's tick has about 60 at most, unless it is abused.
	sortWindow = 96
)

// A parcel is one datagram on its way to one listener: an RTP packet, or feedback.
type outgoing struct {
	header   rtc.Header
	payload  []byte // in a history
	padding  uint8
	feedback bool
	// record is set for a video packet that goes for the first time. Only such a
	// one may be padded, and the record keeps the padding for a resend.
	record *sentPacket
}

func (p *outgoing) size() int {
	if p.feedback {
		return len(p.payload) + rtc.RTCPOverhead
	}
	return len(p.payload) + int(p.padding) + rtc.Overhead
}

// fits reports whether the parcel has a size, or can be padded to it.
func (p *outgoing) fits(size int) bool {
	short := size - p.size()
	return short == 0 || p.record != nil && short > 0 && short <= rtc.MaxPadding
}

func (p *outgoing) padTo(size int) {
	if short := size - p.size(); short > 0 {
		p.padding, p.record.padding = uint8(short), uint8(short)
	}
}

// blocked reports whether a parcel must wait for one before it. The packets of one
// SSRC are added together, and leave in order: a browser that gets a keyframe's
// slice before its parameters cannot decode it.
func blocked(before []outgoing, p *outgoing) bool {
	return len(before) > 0 && before[len(before)-1].header.SSRC == p.header.SSRC
}

// An outbox gathers one listener's packets at a time, seals them, and hands many
// listeners' datagrams to the socket at once.
//
// Most of what a datagram costs is its trip through the kernel, and a train of
// them to one address makes one trip. But all of a train must be of one size,
// except that the last may be shorter. So pictures are padded to match, and a
// tick's packets mostly leave as one train of video and one of sound.
type outbox struct {
	write     func([]rtc.Datagram)
	queued    []outgoing
	sealed    []byte
	datagrams []rtc.Datagram
}

func (o *outbox) add(p outgoing) { o.queued = append(o.queued, p) }

func (o *outbox) empty() bool { return len(o.queued) == 0 }

// sendQueued seals the parcels, and the RTCP in feedback, for one listener. It reports
// whether there was anything to send.
func (o *outbox) sendQueued(to netip.AddrPort, cipher *rtc.Cipher, feedback []byte) bool {
	if len(feedback) > 0 {
		o.add(outgoing{payload: feedback, feedback: true})
	}
	if o.empty() {
		return false
	}
	for queued := range slices.Chunk(o.queued, sortWindow) {
		for len(queued) > 0 {
			queued = o.sealBatch(queued, to, cipher)
		}
	}
	o.queued = o.queued[:0]
	if len(o.sealed) >= flushAt {
		o.flush()
	}
	return true
}

// sealBatch makes one train: all that can have its size, and one smaller parcel as its tail.
// It returns the parcels that are left.
func (o *outbox) sealBatch(queued []outgoing, to netip.AddrPort, cipher *rtc.Cipher) []outgoing {
	start, size := len(o.sealed), segmentSize(queued)
	segments, rest := 0, queued[:0]
	for i := range queued {
		if p := &queued[i]; segments < maxGSOSegments-1 && !blocked(rest, p) && p.fits(size) {
			p.padTo(size)
			o.seal(cipher, p)
			segments++
		} else {
			rest = append(rest, *p)
		}
	}
	if tail := largestFree(rest, size); tail >= 0 {
		o.seal(cipher, &rest[tail])
		rest = slices.Delete(rest, tail, tail+1)
	}
	o.datagrams = append(o.datagrams, rtc.Datagram{Addr: to, Data: o.sealed[start:], Segment: size - cipher.Saving()})
	return rest
}

// segmentSize returns the largest size that the largest free parcel can share with another.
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

// largestFree returns the largest parcel of at most limit that is not blocked, or -1.
func largestFree(queued []outgoing, limit int) int {
	best, bestSize := -1, 0
	for i := range queued {
		if size := queued[i].size(); size > bestSize && size <= limit && !blocked(queued[:i], &queued[i]) {
			best, bestSize = i, size
		}
	}
	return best
}

func (o *outbox) seal(cipher *rtc.Cipher, p *outgoing) {
	if p.feedback {
		o.sealed = cipher.SealRTCP(o.sealed, p.payload)
	} else {
		o.sealed = cipher.SealRTP(o.sealed, p.header, p.payload, int(p.padding))
	}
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
