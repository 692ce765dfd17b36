package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A cell is real kiteline processes, started as docs/operating.md says.
type cell struct {
	binary, dir string
	isolated    bool // it has a network namespace of its own, so it can be cut
	nodes       []*node
	admin       string
	rec         *record

	controlStarted atomic.Int64 // the moment at which a control node last did
}

type node struct {
	name, role string
	port       int // the first of its hundred, and also its group id, by which the firewall knows it
	args       []string
	process    *os.Process
	doomed     atomic.Bool
	exited     chan struct{}
}

func (n *node) public() string { return fmt.Sprintf("http://127.0.0.1:%d", n.port+1) }
func (n *node) debug() string  { return fmt.Sprintf("127.0.0.1:%d", n.port+99) }

// boot starts three nodes of each role, on the ports from port up.
func (c *cell) boot(port int) error {
	secret := filepath.Join(c.dir, "secret")
	if out, err := exec.Command(c.binary, "secret", secret).CombinedOutput(); err != nil {
		return fmt.Errorf("making a secret (run make build first): %w: %s", err, out)
	}
	token, err := exec.Command(c.binary, "token", "operator", "--secret-file", secret).Output()
	if err != nil {
		return fmt.Errorf("signing the operator's token: %w", err)
	}
	c.admin = strings.TrimSpace(string(token))
	join := fmt.Sprintf("127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d", port, port+100, port+200)
	for _, role := range []string{"control", "relay", "mixer", "store", "edge"} {
		for i := range 3 {
			n := &node{name: fmt.Sprint(role, "-", i), role: role, port: port + 100*len(c.nodes)}
			n.args = []string{role, "--name", n.name, "--dir", c.disk(n), "--secret-file", secret,
				"--port", fmt.Sprint(n.port), "--debug-addr", n.debug(), "--join", join}
			if role == "control" {
				n.args = append(n.args, "--node-rooms", fmt.Sprint(c.rec.RoomCap/2))
			}
			if c.isolated {
				if err := mark(n); err != nil {
					return err
				}
			}
			if err := c.start(n); err != nil {
				return err
			}
			c.nodes = append(c.nodes, n)
		}
	}
	return c.awaitReady(c.nodes...)
}

func (c *cell) disk(n *node) string { return filepath.Join(c.dir, n.name) }

func (c *cell) role(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.role != role })
}

// url returns the public address of a role's i-th node, counting round.
func (c *cell) url(role string, i int) string { return c.role(role)[i%3].public() }

func (c *cell) start(n *node) error {
	log, err := os.OpenFile(c.disk(n)+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(c.binary, n.args...)
	cmd.Stderr = log
	if c.isolated {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(n.port), NoSetGroups: true}}
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", n.name, err)
	}
	if n.role == "control" {
		c.controlStarted.Store(int64(now()))
	}
	exited := make(chan struct{})
	n.process, n.exited = cmd.Process, exited
	n.doomed.Store(false)
	go func() {
		if err := cmd.Wait(); !n.doomed.Load() {
			c.claim(n.name+" runs until it is stopped", "running", fmt.Sprint("exited at ", now(), ": ", err))
		}
		close(exited)
	}()
	return nil
}

func (n *node) kill() {
	n.doomed.Store(true)
	_ = n.process.Kill() // It may be dead already.
	<-n.exited
}

func (c *cell) stop() {
	for _, n := range c.nodes {
		n.kill()
	}
}

// patience is how long anything that must happen in the end may take.
const patience = 30 * time.Second

// eventually polls until done holds, and reports whether it did in time.
func eventually(done func() bool) bool {
	for deadline := now() + patience; now() < deadline; time.Sleep(100 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

func (c *cell) awaitReady(nodes ...*node) error {
	for _, n := range nodes {
		if !eventually(func() bool { return get(context.Background(), "http://"+n.debug()+"/readyz").status == 200 }) {
			return fmt.Errorf("%s is not ready after %v; see its log", n.name, patience)
		}
	}
	return nil
}

// leader returns the control node that says it leads the ledger, or else the first.
func (c *cell) leader() *node {
	for _, n := range c.role("control") {
		if strings.Contains(string(get(context.Background(), "http://"+n.debug()+"/metrics").body), "\nkiteline_ledger_leader 1") {
			return n
		}
	}
	return c.nodes[0]
}

func (c *cell) claim(says string, want, got any) {
	note(&c.rec.Claims, claim{says, fmt.Sprint(want), fmt.Sprint(got)})
}
