package main

import (
	"bytes"
	"os"
	"slices"
	"time"
)

// handIn cuts a relay off from all other nodes. Its speakers ignore signaling and talk on through it, so it alone has their words.
// It misses a video_off, a kick, a mute and two ends. Then one more thing may be done to it, and it stays away for some seconds.
// One of the rooms that ended is deleted meanwhile.
func handIn(do string, away float64) func(*trial) error {
	return func(s *trial) error {
		carried := map[*node][]*room{}
		var relay *node
		for _, r := range s.talk(10) { // Of three relays, one so has four.
			n := s.carrier(r, "relay")
			if carried[n] = append(carried[n], r); len(carried[n]) > len(carried[relay]) {
				relay = n
			}
		}
		rooms := carried[relay]
		s.rng.Shuffle(len(rooms), func(i, j int) { rooms[i], rooms[j] = rooms[j], rooms[i] })
		for _, r := range rooms {
			r.log.Whole, r.log.Stranded = false, true
			r.pinned.Store(&[2]assignment{r.relays.Load()[0]})
		}
		heal := s.hit("cut", true, relay)
		s.wait(6)
		rooms[0].change(3, "video_off", 3)
		s.wait(2)
		doomed := rooms[3]
		doomed.log.Note = "deleted while its relay was away"
		recording.Lock()
		heard := doomed.log.Voices[0].Heard
		last := heard[len(heard)-1]
		recording.Unlock()
		s.expect("harness", last.Sent > now()-time.Second,
			"the speakers of a relay that is cut off last heard each other at %s", clock(last.Sent))
		s.wait(2)
		s.expect("harness", s.filesWith(hum(last.Tone, last.Sent, doomed.mark)) != nil, "no disk has a packet whose erasure is to be checked")
		changes := s.silence(rooms, "while its relay was cut off")
		doomed.change(host, "end", 0)
		changes.Wait()
		s.wait(4)
		mend := func() {}
		if do != "" {
			mend = s.hit(do, true, relay)
		}
		for _, r := range rooms {
			r.pinned.Store(nil)
		}
		s.discard(doomed)
		s.wait(away)
		heal()
		mend()
		s.well()
		s.wait(12)
		s.afterwards = append(s.afterwards, func() {
			doomed.tryTracks(true, map[string]string{})
			traces := doomed.log.lastHeard(span{last.Sent - time.Second, last.Sent})
			s.expect("harness", len(traces) == len(doomed.log.Voices), "only %d speakers of room %s were heard", len(traces), doomed.log.ID)
			for tone, sent := range traces {
				var holders []string
				eventually(func() bool { holders = s.filesWith(hum(tone, sent, doomed.mark)); return holders == nil })
				s.expect("erased", holders == nil, "tone %d at %v of deleted room %s is in %v", tone, sent, doomed.log.ID, holders)
			}
		})
		return nil
	}
}

// recoverBacklog loses the ledger after 15 s with no node of a role, and then every relay's process too.
// With no mixer, guests are kicked and muted meanwhile, and one relay is cut off and misses a kick. Its speakers talk on through it.
func recoverBacklog(role string) func(*trial) error {
	return func(s *trial) error {
		rooms := s.talk(6)
		var stray *node
		relays := map[*room]*node{}
		for _, r := range rooms {
			relays[r] = s.carrier(r, "relay")
		}
		revive, heal := s.hit("kill", true, s.role(role)...), func() {}
		if s.wait(5); role == "mixer" {
			stray = relays[rooms[0]]
			rooms[0].pinned.Store(&[2]assignment{rooms[0].relays.Load()[0]})
			heal = s.hit("cut", true, stray)
			for i, r := range rooms {
				r.change(host, []string{"kick", "mute"}[i%2], 2)
			}
			s.wait(4)
			rooms[1].change(host, "unmute", 2)
			rooms[3].change(host, "unmute", 2)
		}
		s.wait(10)
		for _, r := range rooms {
			r.log.Orphaned, r.log.Vouched, r.log.Whole, r.log.Note = now(), relays[r] != stray, false, "unsaved when the ledger was lost"
		}
		s.hit("wipe", true, s.role("control")...)()
		s.wait(3)
		heal()
		s.hit("kill", true, s.role("relay")...)()
		revive()
		s.wait(3)
		for _, n := range s.nodes {
			n.doomed.Store(true) // It restarts itself.
		}
		out, err := s.command(s.recovery()...)
		s.expect("operates", err == nil, "recover: %v: %s", err, out)
		s.well()
		s.wait(20)
		return nil
	}
}

// lastHeard returns, by tone, when the last packet of some span was captured that another speaker heard.
func (room *roomRecord) lastHeard(during span) map[int]moment {
	last := map[int]moment{}
	for _, listener := range room.Voices {
		for _, p := range listener.Heard {
			if during.From <= p.Sent && p.Sent <= during.To {
				last[p.Tone] = max(last[p.Tone], p.Sent)
			}
		}
	}
	return last
}

// discard deletes an ended room's recording, and takes the room out of the record.
func (s *trial) discard(r *room) {
	r.probers.stop()
	s.claim("deletes", "the deletion of an ended room", 200, s.insist(r.request(operator, "DELETE", "/recording", "")).status)
	r.tryTracks(true, map[string]string{})
	s.rooms = slices.DeleteFunc(s.rooms, func(other *room) bool { return other == r })
	recording.Lock()
	defer recording.Unlock()
	s.rec.Rooms = slices.DeleteFunc(s.rec.Rooms, func(other *roomRecord) bool { return other == r.log })
}

// filesWith returns the files of all nodes that hold some bytes.
func (c *cell) filesWith(trace []byte) (paths []string) {
	for _, n := range c.nodes {
		for _, path := range files(c.disk(n)) {
			if content, _ := os.ReadFile(path); bytes.Contains(content, trace) { // A file that has gone holds nothing.
				paths = append(paths, path)
			}
		}
	}
	return paths
}
