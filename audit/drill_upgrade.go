package main

import (
	"slices"
	"sync"
)

// rolling upgrades a loaded cell from the binary of --rolling-from, one node at a time and in a random order.
// While both builds run, more rooms open, and one node of each role goes back to the old build. A mixer dies at the end.
func rolling(s *trial) error {
	count := 3
	if *engine == "real" {
		count = 1 // More are refused on a few cores.
	} else {
		s.open(6, "thin", (*room).scramble)
		s.fleeting(4)
	}
	s.direct(count)
	s.talk(count)
	nodes := slices.Clone(s.nodes)
	s.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	early := nodes[:2*len(nodes)/3]
	for _, n := range early {
		s.replace(*program, n)
	}
	s.direct(count)
	wentBack := map[string]bool{}
	for _, n := range early {
		if !wentBack[n.role] {
			wentBack[n.role] = true
			s.replace(s.binary, n)
		}
	}
	for _, n := range nodes {
		if n.binary != *program {
			s.replace(*program, n)
		}
	}
	return s.afterRolling()
}

// rollingCells upgrades two cells in the manual's order: all other nodes first, and then one control node of each cell at a time.
func rollingCells(s *trial) error {
	s.open(6, "thin", (*room).scramble)
	s.fleeting(4)
	s.direct(2)
	s.talk(2)
	for _, n := range s.others(s.role("control")...) {
		s.replace(*program, n)
	}
	for nodes := range slices.Chunk(s.role("control"), len(s.cells)) {
		s.replace(*program, nodes...)
	}
	return s.afterRolling()
}

// direct opens rooms whose speakers are muted and kicked as they talk.
func (s *trial) direct(count int) {
	for _, r := range s.open(count, "standard", (*room).direct) {
		r.log.Whole = true
	}
}

// replace drains nodes, and starts them again on another binary.
func (s *trial) replace(binary string, nodes ...*node) {
	var all sync.WaitGroup
	for _, n := range nodes {
		n.binary = binary
		all.Go(func() { s.hit("drain", false, n)() })
	}
	all.Wait()
	s.well()
	s.wait(2)
}

// afterRolling uses the new features, and has a new mixer take over a room that the old build opened.
func (s *trial) afterRolling() error {
	s.binary, s.rec.Rolled = *program, now()
	s.old.Store(false)
	shows := s.shows(2, "thin", (*room).intrigue)
	s.wait(5)
	s.hit("kill", false, s.carrier(s.rooms[0], "mixer"))()
	s.well()
	eventually(func() bool { return !slices.ContainsFunc(shows, func(r *room) bool { return r.cast().rehearsal }) })
	s.wait(5)
	return nil
}
