package bwe

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// A sender starts at startLimit, as libwebrtc does by itself. pauseLimit is the least that libwebrtc can be told, and
	// asks for no video at all. It is given for any limit under leastVideo, which is that much with its headers and keyframes.
	startLimit, leastVideo, pauseLimit = 300e3, 45e3, 30e3
	// The limit grows by fastGain a step on a link that has shown no capacity. On one that has, it grows by slowGain until
	// it is probeGain times that. It grows only while the sender uses at least one part in maxUnused of it.
	fastGain, slowGain, maxUnused = 1.5, 1.06, 3
	// A full link is given this share of its capacity, and less while it has a queue, so that this drains in drainTime.
	fullShare = 0.85
	drainTime = 500 * time.Millisecond
	// One that drops packets before it shows a queue is given less, since it cannot absorb a large frame.
	shallowShare = 0.65
	// A link that delivers under idleShare of its capacity has no queue of ours. Nor has one that does not drain in longestDrain.
	idleShare, longestDrain = 0.75, 4 * time.Second
	// A first sign of a queue of over longestQueue may be a step of the sender's clock.
	longestQueue = time.Second
	// A queue is believed once every packet for queueProof has waited in it, and at least queueSamples have.
	queueProof, queueSamples = Window / 2, 3
	// reactionTime is how long a sender may take to obey a limit that has reached it.
	reactionTime = 100 * time.Millisecond
	// Loss is measured over at least lossSamples packets.
	// No run of random losses takes plainLoss of them, unless it is long enough to count as an interruption.
	lossSamples, plainLoss = 24, 0.55
)

// An Uplink works out, at the receiving end, how much video a speaker's link carries without delaying their audio. The sender
// is told that limit, and keeps to the last that it has heard. So its video does not depend on its downlink, as it would
// on transport-cc feedback. The zero value is ready. journal/uplink.md has the measurements.
type Uplink struct {
	limit    float64 // for video, or 0 before the first packet
	capacity float64 // as last measured, or 0 if the link has since carried clearly more
	failures int     // how often in a row the limit has grown into that capacity

	queue     queueDetector
	busySince clock.Time // when the first packet of the queue's run arrived
	untimed   int64      // bytes since the last packet that said when it left
	congested bool
	obeyedAt  clock.Time // a packet that leaves after this, by the sender's clock, obeys the latest cut
	before    float64    // the limit before the present congestion
	growAt    clock.Time

	step       step
	audio      float64 // the rate to reserve for audio and RTCP
	usual      float64 // the moving average of the whole rate, while there is no congestion
	excess     float64 // packets that were lost beyond the random loss, in the spans since the last that had none
	randomLoss float64
	lossSpan   step
	heard      clock.Time
}

// A step is a span of time over which arrivals are counted.
type step struct {
	start          clock.Time
	audio, video   int64 // bytes
	expected, lost int64 // the sender's totals at the start
	interrupted    bool  // nothing arrived for half a Window
}

// Limit returns the bitrate that the sender's video may have.
func (u *Uplink) Limit() float64 {
	if u.limit < leastVideo {
		return pauseLimit
	}
	return u.limit
}

// Started reports whether a packet has arrived, and so there is a limit.
func (u *Uplink) Started() bool { return u.limit != 0 }

// Congested reports whether the link has a standing queue, which a retransmission would only add to.
func (u *Uplink) Congested() bool { return u.congested }

// Count takes a packet that does not say when it left.
func (u *Uplink) Count(now clock.Time, size int, video bool) {
	if !u.Started() {
		u.limit, u.randomLoss, u.step.start, u.lossSpan.start = startLimit, maxRandomLoss/4, now, now
	}
	for _, s := range [...]*step{&u.step, &u.lossSpan} {
		if s.interrupted = s.interrupted || now.Sub(max(u.heard, s.start)) > Window/2; video {
			s.video += int64(size)
		} else {
			s.audio += int64(size)
		}
	}
	u.heard, u.untimed = now, u.untimed+int64(size)
}

// Arrived takes a packet that left at a time on its sender's clock, over a path of some RTT.
func (u *Uplink) Arrived(now, sent clock.Time, size int, video bool, rtt time.Duration) {
	u.Count(now, size, video)
	q, bytes := &u.queue, u.untimed
	u.untimed = 0
	queue := q.measure(sent, time.Duration(now))
	if u.congested && queue < q.threshold()/2 {
		u.endCongestion(now, sent)
	}
	if queue < q.threshold() {
		q.restart()
		return
	}
	if q.run.bytes == 0 {
		u.busySince = now
	}
	q.run.add(sent, now.Sub(u.busySince), queue, bytes)
	proof := queueProof
	if u.congested && q.run.start > u.obeyedAt {
		proof = Window
	}
	if now.Sub(u.busySince) >= proof && q.run.delivery.n >= queueSamples && q.run.delivery.slope() > 0 {
		u.judgeRun(now, sent, queue, rtt)
		q.restart()
	}
}

// Stalled says that the caller has been too late to time arrivals, so the delay of the latest proves nothing.
func (u *Uplink) Stalled() { u.queue.restart() }

// judgeRun sets the limit by a run of packets that have all waited, the last of them for as long as queue.
func (u *Uplink) judgeRun(now, sent clock.Time, queue, rtt time.Duration) {
	q := &u.queue
	delivered, growth := 1/q.run.delivery.slope(), q.run.growth.slope()
	switch {
	case !u.congested && q.run.minQueue > longestQueue && growth > -drainSlope:
		q.minDelay += q.run.minQueue // No queue fills unseen and then stays. The sender's clock has stood still, as in a sleep.
		return
	case !u.congested:
		u.congested, u.before, u.obeyedAt = true, u.limit, sent.Add(min(queue, longestQueue)+rtt+reactionTime)
		u.noteCapacity(delivered)
	case q.run.start <= u.obeyedAt || math.Abs(growth) > drainSlope:
		u.capacity += (delivered - u.capacity) / 2
	case delivered < idleShare*u.capacity || sent.Sub(u.obeyedAt) > longestDrain:
		// The delay stays although the video has given way, so it is a longer route or another flow's queue, and not ours.
		q.minDelay += q.run.minQueue
		u.endCongestion(now, sent)
		return
	}
	// A packet shows the queue that it met when it left. A sender that knew no better has been adding to that since.
	backlog := queue.Seconds()
	if sent <= u.obeyedAt {
		backlog *= max(1, u.usual/u.capacity)
	}
	u.cut(fullShare - (backlog-q.threshold().Seconds())/drainTime.Seconds())
}

func (u *Uplink) noteCapacity(capacity float64) {
	if u.failures = min(u.failures+1, maxProbeDoublings); u.capacity == 0 {
		u.failures = 0
	}
	u.capacity = capacity
}

// cut leaves the video what the audio does not need of a share of the capacity. Congestion never raises the limit.
func (u *Uplink) cut(share float64) { u.limit = max(1, min(u.before, share*u.capacity-u.audio)) }

// endCongestion takes the first packet that has met no queue. If that left before the cut could act, the queue was
// only a burst or a stall, and the cut is undone.
func (u *Uplink) endCongestion(now, sent clock.Time) {
	if u.congested = false; sent <= u.obeyedAt {
		u.limit, u.capacity = u.before, 0
	} else {
		u.cut(fullShare)
	}
	u.growAt = now.Add(probeInterval << u.failures)
	u.step.interrupted, u.lossSpan.interrupted = true, true
}

// Update lets the limit grow, or cuts it for loss. Call it at each tick, with how many packets the sender has sent,
// and how many of those were lost.
func (u *Uplink) Update(now clock.Time, expected, lost int64, rtt time.Duration) {
	if !u.Started() {
		return
	}
	if s := &u.lossSpan; now.Sub(s.start) >= Window && expected-s.expected >= lossSamples {
		if !s.interrupted && !u.congested {
			packets := float64(expected - s.expected)
			u.judgeLoss(now, packets, float64(lost-s.lost)/packets, bitrate(s.audio+s.video, now.Sub(s.start)))
		}
		*s = step{start: now, expected: expected, lost: lost}
	}
	// A step lasts until the one before it has had time to show a queue.
	if s := &u.step; now.Sub(s.start) >= Window+rtt {
		elapsed := now.Sub(s.start)
		if !s.interrupted && !u.congested {
			u.reserveAudio(bitrate(s.audio, elapsed))
			u.usual += (bitrate(s.audio+s.video, elapsed) - u.usual) / 2
		}
		if !u.congested && s.audio+s.video > 0 {
			u.grow(now, bitrate(s.video, elapsed))
		}
		*s = step{start: now}
	}
}

// reserveAudio takes the audio's rate in a step. The reserve rises at once and falls slowly, since speech comes in spurts.
// It does not fall during a pause, for which a sender may thin its audio too.
func (u *Uplink) reserveAudio(rate float64) {
	if u.limit >= leastVideo {
		u.audio -= u.audio / 8
	}
	u.audio = max(u.audio, rate)
}

// judgeLoss finds a bottleneck whose queue is too short to show as delay, as a lossDetector does. One span alone is seldom enough,
// since a radio loses packets in runs.
func (u *Uplink) judgeLoss(now clock.Time, packets, loss, delivered float64) {
	excess, before := packets*(loss-u.randomLoss-lossMargin), u.excess
	if u.excess += excess; excess <= 0 {
		u.excess = 0
	}
	if loss > plainLoss || before > 0 && u.excess > minExcess+excessPerLoss*u.randomLoss/2 {
		u.excess = min(u.excess, 1)
		u.before = u.limit
		u.noteCapacity(delivered / (1 - u.randomLoss))
		u.cut(shallowShare)
		u.growAt = now.Add(probeInterval << u.failures)
	}
	// What is lost while the limit tries the capacity may be the bottleneck's doing.
	if u.capacity == 0 || u.limit+u.audio < u.capacity {
		u.randomLoss += (max(0, min(loss, maxRandomLoss)) - u.randomLoss) / 16
	}
}

func (u *Uplink) grow(now clock.Time, used float64) {
	if now < u.growAt || u.queue.run.bytes > 0 || max(startLimit, used*maxUnused) < u.limit {
		return
	}
	if u.limit+u.audio > probeGain*u.capacity {
		u.capacity = 0
	}
	if u.capacity == 0 {
		u.limit = max(leastVideo, u.limit*fastGain)
	} else {
		u.limit += (slowGain - 1) * u.capacity
	}
}
