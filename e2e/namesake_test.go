package e2e

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

//e2e:cores 1
func TestADisplacedNodeReturnsOnceItsNamesakeIsStopped(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	displaced := c.ofRole(ledger.Mixer, ledger.Edge)
	var namesakes []*manualNode
	for _, n := range displaced {
		namesake := c.add(n.role)
		namesake.name, namesakes = n.name, append(namesakes, namesake)
		namesake.start()
		awaitReady(namesake)
		eventually(t, n.name+" to lose its name", func() bool { _, ready := tryDownload("http://" + n.debugAddr() + "/readyz"); return !ready })
	}
	stopNodes(namesakes...)
	awaitReady(displaced...)
	c.awaitProgress(id, 2)
}
