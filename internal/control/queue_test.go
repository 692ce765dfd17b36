package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestOnlyRoundsThatAreSharedAndSlowAreSpacedOut(t *testing.T) {
	const ms = time.Millisecond
	for _, round := range []struct {
		what     string
		took     time.Duration
		requests int
		pause    time.Duration
	}{
		{"a lone client", 5 * ms, 1, 20 * ms},
		{"a lone client of a slow ledger", 60 * ms, 1, 0},
		{"a crowd in a cell with CPU to spare", 4 * ms, 100, 21 * ms},
		{"a few clients in a busy cell", 12 * ms, 4, 36 * ms},
		{"a crowd in a busy cell", 30 * ms, 100, 45 * ms},
	} {
		if pause := roundInterval(ledger.BatchInterval, round.took, round.requests) - round.took; pause != round.pause {
			t.Errorf("%s waits %v for the next round, want %v", round.what, pause, round.pause)
		}
	}
}
