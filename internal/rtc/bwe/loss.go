package bwe

import "kiteline.dev/kiteline/internal/sys/clock"

const (
	// lossMemory is over how many bursts the random loss is averaged: about 4 s of them.
	lossMemory = 256
	// firstLoss is assumed until the loss has been measured.
	firstLoss = 0.02
	// maxRandomLoss is the most loss that is put down to chance.
	maxRandomLoss = 0.2
	// Loss counts towards congestion as far as it is over lossMargin above the random loss. It takes minExcess such
	// packets on a clean link, and excessPerLoss more for each unit of random loss, which comes in runs.
	lossMargin    = 0.1
	minExcess     = 8
	excessPerLoss = 400
	// Losses past maxLossRun in a row are an outage, which says nothing about the capacity.
	maxLossRun = 8
)

// A lossDetector finds a bottleneck whose queue is too short to show as delay, such as a policer. That drops the tail of
// each burst, whereas random loss also takes the first packet. So the loss of first packets is the random loss, and a
// cumulative sum (CUSUM) collects the loss beyond it.
type lossDetector struct {
	random float64
	bursts int // that random is the mean of
	inARow int

	excess    float64    // packets
	since     clock.Time // when the excess began
	delivered int64      // bytes since then
	latest    clock.Time // when the newest packet that was delivered had been sent
}

// MeasuresLoss reports whether RandomLoss is a measurement. Without transport-cc it is an assumption.
func (e *Estimator) MeasuresLoss() bool { return e.perPacket() }

// RandomLoss returns the share of packets that the link loses whatever is sent.
func (e *Estimator) RandomLoss() float64 {
	if e.transport == nil {
		return firstLoss
	}
	return e.transport.loss.random
}

func (l *lossDetector) explained() float64 { return min(l.random, maxRandomLoss) }

// tolerated is the most that the random loss may be, given that one run of losses may not have been seen yet.
func (l *lossDetector) tolerated() float64 {
	return min(l.random+maxLossRun/float64(1+l.bursts), maxRandomLoss)
}

func (l *lossDetector) restart() { l.excess = 0 }

// advance moves on to the next packet, which was sent at a time. A Window in which nothing was delivered ends the excess:
// the link was out or the listener was at another relay, and a rate that spanned that time would be far too low.
func (l *lossDetector) advance(sent clock.Time) {
	if l.excess == 0 || sent.Sub(l.latest) > Window {
		l.excess, l.since, l.delivered = 0, sent, 0
	}
}

// deliver counts a packet that has arrived, or is assumed to have because its feedback was lost.
func (l *lossDetector) deliver(sent clock.Time, size int64) {
	l.latest, l.delivered = sent, l.delivered+size
}

// observeFate takes a packet that is known to be lost or delivered, and whether it was the first of its burst.
func (e *Estimator) observeFate(now clock.Time, p *sentPacket, size int64, first bool) {
	l, lost := &e.transport.loss, 0.0
	if p.status == received {
		l.inARow = 0
		l.deliver(p.at, size)
	} else {
		l.inARow, lost = l.inARow+1, 1
	}
	if e.inProbe(p.at) {
		e.transport.probe.settled++
		e.transport.probe.lost += lost
		l.restart()
		return
	}
	if l.inARow > maxLossRun {
		return
	}
	queued := e.congested || e.transport.queue.run.bytes > 0
	if first && !queued {
		l.bursts = min(l.bursts+1, lossMemory)
		l.random += (lost - l.random) / float64(l.bursts)
	}
	if e.transport.settled <= e.transport.inDoubt {
		return
	}
	l.excess = max(0, l.excess+lost-l.tolerated()-lossMargin)
	if span := p.at.Sub(l.since); l.excess > minExcess+excessPerLoss*l.tolerated() && span >= Window && !queued {
		e.congested, e.cutAt, e.transport.shortQueue = true, now, true
		e.transport.queue.onset = onset{}
		e.cut(now, min(e.Rate(), bitrate(l.delivered, span)/(1-l.explained())), 0)
		l.restart()
	}
}
