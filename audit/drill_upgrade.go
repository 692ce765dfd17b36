package main

import (
	"slices"
	"sync"
)

// rolling upgrades a loaded cell from the binary of --rolling-from, one node at a time and in a random order.
// Rooms also open while both builds run, and a mixer dies at the end.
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
	for i, n := range nodes {
		if s.replace(n); i == 2*len(nodes)/3 {
			s.direct(count)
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
		s.replace(n)
	}
	for nodes := range slices.Chunk(s.role("control"), len(s.cells)) {
		s.replace(nodes...)
	}
	return s.afterRolling()
}

// direct opens rooms whose speakers are muted and kicked as they talk.
func (s *trial) direct(count int) {
	for _, r := range s.open(count, "standard", (*room).direct) {
		r.log.Whole = true
	}
}

// replace drains nodes, and starts them again on the audited binary.
func (s *trial) replace(nodes ...*node) {
	var all sync.WaitGroup
	for _, n := range nodes {
		n.binary = *program
		all.Go(func() { s.hit("drain", false, n)() })
	}
	all.Wait()
	s.well()
	s.wait(2)
}

// afterRolling uses the new features, and has a new mixer take over a room that the old build opened.
func (s *trial) afterRolling() error {
	s.binary = *program
	s.old.Store(false)
	s.shows(2, "thin", (*room).intrigue)
	s.wait(5)
	s.hit("kill", false, s.carrier(s.rooms[0], "mixer"))()
	s.well()
	s.wait(5)
	return nil
}
