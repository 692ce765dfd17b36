package rtc

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// maxArrivals bounds one report, so that it fits a datagram. At a report every
	// 100 ms that is over 20 Mbit/s. Past it, the oldest go unreported.
	maxArrivals = 256
	// keptArrivals is how many packets are remembered after a report, in case one of them was only overtaken.
	keptArrivals = 32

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
	reports  uint8
}

// Record notes p, if it has a transport-wide number in the extension id.
func (a *Arrivals) Record(now clock.Time, p Packet, id uint8) {
	number := p.Extension(id)
	if len(number) < 2 {
		return
	}
	seq := a.first.Widen(be.Uint16(number))
	if !a.started || seq >= a.first+maxArrivals || seq < a.first-maxArrivals {
		a.first, a.times, a.reported, a.started = seq, a.times[:0], 0, true
	}
	for a.first+Seq(len(a.times)) <= seq {
		a.times = append(a.times, 0)
	}
	// A packet that was reported missing is reported again, with all that followed it, as libwebrtc does.
	if i := int(seq - a.first); i >= 0 && a.times[i] == 0 {
		a.times[i], a.reported = now, min(a.reported, i)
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
	old := max(0, len(a.times)-keptArrivals)
	a.first, a.times = a.first+Seq(old), slices.Delete(a.times, 0, old)
	a.reported, a.reports = len(a.times), a.reports+1
	return finishMessage(b, len(dst))
}
