package main

import (
	"errors"
	"slices"
	"sync"
	"time"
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

// rollingBack upgrades a cell, and then starts the old build in place of one node of each role: on its own disk, on that from before the
// upgrade, and on an empty one. At last it does so for all control nodes. The old build must never be ready, and must harm nothing.
func rollingBack(s *trial) error {
	s.open(4, "thin", (*room).scramble)
	s.talk(2)
	s.snapshot(s.nodes...)
	before := s.format(s.nodes[0])
	for _, n := range slices.Backward(s.nodes) {
		s.replace(*program, n)
	}
	old := s.binary
	s.binary, s.rec.Rolled = *program, now()
	s.old.Store(false)
	if !eventually(func() bool { return s.format(s.nodes[0]) > before }) {
		return errors.New("every node runs the new build, and the format has not risen")
	}
	if _, err := s.openShow("", "thin"); err != nil {
		return err
	}
	goBack := func(do string, nodes []*node) {
		restart := s.hit(do, true, nodes...)
		for _, n := range nodes {
			n.binary = old
			s.must(s.launch(n, true))
		}
		ready := func(n *node) bool { return get(s.ctx, "http://"+n.debug()+"/readyz").status == 200 }
		joined := within(8*time.Second, func() bool { return slices.ContainsFunc(nodes, ready) })
		s.expect("shut_out", !joined, "after the upgrade and a %s, a node of the old build is ready", do)
		for _, n := range nodes {
			n.kill()
			n.binary = *program
		}
		restart()
		s.well()
		s.wait(3)
	}
	for i, do := range []string{"kill", "rewind", "wipe"} {
		goBack(do, []*node{s.nth("control", i), s.nth("relay", i), s.nth("mixer", i), s.nth("store", i), s.nth("edge", i)})
	}
	goBack("kill", s.role("control"))
	return nil
}
