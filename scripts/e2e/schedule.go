package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	// poolShare of the cores go to the pool, which makes both parts of the machine finish at about the same time.
	poolShare = 3.0 / 8
	// A cell is busiest as it starts, so for its first startUp a shared test books startUpBooking cores more.
	startUp, startUpBooking = 3 * time.Second, 0.5
	// A test of up to narrowCores leaves most of their time unused.
	narrowCores = 3
)

// A schedule decides when each test starts, and on which cores. Cores are numbered from 0 here.
//
// The last cores are a pool. A shared test is pinned to as many of them as it asks for, so that its servers see a machine of that
// size, but it books only a part of each. Background targets run on the whole pool, at idle priority. The other cores are for the
// exclusive tests. Each part of the machine is open to the other's tests once it has no more of its own.
//
// A small machine is all pool, so it runs the shared tests first. Its narrow exclusive tests then start although background
// targets are still running, since those yield a core at once. The wider ones, which have the thinnest margins, wait for them.
type schedule struct {
	cores, pool int
	atOnce      int // how many tests may run at the same time
	waiting     []test
	running     []placement
}

// A placement is a test that has been given its cores.
type placement struct {
	test
	on    []int
	began time.Time
}

// newSchedule orders the tests: the Makefile's targets first, then by their cores, and then the longest first.
// The widest go first because a narrow test fills any gap, while a wide one would keep cores idle as it waited for enough.
func newSchedule(tests []test, cores, atOnce int) *schedule {
	s, widest := &schedule{cores: cores, pool: cores, atOnce: atOnce}, cores
	if pool := int(poolShare * float64(cores)); pool >= usualCores {
		s.pool, widest = pool, cores-pool
	}
	for _, t := range tests {
		if t.cores = min(t.cores, widest); t.class == background {
			t.cores = s.pool
		}
		s.waiting = append(s.waiting, t)
	}
	width := func(t test) int {
		switch {
		case t.isTarget():
			return cores + 1
		case t.class == shared:
			return 0
		}
		return t.cores
	}
	slices.SortStableFunc(s.waiting, func(a, b test) int {
		return cmp.Or(cmp.Compare(width(b), width(a)), cmp.Compare(cmp.Or(b.cost.Wall, usualSeconds), cmp.Or(a.cost.Wall, usualSeconds)))
	})
	return s
}

func (s *schedule) done() bool { return len(s.waiting)+len(s.running) == 0 }

// start returns the tests that start now.
func (s *schedule) start(now time.Time) (started []placement) {
	for i := 0; i < len(s.waiting) && len(s.running) < s.atOnce; {
		p := placement{test: s.waiting[i], began: now}
		if p.on = s.coresFor(p, now); p.on == nil {
			i++
			continue
		}
		s.waiting, s.running, started = slices.Delete(s.waiting, i, i+1), append(s.running, p), append(started, p)
	}
	return started
}

// end frees the cores of a test.
func (s *schedule) end(t test) {
	s.running = slices.DeleteFunc(s.running, func(p placement) bool { return p.test == t })
}

// coresFor returns the emptiest cores that a test may use, or nil if they lack room for it.
func (s *schedule) coresFor(p placement, now time.Time) (cores []int) {
	booked := make([]float64, s.cores)
	for _, other := range s.running {
		for _, core := range other.on {
			booked[core] += other.share(now)
		}
	}
	inPool, outside := s.partsFor(p.test)
	for core := range s.cores {
		if open := inPool && core >= s.cores-s.pool || outside && core < s.cores-s.pool; open && booked[core] < 1 {
			cores = append(cores, core)
		}
	}
	if len(cores) < p.cores {
		return nil
	}
	slices.SortStableFunc(cores, func(a, b int) int { return cmp.Compare(booked[a], booked[b]) })
	var spare float64 // The kernel moves a test's work to whichever of its cores is free, so only the sum matters.
	for _, core := range cores[:p.cores] {
		spare += 1 - booked[core]
	}
	if spare < p.share(now)*float64(p.cores) {
		return nil
	}
	return cores[:p.cores]
}

// partsFor reports whether a test may start in the pool, and whether it may start outside.
func (s *schedule) partsFor(t test) (inPool, outside bool) {
	switch t.class {
	case exclusive:
		lends := s.pool == s.cores && !t.isTarget() && t.cores <= narrowCores
		needed := slices.ContainsFunc(s.waiting, func(t test) bool { return t.class != exclusive }) ||
			!lends && slices.ContainsFunc(s.running, func(p placement) bool { return p.class == background })
		return !needed, true
	case shared:
		return true, !slices.ContainsFunc(s.waiting, func(t test) bool { return t.class == exclusive })
	default:
		return true, false
	}
}

// share returns how much of each of its cores a test books. A shared test books the CPU that it uses on average, or its cores whole
// if it has no record. Bookings seldom fill a core, so the pool is about two thirds busy.
func (p placement) share(now time.Time) float64 {
	switch {
	case p.class == background:
		return 0
	case p.class == exclusive || p.cost.CPU == 0:
		return 1
	}
	booking := p.cost.CPU / p.cost.Wall
	if now.Sub(p.began) < startUp {
		booking += startUpBooking
	}
	return min(1, booking/float64(p.cores))
}
