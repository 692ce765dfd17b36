package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// awaitState waits until control lists a node in some state.
func (n *manualNode) awaitState(state ledger.State) {
	eventually(n.cell.t, n.name+" to be "+string(state), func() bool {
		nodes, _ := n.cell.operator.Nodes(n.cell.t.Context())
		return slices.ContainsFunc(nodes, func(listed api.Node) bool { return listed.Name == n.name && listed.State == string(state) })
	})
}

//e2e:shared 2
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

// drainPaused runs the command for a process that is paused, and then wakes that. Until then the drain must not be answered as done.
func (n *manualNode) drainPaused() {
	t := n.cell.t
	eventually(t, "the drain to be recorded", func() bool {
		drain, err := n.cell.operator.Drain(t.Context(), n.name)
		if drain.Confirmed {
			t.Error("the drain of a paused process is answered as confirmed")
		}
		return succeeded(err)
	})
	time.AfterFunc(1500*time.Millisecond, func() { signalNodes(syscall.SIGCONT, n) })
	n.cell.run("node drain " + n.name)
}

//e2e:shared 2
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
		edge.drainPaused()
		if !within(20*time.Second, func() bool { return !edge.running() }) {
			t.Fatal("the drained process still runs")
		}
	}
	t.Log("A process that starts after the drain stays.")
	edge.start()
	awaitReady(edge)
	edge.awaitState(ledger.Up)
}

//e2e:shared 2
func TestOneDrainReachesAProcessThatRegistersLongAfterIt(t *testing.T) {
	c := startManualCell(t)
	store := c.node("store-2")
	killNodes(store)
	// The store answers its peers, and then waits to read its disk's id.
	path := filepath.Join(store.dir, "disk-id")
	id := must(os.ReadFile(path))
	check(os.Remove(path))
	check(syscall.Mkfifo(path, 0o600))
	store.start()
	pipe := must(os.OpenFile(path, os.O_WRONLY, 0))
	if must(c.operator.Drain(t.Context(), store.name)).Confirmed {
		t.Error("the drain of a process that has not registered is answered as confirmed")
	}
	must(pipe.Write(id))
	check(pipe.Close())
	store.awaitStop()
}

// The process is paused just after its exec, before Go has initialized its packages.
//
//e2e:shared 2
func TestADrainReachesAProcessThatIsPausedAtItsStart(t *testing.T) {
	c := startManualCell(t)
	edge := c.node("edge-0")
	killNodes(edge)
	edge.start()
	signalNodes(syscall.SIGSTOP, edge)
	time.Sleep(time.Second)
	edge.drainPaused()
	if !within(20*time.Second, func() bool { return !edge.running() }) {
		t.Error("the drained process still runs")
	}
}

// A script waits for the drain, and then becomes the node.
//
//e2e:shared 2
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

//e2e:shared 2
func TestANodeThatHasLostItsNameIsNotReady(t *testing.T) {
	c := startManualCell(t)
	second := c.add(ledger.Edge)
	second.name = "edge-0"
	second.start()
	c.node("edge-0").awaitUnready("has taken this node's name")
}

//e2e:shared 2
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
//e2e:shared 2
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
//e2e:shared 2
func TestANodeDoesNotInheritADrainFromALauncherWithNoChild(t *testing.T) {
	c := startManualCell(t)
	edge, drained := c.node("edge-0"), filepath.Join(t.TempDir(), "drained")
	killNodes(edge)
	check(syscall.Mkfifo(drained, 0o600))
	edge.wrapper = []string{"sh", "-c", `read line <"$0"; exec "$@"`, drained}
	edge.start()
	time.Sleep(time.Second)
	if status, body := request(t, http.MethodPost, c.API[0]+"/v1/nodes/edge-0/drain", c.AdminToken, ""); status != http.StatusAccepted {
		t.Errorf("the drain of a node that is not running gets %d: %s", status, body)
	}
	c.expectRefusal("node drain edge-0 --wait 5s", "has not confirmed it")
	check(os.WriteFile(drained, []byte("\n"), 0o600))
	awaitReady(edge)
	edge.awaitState(ledger.Up)

	t.Log("A drain that its run has confirmed is answered as done again, after the process has gone.")
	c.run("node drain edge-0")
	eventually(t, "the edge to exit", func() bool { return !edge.running() })
	c.run("node drain edge-0")
}
