package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

func TestWhatWasCapturedWhileMutedStaysOffAir(t *testing.T) {
	const unmuted = clock.Time(time.Hour)
	s := seat{Seat: room.Seat{Speaker: room.Host, Since: 3}, spellAt: unmuted}
	for _, step := range []struct {
		name         string
		now, capture time.Duration // since the unmute
		want         bool
	}{
		{"still on its way at the unmute", 200 * time.Millisecond, -100 * time.Millisecond, false},
		{"captured after it", 200 * time.Millisecond, 100 * time.Millisecond, true},
		{"the clock steps back", -30 * time.Second, -30 * time.Second, false},
		{"and the spell goes on", -29 * time.Second, -29100 * time.Millisecond, true},
	} {
		if got := s.onAir(unmuted.Add(step.now), unmuted.Add(step.capture)); got != step.want {
			t.Errorf("%s: on air is %v", step.name, got)
		}
	}
}
