package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

// crowded fills a cell that may hold eight rooms, keeps asking for more, and kills one node of each role in turn.
func crowded(s *trial) error {
	rooms := s.talk(8)
	for range 4 {
		s.repeat(40*time.Millisecond, func() {
			resp := request{method: "POST", path: "/rooms", token: s.admin, body: thinRoom}.send(s.ctx, s.api(rand.IntN(3)))
			s.expect("refused", resp.status != 201, "a ninth room was admitted")
		})
	}
	s.wait(5)
	for _, n := range []func() *node{
		func() *node { return s.carrier(rooms[0], "relay") }, func() *node { return s.carrier(rooms[0], "mixer") },
		s.leader, func() *node { return s.shuffled("store")[0] }, func() *node { return s.shuffled("edge")[0] },
	} {
		undo := s.hit("kill", false, n())
		s.wait(10)
		undo()
		s.well()
		s.wait(6)
	}
	return nil
}

// placement has a relay lose heartbeats, and kills the only relay of a site and a mixer. Rooms must leave each, and come back.
func placement(s *trial) error {
	s.talk(9)
	sited, oslo := s.aside(s.actors.ctx, `{"engine":"synthetic","profile":"thin","site":"oslo"}`), s.nth("relay", 2)
	settles := func(says string, done func() bool) {
		from := now()
		s.expect("placed", within(time.Minute, done), "a minute has passed, and it is not so that %s", says)
		log.Printf("%s: %s, after %s", clock(now()), says, clock(now()-from))
	}
	carries := func(n *node) bool {
		rooms := decode[struct {
			Rooms []struct{ Relay, Mixer string }
		}](s.insist(request{method: "GET", path: "/rooms", token: s.admin})).Rooms
		return slices.ContainsFunc(rooms, func(r struct{ Relay, Mixer string }) bool { return r.Relay == n.name || r.Mixer == n.name })
	}
	s.claim("placed", "the relay of a room that asks for a site", oslo.name, s.carrier(sited, "relay").name)
	unwell := s.nth("relay", 0)
	s.must(nft(fmt.Sprintf(`add table ip unwell
add chain ip unwell in { type filter hook input priority 1; }
add rule ip unwell in meta l4proto udp ct mark %d numgen random mod 100 < 30 drop`, unwell.port)))
	settles("a degraded relay has no room", func() bool { return !carries(unwell) })
	s.must(nft("delete table ip unwell"))
	settles("a relay that is well again has rooms", func() bool { return carries(unwell) })
	for _, n := range []*node{oslo, s.nth("mixer", s.rng.IntN(3))} {
		undo := s.hit("kill", false, n)
		settles("a dead "+n.role+" has no room", func() bool { return !carries(n) })
		undo()
		settles("a "+n.role+" that is back has rooms", func() bool { return carries(n) })
		settles("a room is at its site", func() bool { s.wait(0.3); return s.carrier(sited, "relay") == oslo })
	}
	return nil
}

var resources = regexp.MustCompile(`\n(go_goroutines|process_open_fds) (\d+)`)

// held returns the goroutines and the open files of each node, once our own idle connections are closed.
func (s *trial) held() map[string]int {
	client.CloseIdleConnections()
	s.wait(1)
	counts := map[string]int{}
	for _, n := range s.nodes {
		for _, figure := range resources.FindAllStringSubmatch(string(get(s.ctx, "http://"+n.debug()+"/metrics").body), -1) {
			counts[figure[1]+" of "+n.name], _ = strconv.Atoi(figure[2]) // It is digits.
		}
	}
	return counts
}

// leaks has no fault. Rooms with speakers and a viewer come and go, so many that one goroutine or file for each would show.
func leaks(s *trial) error {
	const waves, rooms, slack = 20, 6, 25
	wave := func() {
		var group sync.WaitGroup
		for range rooms {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
				defer cancel()
				r := s.aside(ctx, `{"engine":"synthetic","speakers":3}`)
				group.Go(func() { r.watch(ctx, &r.log.Watched[0]) })
				r.steady(ctx, nil)
				r.change(host, "end", 0)
			})
		}
		group.Wait()
	}
	wave()
	before := s.held()
	for range waves {
		wave()
	}
	var after map[string]int
	within(3*time.Minute, func() bool { // An ended room is kept for a while.
		after = s.held()
		return maps.EqualFunc(after, before, func(count, was int) bool { return count <= was+slack })
	})
	log.Printf("%s: %v, and before %v", clock(now()), after, before)
	for what, count := range after {
		s.expect("bounded", count <= before[what]+slack, "%s is %d with no room live, and was %d", what, count, before[what])
	}
	return nil
}
