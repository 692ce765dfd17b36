package bwe

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// historySize is how many packets may await feedback: 3 s of a full room. It is a power of two.
const historySize = 2048

// transportCC is the state of a listener who reports each packet's arrival.
type transportCC struct {
	// Packets up to newest have been sent, those up to reported have had feedback,
	// and those up to settled are no longer expected to arrive out of order.
	newest, reported, settled rtc.Seq
	latestReceived            clock.Time // when the newest packet that has arrived was sent
	// A message that was lost may have reported the late arrival of any unsettled packet up to inDoubt.
	inDoubt rtc.Seq

	loss  lossDetector
	queue queueDetector
	probe probe
	// shortQueue is set if the latest congestion showed as loss and not as delay, or left a queue that may be full.
	shortQueue bool

	// history comes last, because Go checks a pointer for nil by reading the struct's first byte, which must be in a prefetched line.
	history [historySize]sentPacket
}

type sentPacket struct {
	at     clock.Time
	offset uint32 // the low bits of how many bytes had been sent, this packet included
	status status
	// repeated is set if the packet was sent again under the same number, so that its delay is unknown.
	repeated bool
}

type status uint8

const (
	unreported status = iota // also when its feedback was lost
	missing
	received
)

func (t *transportCC) packet(seq rtc.Seq) *sentPacket { return &t.history[seq&(historySize-1)] }

// size returns a packet's bytes, with those that were sent without a number just before it.
func (t *transportCC) size(seq rtc.Seq) int64 {
	return int64(t.packet(seq).offset - t.packet(seq-1).offset)
}

// Sent notes a packet with a transport-wide sequence number. The numbers must count from 1, in the order of the wire.
func (e *Estimator) Sent(now clock.Time, seq rtc.Seq, size int) {
	e.Charge(now, size)
	if e.transport == nil {
		e.transport = &transportCC{loss: lossDetector{random: firstLoss, bursts: lossMemory / 8}}
	}
	t := e.transport
	if e.inProbe(now) {
		t.probe.sent++
	}
	t.newest, t.settled = seq, max(t.settled, seq-historySize+1)
	p := t.packet(seq)
	p.at, p.offset, p.status, p.repeated = now, uint32(e.sent), unreported, false
}

// Repeated notes that a packet was retransmitted byte for byte, and so under its old number.
func (e *Estimator) Repeated(seq uint16) {
	if t := e.transport; t != nil && uint16(t.newest)-seq < historySize {
		t.packet(rtc.Seq(seq)).repeated = true
	}
}

// Feedback takes a transport-cc message, and reports whether it shows new congestion.
func (e *Estimator) Feedback(now clock.Time, f rtc.TransportFeedback) (cut bool) {
	t, cutBefore := e.transport, e.cutAt
	if t == nil {
		return false
	}
	seq := t.newest.Widen(f.First)
	if seq <= max(0, t.newest-historySize+1) {
		return false
	}
	if seq > t.reported+1 {
		t.queue.restart() // Feedback was lost, so some delivered bytes can't be counted.
		t.inDoubt = t.reported
	}
	overtaken := seq+rtc.Seq(f.Count) <= t.reported
	for ; f.Count > 0 && seq <= t.newest; seq++ {
		p := t.packet(seq)
		switch arrival, ok := f.Next(); {
		case p.status == received: // A receiver repeats itself from a reordered packet on.
		case !ok || p.repeated && p.status == missing:
			p.status = missing
		case p.repeated:
			p.status = received
		default:
			p.status, t.latestReceived = received, max(t.latestReceived, p.at)
			if e.inProbe(p.at) {
				t.probe.arrived(p.offset, arrival)
			}
			if !overtaken {
				e.observeDelay(now, p.at, arrival, t.size(seq))
			}
		}
		t.reported = max(t.reported, seq)
	}
	e.settle(now)
	return e.cutAt != cutBefore
}

// settle passes on the fate of each packet that later ones have overtaken by more than the link's jitter.
func (e *Estimator) settle(now clock.Time) {
	t := e.transport
	for horizon := t.latestReceived.Add(-t.queue.threshold()); t.settled < t.reported && t.packet(t.settled+1).at < horizon; {
		t.settled++
		p := t.packet(t.settled)
		if e.probeStart != 0 && p.at >= e.probeStart.Add(Window) {
			e.finishProbe(now)
		}
		if t.loss.advance(p.at); p.status == unreported {
			t.loss.deliver(p.at, t.size(t.settled))
		} else if p.at > e.cutAt {
			e.observeFate(now, p, t.size(t.settled), p.at != t.packet(t.settled-1).at)
		}
	}
}
