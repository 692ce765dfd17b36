package fleet

import (
	"bufio"
	"bytes"
	"context"
	"errors"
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
	"time"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/disk"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// A process is a node of this machine, through all of its restarts.
type process struct {
	*Node
	part *part
	disk *disk.Disk

	mu      sync.Mutex
	running *proc.Process // nil while the node is down
	all     []*proc.Process
	faults  int          // that hold it down now
	restore func() error // ends its silence, if it is silenced
}

// direct keeps no connection, so it never meets one that a restart has broken.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (p *part) newProcess(n *Node) (*process, error) {
	d, err := disk.New(filepath.Join(p.Dir, n.fileName()))
	return &process{Node: n, part: p, disk: d}, err
}

func (n *Node) fileName() string { return scenario.CellName(n.Cell) + "-" + n.Name }

func (n *process) logFile() string { return n.disk.Dir() + ".log" }

// start starts the node, unless it is running.
func (n *process) start() (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running != nil {
		return nil
	}
	log, err := os.OpenFile(n.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	p := n.part
	cmd := exec.Command(p.Binary, p.plan.arguments(n.Node, n.disk.Dir(), filepath.Join(p.PlanDir, secretFile))...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), n.environment()...), log, log, proc.Mortal()
	var prepare []func() error
	if n.Role == scenario.Store &&
		slices.ContainsFunc(p.plan.Faults, func(f Fault) bool { return f.Do == scenario.PowerLoss && f.names(n.Node) }) {
		prepare = append(prepare, n.disk.Watch)
	}
	started, err := proc.Start(cmd, prepare...)
	if err != nil {
		return fmt.Errorf("%v: %w", n, err)
	}
	n.running, n.all = started, append(n.all, started)
	go n.reportCrash(started)
	return nil
}

// reportCrash waits for a process to end, and records that if the lab did not end it.
func (n *process) reportCrash(started *proc.Process) {
	err := started.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running == started {
		n.running = nil
		n.part.failed(fmt.Sprintf("%v stopped by itself (%v): %s", n, err, cluster.LastWords(n.logFile())))
	}
}

func (n *process) kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running != nil {
		n.running.Kill()
		n.running = nil
	}
}

// mute freezes the node, and keeps its peers from hearing anything of it until unmute, even if it is killed.
func (n *process) mute() (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running != nil && n.restore == nil {
		n.running.Signal(syscall.SIGSTOP)
		n.restore, err = network.Silence(n.running.Pid(), n.Addr, n.Port, portsPerNode)
	}
	return err
}

func (n *process) unmute() (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.restore != nil {
		err, n.restore = n.restore(), nil
	}
	return err
}

// usage returns what the node has cost so far, its dead processes included.
func (n *process) usage() (usage proc.Usage) {
	n.mu.Lock()
	all := n.all
	n.mu.Unlock()
	for _, each := range all {
		usage = usage.Add(each.Usage())
	}
	return usage
}

// debug reads a page of the node's debugging port.
func (n *Node) debug(ctx context.Context, path string) ([]byte, error) {
	return fetch.Get(ctx, direct, "http://"+n.at(debugPort)+path)
}

func (n *Node) awaitReady(ctx context.Context) error {
	for {
		_, err := n.debug(ctx, "/readyz")
		if err == nil {
			return nil
		}
		if !clock.Sleep(ctx, pollEvery) {
			return fmt.Errorf("%v is not ready: %w", n, err)
		}
	}
}

// metric returns the sum of a metric over its labels.
func (n *Node) metric(ctx context.Context, name string) (sum float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	text, err := n.debug(ctx, "/metrics")
	for lines := bufio.NewScanner(bytes.NewReader(text)); lines.Scan(); {
		if rest, ok := strings.CutPrefix(lines.Text(), name); ok && strings.IndexAny(rest, " {") == 0 {
			value, _ := strconv.ParseFloat(rest[strings.LastIndexByte(rest, ' ')+1:], 64)
			sum += value
		}
	}
	return sum, err
}
