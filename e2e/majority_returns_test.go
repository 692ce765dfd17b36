package e2e

import (
	"context"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// returnTogether pauses one member until it has lost its vote, and cuts the other two apart. The paused one wakes
// so long before the cut heals. The two must then elect a leader, and not start cold.
func returnTogether(t *testing.T, early time.Duration) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id, paused := c.openShow(1), c.leader()
	signalNodes(syscall.SIGSTOP, paused)
	time.Sleep(9 * time.Second)
	shell(t, "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; }'")
	for _, n := range c.otherControls(paused) {
		shell(t, "nft add rule ip cut in tcp dport %d drop; nft add rule ip cut in tcp sport %[1]d drop", n.port+3)
	}
	time.Sleep(8 * time.Second)
	signalNodes(syscall.SIGCONT, paused)
	time.Sleep(early)
	shell(t, "nft delete table ip cut")

	healed, longest := time.Now(), time.Duration(0)
	for last := healed; time.Since(healed) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		eventually(t, "a change", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := c.operator.Invite(ctx, id)
			return succeeded(err)
		})
		longest, last = max(longest, time.Since(last)), time.Now()
	}
	t.Logf("the longest wait for a change was %v, and there were %d cold starts", longest, c.coldStarts())
	if longest > 3*time.Second || c.coldStarts() > 0 { // The ledger has 2 s, and the stores one more to confirm.
		t.Fail()
	}
	awaitReady(c.ofRole(ledger.Control)...)
}

//e2e:cores 2
func TestTheLedgerServesSoonAfterTwoMembersReturnTogether(t *testing.T) { returnTogether(t, 0) }

//e2e:cores 2
func TestTheLedgerServesSoonAfterARemovedMemberReturnsFirst(t *testing.T) {
	returnTogether(t, 700*time.Millisecond)
}
