package health

import (
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// A verdict of the smaller side would be written as soon as the partition healed.
func TestAZoneThatIsCutOffWithTwoControlNodesAccusesNobody(t *testing.T) {
	const (
		inside  = "control-0 control-1 relay-0 mixer-0 store-0"
		outside = "control-2 relay-1 relay-2 mixer-1 mixer-2 store-1 store-2"
	)
	r := newRig(t, 3, 3, 3)
	expectNoVerdict := func(d time.Duration) {
		t.Helper()
		for end := r.now.Add(d); r.now < end; r.pass(step) {
			for _, o := range r.observers[:2] {
				o.Each(func(name string, s Status, _ *heartbeat.Report) {
					if s.State != ledger.Up && strings.Contains(outside, name) {
						t.Fatalf("%s finds %s %s", o.self, name, s.State)
					}
				})
			}
		}
	}
	r.delay(lost, inside, outside)
	r.delay(lost, outside, inside)
	r.readOnly = true
	expectNoVerdict(20 * time.Second)

	// The ledger answers a moment before the heartbeats come again.
	r.readOnly = false
	expectNoVerdict(200 * ms)
	r.delay(0, "", "")
	expectNoVerdict(5 * time.Second)
}
