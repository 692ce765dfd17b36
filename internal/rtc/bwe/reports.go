package bwe

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// Random loss makes no queue, and jitter loses nothing. So a receiver report is a sign of congestion if the RTT is
	// fullQueue above its minimum while over one packet in lostShare is NACKed, or if it is deepQueues times as far above.
	fullQueue  = 150 * time.Millisecond
	deepQueues = 3
	lostShare  = 8
	// A stall at either end looks the same for a moment, so the signs must last for signWindows times a Window.
	// They are timed and not counted, because a full queue drops most of our sender reports too.
	signWindows = 6

	// A trial lasts trialIntervals times probeInterval: a wait for keyframes, and as long again for a queue to build.
	trialIntervals = 3
	// Bitrates waver, so a trial's rate is trialMargin times what more video needs. Otherwise it might send none.
	trialMargin = 1.1
	// maxTrialDoublings keeps trials 32 s apart at most. A failed one fills the link's queue.
	maxTrialDoublings = 5
)

// reports is the state of a listener without transport-cc. Their RTT is sampled too seldom to time a queue or a short
// probe. So the delivery rate comes from their NACKs, and a probe is a trial: video at a higher rate for a while.
type reports struct {
	at        clock.Time // of the last that was looked at
	firstSign clock.Time // of those in a row; 0 if the last report was none

	// These count from the last report that was no sign.
	since           clock.Time
	sentBefore      int64 // bytes
	packets, nacked int

	proven float64 // the estimate to go back to if the trial fails
}

func (r *reports) lossy() bool { return r.nacked*lostShare > r.packets }

// Forwarded notes media packets that were sent for the first time.
func (e *Estimator) Forwarded(packets int) { e.reports.packets += packets }

// Nacked notes that the listener asked for a packet.
func (e *Estimator) Nacked() { e.reports.nacked++ }

// WantsReports reports whether the RTT should be sampled in every Window. Many NACKs call for
// that too: the queue that they may come of would drop most of the few reports that could show it.
func (e *Estimator) WantsReports() bool {
	return (e.reports.firstSign != 0 || e.Limited() || e.reports.lossy()) && !e.perPacket()
}

// Report takes how far the RTT of a receiver report is above the minimum, and reports whether that shows new congestion.
func (e *Estimator) Report(now clock.Time, queue time.Duration) (cut bool) {
	r := &e.reports
	if e.perPacket() || now.Sub(r.at) < Window/2 {
		return false
	}
	onTrial, lossy := e.probeStart != 0, r.lossy()
	queueIsOurs := queue > fullQueue && (lossy || onTrial)
	sign := r.at != 0 && (queue > deepQueues*fullQueue || queueIsOurs)
	r.at, e.congested = now, false
	if sign && r.firstSign == 0 {
		r.firstSign = now
	}
	switch {
	case !sign:
		e.tryMore(now)
	case onTrial:
		e.congested, e.failures = true, min(e.failures+1, maxTrialDoublings)
		e.cut(now, min(r.proven, e.demand.used), queue)
	case now.Sub(r.firstSign) >= signWindows*Window:
		// If a share p of packets is lost, each is NACKed p/(1-p) times until it arrives. A deep queue loses none.
		delivered := min(0.5, float64(r.packets)/float64(1+r.packets+r.nacked))
		e.congested, e.failures = true, max(1, e.failures)
		e.cut(now, delivered*min(e.Rate(), bitrate(e.sent-r.sentBefore, now.Sub(r.since))), queue)
	default:
		return false
	}
	r.firstSign, r.since, r.sentBefore, r.packets, r.nacked = 0, now, e.sent, 0, 0
	return sign
}

// tryMore starts a trial if one is due, and lifts the limit once the listener has had all that they could use.
func (e *Estimator) tryMore(now clock.Time) {
	switch {
	case !e.Limited() || now < e.nextProbe:
	case e.demand.next == 0:
		e.rate, e.probeStart, e.failures = 0, 0, 0
	default:
		e.reports.proven = min(e.rate, probeGain*e.demand.used/upgradeShare)
		if e.probeStart != 0 {
			e.rate *= 2 // The last trial passed.
		}
		e.rate, e.idle = max(e.rate, e.demand.next)*trialMargin, now
		e.probeStart, e.nextProbe = now, now.Add(trialIntervals*probeInterval)
	}
}
