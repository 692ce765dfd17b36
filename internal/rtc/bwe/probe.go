package bwe

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// Probes go on until the estimate is headroom times what the listener could use, so that a keyframe is not held up.
	headroom = 2
	// A probe has succeeded if the link delivered passGain times the estimate.
	passGain        = 1.2
	minProbePackets = minSamples * 3 / 2
	// maxProbeDoublings keeps probes 4 s apart at most. A failed one costs audio 50 ms of queue, once.
	maxProbeDoublings = 2
)

// A probe is one Window in which padding tops the traffic up to probeGain times the estimate.
type probe struct {
	offset              uint32  // of its first byte, as in a sentPacket
	delivery            line    // of arrival time against bytes sent
	sent, settled, lost float64 // packets
	rising              bool    // the last probe succeeded, and this one follows at once
}

func (p *probe) arrived(offset uint32, arrival time.Duration) {
	p.delivery.add(8*float64(offset-p.offset), arrival.Seconds())
}

func (e *Estimator) inProbe(sent clock.Time) bool {
	return e.probeStart != 0 && sent >= e.probeStart && sent < e.probeStart.Add(Window)
}

func (e *Estimator) wantsProbe() bool {
	return e.Limited() && !e.congested && e.rate < headroom*e.demand.all
}

// rising reports whether the estimate is in the middle of a climb.
func (e *Estimator) rising() bool {
	return e.transport != nil && e.transport.probe.rising && e.wantsProbe()
}

// Padding returns how many bytes a probe needs now, from a caller who will be back after a tick. Media that is not yet
// charged counts towards them. It must be called at every tick while the link is Limited.
func (e *Estimator) Padding(now clock.Time, tick time.Duration) int {
	if !e.perPacket() {
		return 0
	}
	// A probe normally ends when a later packet is settled, but it may have none. Its last feedback may also be lost.
	if e.probeStart != 0 && !e.inProbe(now) {
		t := e.transport
		complete := t.reported == t.newest && e.inProbe(t.packet(t.newest).at)
		if complete || now.Sub(e.probeStart) > 2*probeInterval {
			e.finishProbe(now)
		}
	}
	e.congested = e.congested && now < e.nextProbe // With all video paused, no packet may have shown the queue's end.
	// A probe adds to whatever is queued, so it waits up to a Window for the link to be idle.
	due := now >= e.nextProbe && (e.idle <= now || now.Sub(e.nextProbe) >= Window)
	if p := &e.transport.probe; e.probeStart == 0 && due && e.wantsProbe() {
		e.probeStart, e.idle = now, now
		*p = probe{offset: uint32(e.sent), rising: p.rising}
	}
	if !e.inProbe(now) {
		return 0
	}
	elapsed := min(Window, now.Add(tick).Sub(e.probeStart))
	bytes := e.bytesUntil(now, e.probeStart.Add(time.Duration(probeGain*float64(elapsed))))
	// Firefox reports on video alone. If its audio fills the probe, there must still be packets enough to measure.
	if e.transport.probe.sent < minProbePackets*float64(elapsed)/float64(Window) {
		return max(1, bytes)
	}
	return bytes
}

func (e *Estimator) finishProbe(now clock.Time) {
	p, random := &e.transport.probe, e.transport.loss.explained()
	p.rising = false
	if p.delivery.n < minSamples || p.delivery.slope() <= 0 {
		e.probeFailed(now, maxProbeDoublings)
		return
	}
	// A receiver that stalls reports its packets closer together than they were sent.
	delivered := min(1/p.delivery.slope(), probeGain*e.rate)
	// A short queue drops what a long one would delay. There loss counts, as far as it is above the random loss.
	dropped := 0.0
	if e.transport.shortQueue {
		dropped = max(0, p.lost/max(1, p.settled)-random)
	}
	switch {
	case delivered < passGain*e.rate:
		e.rate = max(minRate, (e.rate+max(delivered, e.rate/probeGain))/2)
		e.probeFailed(now, maxProbeDoublings)
	case delivered*(1-dropped) < passGain*e.rate:
		e.probeFailed(now, maxProbeDoublings)
	default:
		e.rate, e.probeStart, e.failures, p.rising = delivered*(1-dropped), 0, 0, true
	}
}
