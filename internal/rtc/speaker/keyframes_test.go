package speaker

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

func TestThreePromptCopiesOfAFIRAreOneRequest(t *testing.T) {
	const rtt = 80 * time.Millisecond
	fir := func(sender uint32, seq uint16) rtc.Message { return rtc.Message{FIR: true, Sender: sender, Seq: seq} }
	var firs recentFIRs
	for _, step := range []struct {
		what string
		at   time.Duration
		m    rtc.Message
		want bool
	}{
		{"a FIR", 0, fir(1, 5), true},
		{"its second copy", rtt, fir(1, 5), false},
		{"another sender's", rtt, fir(2, 5), true},
		{"a PLI", rtt, rtc.Message{}, true},
		{"the same PLI", rtt, rtc.Message{}, true},
		{"the next number", rtt, fir(1, 6), true},
		{"the third copy of the first", 2 * rtt, fir(1, 5), false},
		{"the fourth", 2 * rtt, fir(1, 5), true},
		{"a second copy after 2 RTT", 3*rtt + 1, fir(1, 6), true},
	} {
		if got := firs.isNew(epoch.Add(step.at), step.m, rtt); got != step.want {
			t.Errorf("%s: a request of its own = %v, want %v", step.what, got, step.want)
		}
	}
}
