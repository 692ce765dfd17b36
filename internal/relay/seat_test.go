package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

func TestWhatWasCapturedWhileMutedStaysOffAir(t *testing.T) {
	const unmuted = clock.Time(time.Hour)
	s := seat{Seat: room.Seat{Speaker: room.Host, Since: 3}, onAirSince: unmuted}
	if s.onAir(unmuted.Add(-100 * time.Millisecond)) {
		t.Error("what was still on its way at the unmute is on air")
	}
	if !s.onAir(unmuted.Add(100 * time.Millisecond)) {
		t.Error("what was captured after the unmute is not on air")
	}
}
