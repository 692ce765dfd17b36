package check

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

func TestAPictureThatOutlivesAMuteDoesNotShowARacingUnmute(t *testing.T) {
	const ms, muted = time.Millisecond, 10 * time.Second
	h := history{told: map[uint64]record.Signal{2: {At: muted + 900*ms}}}
	for _, test := range []struct {
		name                  string
		version               uint64
		asked, answered, want record.Time
	}{
		{"an unmute on its own", 1, muted + 1000*ms, muted + 3000*ms, muted + 1000*ms},
		{"one that raced, and was answered first", 1, muted - 30*ms, muted - 5*ms, muted},
		{"one that raced, and came a second later", 1, muted - 5000*ms, muted + 1200*ms, muted + 1200*ms},
		{"of which a speaker heard sooner", 2, muted - 5000*ms, muted + 1200*ms, muted + 900*ms},
	} {
		unmute := record.Change{Event: room.Event{Version: test.version}}
		unmute.Asked, unmute.Answered = test.asked, test.answered
		if got := h.showsFrom(unmute, muted); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}
