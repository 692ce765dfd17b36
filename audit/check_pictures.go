package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// shown returns the pictures of one speaker that a listener could decode, each with the moment from which they could.
func (v *voice) shown(tone int) (shown []packet) {
	first := map[moment]picture{}
	for _, p := range slices.Backward(v.Seen) {
		if p.Tone == tone {
			first[p.Sent] = p
		}
	}
	for _, sent := range slices.Sorted(maps.Keys(first)) {
		p := first[sent]
		if last := len(shown) - 1; p.Key {
			shown = append(shown, p.packet)
		} else if last >= 0 && shown[last].Sent == sent-pictureLength {
			shown = append(shown, packet{tone, sent, max(p.Got, shown[last].Got)})
		}
	}
	return shown
}

// inVideo has a check of the feed's tones judge the speakers' colors, which only a real room's feed shows.
func inVideo(check func(*record, *roomRecord, *result)) func(*record, *roomRecord, *result) {
	return func(rec *record, room *roomRecord, v *result) {
		seen := *room
		seen.Segments, seen.ofVideo = slices.Clone(room.Segments), true
		for i, s := range room.Segments {
			seen.Segments[i].Tones = s.Colors
		}
		if room.Real {
			check(rec, &seen, v)
		}
	}
}

// checkPictures wants of the host's pictures what checkSpeakers wants of the sound.
func checkPictures(rec *record, room *roomRecord, v *result) {
	checkDelivery(rec, room, v, pictureLength, func(guest *voice) []packet { return guest.shown(hostTone) })
}

// checkUnmuted wants a guest's picture at the host within 2 s of a join or an unmute at p99, and always within 5 s.
// The room's own failover excuses both. An offer through a control node with a fault excuses a join only the 2 s.
func checkUnmuted(rec *record, v *result) {
	var waits []time.Duration
	for _, room := range rec.Rooms {
		for _, s := range stretches(room) {
			if !s.onAir || s.Tone == hostTone || s.poor() || rec.inOutage(s.from, s.from+2*time.Second) {
				continue
			}
			// One who is silenced again before they show has waited at least until then.
			wait, shown := s.to-s.from, room.Voices[0].shown(s.Tone)
			i, _ := slices.BinarySearchFunc(shown, s.from, func(p packet, at moment) int { return cmp.Compare(p.Sent, at) })
			if i < len(shown) && shown[i].Got < s.to {
				wait = shown[i].Got - s.from
			} else if wait <= 2*time.Second {
				continue
			}
			due := s.from + min(wait, 2*time.Second)
			if rec.inFailover(room, s.from, due) {
				continue
			}
			v.require(wait <= 5*time.Second, "room %s: speaker %d, on the air from %s, was not seen for %v", room.ID, s.Speaker, clock(s.from), wait)
			v.measure("longest wait", wait)
			if wait <= 2*time.Second || !s.joins || !rec.heldUp(s.voice, due) {
				waits = append(waits, wait)
			}
		}
	}
	if p99(waits) > 2*time.Second {
		v.require(false, "joins and unmutes took %v to show at p99", p99(waits))
	}
}

// checkCalm allows a speaker three requests for a keyframe in any 3 s, from all relays together.
func checkCalm(rec *record, room *roomRecord, v *result) {
	for _, speaker := range room.Voices {
		for i := 3; i < len(speaker.Asked); i++ {
			if from, to := speaker.Asked[i-3], speaker.Asked[i]; !rec.inOutage(from, to) {
				v.require(to-from >= 3*time.Second, "speaker %d was asked for four keyframes in the %v from %s", speaker.Speaker, to-from, clock(from))
			}
		}
	}
}
