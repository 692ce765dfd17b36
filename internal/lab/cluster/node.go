package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/lab/disk"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// Offsets from a node's first port.
const (
	publicPort = 1
	debugPort  = 4
)

// A node is one member of the cluster, through all of its lives.
type node struct {
	name, zone string
	role       scenario.Role
	cell       int
	region     int
	host       *network.Host
	disk       *disk.Disk
	inside     *http.Client // dials from the node's own host, so no cut stands in its way

	lives atomic.Pointer[[]*proc.Process] // every process that it has been; read without the cluster's lock

	process  *proc.Process // nil while it is down
	paused   bool
	draining bool // it was asked to stop, and may
	crashed  bool // it stays down until the final restart
	skew     time.Duration

	starving, stealing hogging
}

func (c *Cluster) newNode(role scenario.Role, group, index int) (n *node, err error) {
	n = &node{name: role.Node(index), zone: c.cfg.Scenario.Zone(index), role: role, cell: c.cfg.Scenario.CellOf(role, index)}
	n.region = c.cfg.Scenario.RegionOf(role, index)
	if n.host, err = c.cfg.Network.Add(byte(group), byte(index)); err != nil {
		return nil, err
	}
	n.inside = clientAt(n.host)
	n.disk, err = disk.New(filepath.Join(c.cfg.DataDir, n.name))
	return n, err
}

func (c *Cluster) logFile(n *node) string { return filepath.Join(c.cfg.LogDir, n.name+".log") }

func (n *node) seamsFile() string { return n.disk.Dir() + ".seams" }

// mayMeet reports whether a fault of the scenario could do this to the node.
func (c *Cluster) mayMeet(n *node, action scenario.Action) bool {
	return slices.ContainsFunc(c.cfg.Scenario.Faults, func(f scenario.Fault) bool {
		return f.Do == action && slices.ContainsFunc(c.cfg.Scenario.ExpandZones(f.Node), func(s scenario.Selector) bool {
			return s.Role == n.role && (s.Pick != scenario.Numbered || s.Role.Node(s.Index) == n.name)
		})
	})
}

func (c *Cluster) arguments(n *node) []string {
	var members []string
	for _, control := range inCell(c.role(scenario.Control), n.cell) {
		members = append(members, control.host.At(0))
	}
	s := c.cfg.Scenario
	args := []string{
		string(n.role.Command()), "--name", n.name, "--zone", n.zone, "--dir", n.disk.Dir(),
		"--listen", n.host.Addr.String(), "--port", strconv.Itoa(n.host.Port), "--debug-addr", n.host.At(debugPort),
		"--join", strings.Join(members[:min(len(members), maxMembers)], ","), "--secret-file", c.secretFile(),
	}
	if s.Cells() > 1 && n.role.Command() == scenario.Control {
		args = append(args, "--cell", scenario.CellName(n.cell), "--peer", c.role(scenario.Control)[0].host.At(0))
	}
	if len(s.Regions.Names) > 0 {
		args = append(args, "--site", s.Regions.Names[n.region])
	}
	if n.region != 0 {
		args = append(args, "--far")
	}
	if s.NodeRooms > 0 && n.role.Command() == scenario.Control {
		args = append(args, "--node-rooms", strconv.Itoa(s.NodeRooms))
	}
	if c.mayMeet(n, scenario.Skew) {
		args = append(args, "--seams", n.seamsFile())
	}
	return append(args, s.FlagsOf(n.role)...)
}

// start gives the node a new life. The cluster's lock is held.
func (c *Cluster) start(n *node) (err error) {
	log, err := os.OpenFile(c.logFile(n), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	cmd := exec.Command(c.cfg.Binary, c.arguments(n)...)
	if s := c.cfg.Scenario; s.StandsIn(n.role) {
		cmd = exec.Command(c.cfg.StandIn, append(c.arguments(n), fmt.Sprint("--followed=", s.Backbone.Followed))...)
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, proc.Mortal()

	prepare := []func() error{n.host.Enter, func() error { return proc.PinThread(c.cfg.Cores.Nodes[n.name]) }}
	if c.mayMeet(n, scenario.SlowDisk) || n.role == scenario.Store && c.mayMeet(n, scenario.PowerLoss) {
		prepare = append(prepare, n.disk.Watch)
	}
	process, err := proc.Start(cmd, prepare...)
	if err != nil {
		return fmt.Errorf("%s: %w", n.name, err)
	}
	lives := []*proc.Process{process}
	if before := n.lives.Load(); before != nil {
		lives = append(lives, *before...)
	}
	n.lives.Store(&lives)
	n.process, n.paused, n.draining = process, false, false
	go c.mourn(n, process)
	return nil
}

// mourn waits for a process to end, and deals with it if the lab did not end it.
func (c *Cluster) mourn(n *node, process *proc.Process) {
	err := process.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.process != process {
		return
	}
	n.process = nil
	if err == nil && n.draining {
		// The drain may have outlasted its fault, and then the restart is overdue.
		err = c.reconcile()
		if err == nil {
			return
		}
	}
	n.crashed = true
	crash := fmt.Sprintf("%s stopped by itself (%v): %s", n.name, err, LastWords(c.logFile(n)))
	slog.Error(crash)
	c.crashes = append(c.crashes, crash)
}

var stackFrame = regexp.MustCompile(`[\w-]+/\w+\.go:\d+`)

// LastWords returns the line of a log that best says why its node stopped. Of a panic it also gives the innermost frames.
func LastWords(path string) string {
	text, _ := os.ReadFile(path) // a log that can't be read has no words
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for i, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			frames := stackFrame.FindAllString(strings.Join(lines[i:], "\n"), 6)
			return strings.Join(append([]string{line}, frames...), ", at ")
		}
	}
	return lines[len(lines)-1]
}

// kill ends the nodes at one moment, and waits until they are gone. The cluster's lock is held.
func kill(nodes []*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.process.Signal(syscall.SIGKILL)
		}
	}
	for _, n := range nodes {
		if n.process != nil {
			n.process.Kill()
		}
		n.process, n.crashed = nil, false
	}
}

func (n *node) setPaused(paused bool) {
	switch {
	case n.process == nil || n.paused == paused:
		return
	case paused:
		n.process.Signal(syscall.SIGSTOP)
	default:
		n.process.Signal(syscall.SIGCONT)
	}
	n.paused = paused
}

// setSkew steps the node's wall clock, which only a seam in the node can do.
func (n *node) setSkew(skew time.Duration) error {
	if skew == n.skew {
		return nil
	}
	n.skew = skew
	text, err := json.Marshal(map[string]int64{"wall_skew_ms": skew.Milliseconds()})
	if err != nil {
		return err
	}
	// The node may read at any moment, and must not see half a file.
	draft := n.seamsFile() + ".new"
	return errors.Join(os.WriteFile(draft, text, 0o600), os.Rename(draft, n.seamsFile()))
}
