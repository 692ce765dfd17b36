package main

import (
	"maps"
	"slices"
	"time"
)

const (
	// lastWords is how much before an exit may be in neither the feed nor a track.
	lastWords = 1500 * time.Millisecond
	// onItsWay is how old a packet may be at an unmute, and still reach the relay after it.
	onItsWay = 200 * time.Millisecond

	never moment = 1 << 62
)

// inTracks returns the capture times of a speaker's sound and pictures in some tracks.
func inTracks(tracks []savedTrack, speaker int) (sound, pictures map[moment]bool) {
	sound, pictures = map[moment]bool{}, map[moment]bool{}
	for _, t := range tracks {
		if t.Speaker != speaker {
			continue
		}
		for _, p := range t.Sound {
			sound[p.Sent] = true
		}
		for _, p := range t.Pictures {
			pictures[p.Sent] = true
		}
	}
	return sound, pictures
}

// videoOff returns the times for which a speaker's video was off beyond doubt, and those for which it may have been.
func (room *roomRecord) videoOff(speaker int) (surely, maybe []span) {
	for _, c := range room.Changes {
		last := len(surely) - 1
		turnsOn := c.Op == "camera_on" || c.Op == "screen_on" || c.Op == "join" || c.Op == "unmute_video"
		switch off := last >= 0 && surely[last].To == never; {
		case !c.done() || c.Speaker != speaker:
		case (c.Op == "video_off" || c.Op == "mute_video") && !off:
			surely, maybe = append(surely, span{c.Return, never}), append(maybe, span{c.Call - lastWords, never})
		case turnsOn && off:
			surely[last].To, maybe[last].To = c.Call-onItsWay, c.Return
		}
	}
	return surely, maybe
}

func inAny(spans []span, at moment) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.From <= at && at < s.To })
}

// received returns, in order, the capture times of what any other speaker got of a stretch on air, however late.
func received(room *roomRecord, s stretch) (sound, pictures []moment) {
	to := s.to
	if end := room.ending(); end != nil {
		to = min(to, end.Call)
	}
	if room.Vouched {
		to = min(to, room.Orphaned)
	}
	if !s.onAir || room.Orphaned != 0 && !room.Vouched {
		return nil, nil
	}
	heard, seen := map[moment]bool{}, map[moment]bool{}
	add := func(set map[moment]bool, p packet) {
		if p.Tone == s.Tone && p.Sent >= s.from && p.Sent < to-lastWords {
			set[p.Sent] = true
		}
	}
	for _, listener := range room.Voices {
		for _, p := range listener.Heard {
			add(heard, p)
		}
		for _, p := range listener.Seen {
			add(seen, p.packet)
		}
	}
	return slices.Sorted(maps.Keys(heard)), slices.Sorted(maps.Keys(seen))
}

// sending returns when a speaker sent what they captured at a moment. No relay can have had it earlier.
func (v *voice) sending(at moment) moment {
	if i := slices.IndexFunc(v.Late, func(s span) bool { return s.From.Milliseconds() == at.Milliseconds() }); i >= 0 {
		return v.Late[i].To
	}
	return at
}

// diedWithRelay reports whether a relay may have taken the only copy of what was captured at a moment: it was killed before it could write
// that, which takes 20 ms on an idle machine and an old build 2 s, or lost power in the 200 ms more that a sync may wait,
// or it lost its folder before that could be handed in. A pause, a cut, a drain or SIGTERM excuses nothing.
func (r *record) diedWithRelay(who *voice, at moment) bool {
	exposed := map[string]time.Duration{
		"kill": 150 * time.Millisecond, "power": 350 * time.Millisecond, "wipe": 15 * time.Second, "rewind": 15 * time.Second,
	}
	if at < r.Upgraded {
		exposed["kill"] = 2 * time.Second
	}
	return slices.ContainsFunc(r.Faults, func(f fault) bool {
		return slices.ContainsFunc(f.Blows, func(b blow) bool {
			d, fatal := exposed[b.Do]
			return fatal && b.Role == "relay" && at <= f.From+100*time.Millisecond && f.From-d <= who.sending(at)
		})
	})
}

// checkPreserved wants whatever another speaker heard in the feed or in its speaker's track, on any link and through a relay's faults.
// The feed dates sound only to 300 ms, so it cannot show a shorter hole. Whole tracks must have every packet and picture.
// A room that could not be read back shows nothing either way, and fails [checkTracksLast].
func checkPreserved(rec *record, room *roomRecord, v *result) {
	if room.Unread != "" {
		return
	}
	for _, s := range stretches(room) {
		heard, seen := received(room, s)
		if heard == nil {
			continue
		}
		sound, pictures := inTracks(room.Tracks, s.Speaker)
		mixed := room.framesWith(s.Tone)
		var hole, longest time.Duration
		var until moment
		for _, at := range heard {
			if hole += packetLength; sound[at] || mixed[at/frameLength] || at < rec.Upgraded || rec.diedWithRelay(s.voice, at) {
				hole = 0
			} else if hole > longest {
				longest, until = hole, at
			}
		}
		v.require(longest < astray+s.skew(), "%v of speaker %d, up to %s, was heard and is in neither the feed nor a track (%s)",
			longest, s.Speaker, clock(until), room.Note)
		v.measure("longest hole", longest)
		if !room.WholeTracks {
			continue
		}
		whole := func(kind string, got []moment, saved map[moment]bool) {
			lost := slices.DeleteFunc(got, func(at moment) bool { return saved[at] || rec.diedWithRelay(s.voice, at) })
			v.require(len(lost) == 0, "the whole track of speaker %d lacks %d %s that another got, from %v to %v (%s)",
				s.Speaker, len(lost), kind, lost[:min(1, len(lost))], lost[max(0, len(lost)-1):], room.Note)
		}
		whole("packets", heard, sound)
		_, hidden := room.videoOff(s.Speaker)
		whole("pictures", slices.DeleteFunc(seen, func(at moment) bool { return inAny(hidden, at) }), pictures)
	}
}

// checkSomewhere is checkPreserved with the quarantine counted as a track. It tells speech that is lost from speech that is withheld.
func checkSomewhere(rec *record, room *roomRecord, v *result) {
	all := *room
	all.Tracks = slices.Concat(room.Tracks, room.Quarantine)
	checkPreserved(rec, &all, v)
}

// checkTrackAbsent wants in a speaker's track nothing of another's, and nothing from under a mute or after a kick, a leave or the end,
// and no video that was off. It is excused by nothing.
func checkTrackAbsent(_ *record, room *roomRecord, v *result) {
	end := room.ending()
	for _, s := range stretches(room) {
		for _, t := range room.Tracks {
			if t.Speaker != s.Speaker {
				continue
			}
			leaked := slices.DeleteFunc(slices.Concat(t.Sound, t.Pictures), func(p packet) bool {
				afterEnd := end != nil && p.Sent >= end.Return
				offAir := !s.onAir && p.Sent >= s.from && p.Sent < s.to-onItsWay || afterEnd
				return p.Tone == s.Tone && !offAir
			})
			hidden, _ := room.videoOff(s.Speaker)
			leaked = append(leaked, slices.DeleteFunc(slices.Clone(t.Pictures), func(p packet) bool { return !inAny(hidden, p.Sent) })...)
			v.require(len(leaked) == 0, "the track of speaker %d has %d frames that are another's or from off air, first %+v (%s)",
				s.Speaker, len(leaked), leaked[:min(1, len(leaked))], room.Note)
		}
	}
}

// checkInStep wants a track's sound within 300 ms of where the feed has that moment. Where the feed skips it, any time will do.
func checkInStep(_ *record, room *roomRecord, v *result) {
	for _, t := range room.Tracks {
		limit := astray
		if i := slices.IndexFunc(room.Voices, func(who *voice) bool { return who.Speaker == t.Speaker }); i >= 0 {
			limit += room.Voices[i].skew()
		}
		var worst packet
		var off time.Duration
		var late []lateness
		for _, p := range t.Sound {
			n := slices.IndexFunc(room.Segments, func(s segment) bool { return s.Captured <= p.Sent && p.Sent < s.Captured+time.Second })
			if n < 0 {
				continue
			}
			d := (p.Got - moment(n)*time.Second - (p.Sent - room.Segments[n].Captured)).Abs()
			if d > off {
				worst, off = p, d
			}
			if d > limit {
				late = append(late, lateness{p.Sent, d - limit})
			}
		}
		v.require(off <= limit, "what speaker %d said at %s is %v out of step with the feed", t.Speaker, clock(worst.Sent), off)
		v.measure("furthest", off)
		v.blameTime(late)
	}
}

// checkTracksLast wants each packet in a track once, and all that was in one before the last restart still there after it.
func checkTracksLast(_ *record, room *roomRecord, v *result) {
	for _, t := range room.Tracks {
		sound, pictures := inTracks([]savedTrack{t}, t.Speaker)
		twice := len(t.Sound) - len(sound) + len(t.Pictures) - len(pictures)
		v.require(twice == 0, "the track of speaker %d repeats %d frames", t.Speaker, twice)
	}
	if room.Unread != "" {
		v.require(false, "its tracks could not be read after the restart: %s", room.Unread)
		return
	}
	for _, t := range room.EarlyTracks {
		sound, pictures := inTracks(room.Tracks, t.Speaker)
		lost := slices.Concat(slices.DeleteFunc(slices.Clone(t.Sound), func(p packet) bool { return sound[p.Sent] }),
			slices.DeleteFunc(slices.Clone(t.Pictures), func(p packet) bool { return pictures[p.Sent] }))
		v.require(len(lost) == 0, "the track of speaker %d has lost %d frames, first %+v", t.Speaker, len(lost), lost[:min(1, len(lost))])
	}
}

// checkTrackAccess wants tracks given to just the host and the operator, and to nobody after a deletion.
func checkTrackAccess(rec *record, v *result) {
	for _, ask := range rec.TrackAsks {
		want := []int{401, 403}
		if trusted := ask.Bearer == "the host" || ask.Bearer == "the operator"; trusted && ask.Deleted {
			want = []int{404, 410}
		} else if trusted {
			want = []int{200}
		}
		v.require(slices.Contains(want, ask.Status), "%+v, want one of %v", ask, want)
	}
}
