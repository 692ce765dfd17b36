package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// startEtcd runs scripts/etcd for as long as the test, and returns its folder and
// the flags that lead to it.
func startEtcd(t *testing.T) (dir string, flags []string) {
	dir = t.TempDir()
	script := exec.Command("../scripts/etcd", dir, strconv.Itoa(16_400+10*rand.N(50)))
	script.Stdout, script.Stderr = t.Output(), t.Output()
	if err := script.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = script.Process.Signal(syscall.SIGTERM)
		_ = script.Wait()
	})
	eventually(t, "etcd to come up", func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "flags"))
		flags = strings.Fields(string(text))
		return succeeded(err)
	})
	return dir, flags
}

//e2e:shared 8
func TestACellRunsOnAnEtcdOfTheOperatorsOwn(t *testing.T) {
	t.Parallel()
	dir, flags := startEtcd(t)
	c := startCell(t, flags...)
	if _, err := os.Stat(filepath.Join(c.dir, "control-0", "ledger")); err == nil {
		t.Error("a control node has embedded an etcd all the same")
	}

	// One of the three is the leader. A frozen process sends no reset.
	for member := range 3 {
		text := must(os.ReadFile(filepath.Join(dir, fmt.Sprint(member, ".pid"))))
		process := must(os.FindProcess(must(strconv.Atoi(strings.TrimSpace(string(text))))))
		_ = process.Signal(syscall.SIGSTOP)
		c.letRun(c.demo, 2)
		created := c.createRoom(api.NewRoom{Engine: room.Synthetic})
		must(c.operator.Change(t.Context(), created.ID, room.Join, room.Host))
		_ = process.Signal(syscall.SIGCONT)
	}
	c.kill(must(c.operator.Room(t.Context(), c.demo)).Mixer)
	c.letRun(c.demo, 3)
	c.end(c.demo)
	ffmpeg(t, c.file(c.demo, "replay.m3u8"), "-f", "null")
	recorded := recordings{c.demo: c.announced(c.demo)}
	c.stop()

	// The operator's etcd has lost the cell's keys.
	for _, dir := range must(filepath.Glob(filepath.Join(c.dir, "control-?"))) {
		check(os.RemoveAll(dir))
	}
	c.flags = append(slices.Clip(flags), "--etcd-prefix=/emptied/")
	must(runRecover(t, append([]string{"--dir", c.dir, "--port", strconv.Itoa(c.port)}, c.flags...)...))
	c.start()
	c.checkWhole(recorded)
	c.stop()

	other := startCell(t, append(flags, "--etcd-prefix=/another/")...)
	if rooms := must(other.operator.Rooms(t.Context())); len(rooms) != 1 {
		t.Errorf("a cell with another prefix has %d rooms, and not only its demo", len(rooms))
	}
}

// planCellOnEtcd is planCell for a cell on an etcd that is not its own. That is the member of another cell's only control node.
func planCellOnEtcd(t *testing.T) (c *manualCell, etcd *manualNode) {
	etcd = planCell(t).node("control-0")
	etcd.join = []string{etcd.addr()}
	etcd.start()
	awaitReady(etcd)
	tls := func(name string) string { return filepath.Join(etcd.dir, "tls", name) }
	return planCell(t, "--etcd", fmt.Sprint("127.0.0.1:", etcd.port+2), "--etcd-ca",
		tls("cell.crt"), "--etcd-cert", tls("node.crt"), "--etcd-key", tls("node.key")), etcd
}

// Nothing tells a quick restart from a restore to the last moment, which would lack the last parts.
//
//e2e:shared 2
func TestAnEtcdOfTheOperatorsIsInDoubtAfterEvenAQuickRestart(t *testing.T) {
	c, etcd := planCellOnEtcd(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	c.letRun(id, 2)
	killNodes(append(c.ofRole(ledger.Store), etcd)...)
	etcd.start()
	c.node("edge-0").awaitUnready("waits for store-0")
	startNodes(c.ofRole(ledger.Store)...)
	awaitReady(c.nodes...)
	c.letRun(id, 2)
}

// The etcd is restored to a copy that lacks a kick.
// One control node has been paused since before the copy, and the others start on new folders.
//
//e2e:shared 2
func TestARestoredEtcdOfTheOperatorsIsNotServedWhileTheStoresAreDown(t *testing.T) {
	c, etcd := planCellOnEtcd(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	s, paused := c.openAuditedShow(3), c.node("control-2")
	signalNodes(syscall.SIGSTOP, paused)
	away := time.Now()
	backup := backUp(t, etcd)[0]
	s.kickNext()
	time.Sleep(time.Until(away.Add(12 * time.Second)))

	killNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n == paused })...)
	own := etcd.restartOn(backup)
	awaitReady(etcd)
	signalNodes(syscall.SIGCONT, paused)
	others := append(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge), c.node("control-0"), c.node("control-1"))
	wipeNodes(others...)
	startNodes(others...)
	s.wantKickHeld(s.id, s.kicked[0])
	paused.awaitUnready("waits for store-0")
	startNodes(c.ofRole(ledger.Store)...)
	others[0].awaitUnready("has gone backward")

	etcd.restartOn(own)
	awaitReady(etcd)                      // As it starts, it rewrites the certificates that the flags name.
	awaitReady(c.ofRole(ledger.Store)...) // They rejoin only now, and until then an edge rightly answers 503.
	s.audit("the restore was undone")
}
