package ledger

import "time"

// queueing estimates how long requests wait at one member: the part of a probe's RTT above the lowest that it has had.
// A member that is far away has none, and one that is short of CPU has much.
//
// The client stretches its timing by it. A busy member is then probed less often, and is not taken for dead. Leaving it
// would end the calls that it is working on, and have them and every watch start again behind the abandoned work.
type queueing struct {
	minRTT time.Duration
	last   time.Duration
	peak   time.Duration // It rises at once, and falls by a quarter with each answer.
}

// answered records a probe's RTT.
func (q *queueing) answered(rtt time.Duration) {
	if q.minRTT == 0 || rtt < q.minRTT {
		q.minRTT = rtt
	}
	q.last = rtt - q.minRTT
	q.peak = max(q.last, q.peak*3/4)
}

// timeout returns the silence after which the member is passed over.
func (q *queueing) timeout() time.Duration { return min(probeTimeout+4*q.peak, RedialAfter) }

// stretch returns the pause before the next probe, given what it would be for an idle member.
func (q *queueing) stretch(pause time.Duration) time.Duration {
	return max(pause, min(4*q.last, RedialAfter))
}
