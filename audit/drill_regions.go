package main

import (
	"slices"
	"sync/atomic"
)

const farSite = "lima"

var (
	farFlags   = []string{"--far", "--site=" + farSite}
	twoRegions = setup{more: map[string]int{"relay": 2}, flags: map[string][]string{"relay-0": farFlags, "relay-1": farFlags}}

	// anyRelay stands for the relay that a room has yet to get at the far site.
	anyRelay = assignment{Node: "*"}
	// farOffers counts those that were answered.
	farOffers atomic.Int64
)

// A site is one region's relays for a room, as signaling tells of them. It has no probes while it is down.
type site struct {
	Name             string
	Probes           []string
	Primary, Standby assignment
}

// assigned returns the relays to which a speaker should be connected.
// Those with even numbers are at the far site, if there is one that is up.
func (r *room) assigned(v *voice) *[2]assignment {
	far := r.site.Load()
	switch pinned := r.pinned.Load(); {
	case pinned != nil:
		return pinned
	case far == nil || far.Probes == nil || v.Speaker%2 == 1:
		return r.relays.Load()
	case far.Primary.Node == "":
		return &[2]assignment{anyRelay}
	}
	return &[2]assignment{far.Primary, far.Standby}
}

func (c *cell) isFar(p assignment) bool {
	return p == anyRelay || slices.Contains(c.flags[p.Node], "--far")
}

// regions has speakers of both regions kicked, muted, banned and sent backstage.
// The far relays have one fault at a time, or any nodes have many.
func regions(chaotic bool) func(*trial) error {
	return func(s *trial) error {
		s.open(2, "standard", (*room).direct)
		if s.rec.Rules.Timed { // The checks of time limits know nothing of backstage.
			s.open(2, "standard", (*room).direct)
		} else {
			s.shows(2, "standard", (*room).produce)
		}
		s.open(1, "standard", (*room).steady)
		s.wait(6)
		s.snapshot(s.nodes...)
		s.wait(3)
		s.rec.From = now()
		s.wait(15)
		if chaotic {
			s.havoc("relay", "relay", "relay", "mixer", "control", "store")
		}
		for i, until := 0, s.rec.From+*duration; !chaotic && now() < until && s.ctx.Err() == nil; i++ {
			undo := s.hit([]string{"kill", "pause", "cut", "drain", "term"}[i%5], false, s.nth("relay", s.rng.IntN(2)))
			s.wait(pickFrom(s, 0.5, 2, 6))
			undo()
			s.well()
			s.wait(12)
		}
		s.expect("harness", farOffers.Load() > 0, "no speaker has used a far relay")
		return nil
	}
}
