package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// portsPerNode leaves a relay one UDP port for each core. The last is the debug port.
const portsPerNode = 50

// A manualCell is a cell whose nodes the test starts and stops one by one, as an
// operator does. Nothing restarts a node that exits, and there is no demo room.
// The methods of cell work on it, apart from start and stop.
type manualCell struct {
	*cell
	nodes []*manualNode
	join  []string // the default of every node's --join

	beenReady bool // Some of its nodes have been awaited.
}

// A manualNode is one node through all its restarts. A test may change its
// fields while it is stopped.
type manualNode struct {
	name    string
	role    ledger.Role
	host    string // by default, 127.0.0.1
	port    int
	dir     string
	join    []string // overrides the cell's
	flags   []string
	wrapper []string // a command that runs the node, such as prlimit

	cell     *manualCell
	cmd      *exec.Cmd
	exited   chan struct{}
	logStart int // where the log of the latest process begins
}

// planCell lays out 3 control nodes, a relay, a mixer, 3 stores and an edge, and starts none.
// Each flag goes to every node.
func planCell(t *testing.T, flags ...string) *manualCell {
	c := &manualCell{cell: &cell{t: t, dir: t.TempDir(), port: freePorts(t), flags: flags}}
	c.AdminToken = token.ForOperator(must(mesh.CreateSecret(c.secretFile())), time.Hour)
	t.Cleanup(func() {
		killNodes(c.nodes...)
		c.showLogsOfFailure()
	})
	for range 3 {
		c.join = append(c.join, c.add(ledger.Control).addr())
		c.add(ledger.Store)
	}
	c.add(ledger.Relay)
	c.add(ledger.Mixer)
	c.add(ledger.Edge)
	return c
}

// startManualCell starts the nodes of planCell, and waits until all are ready.
func startManualCell(t *testing.T, flags ...string) *manualCell {
	t.Helper()
	c := planCell(t, flags...)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	return c
}

func (c *manualCell) secretFile() string { return filepath.Join(c.dir, "secret") }

// add plans one more node of a role, on ports of its own.
func (c *manualCell) add(role ledger.Role) *manualNode {
	name := fmt.Sprintf("%s-%d", role, len(c.ofRole(role)))
	n := &manualNode{cell: c, name: name, role: role, port: c.port + portsPerNode*len(c.nodes), dir: filepath.Join(c.dir, name)}
	c.nodes = append(c.nodes, n)
	switch role {
	case ledger.Control:
		c.API = append(c.API, n.url())
	case ledger.Edge:
		c.Edges = append(c.Edges, n.url())
	}
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
	return n
}

func (c *manualCell) node(name string) *manualNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *manualNode) bool { return n.name == name })]
}

func (c *manualCell) ofRole(roles ...ledger.Role) []*manualNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return !slices.Contains(roles, n.role) })
}

// writeClusterFile keeps cluster.json current, for the operator's commands.
func (c *manualCell) writeClusterFile() {
	c.Nodes = nil
	for _, n := range c.nodes {
		if n.cmd != nil {
			c.Nodes = append(c.Nodes, up.Node{Name: n.name, Role: n.role, PID: n.cmd.Process.Pid})
		}
	}
	check(os.WriteFile(filepath.Join(c.dir, up.FileName), must(json.Marshal(c.Cluster)), 0o600))
}

// openShow opens a synthetic room in which that many speakers, numbered from
// room.Host, send media until the test ends. It returns once the feed is running.
func (c *cell) openShow(speakers int) room.ID {
	c.t.Helper()
	return c.openShowAt("", speakers)
}

// openShowAt is openShow for a room that asks for a site.
func (c *cell) openShowAt(site string, speakers int) room.ID {
	c.t.Helper()
	var r api.CreatedRoom
	eventually(c.t, "a room to be admitted", func() bool {
		var err error
		r, err = c.operator.CreateRoom(c.t.Context(), api.NewRoom{Engine: room.Synthetic, Profile: feed.Standard, Speakers: speakers, Site: site})
		return succeeded(err)
	})
	pool := must(speaker.NewPool(feed.Standard, speakers))
	var speaking sync.WaitGroup
	c.t.Cleanup(func() { speaking.Wait(); pool.Close() })
	for i := range speakers {
		who, credential := room.Host, r.HostToken
		if i > 0 {
			guest := must(c.operator.Invite(c.t.Context(), r.ID))
			who, credential = guest.Speaker, guest.Token
		}
		must(c.operator.As(credential).Change(c.t.Context(), r.ID, room.Join, who))
		config := speaker.Config{
			Control: slices.Clone(c.API), Token: credential, Room: r.ID, Speaker: who, Profile: feed.Standard, Talking: 0.5, Seed: uint64(i),
		}
		speaking.Go(func() { _ = pool.Speak(c.t.Context(), config) }) // It fails if the test ends the room.
	}
	eventually(c.t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(r.ID, "0.m4s")); return ok })
	return r.ID
}

// recordShow opens a room, lets it run, ends it, and returns its segments.
func (c *cell) recordShow(seconds int) (room.ID, [][]byte) {
	id := c.openShow(1)
	c.letRun(id, seconds)
	c.end(id)
	return id, c.announced(id)
}

// tryDownload returns the body at url, if the server is up and answers 200 promptly.
func tryDownload(url string) (body []byte, ok bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	body, err := fetch.Get(ctx, http.DefaultClient, url)
	return body, err == nil
}

// addr returns where other nodes reach n, url where the public does, and debugAddr its debug port.
func (n *manualNode) addr() string      { return n.at(0) }
func (n *manualNode) url() string       { return "http://" + n.at(1) }
func (n *manualNode) debugAddr() string { return n.at(portsPerNode - 1) }

func (n *manualNode) at(offset int) string {
	return fmt.Sprint(cmp.Or(n.host, "127.0.0.1"), ":", n.port+offset)
}

func (n *manualNode) logFile() string { return filepath.Join(n.cell.dir, n.name+".log") }

func startNodes(nodes ...*manualNode) {
	for _, n := range nodes {
		n.start()
	}
}

func (n *manualNode) start() {
	c, join := n.cell, n.join
	if join == nil {
		join = c.join
	}
	args := slices.Concat(n.wrapper, []string{
		kiteline, string(n.role), "--name", n.name, "--dir", n.dir, "--secret-file", c.secretFile(),
		"--port", strconv.Itoa(n.port), "--join", strings.Join(join, ","), "--debug-addr", n.debugAddr(),
	}, c.flags, n.flags)
	log := must(os.OpenFile(n.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd, exited := exec.Command(args[0], args[1:]...), make(chan struct{})
	cmd.Stdout, cmd.Stderr, n.logStart = log, log, int(must(log.Stat()).Size())
	cmd.SysProcAttr = up.ChildAttributes() // A test that panics must leave no node running.
	if err := cmd.Start(); err != nil {
		c.t.Fatalf("run `make build` first: %v", err)
	}
	go func() {
		_ = cmd.Wait()
		close(exited)
	}()
	n.cmd, n.exited = cmd, exited
	c.writeClusterFile()
}

func (n *manualNode) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.cmd != nil
	}
}

// killNodes sends SIGKILL to all the nodes, and waits until they are gone.
// It pauses them all first, so that none acts on another's death, as a leader does at once on a member's.
func killNodes(nodes ...*manualNode) {
	for _, n := range nodes {
		if n.running() {
			_ = n.cmd.Process.Signal(syscall.SIGSTOP) // It may have just exited.
		}
	}
	signalAndWait(syscall.SIGKILL, nodes)
}

// stopNodes sends SIGTERM to all the nodes, and waits until they are gone.
func stopNodes(nodes ...*manualNode) { signalAndWait(syscall.SIGTERM, nodes) }

// wipeNodes empties the folders of some nodes, and first kills those that are running.
func wipeNodes(nodes ...*manualNode) {
	killNodes(nodes...)
	for _, n := range nodes {
		check(os.RemoveAll(n.dir))
	}
}

// signalNodes sends a signal to each node. After SIGSTOP it waits until they have stopped: on a busy core, a process runs on for a while.
func signalNodes(signal syscall.Signal, nodes ...*manualNode) {
	for _, n := range nodes {
		check(n.cmd.Process.Signal(signal))
	}
	for signal == syscall.SIGSTOP && slices.ContainsFunc(nodes, (*manualNode).awake) {
		time.Sleep(time.Millisecond)
	}
}

// awake reports whether the node's process is neither paused nor dead.
func (n *manualNode) awake() bool {
	process, err := procfs.NewProc(n.cmd.Process.Pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && strings.Contains("RSD", stat.State)
}

func signalAndWait(signal os.Signal, nodes []*manualNode) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *manualNode) bool { return !n.running() })
	for _, n := range nodes {
		_ = n.cmd.Process.Signal(signal)
	}
	for _, n := range nodes {
		n.awaitStop()
	}
}

// awaitStop waits for the process of a node that has been told to stop. One that does not is killed, and fails the test.
func (n *manualNode) awaitStop() {
	select {
	case <-n.exited:
	case <-time.After(stopPatience):
		n.cell.t.Errorf("%s has not stopped in %v", n.name, stopPatience)
		_ = n.cmd.Process.Kill()
		<-n.exited
	}
}

func (n *manualNode) ready() bool {
	_, ok := tryDownload("http://" + n.debugAddr() + "/readyz")
	return ok
}

// awaitReady waits until some nodes are ready. If they are all those of a new cell, it waits for that to settle too.
func awaitReady(nodes ...*manualNode) {
	awaited := map[*manualCell]int{}
	for _, n := range nodes {
		n.cell.t.Helper()
		eventually(n.cell.t, n.name+" to be ready", n.ready)
		awaited[n.cell]++
	}
	for c, count := range awaited {
		if !c.beenReady && count == len(c.nodes) {
			c.settle()
		}
		c.beenReady = true
	}
}

// awaitLog waits until the node's latest process has logged some text.
func (n *manualNode) awaitLog(text string) {
	n.cell.t.Helper()
	eventually(n.cell.t, fmt.Sprintf("%s to log %q", n.name, text), func() bool {
		return bytes.Contains(must(os.ReadFile(n.logFile()))[n.logStart:], []byte(text))
	})
}

// backUp stops some nodes, copies their folders, and starts them again.
func backUp(t *testing.T, nodes ...*manualNode) (copies []string) {
	stopNodes(nodes...)
	for _, n := range nodes {
		copies = append(copies, copyDir(t, n.dir))
	}
	startNodes(nodes...)
	awaitReady(nodes...)
	return copies
}

// copyDir copies a stopped node's folder to a new one, as a backup does.
func copyDir(t *testing.T, from string) (to string) {
	to = filepath.Join(t.TempDir(), filepath.Base(from))
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		t.Fatalf("copy %s: %v: %s", from, err, out)
	}
	return to
}
