package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// startDisposableCell starts a cell whose relay, mixer and edge drain for up to an hour on SIGTERM.
func startDisposableCell(t *testing.T) *manualCell {
	c := planOpenCell(t)
	for _, n := range c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge) {
		n.flags = []string{"--disposable", "--drain-timeout=1h"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	return c
}

func (n *manualNode) expectExitCode(want int) {
	n.cell.t.Helper()
	if n.awaitStop(); n.cmd.ProcessState.ExitCode() != want {
		n.cell.t.Errorf("%s ended with %v, want %d", n.name, n.cmd.ProcessState, want)
	}
}

// No mixer runs, so the relay holds the only copy of what was said before its successor came.
//
//e2e:shared 2
func TestATerminatedRelayStaysUntilItsPacketLogIsSaved(t *testing.T) {
	c := startDisposableCell(t)
	relay, mixer := c.node("relay-0"), c.node("mixer-0")
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	killNodes(mixer)
	signalNodes(syscall.SIGTERM, relay)
	relay.awaitState(ledger.Draining)
	time.Sleep(3 * time.Second)
	c.add(ledger.Relay).start()
	eventually(t, "the room to leave the relay", func() bool {
		r, err := c.operator.Room(t.Context(), id)
		return succeeded(err) && r.Relay == "relay-1" && r.Standby == ""
	})
	signalNodes(syscall.SIGTERM, relay) // A second one changes nothing.
	if within(2*room.MoveTime, func() bool { return !relay.running() }) {
		t.Fatal("the relay has left with unsaved speech")
	}
	mixer.start()
	if relay.expectExitCode(0); archivesOf(relay) > 0 {
		t.Error("the relay has left a packet log behind")
	}
	c.expectSpeakers(id, 2)
	c.end(id)
	c.expectKept(id, media.Video, room.Host, room.Host+1)
}

//e2e:shared 2
func TestADrainOnSIGTERMEndsWithItsCellItsTimeOrAnInterrupt(t *testing.T) {
	c := startDisposableCell(t)
	relay, mixer := c.node("relay-0"), c.node("mixer-0")
	id := c.openShow(1)

	signalNodes(syscall.SIGTERM, mixer)
	mixer.awaitState(ledger.Draining)
	signalNodes(syscall.SIGINT, mixer)
	mixer.expectExitCode(0)

	mixer.flags = []string{"--drain-timeout=1s"}
	mixer.start()
	c.letRun(id, 3)
	signalNodes(syscall.SIGTERM, mixer)
	mixer.expectExitCode(1)
	mixer.awaitLog("stopped before the drain had finished")

	eventually(t, "the relay to hold unsaved speech", func() bool { return archivesOf(relay) > 0 })
	stopNodes(c.nodes...)
	relay.expectExitCode(1)
	relay.awaitLog("the whole cell has stopped")
}

//e2e:shared 2
func TestADisposableNodeThatWasForgottenJoinsAgain(t *testing.T) {
	c := startDisposableCell(t)
	edge := c.node("edge-0")
	signalNodes(syscall.SIGSTOP, edge)
	edge.awaitState(ledger.Down)
	await(t, "its removal", func() (api.Removal, error) { return c.operator.RemoveNode(t.Context(), edge.name) })
	eventually(t, "it to be unlisted", func() bool {
		nodes, err := c.operator.Nodes(t.Context())
		return succeeded(err) && !slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Name == edge.name })
	})
	signalNodes(syscall.SIGCONT, edge)
	edge.awaitState(ledger.Up)
	awaitReady(edge)
}
