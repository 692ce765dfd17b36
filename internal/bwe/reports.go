package bwe

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// Random loss makes no queue, and jitter loses nothing. So a receiver report is a sign of congestion if the RTT is
	// fullQueue above its minimum while over one packet in lostShare is NACKed, or if it is deepQueues times as far above.
	fullQueue  = 150 * time.Millisecond
	deepQueues = 3
	lostShare  = 8
	// A stall at either end looks the same for a moment, so it takes signsNeeded in a row, a Window apart.
	signsNeeded = 7
	// maxTrialDoublings keeps trials 32 s apart at most. A failed one fills the link's queue.
	maxTrialDoublings = 5
)

// reports is the state of a listener without transport-cc. Their RTT is sampled too seldom to measure a delivery rate
// or a short probe. So congestion halves the rate, and a probe is a trial: video at a higher rate, for a probeInterval.
type reports struct {
	at    clock.Time // of the last that was looked at
	signs int

	// These count from the last report that was no sign.
	since           clock.Time
	sentBefore      int64 // bytes
	packets, nacked int

	proven float64 // the estimate before the trial
}

// Forwarded notes media packets that were sent for the first time.
func (e *Estimator) Forwarded(packets int) { e.reports.packets += packets }

// Nacked notes that the listener asked for a packet.
func (e *Estimator) Nacked() { e.reports.nacked++ }

// WantsReports reports whether the RTT should be sampled in every Window.
func (e *Estimator) WantsReports() bool {
	return !e.perPacket() && (e.reports.signs > 0 || e.Limited())
}

// Report takes how far the RTT of a receiver report is above the minimum, and reports whether that shows new congestion.
func (e *Estimator) Report(now clock.Time, queue time.Duration) (cut bool) {
	r := &e.reports
	if e.perPacket() || now.Sub(r.at) < Window/2 {
		return false
	}
	sign := r.at != 0 && (queue > deepQueues*fullQueue || queue > fullQueue && r.nacked*lostShare > r.packets)
	onTrial := e.probeStart != 0
	if r.at, e.congested = now, false; sign {
		if r.signs++; r.signs < signsNeeded && !onTrial {
			return false
		}
		e.congested, e.cutAt = true, now
	}
	switch {
	case sign && onTrial:
		e.failures = min(e.failures+1, maxTrialDoublings)
		e.cut(now, r.proven, 0)
	case sign:
		e.cut(now, min(e.Rate(), bitrate(e.sent-r.sentBefore, now.Sub(r.since)))/2, 0)
	case !e.Limited() || now < e.nextProbe:
	case e.demand.Next == 0:
		e.rate, e.probeStart, e.failures = 0, 0, 0
	default:
		if onTrial {
			e.failures = 0
		}
		r.proven, e.rate, e.idle = e.rate, max(probeGain*e.rate, e.demand.Next), now
		e.probeStart, e.nextProbe = now, now.Add(probeInterval)
	}
	r.signs, r.since, r.sentBefore, r.packets, r.nacked = 0, now, e.sent, 0, 0
	return sign
}
