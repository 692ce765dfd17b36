package bwe

import (
	"cmp"
	"math"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// minSamples is how many packets a measurement needs.
	minSamples = 8
	// The minimum delay rises by one part in maxDrift of the time that passes, which is more than two clocks differ.
	maxDrift = 1000
	// A queue is draining if it shrinks by drainSlope seconds each second.
	drainSlope = 0.1
	// A backlog that arrives stallGain times as fast as the estimate was left by a stall, and not by a narrow link.
	stallGain = 3
)

// A queueDetector finds a standing queue in one-way delays: a Window in which every packet waited. Jitter and our own
// bursts make no such run, since some packet always gets through promptly. Nor does a stall, whose packets arrive together.
// A stall in several pieces does, and the cut that it causes is undone when its backlog arrives.
type queueDetector struct {
	minDelay time.Duration // arrival less send time, so it includes the offset between the two clocks
	jitter   time.Duration // the mean time by which a packet overtakes the one before it, when it does

	lastSent    clock.Time
	lastArrival time.Duration

	run        run
	measured   time.Duration // for how long the capacity has been, in the present congestion
	rateBefore float64       // the estimate before that, or 0 for none
	onset      onset
}

// An onset is the packet that showed the present congestion, and what has arrived since.
type onset struct {
	arrival, queue time.Duration
	bytes          int64
	cutBefore      clock.Time
}

// A run is consecutive packets that all waited in a queue.
type run struct {
	start    clock.Time // when the first was sent
	bytes    int64
	minQueue time.Duration
	delivery line // of arrival time against bytes delivered
	growth   line // of queueing delay against send time
}

// threshold returns the queueing delay that jitter does not explain.
func (q *queueDetector) threshold() time.Duration { return QueueThreshold + 2*q.jitter }

func (q *queueDetector) restart() { q.run = run{} }

// measure returns how long a packet was queued.
func (q *queueDetector) measure(sent clock.Time, arrival time.Duration) time.Duration {
	delay := arrival - time.Duration(sent)
	if q.lastSent == 0 {
		q.minDelay = delay
	} else if sent >= q.lastSent {
		q.minDelay += sent.Sub(q.lastSent) / maxDrift
		if overtook := q.lastArrival - arrival; overtook > 0 {
			q.jitter += (min(overtook, Window) - q.jitter) / 16
		} else {
			q.jitter -= q.jitter / 256
		}
	}
	if sent >= q.lastSent {
		q.lastSent, q.lastArrival = sent, arrival
	}
	q.minDelay = min(q.minDelay, delay)
	return delay - q.minDelay
}

// add extends the run, and returns for how long the link has been busy with it.
func (r *run) add(sent clock.Time, arrival, queue time.Duration, size int64) time.Duration {
	if r.bytes == 0 {
		r.start, r.minQueue = sent, queue
	}
	r.bytes, r.minQueue = r.bytes+size, min(r.minQueue, queue)
	r.delivery.add(float64(8*r.bytes), arrival.Seconds())
	r.growth.add(sent.Sub(r.start).Seconds(), queue.Seconds())
	return time.Duration(r.delivery.slope() * float64(8*r.bytes) * float64(time.Second))
}

// refuted takes a packet that was sent before the cut, and reports whether the congestion was only a stall. Half of
// the queue has then gone although we sent no less, and at a rate that a link of the estimate could not reach.
func (o *onset) refuted(arrival, queue time.Duration, size int64, estimate float64) bool {
	o.bytes += size
	return queue < o.queue/2 && float64(8*o.bytes) > stallGain*estimate*(arrival-o.arrival).Seconds()
}

// observeDelay takes a packet that has arrived.
func (e *Estimator) observeDelay(now, sent clock.Time, arrival time.Duration, size int64) {
	q := &e.transport.queue
	queue := q.measure(sent, arrival)
	if e.congested && sent <= e.cutAt && q.onset.refuted(arrival, queue, size, e.rate) {
		e.rate, e.idle, e.congested, e.cutAt = q.rateBefore, now, false, q.onset.cutBefore
		q.onset = onset{}
		q.restart()
	}
	if queue < q.threshold() {
		q.restart()
		e.congested = e.congested && sent <= e.cutAt
		return
	}
	if e.congested && q.run.start <= e.cutAt && sent > e.cutAt {
		q.restart() // What was sent before the cut measures the capacity, and what was sent after it shows the cut's effect.
	}
	busy, evidence := q.run.add(sent, arrival, queue, size), 1.0
	if !e.congested && queue-q.run.minQueue > Window/2 {
		evidence = 0.5 // A queue that has grown so much is about to overflow and drop audio.
	}
	if q.run.delivery.n < evidence*minSamples || busy.Seconds() < evidence*Window.Seconds() {
		return
	}
	if !e.congested {
		q.measured, q.rateBefore, q.onset = 0, e.rate, onset{arrival: arrival, queue: queue, cutBefore: e.cutAt}
		e.congested, e.cutAt, e.transport.shortQueue = true, now, false
	}
	switch {
	case sent <= e.cutAt:
		// Packets that are lost at random may have passed the bottleneck first. Those without a number count as
		// delivered although the queue may have dropped them, so congestion is not allowed to raise the estimate.
		capacity := min(cmp.Or(q.rateBefore, math.Inf(1)), 1/q.run.delivery.slope()/(1-e.transport.loss.explained()))
		q.measured += busy
		e.transport.loss.restart()
		e.cut(now, e.rate+(capacity-e.rate)*float64(busy)/float64(q.measured), queue)
	case q.run.growth.slope() < -drainSlope:
		e.cut(now, e.rate, queue-now.Sub(sent))
	default:
		// The delay stays although video has stopped, so it is a longer route or another flow's queue, and not ours.
		q.minDelay += q.run.minQueue
		e.congested, e.transport.shortQueue = false, true
	}
	q.restart()
}

// A line is a least-squares fit.
type line struct {
	n, meanX, meanY, varX, covXY float64
}

func (l *line) add(x, y float64) {
	l.n++
	dx := x - l.meanX
	l.meanX += dx / l.n
	l.meanY += (y - l.meanY) / l.n
	l.varX += dx * (x - l.meanX)
	l.covXY += dx * (y - l.meanY)
}

// slope returns 0 unless the points differ in x.
func (l *line) slope() float64 {
	if l.varX == 0 {
		return 0
	}
	return l.covXY / l.varX
}
