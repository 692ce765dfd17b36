package room

import (
	"errors"
	"testing"
)

func TestOnlyASpeakerChangesTheirOwnDevices(t *testing.T) {
	const ann Speaker = 2
	seats, _, _ := Seats{}.Apply(Change{Op: Invite, By: Host})
	for i, step := range []struct {
		by       Speaker
		op       Op
		err      error
		want     Devices
		featured Speaker
	}{
		{by: ann, op: MicOff, err: ErrNotSeated},
		{by: ann, op: Join},
		{by: ann, op: MicOff, want: Devices{MicOff: true}},
		{by: Host, op: MicOn, err: ErrNotOwn, want: Devices{MicOff: true}},
		{by: ann, op: VideoOff, want: Devices{MicOff: true, Video: NoVideo}},
		{by: ann, op: MicOn, want: Devices{Video: NoVideo}},
		{by: ann, op: ScreenOn, want: Devices{Video: Screen}, featured: ann},
		{by: Host, op: Mute, want: Devices{Video: Screen}},
		{by: ann, op: ScreenOn, want: Devices{Video: Screen}}, // does not lift the mute
		{by: Host, op: Unmute, want: Devices{Video: Screen}, featured: ann},
		{by: ann, op: CameraOn},
		{by: ann, op: VideoOff, want: Devices{Video: NoVideo}},
		{by: ann, op: Leave},
		{by: ann, op: Join},
	} {
		next, event, err := seats.Apply(Change{Op: step.op, Speaker: ann, By: step.by})
		if !errors.Is(err, step.err) || next.Seat[1].Devices != step.want || next.Featured() != step.featured {
			t.Fatalf("step %d, %+v: got %+v, featuring %d, and %v", i, step, next.Seat[1], next.Featured(), err)
		}
		if remembered, _ := next.EventsAfter(seats.Version); err == nil && remembered[0] != event {
			t.Errorf("step %d: %+v is remembered as %+v", i, event, remembered[0])
		}
		if next.Silences(&seats) != (step.op == Mute || step.op == Leave) {
			t.Errorf("step %d: only a mute or a leave may end the on-air interval", i)
		}
		seats = next
	}
}

func TestASharedScreenLeadsWhileTheSpotlitSpeakerIsOffAir(t *testing.T) {
	const ann Speaker = 2
	var seats Seats
	for i, step := range []struct {
		Change
		featured Speaker
	}{
		{Change{Op: Invite, By: Host}, Nobody},
		{Change{Op: Join, Speaker: ann, By: ann}, Nobody},
		{Change{Op: Join, Speaker: Host, By: Host}, Nobody},
		{Change{Op: ScreenOn, Speaker: Host, By: Host}, Host},
		{Change{Op: Spotlight, Speaker: ann, By: Host}, ann},
		{Change{Op: Mute, Speaker: ann, By: Host}, Host},
		{Change{Op: Unmute, Speaker: ann, By: Host}, ann},
	} {
		if seats, _, _ = seats.Apply(step.Change); seats.Featured() != step.featured {
			t.Errorf("step %d features %d, want %d", i, seats.Featured(), step.featured)
		}
	}
}
