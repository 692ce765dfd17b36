package speaker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

func TestWhatAStockSpeakerNACKsAndWhen(t *testing.T) {
	nacks := func(end time.Duration, arrivals map[time.Duration]rtc.Seq) string {
		var n nackList
		var sent []string
		for age := time.Duration(0); age < end*ms; age += ms {
			now := epoch.Add(age)
			if seq, ok := arrivals[age/ms]; ok {
				n.arrived(now, seq)
			}
			if n.due(100*ms) <= now {
				sent = append(sent, fmt.Sprintf("%d:%v", age/ms, n.missing(now, 100*ms, nil)))
			}
		}
		return strings.Join(sent, " ")
	}
	for name, c := range map[string]struct{ got, want string }{
		"a gap, at once and then each RTT": {nacks(900, map[time.Duration]rtc.Seq{0: 5, 10: 8, 130: 6, 250: 7}), "10:[6 7] 110:[6 7] 210:[7]"},
		"a packet that is only overtaken":  {nacks(900, map[time.Duration]rtc.Seq{0: 5, 1: 7, 2: 6}), "1:[6]"},
		"neither a head nor a tail":        {nacks(900, map[time.Duration]rtc.Seq{0: 5}), ""},
	} {
		if c.got != c.want {
			t.Errorf("%s: NACKed %q, want %q", name, c.got, c.want)
		}
	}
}

func TestAStockSpeakerChangesRelayAsThePageDoes(t *testing.T) {
	outage := func(until time.Duration) string {
		return choicesOf(true, func(t time.Duration) (string, string) {
			if t > 1000*ms && t <= until*ms {
				return "b", "a"
			}
			return "ab", "a"
		})
	}
	if got := outage(1380); got != "a at 0s" {
		t.Errorf("a silence of 380 ms: %s", got)
	}
	// The browser's next check is at most 2.5 s after its last. The probation counts from there, and ends at a later check.
	if got := outage(1500); !strings.HasPrefix(got, "a at 0s, b at 1.4s, a at ") || got < "a at 0s, b at 1.4s, a at 5" {
		t.Errorf("a silence of 500 ms: %s", got)
	}
}
