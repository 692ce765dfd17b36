package link

import (
	"math/rand/v2"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

const (
	// queueLimit is how much a capped link holds before it drops.
	queueLimit = 200 * time.Millisecond
	// fillingWait is how long a packet must be queued for a cap to count as filled. That comes before any drop.
	fillingWait = 100 * time.Millisecond
	// wireOverhead is the IPv4 and UDP headers, which a cap counts too.
	wireOverhead = 28
	// drainPerByte is the pace at which a link without a cap delivers what it has held in a stall: 8 Mbit/s.
	drainPerByte = time.Microsecond
)

// A Path is one direction of a link. It belongs to one goroutine at a time.
type Path struct {
	settings scenario.Link
	outages  schedule
	// The generator lies here, and not behind pointers, because a lab has thousands
	// of paths, and finds each one cold.
	source rand.PCG
	random rand.Rand

	// Loss follows a Gilbert chain: each packet's chance depends on whether the
	// last was lost. With equal chances, losses are independent.
	lost                   bool
	afterLoss, afterPassed float64

	free    time.Time // when a capped link will have sent all that it holds
	filled  time.Time // see Filled
	drained time.Time // when it will have sent all that a stall has held up

	across *border // that a stream crosses as well, if any
}

func newPath(settings scenario.Link, outages schedule, seed, stream uint64) *Path {
	p := &Path{settings: settings, outages: outages, afterLoss: settings.Loss, afterPassed: settings.Loss}
	p.source.Seed(seed, stream)
	p.random = *rand.New(&p.source)
	if loss, burst := settings.Loss, settings.Burst; burst > 0 && loss < 1 {
		// Runs can't be so short that the packets between them are fewer than one.
		burst = max(burst, 1, loss/(1-loss))
		p.afterLoss, p.afterPassed = 1-1/burst, loss/(1-loss)/burst
	}
	return p
}

// Pass decides the fate of a datagram of size bytes that is sent now: it arrives
// n times, after these delays.
func (p *Path) Pass(now time.Time, size int) (delays [2]time.Duration, n int) {
	if p.settings.Stall.For > 0 && (p.outages.remaining(now) > 0 || p.drained.After(now)) {
		return p.hold(now, size+wireOverhead)
	}
	if p.outages.remaining(now) > 0 || p.settings.Kbps > 0 && p.free.Sub(now) > queueLimit {
		return delays, 0
	}
	queued := p.enqueue(now, size+wireOverhead)
	if p.lose() {
		return delays, 0
	}
	delays[0] = queued + p.flight()
	if p.settings.Duplicate == 0 || p.random.Float64() >= p.settings.Duplicate {
		return delays, 1
	}
	delays[1] = queued + p.flight()
	return delays, 2
}

// hold is Pass for a datagram that meets a stall, or its backlog. That queue has no limit, and no jitter reorders it.
func (p *Path) hold(now time.Time, size int) (delays [2]time.Duration, n int) {
	turn := now.Add(max(p.outages.remaining(now), p.drained.Sub(now)))
	p.drained = turn.Add(max(time.Duration(size)*drainPerByte, p.enqueue(turn, size)))
	if p.lose() {
		return delays, 0
	}
	return [2]time.Duration{p.drained.Sub(now) + p.settings.Delay}, 1
}

// enqueue returns how long it takes until size more bytes have left.
func (p *Path) enqueue(now time.Time, size int) time.Duration {
	if p.settings.Kbps == 0 {
		return 0
	}
	wait := max(0, p.free.Sub(now)) + time.Duration(float64(8*size)/p.settings.Kbps*float64(time.Millisecond))
	p.free = now.Add(wait)
	if wait >= fillingWait && p.filled.IsZero() {
		p.filled = now
	}
	return wait
}

// Filled returns when the cap first queued a packet for 100 ms, or the zero time if it has not.
func (p *Path) Filled() time.Time { return p.filled }

func (p *Path) lose() bool {
	chance := p.afterPassed
	if p.lost {
		chance = p.afterLoss
	}
	p.lost = chance > 0 && p.random.Float64() < chance
	return p.lost
}

func (p *Path) flight() time.Duration { return flight(&p.settings, &p.random) }

func flight(l *scenario.Link, random *rand.Rand) time.Duration {
	if l.Jitter == 0 {
		return l.Delay
	}
	return l.Delay + time.Duration(random.Int64N(int64(l.Jitter)))
}

// SetKbps changes the path's cap. Zero lifts it. What is already queued leaves at the old rate.
func (p *Path) SetKbps(kbps float64) { p.settings.Kbps = kbps }
