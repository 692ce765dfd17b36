package relay

import (
	"net/netip"

	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// flushAt is how many sealed bytes we gather before a system call. They stay in
	// the core's cache until the kernel has copied them.
	flushAt = 64 << 10
	// maxCars is how many datagrams of the largest size the kernel takes as one train.
	maxCars = rtc.MaxTrain / rtc.MaxDatagram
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
	if p.header.CSRC != 0 {
		return 4 + len(p.payload) + rtc.Overhead
	}
	return len(p.payload) + int(p.padding) + rtc.Overhead
}

// stretch pads the parcel to a size, and reports whether it has that size now.
func (p *parcel) stretch(size int) bool {
	short := size - p.size()
	if short > 0 && short <= rtc.MaxPadding && p.record != nil {
		p.padding, p.record.padding = uint8(short), uint8(short)
		return true
	}
	return short == 0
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
	for !o.empty() {
		o.couple(to, cipher)
	}
	if len(o.sealed) >= flushAt {
		o.flush()
	}
	return true
}

// couple makes one train: the largest parcel, all that can match it, in their
// order, and the largest of the rest as its tail.
func (o *outbox) couple(to netip.AddrPort, cipher *rtc.Cipher) {
	start, size := len(o.sealed), o.parcels[largest(o.parcels)].size()
	cars, rest := 0, o.parcels[:0]
	for i := range o.parcels {
		if p := &o.parcels[i]; cars < maxCars-1 && p.stretch(size) {
			o.seal(cipher, p)
			cars++
		} else {
			rest = append(rest, *p)
		}
	}
	if len(rest) > 0 {
		tail := largest(rest)
		o.seal(cipher, &rest[tail])
		rest = append(rest[:tail], rest[tail+1:]...)
	}
	o.parcels = rest
	o.datagrams = append(o.datagrams, rtc.Datagram{Addr: to, Data: o.sealed[start:], Segment: size})
}

// largest returns the first of the largest parcels.
func largest(parcels []parcel) (best int) {
	for i := range parcels {
		if parcels[i].size() > parcels[best].size() {
			best = i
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
