package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
)

//e2e:shared 1
func TestADrainedEdgeExitsThoughItsDiskHangs(t *testing.T) {
	c, disk := planCell(t), newFreezableDisk(t)
	bug := knownbug.Expect(t, "A drained node's process stays for as long as its disk hangs")
	edge := c.add(ledger.Edge)
	edge.dir = filepath.Join(string(disk), edge.name)
	startUnlimited(c)
	thaw := disk.freeze(t)
	edge.awaitUnready("disk has not finished a write")

	must(c.operator.Drain(t.Context(), edge.name))
	eventually(t, "the edge's main thread to exit", func() bool { return !edge.awake() })
	gone := func() bool { return !edge.running() }
	if !within(time.Second, gone) {
		bug.Errorf("the thread that waits for the disk keeps the process")
	}
	thaw()
	eventually(t, "the process to be gone", gone)
}
