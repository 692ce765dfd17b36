package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// run runs one of the operator's verbs, which must succeed.
func (c *cell) run(line string) string {
	c.t.Helper()
	out, err := c.verb(line)
	if err != nil {
		c.t.Fatalf("kiteline %s: %v: %s", line, err, out)
	}
	return out
}

// expectRefusal runs a verb that must fail, and say why.
func (c *cell) expectRefusal(line, why string) {
	c.t.Helper()
	if out, err := c.verb(line); err == nil || !strings.Contains(out, why) {
		c.t.Fatalf("kiteline %s: got %v and %q, want a refusal with %q", line, err, out, why)
	}
}

// expectMembers checks that exactly these nodes are members, and that they all vote.
func (c *manualCell) expectMembers(want ...*manualNode) {
	c.t.Helper()
	list := must(c.operator.Members(c.t.Context()))
	votes := func(m api.Member, n *manualNode) bool {
		return m.Name == n.name && m.Addr == n.addr() && (m.State == "voter" || m.State == "leader")
	}
	if !slices.EqualFunc(list.Members, want, votes) {
		c.t.Fatalf("the members are %+v, want %d that vote", list, len(want))
	}
}

func (c *manualCell) leader() *manualNode {
	c.t.Helper()
	return await(c.t, "a leader", func() (*manualNode, error) {
		members := must(c.operator.Members(c.t.Context())).Members
		if i := slices.IndexFunc(members, func(m api.Member) bool { return m.State == "leader" }); i >= 0 {
			return c.node(members[i].Name), nil
		}
		return nil, fmt.Errorf("the members are %+v", members)
	})
}

// startControl starts one more control node, which knows only of seed.
func (c *manualCell) startControl(seed *manualNode) *manualNode {
	n := c.add(ledger.Control)
	n.join = []string{seed.addr()}
	n.start()
	awaitReady(n)
	return n
}

// retire drains a node and removes it, as the runbook says.
func (c *manualCell) retire(n *manualNode) {
	c.t.Helper()
	c.run("node drain " + n.name)
	c.run("node remove " + n.name)
	if strings.Contains(c.run("node list"), n.name) || n.running() {
		c.t.Fatalf("%s is still there", n.name)
	}
}

// awaitUnready waits until a node's /readyz says no, for that reason.
func (n *manualNode) awaitUnready(why string) {
	t := n.cell.t
	t.Helper()
	await(t, n.name+" to be unready because "+why, func() (reply singleReply, err error) {
		reply = getOnce("http://" + n.debugAddr() + "/readyz")
		if reply.status != http.StatusServiceUnavailable || !strings.Contains(reply.text, why) {
			err = fmt.Errorf("it answers %v", reply)
		}
		return reply, err
	})
}

// timeFeed follows the room's playlist until the function that it returns is called.
// That gives the longest time for which the playlist stood still.
func (s *auditedShow) timeFeed() (longestHold func() time.Duration) {
	ctx, stop := context.WithCancel(s.t.Context())
	longest, url := make(chan time.Duration, 1), s.file(s.id, "index.m3u8")
	go func() {
		var hold time.Duration
		var last []byte
		for changed := time.Now(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			playlist, ok := tryDownload(url)
			if hold = max(hold, time.Since(changed)); ok && !bytes.Equal(playlist, last) {
				last, changed = playlist, time.Now()
			}
		}
		longest <- hold
	}()
	return func() time.Duration { stop(); return <-longest }
}

func (c *manualCell) coldStarts() (count int) {
	for _, n := range c.ofRole(ledger.Control) {
		count += bytes.Count(must(os.ReadFile(n.logFile())), []byte("bootstrapped the ledger"))
	}
	return count
}

//e2e:cores 4
func TestEveryMemberIsReplacedWhileARoomPlays(t *testing.T) {
	t.Parallel()
	s := startManualCell(t).openAuditedShow(3)
	first := s.ofRole(ledger.Control)
	longestHold := s.timeFeed()
	s.kickNext()

	t.Log("a member is added, and demoted again")
	s.expectRefusal("node add control-3", "must be running")
	d := s.startControl(first[0])
	s.expectMembers(first...)
	s.run("node add control-3")
	s.expectMembers(append(first, d)...)
	s.run("node demote control-3")
	s.expectMembers(first...)
	awaitReady(d)

	t.Log("the leader is replaced while it runs")
	leader := s.leader()
	first = slices.DeleteFunc(first, func(n *manualNode) bool { return n == leader })
	s.run("node replace " + leader.name + " control-3")
	s.expectMembers(first[0], first[1], d)
	s.expectRefusal("node remove "+leader.name, "is up")
	s.retire(leader)

	t.Log("a dead member is replaced, and until then no other may stop")
	killNodes(first[0])
	s.expectRefusal("node drain control-3", "would stop the ledger")
	s.expectRefusal("node demote control-3", "would stop the ledger")
	e := s.startControl(d)
	s.run("node replace " + first[0].name + " control-4")
	s.expectMembers(first[1], d, e)

	t.Log("the last of the first three is removed, and another added")
	s.retire(first[1])
	s.expectMembers(d, e)
	f := s.startControl(e)
	s.run("node add control-5")
	s.expectMembers(d, e, f)

	t.Log("of two drains at once, one is refused")
	var drains sync.WaitGroup
	codes := make([]api.Code, 2)
	for i, n := range []*manualNode{d, e} {
		drains.Go(func() {
			_, err := api.NewClient([]string{n.url(), f.url()}, s.AdminToken, nil).Via(0).Drain(t.Context(), n.name)
			codes[i] = api.CodeOf(err)
		})
	}
	if drains.Wait(); !slices.Contains(codes, "") || !slices.Contains(codes, api.Unsafe) {
		t.Fatalf("the drains were answered %q", codes)
	}
	drained := []*manualNode{d, e}[slices.Index(codes, "")]
	drained.awaitStop()
	drained.start()
	awaitReady(drained)

	s.kickNext()
	hold := longestHold()
	t.Logf("the feed stood still for at most %v", hold)
	if hold > 3*time.Second || s.coldStarts() > 0 {
		t.Errorf("there was an outage: a hold of %v, and %d cold starts", hold, s.coldStarts())
	}

	t.Log("the removed members come back, one of them with a list that still names all three")
	startNodes(leader, first[0], first[1])
	s.expectMembers(d, e, f)

	t.Log("everything restarts with a stale --join, and one member has lost its disk")
	killNodes(s.nodes...)
	f.dir, f.join = t.TempDir(), []string{first[0].addr()}
	edge := s.node("edge-0")
	edge.dir, edge.join = t.TempDir(), []string{leader.addr(), e.addr()}
	startNodes(s.nodes...)
	awaitReady(slices.Concat(s.ofRole(ledger.Store, ledger.Mixer, ledger.Relay, ledger.Edge), []*manualNode{d, e, f, first[1]})...)
	s.expectMembers(d, e, f)
	s.audit("a cold start")
}

//e2e:shared 4
func TestForceQuorumRestoresServiceAndAStoreIsRemovedOnceItsPacksAreSafe(t *testing.T) {
	c := planCell(t)
	retired := c.add(ledger.Store)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	s := c.openAuditedShow(3)
	a, b, lost := c.node("control-0"), c.node("control-1"), c.node("control-2")
	force := func(answer string) (string, error) {
		cmd := exec.Command(kiteline, "node", "force-quorum", "--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","))
		cmd.Stdin = strings.NewReader(answer)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	s.kickNext()

	killNodes(retired)
	c.expectRefusal("node remove "+retired.name, "not safe without it")

	t.Log("one control machine is gone, and a second has stopped at the same moment")
	killNodes(lost)
	s.kickNext()
	if out, err := force("yes\n"); err == nil || !strings.Contains(out, "the ledger is serving") {
		t.Fatalf("a ledger that serves was forced: %v: %s", err, out)
	}
	lost.start()
	awaitReady(lost)
	killNodes(lost, b)
	b.start()
	b.awaitLog("kiteline node force-quorum")
	b.awaitUnready("no answer from [" + lost.addr())
	for _, name := range []string{"control-0", "mixer-0", "store-0", "edge-0"} {
		c.node(name).awaitUnready("unable to write to the ledger")
	}
	if !c.node("relay-0").ready() {
		t.Error("the relay is not ready, though it forwards without the ledger")
	}
	if out, err := force("no\n"); err == nil || !strings.Contains(out, "The risks") || b.ready() {
		t.Fatalf("the command went on without a yes: %v: %s", err, out)
	}
	if out, err := force("yes\n"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c.expectMembers(a, b)
	s.audit("a forced quorum")

	t.Log("the lost machine turns up, and is a member only once it is added")
	lost.start()
	lost.awaitLog("not a member of the ledger")
	awaitReady(lost)
	c.expectMembers(a, b)
	c.run("node add control-2")
	c.expectMembers(a, b, lost)

	eventually(t, "the retired store's packs to be safe", func() bool {
		_, err := c.verb("node remove " + retired.name)
		return succeeded(err)
	})
	if strings.Contains(c.run("node list"), retired.name) {
		t.Error("the store is still listed")
	}

	t.Log("two control disks are lost, and the operator goes on with the third")
	killNodes(lost) // From here on the third has every acknowledged write, so nothing is lost.
	s.letRun(s.id, 1)
	killNodes(c.ofRole(ledger.Store)...)
	c.node("mixer-0").awaitUnready("this node needs 2")
	c.node("edge-0").awaitUnready("this node needs 1")
	coldStartOn([]*manualNode{a, b, lost}, t.TempDir(), b.dir, t.TempDir())
	a.awaitLog("no majority of the members' disks")
	if out, err := force("yes\n"); err != nil || !strings.Contains(out, "Too few logs") {
		t.Fatalf("%v: %s", err, out)
	}
	// With the retired store gone, every pack must be on each of the other three.
	startNodes(c.node("store-0"), c.node("store-1"))
	s.auditPacks()
}
