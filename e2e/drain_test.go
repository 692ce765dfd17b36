package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
)

// awaitState waits until control lists a node in some state.
func (n *manualNode) awaitState(state ledger.State) {
	eventually(n.cell.t, n.name+" to be "+string(state), func() bool {
		nodes, _ := n.cell.operator.Nodes(n.cell.t.Context())
		return slices.ContainsFunc(nodes, func(listed api.Node) bool { return listed.Name == n.name && listed.State == string(state) })
	})
}

//e2e:cores 2
func TestAnAcknowledgedDrainOutlastsASilence(t *testing.T) {
	c := startManualCell(t)
	c.openShow(2)
	expectExit := func(n *manualNode) {
		t.Helper()
		if !within(15*time.Second, func() bool { return !n.running() }) {
			t.Fatalf("%s still runs", n.name)
		}
	}

	for i, alreadyDown := range []bool{false, true} {
		store := c.ofRole(ledger.Store)[i]
		if signalNodes(syscall.SIGSTOP, store); alreadyDown {
			store.awaitState(ledger.Down)
		}
		must(c.operator.Drain(t.Context(), store.name))
		store.awaitState(ledger.Down)
		signalNodes(syscall.SIGCONT, store)
		expectExit(store)
		store.start()
		awaitReady(store)
	}

	t.Log("The only mixer waits for another, and is silent for a moment meanwhile.")
	mixer := c.node("mixer-0")
	must(c.operator.Drain(t.Context(), mixer.name))
	signalNodes(syscall.SIGSTOP, mixer)
	mixer.awaitState(ledger.Down)
	signalNodes(syscall.SIGCONT, mixer)
	mixer.awaitState(ledger.Draining)
	c.add(ledger.Mixer).start()
	expectExit(mixer)
}

//e2e:cores 2
func TestADrainReachesAProcessThatIsStarting(t *testing.T) {
	c := startManualCell(t)
	edge, controls := c.node("edge-0"), c.ofRole(ledger.Control)
	for range 2 { // The second time, the record is of a run that was itself drained.
		stopNodes(edge)
		signalNodes(syscall.SIGSTOP, controls...) // It cannot register.
		edge.start()
		edge.awaitUnready("")
		signalNodes(syscall.SIGSTOP, edge)
		signalNodes(syscall.SIGCONT, controls...)
		eventually(t, "the drain to be acknowledged", func() bool { _, err := c.operator.Drain(t.Context(), edge.name); return err == nil })
		signalNodes(syscall.SIGCONT, edge)
		if !within(20*time.Second, func() bool { return !edge.running() }) {
			t.Fatal("the drained process still runs")
		}
	}
	t.Log("A process that starts after the drain stays.")
	edge.start()
	awaitReady(edge)
	edge.awaitState(ledger.Up)
}

// The process is paused just after its exec, before Go has initialized its packages.
//
//e2e:cores 2
func TestADrainReachesAProcessThatIsPausedAtItsStart(t *testing.T) {
	c := startManualCell(t)
	edge := c.node("edge-0")
	killNodes(edge)
	edge.start()
	signalNodes(syscall.SIGSTOP, edge)
	time.Sleep(time.Second)
	must(c.operator.Drain(t.Context(), edge.name))
	signalNodes(syscall.SIGCONT, edge)
	if !within(20*time.Second, func() bool { return !edge.running() }) {
		t.Error("the drained process still runs")
	}
}

// A script waits for the drain, and then becomes the node.
//
//e2e:cores 2
func TestANodeDoesNotInheritADrainFromItsScript(t *testing.T) {
	c := startManualCell(t)
	edge, drained := c.node("edge-0"), filepath.Join(t.TempDir(), "drained")
	killNodes(edge)
	edge.wrapper = []string{"sh", "-c", `until [ -d "$0" ]; do sleep 0.1; done; exec "$@"`, drained}
	edge.start()
	time.Sleep(time.Second)
	must(c.operator.Drain(t.Context(), edge.name))
	check(os.Mkdir(drained, 0o700))
	awaitReady(edge)
	edge.awaitState(ledger.Up)
}

//e2e:cores 2
func TestANodeThatHasLostItsNameIsNotReady(t *testing.T) {
	c := startManualCell(t)
	second := c.add(ledger.Edge)
	second.name = "edge-0"
	second.start()
	c.node("edge-0").awaitUnready("has taken this node's name")
}

//e2e:cores 2
func TestASecondStoreOfThreeIsNotDrainedBesideTheFirst(t *testing.T) {
	c := startManualCell(t)
	c.recordShow(1)
	first := c.node("store-0")
	signalNodes(syscall.SIGSTOP, first)
	must(c.operator.Drain(t.Context(), first.name))
	for _, state := range []ledger.State{ledger.Draining, ledger.Down} {
		if state == ledger.Down {
			first.awaitState(state)
		}
		if _, err := c.operator.Drain(t.Context(), "store-1"); api.CodeOf(err) != api.Unsafe {
			t.Errorf("while the first is %s, the second drain gives %v", state, err)
		}
	}
	signalNodes(syscall.SIGCONT, first)
	eventually(t, "store-0 to exit", func() bool { return !c.node("store-0").running() })
}

// A control node is drained while it is silent. Another dies before it is back.
//
//e2e:cores 2
func TestALateDrainOfAControlNodeLeavesAQuorum(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	drained := c.otherControls(c.leader())[0]
	other := c.otherControls(c.leader())[1]
	signalNodes(syscall.SIGSTOP, drained)
	drained.awaitState(ledger.Down)
	must(c.operator.Drain(t.Context(), drained.name))
	killNodes(other)
	signalNodes(syscall.SIGCONT, drained)
	if within(30*time.Second, func() bool { return !drained.running() }) {
		t.Error("the second of three members has stopped")
	}
	if !within(20*time.Second, func() bool { _, err := c.operator.Invite(t.Context(), id); return err == nil }) {
		t.Error("the cell takes no change")
	}
	other.start()
	eventually(t, "the drain to end", func() bool { return !drained.running() })
}

// The launcher waits for the drain by reading a pipe, and so runs no other program.
//
//e2e:cores 2
func TestANodeDoesNotInheritADrainFromALauncherWithNoChild(t *testing.T) {
	bug := knownbug.Expect(t, "A node can inherit a drain from its launcher")
	c := startManualCell(t)
	edge, drained := c.node("edge-0"), filepath.Join(t.TempDir(), "drained")
	killNodes(edge)
	check(syscall.Mkfifo(drained, 0o600))
	edge.wrapper = []string{"sh", "-c", `read line <"$0"; exec "$@"`, drained}
	edge.start()
	time.Sleep(time.Second)
	must(c.operator.Drain(t.Context(), edge.name))
	check(os.WriteFile(drained, []byte("\n"), 0o600))
	if within(time.Minute, func() bool { return !edge.running() }) {
		bug.Errorf("the node has exited for a drain from before its start")
	}
}
