package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// showOnMixers starts a cell with so many mixers, and returns a show of two with the mixer that has it.
func showOnMixers(t *testing.T, mixers int) (*manualCell, room.ID, *manualNode) {
	c := planCell(t)
	for range mixers - 1 {
		c.add(ledger.Mixer)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	return c, id, c.node(must(c.operator.Room(t.Context(), id)).Mixer)
}

// expectWhole ends a show, and fails if its recording skips time or lacks a speaker, or if a mixer keeps copies of it.
func (c *manualCell) expectWhole(id room.ID) {
	c.t.Helper()
	asked := time.Now()
	must(c.operator.EndRoom(c.t.Context(), id))
	answered := time.Now()
	moved := c.lastMoves(id)
	expectKeptUntil(c.t, moved[0], asked, answered)
	expectKeptUntil(c.t, moved[1], asked, answered)
	eventually(c.t, "the spools to be emptied", func() bool {
		return !slices.ContainsFunc(c.ofRole(ledger.Mixer), func(n *manualNode) bool {
			files, _ := os.ReadDir(filepath.Join(n.dir, "spool")) // There may never have been one.
			return n.running() && len(files) > 0
		})
	})
}

// throughAnOutageOfTheStores has something befall a room's mixer 10 s into an outage of 18 s.
func throughAnOutageOfTheStores(t *testing.T, mixers int, befall func(*manualNode)) {
	c, id, mixer := showOnMixers(t, mixers)
	suspendFor(18*time.Second, c.ofRole(ledger.Store)[:2]...)
	time.Sleep(10 * time.Second)
	befall(mixer)
	time.Sleep(12 * time.Second)
	c.expectWhole(id)
}

//e2e:cores 2
func TestABacklogOutlivesAMixerThatIsKilled(t *testing.T) {
	throughAnOutageOfTheStores(t, 3, func(mixer *manualNode) { killNodes(mixer) })
}

//e2e:cores 2
func TestABacklogOutlivesAMixerThatIsPaused(t *testing.T) {
	throughAnOutageOfTheStores(t, 2, func(mixer *manualNode) { suspendFor(6*time.Second, mixer) })
}

//e2e:cores 2
func TestABacklogOutlivesAMixerThatIsAskedToStop(t *testing.T) {
	throughAnOutageOfTheStores(t, 2, func(mixer *manualNode) { stopNodes(mixer) })
}

//e2e:cores 3
func TestABacklogOutlivesTheRestartOfTheOnlyMixer(t *testing.T) {
	throughAnOutageOfTheStores(t, 1, func(mixer *manualNode) { killNodes(mixer); mixer.start() })
}

// No other mixer can claim the room until control is back.
//
//e2e:cores 2
func TestAMixerThatIsAskedToStopMixesThroughAnOutageOfControl(t *testing.T) {
	c, id, mixer := showOnMixers(t, 2)
	suspendFor(18*time.Second, c.ofRole(ledger.Control)[:2]...)
	time.Sleep(6 * time.Second)
	check(mixer.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(16 * time.Second)
	eventually(t, "the mixer to stop", func() bool { return !mixer.running() })
	c.expectWhole(id)
}
