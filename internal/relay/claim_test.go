package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestOnlyAnEncoderThatFallsSilentAtATakeoverIsClosed(t *testing.T) {
	takeover := clock.Time(time.Hour)
	for sentOn, want := range map[time.Duration]bool{-time.Second: true, time.Second: true, time.Minute: false} {
		c := &conn{room: &roomState{}, listener: &listener{}, heard: takeover.Add(sentOn)}
		c.room.seats[0].takenOver = takeover
		if got := c.superseded(c.heard.Add(4 * time.Second)); got != want {
			t.Errorf("silent from %v after the takeover, it is closed: %v", sentOn, got)
		}
	}
}
