package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// startInThreeZones starts a cell with a control node and two stores in each zone. It returns those of zone a,
// which has no other node. Each node runs in the wrapper, if one is given.
func startInThreeZones(t *testing.T, wrapper ...string) (c *manualCell, zoneA []*manualNode) {
	c = planOpenCell(t)
	for range 3 {
		c.add(ledger.Store)
	}
	for i, n := range append(c.ofRole(ledger.Control), c.ofRole(ledger.Store)...) {
		if n.flags = append(n.flags, "--zone", string(rune('a'+i%3))); i%3 == 0 {
			zoneA = append(zoneA, n)
		}
	}
	for _, n := range c.nodes {
		n.wrapper = wrapper
	}
	c.startWithout()
	return c, zoneA
}

// awaitZoneAudits waits until each store has noted on its disk that it has its share of the packs.
func (c *manualCell) awaitZoneAudits() {
	for _, n := range c.ofRole(ledger.Store) {
		eventually(c.t, n.name+" to note its audit", func() bool {
			metrics, _ := tryDownload("http://" + n.debugAddr() + "/metrics")
			saved := must(os.ReadFile(filepath.Join(n.dir, node.SuperblockFile)))
			return bytes.Contains(metrics, []byte("\nkiteline_store_zones_unaudited 0\n")) && bytes.Count(saved, []byte(`"audited"`)) == 2
		})
	}
}

func except(nodes, lost []*manualNode) []*manualNode {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *manualNode) bool { return slices.Contains(lost, n) })
}

//e2e:shared 3
func TestACellOutlivesAZoneAndThenItsLedger(t *testing.T) {
	c, lost := startInThreeZones(t)
	id := c.openShow(3)
	c.letRun(id, 2)
	c.awaitZoneAudits()
	wipeNodes(lost...)
	c.API = []string{c.node("control-1").url(), c.node("control-2").url()}
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
	must(c.operator.Change(t.Context(), id, room.Kick, 2))
	c.awaitProgress(id, 3)

	announced, controls := c.announced(id), except(c.ofRole(ledger.Control), lost)
	killNodes(controls...)
	startNodes(controls...)
	awaitReady(controls...)
	c.wantServed(id, announced)
	if seats := c.seatsOf(id); seats.Admits(2) {
		t.Error("the kick is undone")
	}
	c.awaitProgress(id, 2)

	announced = c.announced(id)
	killNodes(c.nodes...)
	c.startWithout(lost...)
	c.wantServed(id, announced)

	c.loseLedger()
	c.node("store-1").awaitLog("refusing the ledger") // The short wait is for the lost stores, and not for the new ledger's start.
	c.mustRecover("--wait", "3s")
	c.wantServed(id, announced)
	c.recordShow(1)
}

// The restored ledger lists the stores that are lost, and must not wait for them.
//
//e2e:shared 3
func TestARestoredLedgerIsRecoveredWithoutAZone(t *testing.T) {
	c, zoneA := startInThreeZones(t)
	controls := c.ofRole(ledger.Control)
	c.recordShow(1)
	backups := backUp(t, controls...)
	id, announced := c.recordShow(2)
	c.awaitZoneAudits()
	wipeNodes(except(zoneA, controls)...)
	coldStartOn(controls, backups...)
	c.node("store-1").awaitUnready("has gone backward")
	c.mustRecover("--wait", "3s")
	c.wantServed(id, announced)
}

// An older mixer may save a pack in one zone, so the stores' audits count only once the last older node has gone.
//
//e2e:shared 3
func TestACellWaitsForAZoneUntilItsUpgradeIsFinished(t *testing.T) {
	c, zoneA := startInThreeZones(t, olderBuild(t)...)
	controls, mixer := c.ofRole(ledger.Control), c.node("mixer-0")
	restartWithout := func(lost ...*manualNode) {
		killNodes(c.nodes...)
		startNodes(except(c.nodes, lost)...)
	}
	for _, n := range except(c.nodes, []*manualNode{mixer}) {
		n.wrapper = nil
	}
	restartWithout()
	awaitReady(c.nodes...)
	id, announced := c.recordShow(3)
	restartWithout(except(zoneA, controls)...)
	controls[1].awaitUnready("waits for store-0, store-3")

	mixer.wrapper = nil
	restartWithout()
	c.awaitCurrentFormat()
	awaitReady(c.nodes...)
	c.awaitZoneAudits()
	restartWithout(except(zoneA, controls)...)
	c.wantServed(id, announced)
}
