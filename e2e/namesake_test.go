package e2e

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

//e2e:shared 1
func TestADisplacedNodeReturnsOnceItsNamesakeIsStopped(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	displaced := c.ofRole(ledger.Mixer, ledger.Edge)
	var namesakes []*manualNode
	for _, n := range displaced {
		namesakes = append(namesakes, c.displace(n))
	}
	stopNodes(namesakes...)
	awaitReady(displaced...)
	c.awaitProgress(id, 2)
}

// displace starts a node that takes another's name.
func (c *manualCell) displace(n *manualNode) (namesake *manualNode) {
	namesake = c.add(n.role)
	namesake.name = n.name
	namesake.start()
	awaitReady(namesake)
	eventually(c.t, n.name+" to lose its name", func() bool { _, ready := tryDownload("http://" + n.debugAddr() + "/readyz"); return !ready })
	return namesake
}
