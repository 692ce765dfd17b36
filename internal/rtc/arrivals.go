package rtc

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// maxArrivals bounds one report, so that it fits a datagram. It covers the burst with which eight slots open.
	// Past it, the oldest go unreported.
	maxArrivals = 512

	referenceUnit = clock.Time(64 * time.Millisecond)
	deltaUnit     = clock.Time(250 * time.Microsecond)
)

// Arrivals records when each packet of a connection arrived, for the transport-cc
// feedback that a browser's rate control runs on. The zero value is ready.
type Arrivals struct {
	first    Seq          // the transport-wide number of times[0]
	times    []clock.Time // zero for a packet that has not come
	reported int          // how many of times the next report can leave out
	started  bool
	trimmed  bool // packets before first have been forgotten
	reports  uint8
}

// Record notes p, if it has a transport-wide number in the extension id.
func (a *Arrivals) Record(now clock.Time, p Packet, id uint8) {
	number := p.Extension(id)
	if len(number) < 2 {
		return
	}
	seq := a.first.Widen(be.Uint16(number))
	if !a.started || seq >= a.first+2*maxArrivals || seq < a.first-maxArrivals {
		a.first, a.times, a.reported, a.started, a.trimmed = seq, a.times[:0], 0, true, false
	}
	// The first packet to arrive need not be the first that was sent.
	if early := int(a.first - seq); early > 0 && !a.trimmed && len(a.times)+early <= maxArrivals {
		a.times = append(a.times, make([]clock.Time, early)...)
		copy(a.times[early:], a.times)
		clear(a.times[:early])
		a.first, a.reported = seq, 0
	}
	for a.first+Seq(len(a.times)) <= seq {
		a.times = append(a.times, 0)
	}
	a.forget(len(a.times) - maxArrivals)
	// A packet that was reported missing is reported again, with all that followed it, as libwebrtc does.
	if i := int(seq - a.first); i >= 0 && a.times[i] == 0 {
		a.times[i], a.reported = now, min(a.reported, i)
	}
}

// forget drops the n oldest packets, if n is positive.
func (a *Arrivals) forget(n int) {
	if n > 0 {
		a.first, a.times, a.reported, a.trimmed = a.first+Seq(n), slices.Delete(a.times, 0, n), max(0, a.reported-n), true
	}
}

// AppendFeedback appends a report on the packets since the last, if there are any.
// The ssrc is that of any stream that the peer sends.
func (a *Arrivals) AppendFeedback(dst []byte, from, ssrc uint32) []byte {
	times := a.times[a.reported:]
	if len(times) == 0 {
		return dst
	}
	// Every status chunk is a vector of seven two-bit symbols, and every delta
	// takes two bytes. That is a little longer than it could be, and much simpler.
	const vector, perVector, wideDelta = 0xc000, 7, 2
	reference := times[len(times)-1] / referenceUnit
	b := be.AppendUint32(beginMessage(dst, typeTransportFeedback, formatTransportCC, from), ssrc)
	b = be.AppendUint16(be.AppendUint16(b, uint16(a.first)+uint16(a.reported)), uint16(len(times)))
	b = be.AppendUint32(b, uint32(reference)<<8|uint32(a.reports))
	for i := 0; i < len(times); i += perVector {
		chunk := uint16(vector)
		for j, t := range times[i:min(i+perVector, len(times))] {
			if t != 0 {
				chunk |= wideDelta << (12 - 2*j)
			}
		}
		b = be.AppendUint16(b, chunk)
	}
	last := reference * referenceUnit / deltaUnit
	for _, t := range times {
		if t != 0 {
			delta := max(math.MinInt16, min(math.MaxInt16, t/deltaUnit-last))
			b, last = be.AppendUint16(b, uint16(delta)), last+delta
		}
	}
	if (len(b)-len(dst))%4 != 0 {
		b = append(b, 0, 2)
		b[len(dst)] |= paddingBit
	}
	// A missing packet may only have been overtaken, so it is remembered until a later one is two reference units old.
	newest := a.times[len(a.times)-1]
	old := 0
	for i, t := range a.times {
		if t > newest-2*referenceUnit {
			break
		} else if t != 0 {
			old = i + 1
		}
	}
	a.forget(old)
	a.reported, a.reports = len(a.times), a.reports+1
	return finishMessage(b, len(dst))
}
