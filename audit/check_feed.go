package main

import (
	"slices"
	"time"
)

// checkSaved wants every part that a viewer got to be the same after the restart, in its bytes and in its time.
func checkSaved(_ *record, room *roomRecord, v *verdict) {
	for _, p := range slices.Concat(room.Watched[:]...) {
		if p.Index >= len(room.ReadBack) {
			v.require(false, "part %s, seen at %s, is lost", partName(p.Index), clock(p.Got))
			continue
		}
		v.require(p.Sum == room.ReadBack[p.Index].Sum, "part %s, seen at %s, has changed", partName(p.Index), clock(p.Got))
		if s := room.Segments[p.Index/2]; p.Index%2 == 0 {
			v.require((p.Captured-s.Captured).Abs() < frameLength, "segment %d was dated %s, and now %s", s.Number, clock(p.Captured), clock(s.Captured))
		}
	}
	for _, s := range room.Segments {
		v.require(s.Joined, "segment %d is not its parts joined", s.Number)
	}
}

func checkNumbers(_ *record, room *roomRecord, v *verdict) {
	for i, s := range room.Segments {
		n := uint64(i)
		v.require(s.Number == i && s.Keyframe && s.Video == [2]uint64{n * 90000, (n + 1) * 90000} &&
			s.Audio == [2]uint64{n * sampleRate, (n + 1) * sampleRate},
			"in place %d is segment %d, with video %v, audio %v and keyframe %v", i, s.Number, s.Video, s.Audio, s.Keyframe)
		if i > 0 {
			v.require(s.Captured > room.Segments[i-1].Captured+time.Second-frameLength, "segment %d goes back in time", i)
		}
	}
}

// checkContent wants the recording to decode, and the host's speaking clock to agree with PROGRAM-DATE-TIME to 300 ms.
func checkContent(_ *record, room *roomRecord, v *verdict) {
	const astray = 300 * time.Millisecond
	v.require(room.Undecoded == "", "ffmpeg: %s", room.Undecoded)
	eachFrame(room, func(_, at moment, tones uint32) {
		if tones >>= hostTone; tones != 0 {
			var plausible uint32
			for _, t := range []moment{at - astray - packetLength, at, at + frameLength + astray} {
				plausible |= 1 << (clockTone(t) - hostTone)
			}
			v.require(tones&^plausible == 0, "the frame dated %s has the clock's tones %016b, not %016b", clock(at), tones, plausible)
		}
	})
}

// A showing is a part as the player of docs/scenarios.md shows it.
type showing struct {
	part
	at      moment
	stalled time.Duration
	skipped bool
}

// play models a player on one viewer's downloads. It starts PART-HOLD-BACK behind, catches up at 1.2 times speed,
// and rejoins after each outage.
func play(rec *record, parts []part) (shown []showing) {
	var due moment
	playing := false
	for i, p := range parts {
		if rec.inOutage(p.Got, p.Got) && (!playing || rec.inOutage(due, due)) {
			playing = false
			continue
		}
		if !playing {
			due = p.Got + holdBack - p.Length
		}
		s := showing{p, max(due, p.Got), max(0, p.Got-due), playing && p.Index != parts[i-1].Index+1}
		var buffered time.Duration
		for _, q := range parts[i:] {
			if q.Got > s.at {
				break
			}
			buffered += q.Length
		}
		if due, playing = s.at+p.Length, true; buffered > holdBack+partMost {
			due -= p.Length / 6
		}
		if !rec.inOutage(s.at, s.at) {
			shown = append(shown, s)
		}
	}
	return shown
}

var mayHold = []string{"relay", "mixer", "edge", "control"}

// checkLive wants viewers within 4 s of capture, and 7 s for 20 s after a stall.
func checkLive(rec *record, room *roomRecord, v *verdict) {
	for _, parts := range room.Watched {
		var lenient moment
		for _, s := range play(rec, parts) {
			if s.stalled > 0 {
				lenient = s.at + 20*time.Second
			}
			behind := s.at - s.Captured
			v.require(behind <= 4*time.Second || s.at < lenient && behind <= 7*time.Second, "a viewer is %v behind at %s", behind, clock(s.at))
			v.measure("furthest behind", behind)
		}
	}
	for _, n := range room.Newcomers {
		if behind := n.Got - n.StartsAt; !rec.inOutage(n.Got, n.Got) {
			_, excused := rec.excuse(n.Got-8*time.Second, n.Got, mayHold...)
			v.require(behind <= 4*time.Second || excused && behind <= 7*time.Second, "a new viewer starts %v behind at %s", behind, clock(n.Got))
			v.measure("furthest behind", behind)
		}
	}
}

// checkHold allows a viewer 3 s of stalls within 8 s of a failover, and no other, to the end of the run.
func checkHold(rec *record, room *roomRecord, v *verdict) {
	for _, parts := range room.Watched {
		v.require(len(parts) > 0 && parts[len(parts)-1].Got > rec.To-time.Second, "a viewer's feed stopped for good")
		held := map[moment]time.Duration{}
		for _, s := range play(rec, parts) {
			f, excused := rec.excuse(s.at-8*time.Second, s.at, mayHold...)
			held[f.From] += s.stalled
			v.require(!s.skipped && (s.stalled == 0 || excused && held[f.From] <= 3*time.Second),
				"a viewer stalled for %v before part %s at %s (skipping: %v)", s.stalled, partName(s.Index), clock(s.at), s.skipped)
			v.measure("longest stall", s.stalled)
		}
	}
}
