package main

import "testing"

func TestAHoleInTheRecordingIsOnlyLatenessIfTheTrackHasItsSpeech(t *testing.T) {
	for tracked, want := range map[moment]int{0: 0, second: 0, 2 * second: 1} {
		rec, v := faultless(), result{}
		room := rec.Rooms[0]
		room.Segments[15].Tones, room.Segments[16].Tones = [frames]uint32{}, [frames]uint32{}
		track := savedTrack{Speaker: host}
		for at := 15 * second; at < 15*second+tracked; at += packetLength {
			track.Sound = append(track.Sound, packet{hostTone, at, at})
		}
		room.Tracks = append(room.Tracks, track)
		if checkKept(rec, room, &v); len(v.Broken) != 1 || v.OnlyLate != want {
			t.Errorf("with %v of a hole of 2 s in the track, %d of %q are only late, want %d of one", tracked, v.OnlyLate, v.Broken, want)
		}
	}
}
