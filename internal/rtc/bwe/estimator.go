// Package bwe estimates the bandwidth of one listener's downlink, paces video to it, and shares it among the slots.
//
// A link's capacity shows only while the link is busy. So a link counts as unlimited until a standing queue, or loss
// that random loss does not explain, shows that it is full. The rate at which it delivered meanwhile is the estimate.
// From then on video is paced to that rate, and short probes look for more. Audio is counted, but never held back.
//
// A listener with transport-cc reports every packet (transportcc.go). Any other shows only an RTT and NACKs, and gets
// the same pacer and allocator behind a coarser detector (reports.go).
//
// Everything here is a state machine that is handed the time, and allocates nothing per packet.
// Rates are in bit/s and sizes in bytes, both with IP and UDP headers. journal/bandwidth.md has the measurements.
package bwe

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// Window is how long one measurement of a link lasts, be it of a standing queue or of a probe.
	// It spans several video frames and several of the relay's ticks.
	Window = 200 * time.Millisecond
	// QueueThreshold is how far a good link's delay may be above its minimum without a queue.
	QueueThreshold = 50 * time.Millisecond

	// A probe tries probeGain times the estimate. On a link that has no more to give, that queues 50 ms.
	probeGain = 1.25
	// The first probe follows congestion by probeInterval. Each failed probe doubles the wait.
	probeInterval = time.Second

	// minRate is the lowest estimate. A probe at a lower rate would have too few packets to measure.
	minRate = 100e3
)

// An Estimator is what is known of one downlink. The zero value is ready.
type Estimator struct {
	rate float64    // the estimate, or 0 while the link has shown no limit
	idle clock.Time // when a link of that rate will have sent all that it was given
	sent int64      // bytes, ever

	congested bool
	cutAt     clock.Time // when the latest congestion was detected

	demand     demand
	probeStart clock.Time // of the probe that is running or awaits its result; otherwise 0
	nextProbe  clock.Time
	failures   int // of probes, in a row

	reports   reports
	transport *transportCC // nil until a packet has had a transport-wide sequence number
}

// perPacket reports whether the listener has sent transport-cc feedback. Some negotiate it and send none.
func (e *Estimator) perPacket() bool { return e.transport != nil && e.transport.reported > 0 }

// Limited reports whether the link has shown a limit.
func (e *Estimator) Limited() bool { return e.rate != 0 }

// Rate returns the estimate, which is infinite unless the link is Limited.
func (e *Estimator) Rate() float64 {
	if !e.Limited() {
		return math.Inf(1)
	}
	return e.rate
}

// Congested reports whether the link's queue is full or still draining, so that a retransmission would only add to it.
func (e *Estimator) Congested() bool { return e.congested }

// Charge notes bytes that were sent now without a transport-wide sequence number.
func (e *Estimator) Charge(now clock.Time, size int) {
	e.sent += int64(size)
	if e.Limited() {
		e.idle = max(e.idle, now).Add(time.Duration(float64(8*size) / e.rate * float64(time.Second)))
	}
}

// VideoBudget returns how many bytes of video may be sent now, by a caller who will be back after a tick.
// The last packet may overdraw it. Audio must have been charged, or be subtracted.
func (e *Estimator) VideoBudget(now clock.Time, tick time.Duration) int {
	if !e.Limited() {
		return math.MaxInt
	}
	return max(e.bytesUntil(now, now.Add(tick)), e.Padding(now, tick))
}

// Backlogged reports whether a link of the estimated rate has a queue by now, so that what can be left out should be.
func (e *Estimator) Backlogged(now clock.Time) bool {
	return e.congested || e.idle.Sub(now) > QueueThreshold
}

// bytesUntil returns how many more bytes would keep a link of the estimated rate busy until t.
func (e *Estimator) bytesUntil(now, t clock.Time) int {
	return max(0, int(t.Sub(max(e.idle, now)).Seconds()*e.rate/8))
}

// cut lowers the estimate to a rate, and holds video back until a queue has drained. A queue of over a
// probeInterval must be seen again, since it may be a step of the receiver's clock.
func (e *Estimator) cut(now clock.Time, rate float64, queue time.Duration) {
	queue = min(queue, probeInterval)
	e.rate, e.idle = max(minRate, rate), now.Add(queue)
	e.probeStart, e.nextProbe = 0, now.Add(queue+probeInterval<<e.failures)
}

// probeFailed doubles the wait before the next probe, at most maxDoublings times.
func (e *Estimator) probeFailed(now clock.Time, maxDoublings int) {
	e.probeStart, e.nextProbe = 0, now.Add(probeInterval<<e.failures)
	e.failures = min(e.failures+1, maxDoublings)
}

// bitrate returns the rate of so many bytes in a span of time.
func bitrate(bytes int64, span time.Duration) float64 { return float64(8*bytes) / span.Seconds() }
