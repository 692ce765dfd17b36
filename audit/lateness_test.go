package main

import "testing"

func TestAHoleInTheRecordingIsOnlyLatenessIfTheTrackHasItsSpeech(t *testing.T) {
	for _, test := range []struct {
		tracked, every moment
		want           int
	}{{0, packetLength, 0}, {second, packetLength, 0}, {2 * second, packetLength, 1}, {2 * second, 15 * packetLength, 0}} {
		rec, v := faultless(), result{}
		room := rec.Rooms[0]
		room.Segments[15].Tones, room.Segments[16].Tones = [frames]uint32{}, [frames]uint32{}
		track := savedTrack{Speaker: host}
		for at := 15 * second; at < 15*second+test.tracked; at += test.every {
			track.Sound = append(track.Sound, packet{hostTone, at, at})
		}
		room.Tracks = append(room.Tracks, track)
		if checkKept(rec, room, &v); len(v.Broken) != 1 || v.OnlyLate != test.want {
			t.Errorf("with a hole of 2 s and %+v, %d of %q are only late", test, v.OnlyLate, v.Broken)
		}
	}
}
