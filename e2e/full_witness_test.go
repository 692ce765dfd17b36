package e2e

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/space"
)

// A start without one member needs the promises of most stores, which they must save.
//
//e2e:shared 2
func TestStoresWithNoByteFreeLetTwoMembersStartTheLedger(t *testing.T) {
	c := planCell(t)
	disks := onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, c.ofRole(ledger.Store)[:2])
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	killNodes(c.node("control-2"))
	c.letRun(id, 8) // It has lost its vote by now.
	c.end(id)
	announced := c.announced(id)
	for _, d := range disks {
		d.fillBytes(0)
	}
	stopNodes(c.node("control-1"), c.node("edge-0"))
	startNodes(c.node("control-1"), c.node("edge-0"))
	awaitReady(c.node("control-1"), c.node("edge-0"))
	c.wantServed(id, announced)
}
