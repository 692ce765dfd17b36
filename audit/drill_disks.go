package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// full fills one disk, two and three, of the stores and of the control nodes, and restarts a node on its full disk.
func full(s *trial) error {
	for _, r := range s.open(3, "standard", (*room).direct) {
		r.log.Whole = true
	}
	s.open(4, "thin", (*room).scramble)
	s.fleeting(3)
	s.talk(2)
	admits := func() bool {
		resp := s.insist(request{method: "POST", path: "/rooms", token: s.admin, body: `{"engine":"synthetic","profile":"thin"}`})
		if resp.status == 201 {
			s.insist(request{method: "DELETE", path: "/rooms/" + decode[struct{ ID string }](resp).ID, token: s.admin})
		}
		return resp.status == 201
	}
	for _, i := range s.rng.Perm(6) {
		role, count := []string{"store", "control"}[i%2], 1+i/2
		nodes := s.shuffled(role)
		rooms := s.open(3, "standard", (*room).steady)
		s.wait(6)
		undo := s.hit(pickFrom(s, "fill", "choke"), true, nodes[:count]...)
		s.wait(5)
		s.expect("closes", role == "control" && count == 1 || !admits(), "a room was admitted with %d full disks of role %s", count, role)
		changes := s.silence(rooms, fmt.Sprintf("with %d full disks of role %s", count, role))
		s.hit("kill", true, nodes[0])()
		s.wait(pickFrom(s, 4.0, 12))
		undo()
		changes.Wait()
		s.well()
		s.expect("reopens", eventually(admits), "no room is admitted after %d disks of role %s were full", count, role)
		for i, r := range rooms {
			if r.log.Whole = true; i < 2 {
				r.change(host, "end", 0)
			}
		}
	}
	s.wait(5)
	return nil
}

// disks spoils the disk of one store or control node after another, each as soon as the last is ready and has stopped copying.
func disks(s *trial) error {
	s.crowd(true)
	var group sync.WaitGroup
	until := now() + *duration
	for _, role := range []string{"control", "store"} {
		rng := rand.New(rand.NewPCG(*seed, uint64(len(role))))
		group.Go(func() {
			for now() < until && s.ctx.Err() == nil {
				n := s.nth(role, rng.IntN(3))
				undo := s.hit([]string{"wipe", "rewind"}[rng.IntN(2)], true, n)
				s.wait(rng.Float64() * 2)
				undo()
				err := s.awaitReady(n)
				s.expect("returns", err == nil, "%v", err)
				s.expect("three_copies", role == "control" || s.stocked(n), "%s still wants packs", n.name)
			}
		})
	}
	group.Wait()
	s.well()
	s.wait(5)
	return nil
}

// cold lets one control node and one store fall behind, kills all of both roles, and spoils the disk of one that was not behind.
func cold(s *trial) error {
	s.crowd(true)
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		control, stores := s.shuffled("control"), s.shuffled("store")
		behind := s.hit("cut", true, control[0], stores[0])
		s.wait(pickFrom(s, 0.5, 2, 4))
		spoiled := s.hit(pickFrom(s, "wipe", "rewind", "rewind"), true, control[1], stores[1])
		good := s.hit(pickFrom(s, "kill", "kill", "pause"), true, control[2], stores[2])
		if s.rng.IntN(2) == 0 {
			s.hit("kill", true, control[0], stores[0])()
		}
		behind()
		spoiled()
		s.wait(pickFrom(s, 0.0, 1, 4)) // Only the two that lack the last writes are up.
		good()
		s.well()
		s.expect("three_copies", s.stocked(stores[0]) && s.stocked(stores[1]), "a store still wants packs")
		if s.rng.IntN(2) == 0 {
			s.snapshot(control[1], control[2], stores[1], stores[2])
		}
	}
	s.wait(5)
	return nil
}

// bare kills every node, and empties the folders of all relays, mixers and edges. Then it does that again, and one control
// node and one store come back empty or old too.
func bare(s *trial) error {
	s.crowd(true)
	for _, do := range []string{"kill", "wipe", "rewind"} {
		spoiled := []*node{s.shuffled("control")[0], s.shuffled("store")[0]}
		media := s.of("", "relay", "mixer", "edge")
		undos := []func(){
			s.hit("kill", true, s.others(slices.Concat(spoiled, media)...)...), s.hit(do, true, spoiled...), s.hit("wipe", true, media...),
		}
		for _, i := range s.rng.Perm(len(undos)) {
			s.wait(pickFrom(s, 0.0, 1, 3))
			undos[i]()
		}
		s.well()
		s.expect("three_copies", s.stocked(spoiled[1]), "%s still wants packs", spoiled[1].name)
		s.wait(6)
	}
	return nil
}

// tail kills every node at once, again and again, and leaves the relays their folders.
// Each time only their write-ahead logs have the last second. The blow is "kill", or "power" for a loss of power.
func tail(blow string) func(*trial) error {
	return func(s *trial) error {
		s.open(4, "standard", (*room).direct)
		s.talk(2)
		for _, r := range s.rooms {
			r.log.Whole = false
		}
		for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(8 + 6*s.rng.Float64()) {
			undo := s.hit(blow, true, s.nodes...)
			s.wait(pickFrom(s, 0.0, 1, 3, 10))
			if undo(); s.rng.IntN(2) == 0 { // They die again while they take those up.
				s.wait(s.rng.Float64())
				s.hit(blow, true, s.role("relay")...)()
			}
			s.well()
		}
		return nil
	}
}

// rotting rots one store again and again, while recordings are deleted and the others are killed and paused.
func rotting(s *trial) error {
	s.crowd(true)
	n := s.nth("store", s.rng.IntN(3))
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(3) {
		s.hit("rot", true, n)()
		undo := s.hit(pickFrom(s, "kill", "pause"), true, s.nth(pickFrom(s, "store", "edge"), s.rng.IntN(3)))
		s.wait(pickFrom(s, 0.3, 1, 3))
		undo()
	}
	s.hit("kill", true, n)()
	s.well()
	s.wait(15)
	s.stocked(n)
	return nil
}

// power cuts the power of some or all control nodes and stores at one instant, again and again.
func power(s *trial) error {
	s.crowd(true)
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(s.rng.Float64() * 4) {
		control, stores := s.shuffled("control"), s.shuffled("store")
		undo := s.hit("power", true, pickFrom(s, control, slices.Concat(control, stores), slices.Concat(control[1:], stores[1:]), control[:1])...)
		if s.rng.IntN(2) == 0 { // The power fails again while they start.
			undo()
			s.wait(s.rng.Float64() * 1.5)
			undo = s.hit("power", true, control...)
		}
		undo()
		s.well()
	}
	s.wait(10)
	return nil
}

// retention is that of the stores in the drill expire.
const retention = 100 * time.Second

// expire ends rooms while stores and control nodes have faults. Each recording must last for the retention, and then go.
// Rooms that are live for longer than that must lose nothing.
func expire(s *trial) error {
	s.talk(2)
	var visits sync.WaitGroup
	for range 12 {
		r := s.roomOf(s.insist(request{method: "POST", path: "/rooms", token: s.admin, body: thinRoom}))
		visits.Go(func() { s.awaitExpiry(r) })
		n := s.nth(pickFrom(s, "store", "control"), s.rng.IntN(3))
		undo := s.hit(s.anyFault(n), true, n)
		s.wait(pickFrom(s, 0.5, 2, 4))
		undo()
		s.well()
	}
	visits.Wait()
	return nil
}

func (s *trial) awaitExpiry(r *room) {
	first, err := r.fetch(0, partName(2))
	s.must(err)
	asked := now()
	r.change(host, "end", 0)
	for due := now() + retention + retention/10 + catalogued; sleep(s.ctx, time.Second); {
		got := sumOf(get(s.ctx, r.feed(rand.IntN(6), partName(2))))
		if now() < asked+retention {
			s.expect("retained", got == sumOf(first) || got.Status == 0 || got.Status >= 500,
				"room %s gave %v only %s after its end", r.log.ID, got, clock(now()-asked))
		} else if got.Status == 404 || now() > due {
			s.expect("expired", got.Status == 404, "room %s gave %v even %s after its end", r.log.ID, got, clock(now()-asked))
			return
		}
	}
}
