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
	// maxCars is how many datagrams of the largest size the kernel takes as one train.
	maxCars = rtc.MaxTrain / rtc.MaxDatagram
	// sortWindow is how many packets are sorted into trains at a time. Sorting takes the square of
	// their number if their sizes all differ. A full room's tick has about 60 at most, unless it is abused.
	sortWindow = 96
)

// A parcel is one datagram on its way to one listener: an RTP packet, or feedback.
type parcel struct {
	header   rtc.Header
	payload  []byte // in a history
	padding  uint8
	feedback bool
	// record is set for a video packet that goes for the first time. Only such a
	// one may be padded, and the record keeps the padding for a resend.
	record *sentPacket
}

func (p *parcel) size() int {
	if p.feedback {
		return len(p.payload) + rtc.RTCPOverhead
	}
	return len(p.payload) + int(p.padding) + rtc.Overhead
}

// fits reports whether the parcel has a size, or can be padded to it.
func (p *parcel) fits(size int) bool {
	short := size - p.size()
	return short == 0 || p.record != nil && short > 0 && short <= rtc.MaxPadding
}

func (p *parcel) padTo(size int) {
	if short := size - p.size(); short > 0 {
		p.padding, p.record.padding = uint8(short), uint8(short)
	}
}

// blocked reports whether a parcel must wait for one before it. The packets of one
// SSRC are added together, and leave in order: a browser that gets a keyframe's
// slice before its parameters cannot decode it.
func blocked(before []parcel, p *parcel) bool {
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
	parcels   []parcel
	sealed    []byte
	datagrams []rtc.Datagram
}

func (o *outbox) add(p parcel) { o.parcels = append(o.parcels, p) }

func (o *outbox) empty() bool { return len(o.parcels) == 0 }

// depart seals the parcels, and the RTCP in feedback, for one listener. It reports
// whether there was anything to send.
func (o *outbox) depart(to netip.AddrPort, cipher *rtc.Cipher, feedback []byte) bool {
	if len(feedback) > 0 {
		o.add(parcel{payload: feedback, feedback: true})
	}
	if o.empty() {
		return false
	}
	for parcels := range slices.Chunk(o.parcels, sortWindow) {
		for len(parcels) > 0 {
			parcels = o.couple(parcels, to, cipher)
		}
	}
	o.parcels = o.parcels[:0]
	if len(o.sealed) >= flushAt {
		o.flush()
	}
	return true
}

// couple makes one train: all that can have its size, and one smaller parcel as its tail.
// It returns the parcels that are left.
func (o *outbox) couple(parcels []parcel, to netip.AddrPort, cipher *rtc.Cipher) []parcel {
	start, size := len(o.sealed), trainSize(parcels)
	cars, rest := 0, parcels[:0]
	for i := range parcels {
		if p := &parcels[i]; cars < maxCars-1 && !blocked(rest, p) && p.fits(size) {
			p.padTo(size)
			o.seal(cipher, p)
			cars++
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

// trainSize returns the largest size that the largest free parcel can share with another.
func trainSize(parcels []parcel) int {
	engine := &parcels[largestFree(parcels, math.MaxInt)]
	size := engine.size()
	for i := range parcels {
		if other := parcels[i].size(); other > size && engine.fits(other) {
			size = other
		}
	}
	return size
}

// largestFree returns the largest parcel of at most limit that is not blocked, or -1.
func largestFree(parcels []parcel, limit int) int {
	best, bestSize := -1, 0
	for i := range parcels {
		if size := parcels[i].size(); size > bestSize && size <= limit && !blocked(parcels[:i], &parcels[i]) {
			best, bestSize = i, size
		}
	}
	return best
}

func (o *outbox) seal(cipher *rtc.Cipher, p *parcel) {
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
