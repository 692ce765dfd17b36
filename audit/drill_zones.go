package main

import (
	"fmt"
	"slices"
)

// threeZones has one node of each role in each zone, and a second store.
var threeZones = func() setup {
	s := setup{flags: map[string][]string{}, more: map[string]int{"store": 3}}
	for role := range peers {
		for i := range 3 + s.more[role] {
			s.flags[fmt.Sprint(role, "-", i)] = []string{zoneFlag(i % 3)}
		}
	}
	return s
}()

func zoneFlag(zone int) string { return fmt.Sprint("--zone=z", zone) }

// zones strikes one whole zone after another. The first zone loses all of its disks, two stores' among them.
func zones(s *trial) error {
	s.crowd(true)
	for zone, until := 0, now()+*duration; now() < until && s.ctx.Err() == nil; zone = (zone + 1) % 3 {
		do := "wipe"
		if zone > 0 {
			do = pickFrom(s, "kill", "pause", "cut", "dumb", "deaf")
		}
		elsewhere := func(n *node) bool { return !slices.Contains(n.args, zoneFlag(zone)) }
		undo := s.hit(do, false, slices.DeleteFunc(slices.Clone(s.nodes), elsewhere)...)
		s.wait(pickFrom(s, 2.0, 5, 9))
		undo()
		s.well()
		s.wait(8)
	}
	return nil
}
