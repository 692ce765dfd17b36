package mixer

import (
	"testing"
	"time"
)

func TestOnlyPartsThatTakeLongerThanTheyLastPutARoomBehind(t *testing.T) {
	const ms = time.Millisecond
	for name, tt := range map[string]struct {
		took []time.Duration
		want time.Duration
	}{
		"a takeover on a busy mixer": {[]time.Duration{1900 * ms, 450 * ms, 450 * ms}, 0},
		"a little too slow":          {[]time.Duration{100 * ms, 600 * ms, 600 * ms, 600 * ms}, 300 * ms},
		"a stall that is made up":    {[]time.Duration{100 * ms, 1200 * ms, 100 * ms, 100 * ms}, 0},
		"starved from the start":     {[]time.Duration{3000 * ms}, 2500 * ms},
	} {
		var p Pace
		now := opening
		for _, took := range tt.took {
			p.Begin(now)
			now = now.Add(took)
			p.Finish(now)
		}
		if got := p.Behind(now); got != tt.want {
			t.Errorf("%s: the room is %v behind, want %v", name, got, tt.want)
		}
	}
}

func TestAMixerIsAsLateAsMostOfItsRooms(t *testing.T) {
	for want, rooms := range map[time.Duration][]time.Duration{0: {0, 9}, 1: {1}, 2: {9, 0, 2}, 3: {9, 3, 8, 0}} {
		var m Majority
		for _, behind := range rooms {
			m.Add(behind)
		}
		if got := m.Lateness(); got != want {
			t.Errorf("rooms that are %v behind make a lateness of %v, want %v", rooms, got, want)
		}
	}
}
