package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/api"
)

// takesChange reports whether a seat change is acknowledged within some time.
func (s *auditedShow) takesChange(patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := s.operator.Invite(ctx, s.id); err == nil {
			return true
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

//e2e:quick
//e2e:shared 3
func TestTwoControlNodesServeWhileTheThirdIsDead(t *testing.T) {
	s := startManualCell(t).openAuditedShow(3)
	controls := s.ofRole(ledger.Control)
	killNodes(controls[2])
	s.kickNext()
	for _, fault := range []struct {
		name string
		do   func()
	}{
		{"one's restart", func() { stopNodes(controls[0]); controls[0].start() }},
		{"the restart of both", func() { killNodes(controls[:2]...); startNodes(controls[:2]...) }},
		{"a power cut", func() {
			killNodes(s.nodes...)
			startNodes(slices.DeleteFunc(slices.Clone(s.nodes), func(n *manualNode) bool { return n == controls[2] })...)
		}},
		{"a second death, and the return of the first", func() { killNodes(controls[1]); controls[2].start() }},
	} {
		if fault.do(); !s.takesChange(20 * time.Second) {
			t.Fatalf("after %s, two of three control nodes are up on their own disks, and no seat changes", fault.name)
		}
		s.audit(fault.name)
	}
	controls[1].start()
	awaitReady(controls...)
	s.kickNext()
}

// The leader dies last, so it may have begun to take a vote away. One of the three comes back with an empty disk.
//
//e2e:shared 3
func TestThreeControlNodesThatDieAMomentApartLoseNothing(t *testing.T) {
	s := startManualCell(t).openAuditedShow(5)
	for i, gap := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond, 900 * time.Millisecond} {
		s.kickNext()
		leader := s.leader()
		dying := append(slices.DeleteFunc(s.ofRole(ledger.Control), func(n *manualNode) bool { return n == leader }), leader)
		for _, n := range dying {
			signalAndWait(syscall.SIGKILL, []*manualNode{n})
			time.Sleep(gap)
		}
		wipeNodes(dying[i%len(dying)])
		startNodes(dying...)
		if !s.takesChange(20 * time.Second) {
			t.Fatalf("after deaths %v apart, all are up again, and no seat changes", gap)
		}
		s.audit("deaths " + gap.String() + " apart")
		awaitReady(dying...)
	}
}

// A control node restarts, and the leader dies before the first has its vote back.
//
//e2e:cores 3
func TestADeathJustAfterARestartHoldsNoFeedForLong(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A failover that needs a cold start can hold the feeds for over 3 s")
	s := startManualCell(t).openAuditedShow(2)
	for _, gap := range []time.Duration{0, 200 * time.Millisecond, 400 * time.Millisecond} {
		restarted := s.leader()
		killNodes(restarted)
		s.letRun(s.id, 2)
		leader := s.leader()
		longestHold := s.timeFeed()
		restarted.start()
		time.Sleep(gap)
		killNodes(leader)
		time.Sleep(8 * time.Second)
		bug.Measure(fmt.Sprintf("the seconds that the feed held after a death %v after a restart", gap), longestHold().Seconds(), 3, 5)
		leader.start()
		awaitReady(s.ofRole(ledger.Control)...)
	}
	s.audit("the deaths")
}

// The leader is paused just as a member begins to join it. etcd would wait 10 s for its answer.
//
//e2e:cores 3
func TestAJoinerDoesNotWaitForALeaderThatHasFallenSilent(t *testing.T) {
	s := startManualCell(t).openAuditedShow(2)
	joiner := s.leader()
	killNodes(joiner)
	s.letRun(s.id, 2)
	folders := func() int { return len(must(filepath.Glob(filepath.Join(joiner.dir, "ledger", "life-*")))) }
	leader, before, longestHold := s.leader(), folders(), s.timeFeed()
	joiner.start()
	for end := time.Now().Add(10 * time.Second); folders() == before && time.Now().Before(end); {
		time.Sleep(200 * time.Microsecond)
	}
	check(leader.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(8 * time.Second)
	hold := longestHold()
	if t.Logf("the feed stood still for %v", hold); hold > 5*time.Second {
		t.Error("the ledger has waited for the paused leader")
	}
	check(leader.cmd.Process.Signal(syscall.SIGCONT))
	awaitReady(s.ofRole(ledger.Control)...)
	s.audit("the pause")
}

// The one that comes back cannot prove that its disk has the last writes, and the one that ran on may not have been sent them.
//
//e2e:shared 2
func TestOneOfTwoControlNodesThatStoppedTogetherComesBack(t *testing.T) {
	bug := knownbug.Expect(t, "Two control nodes that stop at the same moment must both come back")
	s := startManualCell(t).openAuditedShow(1)
	controls := s.ofRole(ledger.Control)
	killNodes(controls[1:]...)
	if controls[1].start(); !s.takesChange(10 * time.Second) {
		bug.Errorf("two of three control nodes have been up for 10 s on their own disks, and no seat changes")
	}
	controls[1].awaitUnready("kiteline node force-quorum")
	controls[2].start()
	s.audit("the third's return")
}

//e2e:shared 2
func TestAColdStartBorrowsTheFreshestLogFromAFullDisk(t *testing.T) {
	c := planCell(t)
	controls := c.ofRole(ledger.Control)
	disks := onSmallDisks(t, space.Amount{Bytes: 224 << 20, Inodes: 400}, controls)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	s := c.openAuditedShow(2)
	s.kickNext()

	full := c.leader()
	killNodes(c.otherControls(full)...)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, _ = api.NewClient([]string{full.url()}, c.AdminToken, nil).Invite(ctx, s.id) // It leaves one more entry in the leader's log.
	killNodes(full)
	disk := disks[slices.Index(controls, full)]
	check(os.RemoveAll(filepath.Join(full.dir, "ledger", "reserve")))
	disk.fillBytes(0)

	if startNodes(controls...); !s.takesChange(15 * time.Second) {
		t.Fatal("the two members with space do not serve")
	}
	s.audit("a cold start beside a full disk")
	disk.clear()
	awaitReady(controls...)
}
