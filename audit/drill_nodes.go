package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

func single(roles ...string) func(*trial) error {
	return func(s *trial) error {
		s.crowd(true)
		s.inTurn(roles...)
		return nil
	}
}

// inTurn deals one fault at a time to nodes of these roles.
func (s *trial) inTurn(roles ...string) {
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		n, from := s.nth(pickFrom(s, roles...), s.rng.IntN(6)), now()
		if n.role == "control" && s.rng.IntN(2) == 0 {
			n = s.leader()
		}
		undo := s.hit(s.anyFault(n), false, n)
		s.wait(pickFrom(s, 0.3, 0.6, 1, 2, 4, 8, 12))
		undo()
		s.well()
		sleep(s.ctx, max(4*time.Second, from+9*time.Second-now()))
	}
}

// sweep cuts the busiest node of each role from each other role, in each direction, for 9 s. Six seeds in a row cover all.
func sweep(s *trial) error {
	rooms := s.open(2, "standard", (*room).direct)
	s.talk(2)
	i := uint64(0)
	for _, kind := range []string{"cut", "dumb", "deaf"} {
		for _, role := range []string{"control", "relay", "mixer", "store", "edge"} {
			for _, peer := range append(slices.Clone(peers[role]), "") {
				if i++; i%6 != *seed%6 {
					continue
				}
				n := s.nth(role, s.rng.IntN(3))
				switch role {
				case "control":
					n = s.leader()
				case "relay", "mixer":
					n = s.carrier(rooms[0], role)
				}
				undo := s.hit(strings.TrimSuffix(kind+":"+peer, ":"), false, n)
				s.wait(9)
				undo()
				s.well()
				s.wait(6)
			}
		}
	}
	return nil
}

// hiccup stops the clients' own process six times, as a busy phone would. No node has a fault, and no link a limit.
// It wants the host's pictures at each guest again a second later.
func hiccup(seconds float64) func(*trial) error {
	return func(s *trial) error {
		rooms := s.talk(4)
		for range 6 {
			s.must(exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; sleep %v; kill -CONT %[1]d", os.Getpid(), seconds)).Run())
			from := now()
			s.wait(8)
			for _, r := range rooms {
				recording.Lock()
				var gaps []time.Duration
				for _, guest := range r.log.Voices[1:] {
					last, longest := from, time.Duration(0)
					for _, p := range append(guest.shown(hostTone), packet{Got: now()}) {
						last, longest = max(last, p.Got), max(longest, p.Got-last)
					}
					gaps = append(gaps, longest)
				}
				recording.Unlock()
				for _, gap := range gaps {
					s.expect("hiccup", gap < time.Second, "a guest of room %s saw no picture for %v", r.log.ID, gap.Round(100*time.Millisecond))
				}
			}
		}
		return nil
	}
}

// chaos keeps up to three faults in force. It spoils the disk of one store and one control node at most once in 40 s.
func chaos(races bool, roles ...string) func(*trial) error {
	if roles == nil {
		roles = []string{"control", "control", "relay", "mixer", "mixer", "store", "store", "edge"}
	}
	return func(s *trial) error {
		s.crowd(races)
		s.havoc(roles...)
		return nil
	}
}

// havoc deals random faults to nodes of some roles, up to three at a time, and lets the cell get well.
func (s *trial) havoc(roles ...string) {
	var group sync.WaitGroup
	var busy sync.Map
	slots, spoiled := make(chan struct{}, 3), map[string]*node{}
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(s.rng.Float64() * 2.5) {
		n := s.nth(pickFrom(s, roles...), s.rng.IntN(6))
		do, seconds := s.anyFault(n), pickFrom(s, 0.1, 0.3, 0.6, 1, 2, 4, 8)
		if kind := n.cell + n.role; (n.role == "control" || n.role == "store") && s.rng.IntN(4) == 0 {
			// Only ever the same one, so that no write can have all of its copies spoiled.
			if spoiled[kind] == nil {
				spoiled[kind] = n
			}
			n, do = spoiled[kind], pickFrom(s, "wipe", "rewind")
		}
		if s.up == nil && s.rng.IntN(12) == 0 {
			do = "drain"
		}
		if do == "fill" || do == "choke" {
			seconds *= 3
		}
		if _, taken := busy.LoadOrStore(n, true); taken {
			continue
		}
		slots <- struct{}{}
		group.Go(func() {
			undo := s.hit(do, true, n)
			s.wait(seconds)
			undo()
			busy.Delete(n)
			<-slots
		})
	}
	group.Wait()
	s.well()
	s.wait(15)
}

// timeouts deals faults that outlast the seat timeout to a cell whose speakers never stop talking. Nobody may lose a seat.
func timeouts(s *trial) error {
	for _, r := range s.talk(4) {
		r.log.Whole = false
	}
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		role := pickFrom(s, "control", "relay", "relay", "all")
		nodes, do := s.nodes, pickFrom(s, "kill", "pause")
		if role != "all" {
			nodes = s.shuffled(role)
			nodes = nodes[:1+s.rng.IntN(3)]
			do = s.anyFault(nodes[0])
		}
		undo := s.hit(do, true, nodes...)
		s.wait(pickFrom(s, 5.0, 13, 20))
		undo()
		s.well()
		s.wait(pickFrom(s, 2.0, 13))
	}
	s.wait(13)
	return nil
}

// freeze pauses every node at once, as a host's pause would.
func freeze(s *trial) error {
	s.crowd(true)
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		undo := s.hit("pause", true, s.nodes...)
		s.wait(pickFrom(s, 0.3, 1, 3, 6, 9))
		undo()
		s.wait(pickFrom(s, 0.3, 2, 6))
	}
	s.well()
	s.wait(10)
	return nil
}

// lossy has no fault. All links of four rooms lose 5%, and one guest's in each of two more loses 15%.
func lossy(s *trial) error {
	promised := [3]link{{Loss: promisedLoss}, {Loss: promisedLoss}, {Loss: promisedLoss}}
	for _, links := range slices.Repeat([][3]link{promised, promised, {2: {Loss: 0.15}}}, 2) {
		s.openOn(links)
	}
	s.wait(10)
	s.rec.From = now()
	s.wait(duration.Seconds())
	return nil
}

// cameras mutes and kicks the guests of two real rooms, while one node after another has a fault.
func cameras(s *trial) error {
	s.open(2, "standard", (*room).direct)
	s.wait(9)
	s.snapshot(s.nodes...)
	s.rec.From = now()
	s.inTurn("mixer", "mixer", "relay", "control", "store")
	return nil
}

// sleeper pauses a control node for over a minute, while clients keep their connections to it open and get answers elsewhere.
// The copies of their requests, which it reads on waking, must change nothing.
func sleeper(s *trial) error {
	longestPause = 70 * time.Second
	s.open(2, "standard", (*room).direct)
	s.open(6, "thin", (*room).scramble)
	s.wait(9)
	s.rec.From = now()
	undo := s.hit("pause", true, pickFrom(s, s.leader(), s.shuffled("control")[0]))
	s.wait(longestPause.Seconds())
	undo()
	s.well()
	s.wait(10)
	return nil
}
