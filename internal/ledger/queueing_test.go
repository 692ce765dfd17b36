package ledger

import (
	"testing"
	"time"
)

func TestOnlyABusyMemberGetsMoreTimeAndFewerProbes(t *testing.T) {
	const ms = time.Millisecond
	var q queueing
	for _, step := range []struct {
		name           string
		rtt            time.Duration
		times          int
		timeout, pause time.Duration
	}{
		{"far away", 80 * ms, 5, probeTimeout, fastProbeInterval},
		{"busy", 180 * ms, 1, 600 * ms, 400 * ms},
		{"idle again", 80 * ms, 30, probeTimeout, fastProbeInterval},
	} {
		for range step.times {
			q.answered(step.rtt)
		}
		if timeout, pause := q.timeout().Round(ms), q.stretch(fastProbeInterval); timeout != step.timeout || pause != step.pause {
			t.Errorf("%s: the timeout is %v and the pause %v, want %v and %v", step.name, timeout, pause, step.timeout, step.pause)
		}
	}
}
