package e2e

import (
	"regexp"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

// startByMistake starts one control node and one store of a cell, on a bucket that is another's.
func (c *manualCell) startByMistake(bucket string, flags ...string) {
	control, store := c.node("control-0"), c.node("store-0")
	c.nodes, c.join = []*manualNode{control, store}, c.join[:1]
	control.flags, store.flags = append(flags, "--s3", bucket), []string{"--s3", bucket}
	startNodes(c.nodes...)
	store.awaitUnready("an --s3 of its own")
}

//e2e:shared 3
func TestARecoveryLeavesTheBucketOfAnotherCellAlone(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(1)
	stranger, peer, twin := planCell(t), c.planPeer("b"), c.planPeer("main")
	twin.startByMistake(s3.URL)
	stranger.startByMistake(s3.URL)
	peer.startByMistake(s3.URL, "--cell", "b")
	mustRefuse := func(other *manualCell, why string, flags ...string) string {
		t.Helper()
		out, err := other.recoverOnBucket(s3.URL, append(flags, "--force")...)
		if err == nil || !strings.Contains(out, why) {
			t.Fatalf("the command should have refused with %q", why)
		}
		return out
	}
	mustRefuse(stranger, "obeys a running ledger")

	t.Log("The bucket's own ledger is down.")
	controls := c.ofRole(ledger.Control)
	killNodes(controls...)
	mustRefuse(stranger, "another secret")
	mustRefuse(twin, "have a store store-0", "--wait=5s")
	cellID := regexp.MustCompile(`--cell-id (\w+)`).FindStringSubmatch(mustRefuse(peer, "--cell b", "--wait=5s"))[1]
	startNodes(controls...)
	awaitReady(c.nodes...)
	mustRefuse(peer, "obeys a running ledger", "--cell-id", cellID)
	c.wantServed(id, announced)

	t.Log("That ledger is lost after all, and so is its secret.")
	killNodes(c.nodes...)
	if out := must(stranger.recoverOnBucket(s3.URL, "--cell-id", cellID)); !strings.Contains(out, "Found 1 recordings") {
		t.Error("the recovery has not found the recording")
	}
}

//e2e:shared 3
func TestARecoveryLeavesTheStoresOfAnotherCellAloneWhileItsLedgerIsDown(t *testing.T) {
	c := startManualCell(t)
	id, announced := c.recordShow(1)
	peer := c.planPeer("b")
	startNodes(peer.ofRole(ledger.Control)...)
	controls := c.ofRole(ledger.Control)
	killNodes(controls...)
	flags := []string{"--secret-file", c.secretFile(), "--join", strings.Join(peer.join, ","), "--force", "--wait=10s"}
	for _, store := range c.ofRole(ledger.Store) {
		flags = append(flags, "--store", store.addr())
	}
	if out, err := runRecover(t, flags...); err == nil || !strings.Contains(out, "none of the cell's stores has reached this ledger") {
		t.Error("the command should have refused")
	}
	startNodes(controls...)
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}
