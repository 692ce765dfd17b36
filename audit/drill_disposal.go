package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

var (
	leaving    = []string{"--drain-timeout=5m", "--disposable"}
	disposable = setup{flags: map[string][]string{"relay": leaving, "mixer": leaving, "edge": leaving}}
)

// forgetAfter is how long a disposable node that is down stays listed.
const forgetAfter = 3 * time.Minute

// retire treats a node as an autoscaler does: it sends SIGTERM, and deletes the folder as soon as the process has exited.
// The function that it returns waits for that, and starts an empty node of the same name.
func (s *trial) retire(n *node) (succeed func() error) {
	n.doomed.Store(true)
	s.must(n.process.Signal(syscall.SIGTERM))
	exited, wiped := n.exited, make(chan error, 1)
	go func() {
		<-exited
		wiped <- os.RemoveAll(s.disk(n))
	}()
	return func() error {
		if !s.exits(n, 2*patience) {
			n.kill()
		}
		if err := <-wiped; err != nil {
			return err
		}
		if s.rec.Rules.Timed {
			s.expect("forgotten", !s.lists(n), "%s has drained and exited, and is still listed", n.name)
		}
		return s.start(n)
	}
}

func (s *trial) lists(n *node) bool {
	resp := s.insist(request{method: "GET", path: "/nodes", token: s.admin})
	s.expect("harness", resp.status == 200, "listing the nodes: %s", gist(resp))
	return bytes.Contains(resp.body, fmt.Appendf(nil, `"name":%q`, n.name))
}

// scaleIn retires every relay, mixer and edge in turn, which no viewer is to see.
func scaleIn(s *trial) error {
	s.open(6, "thin", (*room).scramble)
	s.fleeting(4)
	s.direct(2)
	s.talk(3)
	for _, n := range slices.Concat(s.shuffled("relay"), s.shuffled("mixer"), s.shuffled("edge")) {
		s.hit("retire", false, n)()
		s.well()
		s.expect("forgotten", s.lists(n), "%s is ready, and is not listed", n.name)
		s.wait(3 * s.rng.Float64())
	}
	return nil
}

// scaleInOutage retires both relays and the mixer of a room while two nodes of a role are away, so that only those three have its speech.
func scaleInOutage(s *trial) error {
	rooms := s.talk(4)
	for i, role := range []string{"store", "control"} {
		nodes := []*node{s.carrier(rooms[i], "relay"), s.carrier(rooms[i], "standby"), s.carrier(rooms[i], "mixer")}
		undo := s.hit(pickFrom(s, "kill", "pause", "cut"), true, s.shuffled(role)[:2]...)
		s.wait(8)
		succeed := s.hit("retire", true, nodes...)
		s.wait(8)
		undo()
		succeed()
		s.well()
		s.wait(12)
	}
	return nil
}

// forgotten is [handIn] with a relay that stays away until the cell has forgotten it.
func forgotten(s *trial) error {
	unlisted := make(chan bool, 1)
	go func() {
		s.wait(forgetAfter.Seconds())
		unlisted <- within(2*patience, func() bool {
			return slices.ContainsFunc(s.role("relay"), func(n *node) bool { return !s.lists(n) })
		})
	}()
	err := handIn("pause", forgetAfter.Seconds())(s)
	s.expect("forgotten", <-unlisted, "a relay that was down for over %v stayed listed", forgetAfter)
	for _, n := range s.nodes {
		s.expect("forgotten", s.lists(n), "%s is back, and is not listed", n.name)
	}
	return err
}
