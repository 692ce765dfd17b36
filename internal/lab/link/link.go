// Package link emulates the network between a client and the cluster, or between
// two nodes: every setting of a scenario.Link, for datagrams and for TCP.
//
// It decides fates and moves no datagram itself, so it can be tested, and used,
// in virtual time. A seed fixes every draw.
package link

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// A Link is one client's network. Its directions lose and delay on their own,
// and share their outages.
type Link struct {
	// Up leads away from the client, and Down to it.
	Up, Down *Path

	settings         scenario.Link
	seed             uint64
	outages, rebinds schedule
	offset           time.Duration
	ppm              float64
	dialed           atomic.Uint64
}

// The streams of one seed. Those from firstConn on belong to TCP connections.
const (
	drawOnce = iota
	drawUp
	drawDown
	firstConn
)

// New returns a link that exists from start on. Its outages and rebinds fall at
// a phase of their own, so that links do not fail in step.
func New(settings scenario.Link, seed uint64, start time.Time) *Link {
	once := rand.New(rand.NewPCG(seed, drawOnce))
	l := &Link{
		settings: settings, seed: seed,
		outages: newSchedule(start, settings.Break().Every, settings.Break().For, once),
		rebinds: newSchedule(start, settings.RebindEvery, 0, once),
		offset:  time.Duration((2*once.Float64() - 1) * float64(settings.ClockOffset)),
		ppm:     (2*once.Float64() - 1) * settings.ClockPPM,
	}
	l.Up = newPath(settings, l.outages, seed, drawUp)
	l.Down = newPath(settings, l.outages, seed, drawDown)
	return l
}

// Paths returns Up and Down, as a speaker needs them.
func (l *Link) Paths() (up, down speaker.Path) { return l.Up, l.Down }

// LeastDelay returns how long every datagram takes at least.
func (l *Link) LeastDelay() time.Duration { return l.settings.Delay }

// Clock returns how wrong the client's clock is, and how fast it runs.
func (l *Link) Clock() (offset time.Duration, ppm float64) { return l.offset, l.ppm }

// NextRebind returns when, after t, the client's source port changes.
func (l *Link) NextRebind(t time.Time) (at time.Time, ok bool) { return l.rebinds.next(t) }

// NextOutage returns when, after t, an outage or a stall begins.
func (l *Link) NextOutage(t time.Time) (at time.Time, ok bool) { return l.outages.next(t) }

// A schedule is something that recurs. The zero schedule never happens.
type schedule struct {
	first        time.Time
	every, lasts time.Duration
}

func newSchedule(start time.Time, every, lasts time.Duration, random *rand.Rand) schedule {
	phase := random.Float64() // drawn in any case, so that one setting does not move the others' draws
	return schedule{first: start.Add(time.Duration(phase * float64(every))), every: every, lasts: lasts}
}

func (s schedule) next(t time.Time) (time.Time, bool) {
	if s.every == 0 || t.Before(s.first) {
		return s.first, s.every != 0
	}
	return t.Add(s.every - t.Sub(s.first)%s.every), true
}

// remaining returns what is left of the occurrence at t, or 0 if there is none.
func (s schedule) remaining(t time.Time) time.Duration {
	if s.every == 0 || t.Before(s.first) {
		return 0
	}
	return max(0, s.lasts-t.Sub(s.first)%s.every)
}
