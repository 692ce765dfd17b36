package e2e

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// Two relays are drained and left in the cell's list, as an autoscaler leaves them. Then the whole cell is down for so long
// that the feed must ask for a replay.
//
//e2e:shared 2
func TestAFeedWaitsForNoRelayThatNeverHadItsRoom(t *testing.T) {
	c, id, _ := showOnRelays(t, 4, 1)
	r := must(c.operator.Room(t.Context(), id))
	for _, n := range c.ofRole(ledger.Relay) {
		if n.name != r.Relay && n.name != r.Standby {
			must(c.operator.Drain(t.Context(), n.name))
			eventually(t, "a drained relay to exit", func() bool { return !n.running() })
		}
	}
	left := slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return !n.running() })
	killNodes(left...)
	time.Sleep(8 * time.Second)
	startNodes(left...)
	awaitReady(left...)
	ready := time.Now()
	if c.awaitProgress(id, 3); time.Since(ready) > 20*time.Second {
		t.Errorf("the feed took %v to go on", time.Since(ready))
	}
}
