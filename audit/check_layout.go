package main

import (
	"slices"
	"time"
)

// checkTiles wants no tile of a speaker whose video is off or has stopped for 3 s, and the large tile where the seats say.
// It relies on a stage's changes being asked one at a time.
func checkTiles(_ *record, room *roomRecord, v *result) {
	// A part is composed by the seats of a moment after its capture, which is this much later if its mixer died.
	const composed = 3500 * time.Millisecond
	const held, astray = 3 * time.Second, 300 * time.Millisecond
	if !room.Real || room.Show {
		return
	}
	var state seating
	changes := slices.DeleteFunc(slices.Clone(room.Changes), func(c change) bool { return !c.done() || c.ofFeed() })
	for i, c := range changes {
		state, _, _ = state.apply(c)
		until := moment(1 << 62)
		if i+1 < len(changes) {
			until = changes[i+1].Call - composed
		}
		var off, large uint32
		for _, speaker := range room.Voices {
			seat := slices.IndexFunc(state.seats[:], func(seat seatState) bool { return seat.Speaker == speaker.Speaker })
			switch {
			case seat < 0:
			case state.seats[seat].Video == "off":
				off |= 1 << speaker.Tone
			case state.spotlight == speaker.Speaker, state.spotlight == 0 && state.seats[seat].Video == "screen":
				large = 1 << speaker.Tone
			}
		}
		for _, s := range room.Segments {
			for f, colors := range s.Colors[:s.frames()] {
				opened, at := s.Captured+moment(f/secondPart)*partMost, s.Captured+moment(f)*frameLength
				if opened < c.Return || at > until {
					continue
				}
				v.require(colors&off == 0, "the frame dated %s has colors %b, with video off for %b", clock(at), colors, off)
				v.require(s.Large[f] == large&colors || colors == large, "after a %s, the frame dated %s has the large tile %b, not %b",
					c.Op, clock(at), s.Large[f], large)
				for _, speaker := range room.Voices {
					if slices.ContainsFunc(speaker.Dark, func(d span) bool { return at > d.From+held+astray && at < d.To-astray }) {
						v.require(colors>>speaker.Tone&1 == 0, "speaker %d's camera has stopped, and is still shown at %s", speaker.Speaker, clock(at))
					}
				}
			}
		}
	}
}

// checkSlots wants each packet in the slot of its speaker's seat and under their number, and a slot's numbering to run on
// from one speaker to the next. It relies on each speaker of a stage joining once.
func checkSlots(_ *record, room *roomRecord, v *result) {
	seatOf, speakerOf := map[int]int{}, map[int]int{}
	for _, e := range room.acknowledged() {
		if e.Op == "join" {
			seatOf[e.Speaker] = e.Seat
		}
	}
	for _, speaker := range room.Voices {
		speakerOf[speaker.Tone] = speaker.Speaker
	}
	for _, listener := range room.Voices {
		for _, s := range listener.Slots {
			seat, rate := s.Number, time.Duration(sampleRate)
			if seat >= seatOf[listener.Speaker] {
				seat++
			}
			if s.Video {
				rate = 90000
			}
			for i, next := range s.Stints {
				speaker := speakerOf[next.Tone]
				v.require(next.CSRC == speaker && seatOf[speaker] == seat,
					"speaker %d's slot for seat %d has speaker %d of seat %d, named as %d, at %s",
					listener.Speaker, seat, speaker, seatOf[speaker], next.CSRC, clock(next.First.Sent))
				if i == 0 || listener.poor() { // A connection's first packets may come before pion is ready for them.
					continue
				}
				last := s.Stints[i-1].Last
				ticks, passed := time.Duration(int32(next.First.Timestamp-last.Timestamp))*time.Second/rate, next.First.Sent-last.Sent
				v.require(next.First.Sequence == last.Sequence+1 && ticks > 0 && ticks < passed+time.Second && next.Key == s.Video,
					"speaker %d's slot for seat %d (video: %v) goes from %+v to %+v (keyframe: %v)",
					listener.Speaker, seat, s.Video, last, next.First, next.Key)
			}
		}
	}
}
