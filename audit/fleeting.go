package main

import (
	"bytes"
	crand "crypto/rand"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// fleeting opens short rooms under keys that are tried again and again, and deletes half of their recordings at once.
func (s *trial) fleeting(clients int) {
	for range clients {
		s.actors.Go(func() {
			for sleep(s.actors.ctx, rand.N(time.Second)) {
				s.fleet()
			}
		})
	}
}

// cellsApart is set while a drill keeps cells from each other, and for as long as a try may take after.
var cellsApart atomic.Bool

func (s *trial) fleet() {
	open := request{"POST", "/rooms", s.admin, crand.Text(), thinRoom}
	var answers []string
	var apart atomic.Bool
	heard := func(resp response) {
		apart.CompareAndSwap(false, cellsApart.Load())
		recording.Lock()
		answers = append(answers, gist(resp))
		first := answers[0]
		recording.Unlock()
		check := "one_room"
		if apart.Load() {
			check = "one_room_apart"
		}
		s.expect(check, gist(resp) == first || strings.HasSuffix(gist(resp), "key_reused"), "one key got %q and then %q", first, gist(resp))
	}
	opened := s.ask(open, true, heard)
	if opened.status != 201 {
		return
	}
	r := s.roomOf(opened)
	read := s.insist(r.request(host, "GET", "", ""))
	s.expect("read_own", read.status == 200, "room %s was opened, and then a read got %s", r.log.ID, gist(read))
	listed := func(want bool) {
		resp := request{method: "GET", path: "/rooms", token: s.admin}.send(s.ctx, s.api(rand.IntN(6)))
		if resp.status == 200 && !bytes.Contains(resp.body, []byte(`"unreachable"`)) {
			s.expect("listed", bytes.Contains(resp.body, []byte(r.log.ID)) == want,
				"room %s is open: %v, and a later list says otherwise", r.log.ID, want)
		}
	}
	recorded := func(want string) {
		resp := request{method: "GET", path: "/recordings?limit=1000", token: s.admin}.send(s.ctx, s.api(rand.IntN(6)))
		if resp.status != 200 || bytes.Contains(resp.body, []byte(`"unreachable"`)) {
			return
		}
		got := "absent"
		for _, listed := range decode[struct {
			Recordings []struct {
				ID   string
				Live bool
			}
		}](resp).Recordings {
			if listed.ID == r.log.ID {
				got = map[bool]string{true: "live", false: "ended"}[listed.Live]
			}
		}
		s.expect("recordings", got == want, "the recording of room %s is %s, and a later list has it as %s", r.log.ID, want, got)
	}
	recorded("live")
	listed(true)
	s.ask(open, false, heard)
	var first response
	hasty := rand.IntN(4) == 0 // It is ended and deleted before its feed begins.
	started := func() bool { first = get(s.ctx, r.feed(rand.IntN(6), partName(2))); return first.status == 200 }
	s.expect("starts", hasty || eventually(started) || eventually(started), "room %s has no feed after a minute", r.log.ID)
	ending, asked := r.request(host, "DELETE", "", ""), now()
	ending.key = crand.Text()
	end := s.ask(ending, rand.IntN(2) == 0, func(resp response) {
		s.expect("read_own", resp.status == 200, "room %s was open, and its end got %s", r.log.ID, gist(resp))
	})
	listed(false)
	recorded("ended")
	s.ask(open, false, heard)
	if first.status != 200 && !hasty || end.status != 200 {
		return
	}
	s.observers.Go(func() { // The key of the end is good for a minute, whatever becomes of the room.
		for sleep(s.observers.ctx, rand.N(20*time.Second)) && now() < asked+50*time.Second {
			if resp := ending.send(s.ctx, s.api(rand.IntN(6))); s.definite(resp) && now() < asked+time.Minute {
				s.expect("remembered", gist(resp) == gist(end), "the end of room %s got %q, and %s later %q",
					r.log.ID, gist(end), clock(now()-asked), gist(resp))
			}
		}
	})
	if !hasty && rand.IntN(2) == 0 {
		note(&s.afterwards, func() {
			resp, err := r.reread(rand.IntN(6), partName(2))
			s.expect("outlasts", err == nil && sumOf(resp) == sumOf(first), "room %s had %v, and now %v: %v",
				r.log.ID, sumOf(first), sumOf(resp), err)
			s.ask(open, false, heard)
			recorded("ended")
		})
		return
	}
	var erased response
	eachEdge := func(heard func(*node, int)) {
		var edges sync.WaitGroup
		for _, n := range s.role("edge") {
			edges.Go(func() { heard(n, getWithin(s.ctx, overdue, n.public()+"/live/"+r.log.ID+"/"+partName(2)).status) })
		}
		edges.Wait()
	}
	eachEdge(func(*node, int) {}) // They should have something to forget.
	s.expect("deletes", eventually(func() bool {
		erased = s.insist(request{method: "DELETE", path: "/rooms/" + r.log.ID + "/recording", token: s.admin})
		s.expect("deletes", erased.status == 200 || erased.status == 0,
			"the end of room %s was acknowledged, and its deletion gets %s", r.log.ID, gist(erased))
		return erased.status == 200
	}), "room %s has ended, and its deletion gets %s", r.log.ID, gist(erased))
	if erased.status != 200 {
		return
	}
	eachEdge(func(n *node, status int) {
		s.expect("gone", status != 200, "%s serves room %s after its deletion got %s", n.name, r.log.ID, erased.body)
	})
	recorded("absent")
	s.ask(open, false, heard)
	s.actors.Go(func() {
		time.Sleep(time.Duration(5*max(1, len(s.cells))) * time.Second)
		for _, n := range s.role("edge") {
			file := []string{partName(2), partName(0), "index.m3u8", "replay.m3u8", "init.mp4", "recording.mp4"}[rand.IntN(6)]
			status := getWithin(s.ctx, overdue, n.public()+"/live/"+r.log.ID+"/"+file).status
			s.expect("unserved", status != 200, "%s still serves %s of room %s, which was deleted", n.name, file, r.log.ID)
		}
	})
	note(&s.afterwards, func() {
		s.expect("stays_deleted", r.served() == 0, "room %s is served after its deletion and a restart", r.log.ID)
		recorded("absent")
		again := s.ask(open, false, heard)
		s.expect("spent_key", again.status != 201 || asked > s.rec.To-time.Minute, "room %s ended at %s and is deleted, and its key gets %s",
			r.log.ID, clock(asked), gist(again))
	})
}
