package main

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// inRenditions has a check of the feed's tones judge each other form of a real room's feed.
func inRenditions(check func(*record, *roomRecord, *result)) func(*record, *roomRecord, *result) {
	return func(rec *record, room *roomRecord, v *result) {
		for _, form := range room.Renditions {
			other := *room
			other.Segments, v.room = form.Segments, "room "+room.ID+", "+form.Name+": "
			if other.ofVideo = form.ofVideo(); form.ofTiles() {
				other.Segments = byPart(form.Segments)
			}
			check(rec, &other, v)
		}
	}
}

func (form rendition) ofTiles() bool { return strings.HasPrefix(form.Name, "the tiles") }

func (form rendition) ofVideo() bool {
	return strings.HasPrefix(form.Name, "the video") || form.Name == "the thumbnails"
}

// byPart moves whoever is in any frame of a part to its last. Tiles keep their places
// throughout a part, so one is there from the start of the part in which its speaker goes on air.
func byPart(segments []segment) []segment {
	segments = slices.Clone(segments)
	for i, s := range segments {
		segments[i].Tones = [frames]uint32{}
		for f, tones := range s.Tones {
			segments[i].Tones[[]int{secondPart - 1, frames - 1}[f/secondPart]] |= tones
		}
	}
	return segments
}

// checkRenditions wants each form to decode, and to have the host in half of its segments, without which absence would prove nothing.
func checkRenditions(_ *record, room *roomRecord, v *result) {
	for _, form := range room.Renditions {
		v.require(form.Undecoded == "", "%s: %s", form.Name, form.Undecoded)
		if room.Show {
			checkShown(*room, form, v)
			continue
		}
		shown := 0
		for _, s := range form.Segments {
			if slices.ContainsFunc(s.Tones[:], func(tones uint32) bool { return tones>>hostTone != 0 }) {
				shown++
			}
		}
		// The old build's segments have no events and no thumbnails.
		v.require(2*shown >= len(form.Segments) || room.OldBuild && shown > 0, "the host is in %d of %d segments of %s",
			shown, len(form.Segments), form.Name)
	}
}

// checkShown is for a show, whose host may be off the air. It wants each speaker in half of the segments throughout which they were on it.
func checkShown(room roomRecord, form rendition, v *result) {
	room.ofVideo = form.ofVideo() || form.ofTiles()
	due, shown := map[int]int{}, map[int]int{}
	for _, on := range stretches(&room) {
		for _, s := range form.Segments {
			if !on.onAir || s.Captured < on.from || s.Captured+time.Second > on.to {
				continue
			}
			has := func(tones uint32) bool { return tones>>on.Tone&1 != 0 || on.Tone == hostTone && tones>>hostTone != 0 }
			if due[on.Speaker]++; slices.ContainsFunc(s.Tones[:], has) {
				shown[on.Speaker]++
			}
		}
	}
	for who, n := range due {
		if who == host || n >= 10 { // One fault could cover a shorter stay.
			v.require(2*shown[who] >= n, "speaker %d is in %d of their %d segments of %s", who, shown[who], n, form.Name)
		}
	}
}

// checkMessages wants just the acknowledged messages in each rendition, in their order, and none before the frame of its call.
func checkMessages(_ *record, room *roomRecord, v *result) {
	var sent []int // their places among the changes
	for i, c := range room.Changes {
		if c.Op == "message" && c.done() {
			sent = append(sent, i)
		}
	}
	version := func(i int) int { return room.Changes[i].Answers[0].Event.Version }
	slices.SortFunc(sent, func(a, b int) int { return cmp.Compare(version(a), version(b)) })
	for name, got := range room.Messages {
		v.require(len(got) == len(sent), "%s has %d messages, and %d were acknowledged", name, len(got), len(sent))
		for k, e := range got[:min(len(got), len(sent))] {
			if e.Version != version(sent[k]) || e.Data != messageData(sent[k]) {
				v.require(false, "%s has version %d, %q, in the place of version %d", name, e.Version, e.Data, version(sent[k]))
				break
			}
			n := min(int(e.Time), len(room.Segments)-1)
			at, call := room.Segments[n].Captured+moment((e.Time-float64(n))*float64(time.Second)), room.Changes[sent[k]].Call
			v.require(at+frameLength > call && (k == 0 || e.Time >= got[k-1].Time),
				"%s has version %d at %s, and it was sent at %s", name, e.Version, clock(at), clock(call))
		}
	}
}

// layouts returns the changes of layout. They are asked one at a time, so the n-th makes layout number n.
func (room *roomRecord) layouts() []change {
	return slices.DeleteFunc(slices.Clone(room.Changes), func(c change) bool { return c.Op != "layout" })
}

// checkLayouts wants no part to have a layout that is older than the last one acknowledged before it opened.
func checkLayouts(_ *record, room *roomRecord, v *result) {
	changes := room.layouts()
	for _, form := range room.Renditions {
		if !form.ofTiles() {
			continue
		}
		for _, s := range form.Segments {
			for f, got := range s.Layouts {
				opened := s.Captured + moment(f/secondPart)*partMost
				due := slices.IndexFunc(append(changes, change{}), func(c change) bool { return !c.done() || c.Return > opened })
				if due > 0 && got >= 0 {
					v.require(due <= got && got <= len(changes), "%s have layout %d at %s, when %d was acknowledged", form.Name, got, clock(opened), due)
				}
			}
		}
	}
}
