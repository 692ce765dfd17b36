package retry

import (
	"testing"
	"testing/synctest"
	"time"
)

func drain(b *Budget) (tries int) {
	for b.Spend() {
		tries++
	}
	return tries
}

func TestExtraTriesAreAShareOfRecentSuccesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(4)
		for _, step := range []struct {
			name      string
			successes int
			wait      time.Duration
			want      int
		}{
			{"the reserve", 0, 0, 4},
			{"a fifth of the successes", 501, 0, 100},
			{"a trickle with no success", 0, 3 * time.Second, 1},
			{"old successes are forgotten", 10_000, 2 * time.Minute, 4},
		} {
			for range step.successes {
				b.Earn()
			}
			time.Sleep(step.wait)
			if got := drain(b); got != step.want {
				t.Errorf("%s: %d extra tries, want %d", step.name, got, step.want)
			}
		}
		if spent, denied := b.Spent(), b.Denied(); spent != 109 || denied != 4 {
			t.Errorf("counted %d allowed and %d denied", spent, denied)
		}
	})
}

func TestBackoffStaysBounded(t *testing.T) {
	for failures := range 100 {
		if wait := Backoff(failures); wait < 0 || wait >= maxBackoff {
			t.Errorf("after %d failures the wait is %v", failures, wait)
		}
	}
}
