package e2e

import (
	"os"
	"testing"
)

//e2e:shared 2
func TestARelayKnowsAnOldCopyOfItsFolder(t *testing.T) {
	c, id, _ := showOnRelays(t, 2, 1)
	relay := c.node("relay-1")
	restart := func(want int, before func()) {
		t.Helper()
		killNodes(relay)
		before()
		relay.start()
		awaitReady(relay)
		c.letRun(id, 4)
		if got := len(linesOfLog(relay, "the folder is older")); got != want {
			t.Fatalf("the relay has taken its folder for an old one %d times, want %d", got, want)
		}
	}
	var snapshot string
	restart(0, func() { snapshot = copyDir(t, relay.dir) })
	restart(1, func() {
		check(os.RemoveAll(relay.dir))
		check(os.Rename(snapshot, relay.dir))
	})
	restart(1, func() {})
}
