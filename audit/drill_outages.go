package main

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

func outage(do, role string, count int) func(*trial) error {
	return func(s *trial) error {
		rooms := s.talk(7)
		s.wait(2)
		undo := s.hit(do, true, s.role(role)[:count]...)
		s.wait(10)
		early := s.silence(rooms, "10 s into the outage")
		s.wait(14)
		late := s.silence(rooms[3:], "1 s before the outage ends")
		s.wait(1)
		s.wantUnacknowledged(rooms[:3])
		undo()
		early.Wait()
		late.Wait()
		s.well()
		s.wait(10)
		return nil
	}
}

// wantUnacknowledged wants no answer yet to each room's last change, which has no majority of control or of the stores.
func (s *trial) wantUnacknowledged(rooms []*room) {
	for _, r := range rooms {
		recording.Lock()
		last := r.log.Changes[len(r.log.Changes)-1]
		recording.Unlock()
		s.expect("witnessed", !last.done(), "in the outage, room %s acknowledged %+v", r.log.ID, last)
	}
}

// lateMixers has the mixers reach the ledger a second after the clients do.
func lateMixers(s *trial) error {
	rooms := s.talk(4)
	undo := s.hit("pause", true, s.role("control")[:2]...)
	s.wait(14)
	changes := s.silence(rooms, "1 s before the outage ends")
	heal := s.sever(s.role("mixer"), s.role("control"), true)
	s.wait(1)
	undo()
	s.wait(2)
	heal()
	changes.Wait()
	s.wait(12)
	return nil
}

// during does one thing to the first room's relay or mixer, 12 s into an outage of 20 s.
func during(role, do, post string, seconds float64) func(*trial) error {
	return func(s *trial) error {
		rooms := s.talk(3)
		n := s.carrier(rooms[0], post)
		rooms[0].log.Note = fmt.Sprint(do, " of its ", post, " in the outage")
		undo := s.hit("pause", true, s.role(role)[:2]...)
		s.wait(12)
		mend := s.hit(do, true, n)
		if s.wait(seconds); seconds > 0 {
			mend()
		}
		s.wait(8 - seconds)
		if undo(); seconds == 0 {
			mend()
		}
		s.well()
		s.wait(10)
		return nil
	}
}

// bounce restarts all control nodes in an outage of the stores.
func bounce(s *trial) error {
	s.talk(4)
	undo := s.hit("kill", true, s.role("store")[:2]...)
	s.wait(10)
	mend := s.hit("kill", true, s.role("control")...)
	s.wait(5)
	mend()
	s.wait(10)
	undo()
	s.well()
	s.wait(10)
	return nil
}

// outages deals outages of control or the stores that spare relays and mixers, some close behind each other.
// Guests are muted, unmuted and kicked all the while, and rooms end in each outage and just after it.
func outages(s *trial) error {
	for _, r := range s.open(5, "standard", (*room).direct) {
		r.log.Whole = true
	}
	s.fleeting(2)
	var ends sync.WaitGroup
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		from := s.rec.From
		rooms := s.talk(3)
		if from != 0 {
			s.rec.From = from
		}
		for spent := 0.0; spent == 0 || spent < 18 && s.rng.IntN(2) == 0; {
			role, seconds := pickFrom(s, "control", "control", "store"), pickFrom(s, 1.0, 1.8, 2.5, 4, 8, 15)
			nodes := s.shuffled(role)
			undo := s.hit(pickFrom(s, "kill", "term", "pause", "cut", "dumb", "deaf"), true, nodes[:2+s.rng.IntN(2)]...)
			for i, op := range []string{"kick", "mute", "end"} {
				if after := seconds + pickFrom(s, -1, -0.2, 0, 0.2, 0.5, 1, 2); spent == 0 {
					rooms[i].log.Note = fmt.Sprintf("%s %.1f s into an outage of %.1f s", op, after, seconds)
					ends.Go(func() { s.wait(after); rooms[i].change(host, op, []int{2, 2, 0}[i]) })
				}
			}
			s.wait(seconds)
			undo()
			pause := pickFrom(s, 0.3, 1, 2)
			s.wait(pause)
			spent += seconds + pause + 2
		}
		s.well()
		ends.Wait()
		s.wait(4)
		for _, r := range rooms[:2] {
			r.change(host, "end", 0)
		}
	}
	s.wait(5)
	return nil
}

// long is an outage just within the 40 s that a mixer keeps in memory.
func long(s *trial) error {
	return s.silenceAtEnd(37, pickFrom(s, "kill", "pause", "cut"), s.role([]string{"control", "store"}[*seed%2])[:2])
}

// longer is an outage beyond them.
func longer(s *trial) error {
	return s.silenceAtEnd(60, "pause", s.role([]string{"control", "store"}[*seed%2])[:2])
}

// bothMixers kills every mixer 12 s into an outage of the stores, and starts them again once it is over.
func bothMixers(s *trial) error {
	s.talk(3)
	undo := s.hit("pause", true, s.role("store")[:2]...)
	s.wait(12)
	mend := s.hit("kill", true, s.role("mixer")...)
	s.wait(0.5)
	undo()
	s.wait(2)
	mend()
	s.well()
	s.wait(10)
	return nil
}

// relaysAlone cuts all relays off from control, and then asks for a kick in one room and an unmute in another.
// Whatever is acknowledged must take effect.
func relaysAlone(s *trial) error {
	rooms := s.talk(2)
	rooms[1].log.Note = "an unmute while the relays were cut off"
	rooms[1].change(host, "mute", 2)
	s.wait(2)
	undo := s.hit("cut:control", true, s.role("relay")...)
	s.wait(3)
	var changes sync.WaitGroup
	var kicked moment
	changes.Go(func() { rooms[0].change(host, "kick", 2); kicked = now() })
	changes.Go(func() { rooms[1].change(host, "unmute", 2) })
	s.wait(10)
	undo()
	changes.Wait()
	s.well()
	s.wait(8)
	recording.Lock()
	heard := slices.Clone(rooms[0].log.Voices[0].Heard)
	recording.Unlock()
	heard = slices.DeleteFunc(heard, func(p packet) bool { return p.Tone != rooms[0].log.Voices[1].Tone || p.Sent <= kicked+time.Second })
	s.expect("unforwarded", len(heard) == 0,
		"the host got %d packets that a guest sent over 1 s after their kick at %s", len(heard), clock(kicked))
	return nil
}

// alone cuts all mixers off from one role for 15 s, which is an outage to them alone.
func alone(role string) func(*trial) error {
	return func(s *trial) error { return s.silenceAtEnd(15, "cut:"+role, s.role("mixer")) }
}

// silenceAtEnd deals one outage, with a kick, a mute and an ending in its last second.
func (s *trial) silenceAtEnd(seconds float64, do string, nodes []*node) error {
	rooms := s.talk(5)
	undo := s.hit(do, true, nodes...)
	s.wait(seconds - 1)
	changes := s.silence(rooms, "1 s before the outage ends")
	s.wait(1)
	undo()
	changes.Wait()
	s.well()
	s.wait(12)
	return nil
}

// allMixers pauses every mixer five times, each for less than the relays can replay.
func allMixers(seconds float64) func(*trial) error {
	return func(s *trial) error {
		s.talk(8)
		for range 5 {
			undo := s.hit("pause", true, s.role("mixer")...)
			s.wait(seconds)
			undo()
			s.wait(4 + s.rng.Float64())
		}
		return nil
	}
}
