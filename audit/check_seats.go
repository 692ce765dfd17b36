package main

import (
	"slices"
	"strings"
	"time"
)

func checkOneAnswer(_ *record, room *roomRecord, v *result) {
	for _, c := range room.Changes {
		for i := 1; i < len(c.Answers); i++ {
			v.require(c.Answers[i] == c.Answers[0], "one key got two answers: %+v", c)
		}
	}
}

// done reports whether the change took place.
func (c change) done() bool {
	return !isRead(c.Op) && len(c.Answers) > 0 && c.Answers[0].Refusal == ""
}

// ofLayout reports whether the change leaves its speaker on or off the air.
func (c change) ofLayout() bool { return c.Op == "spotlight" || strings.Contains(c.Op, "_") }

// ofFeed reports whether the change is about no seat.
func (c change) ofFeed() bool { return c.Op == "layout" || c.Op == "message" }

// acknowledged returns the events of the changes that took place, by version.
func (room *roomRecord) acknowledged() map[int]event {
	acknowledged := map[int]event{}
	if room.Show { // A ban or a demotion may make more events than its answer.
		room.replay(func(_ change, _ cast, events []event) {
			for _, e := range events {
				acknowledged[e.Version] = e
			}
		})
	}
	for _, c := range room.Changes {
		if c.done() {
			acknowledged[c.Answers[0].Event.Version] = c.Answers[0].Event
		}
	}
	return acknowledged
}

// checkTold wants each follower told just the acknowledged changes, all of them, in their order.
func checkTold(_ *record, room *roomRecord, v *result) {
	if room.Orphaned != 0 {
		return // A recovery ends it with no event.
	}
	acknowledged := room.acknowledged()
	for _, told := range room.Told {
		at := 0
		for _, e := range told {
			if e.Op == "seats" {
				// A follower that sends no bookmark may get the state after its events, but never in their place.
				v.require(at == 0 || e.Version == at || e.Version > at+64, "a follower at version %d was given the state of %d", at, e.Version)
			} else {
				v.require(e.Version == at+1 && e == acknowledged[e.Version],
					"after version %d came %+v, which was acknowledged as %+v", at, e, acknowledged[e.Version])
			}
			at = e.Version
		}
		v.require(at == len(acknowledged), "a follower stopped at version %d of %d", at, len(acknowledged))
	}
}

func checkChangeDelay(rec *record, v *result) {
	var calm []time.Duration
	for _, room := range rec.Rooms {
		for _, c := range room.Changes {
			if !c.done() || rec.inOutage(c.Call, c.Return) {
				continue
			}
			took := c.Return - c.Call
			v.require(took <= 5*time.Second, "room %s: a %s at %s took %v", room.ID, c.Op, clock(c.Call), took)
			v.measure("slowest", took)
			if _, excused := rec.excuse(c.Call-faultLength, c.Return, "control"); !excused {
				calm = append(calm, took)
			}
		}
	}
	v.require(p99(calm) <= time.Second, "changes took %v at p99", p99(calm))
}

// A stretch is a time for which a speaker was on or off the air beyond doubt: from the acknowledgement of one change
// to the asking of the next.
type stretch struct {
	*voice
	onAir, joins bool
	from, to     moment
}

// stretches relies on a stage's changes being asked one at a time.
func stretches(room *roomRecord) (all []stretch) {
	if room.Show {
		return showStretches(room)
	}
	for _, v := range room.Voices {
		own := slices.DeleteFunc(slices.Clone(room.Changes), func(c change) bool { return !c.done() || c.Speaker != v.Speaker || c.ofLayout() })
		for i, c := range own {
			s := stretch{v, c.Op == "join" || c.Op == "unmute", c.Op == "join", c.Return, v.To}
			if i+1 < len(own) {
				s.to = own[i+1].Call
			} else if !s.onAir {
				s.to = never
			}
			all = append(all, s)
		}
	}
	return all
}

// eachFrame visits each frame of the recording, with its capture time and that of its part's first.
func eachFrame(room *roomRecord, visit func(opened, at moment, tones uint32)) {
	for _, s := range room.Segments {
		for i, tones := range s.Tones[:s.frames()] {
			visit(s.Captured+moment(i/secondPart)*partMost, s.Captured+moment(i)*frameLength, tones)
		}
	}
}

// checkAbsent is excused by nothing.
func checkAbsent(_ *record, room *roomRecord, v *result) {
	for _, s := range stretches(room) {
		eachFrame(room, func(opened, at moment, tones uint32) {
			if !s.onAir && opened >= s.from && at+frameLength <= s.to {
				v.require(tones>>s.Tone&1 == 0, "speaker %d, off the air from %s, is in the feed at %s", s.Speaker, clock(s.from), clock(at))
			}
		})
	}
}

// checkPresent wants 95% of each speaker's time on air in the feed, without which absence would prove nothing.
func checkPresent(rec *record, room *roomRecord, v *result) {
	due, heard := map[*voice]int{}, map[*voice]int{}
	for _, s := range stretches(room) {
		eachFrame(room, func(_, at moment, tones uint32) {
			_, excused := rec.excuse(at-3*time.Second, at+500*time.Millisecond, "relay", "mixer")
			nearAnEnd := at < s.from+2*time.Second || at > s.to-1500*time.Millisecond
			outOfFeed := !s.onAir || s.unmixed()
			if outOfFeed || nearAnEnd || excused || rec.inOutage(at, at+4*time.Second) {
				return
			}
			if due[s.voice]++; tones>>s.Tone&1 != 0 || s.Tone == hostTone && tones>>hostTone != 0 {
				heard[s.voice]++
			}
		})
	}
	guestsDue, guestsHeard := 0, 0
	for voice, n := range due {
		if voice.Tone != hostTone {
			guestsDue, guestsHeard = guestsDue+n, guestsHeard+heard[voice]
		}
		if n >= 60 { // as long as 200 packets, from which the floor applies
			v.require(100*heard[voice] >= 95*n, "speaker %d is in %d of %d frames", voice.Speaker, heard[voice], n)
		}
	}
	if guestsDue >= 60 { // Most guests do not stay long enough to be judged alone.
		v.require(100*guestsHeard >= 95*guestsDue, "the guests are in %d of %d frames", guestsHeard, guestsDue)
	}
}

// checkUnforwarded wants the relays to drop a silenced speaker within 1 s, unless they or the ledger have a fault.
// What was said under a mute must not come out at the unmute either.
func checkUnforwarded(rec *record, room *roomRecord, v *result) {
	for _, s := range stretches(room) {
		_, excused := rec.excuse(s.from-faultPace, s.from+time.Second, "relay", "control")
		if s.onAir || excused || rec.inOutage(s.from, s.from+time.Second) {
			continue
		}
		for _, listener := range room.Voices {
			leaks := func(p packet) bool {
				return p.Tone == s.Tone && p.Sent > s.from+time.Second && (p.Got < s.to || p.Sent < s.to-onItsWay)
			}
			seen := slices.ContainsFunc(listener.Seen, func(p picture) bool { return leaks(p.packet) })
			v.require(!seen && !slices.ContainsFunc(listener.Heard, leaks), "speaker %d, off the air from %s, reached speaker %d",
				s.Speaker, clock(s.from), listener.Speaker)
		}
	}
}

// checkSpeakers wants the host's sound at each guest within 400 ms, through every outage that spares the relays.
func checkSpeakers(rec *record, room *roomRecord, v *result) {
	checkDelivery(rec, room, v, packetLength, func(guest *voice) []packet { return guest.Heard })
}

// checkDelivery judges a track that has a packet every so often. One that never came is infinitely late.
func checkDelivery(rec *record, room *roomRecord, v *result, every time.Duration, got func(guest *voice) []packet) {
	due, late := 0, 0
	for _, guest := range room.Voices[min(1, len(room.Voices)):] {
		if guest.poor() {
			continue
		}
		delays := map[moment]time.Duration{}
		for _, p := range got(guest) {
			if p.Tone == hostTone {
				delays[p.Sent/every] = p.Got - p.Sent
			}
		}
		from, to := max(rec.From, guest.From+5*time.Second), min(rec.To, guest.To)
		if end := room.ending(); end != nil {
			to = min(to, end.Call)
		}
		if i := slices.IndexFunc(room.Changes, func(c change) bool { return c.Op == "kick" && c.Speaker == guest.Speaker }); i >= 0 {
			to = min(to, room.Changes[i].Call)
		}
		if rec.inOutage(guest.From, guest.From+5*time.Second) && guest.From > rec.From {
			from += outageGrace // Nobody can connect in an outage.
		}
		for at := from; at < to-1500*time.Millisecond; at += every {
			if rec.relayExcuses(at) {
				continue
			}
			delay, came := delays[at/every]
			if due++; !came || delay > 400*time.Millisecond {
				late++
			}
			v.measure("slowest packet", delay)
		}
	}
	v.Checked += due
	if 100*late > due {
		v.require(false, "%d of %d packets were lost or over 400 ms late", late, due)
	}
}

// relayExcuses reports whether what was captured at a moment may be lost to a relay's fault.
func (r *record) relayExcuses(at moment) bool {
	_, failover := r.excuse(at-3*time.Second, at+500*time.Millisecond, "relay")
	return failover || slices.ContainsFunc(r.Faults, func(f fault) bool {
		return f.Outage && at >= f.From && at <= f.To+outageGrace && slices.ContainsFunc(f.Blows, func(b blow) bool { return b.Role == "relay" })
	})
}
