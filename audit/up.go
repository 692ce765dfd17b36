package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A cluster is the file that `kiteline up` writes.
type cluster struct {
	AdminToken string `json:"admin_token"`
	Nodes      []struct {
		Name, Role, Cell string
		PID              int
	}
}

func (c *cell) cluster() cluster {
	content, _ := os.ReadFile(filepath.Join(c.dir, "cluster.json")) // It is not there until the cell is up.
	return decode[cluster](response{body: content})
}

// bootUp has `kiteline up` run the cells. That restarts each node 5 s after its death.
func (c *cell) bootUp(port int) error {
	_ = os.Remove(filepath.Join(c.dir, "cluster.json"))
	c.up = exec.Command(c.binary, "up", "--dir", c.dir, "--port", fmt.Sprint(port), "--cells", fmt.Sprint(max(1, len(c.cells))))
	for _, flag := range c.flags["control"] {
		c.up.Args = append(c.up.Args, "--flag=control="+flag)
	}
	if err := c.up.Start(); err != nil {
		return err
	}
	if !eventually(func() bool { return c.cluster().Nodes != nil }) {
		return errors.New("kiteline up has not come up")
	}
	running, known := c.cluster(), c.nodes != nil
	c.admin = running.AdminToken
	for i, n := range running.Nodes {
		if !known {
			c.nodes = append(c.nodes, &node{name: n.Name, role: n.Role, cell: n.Cell, port: port + 100*i})
		}
		c.adopt(c.nodes[i], n.PID)
	}
	return nil
}

// adopt follows a process that is not our child.
func (c *cell) adopt(n *node, pid int) {
	exited := make(chan struct{})
	process, _ := os.FindProcess(pid) // It never fails on Unix.
	n.process, n.exited = process, exited
	n.doomed.Store(false)
	go func() {
		for process.Signal(syscall.Signal(0)) == nil && !defunct(pid) {
			time.Sleep(20 * time.Millisecond)
		}
		c.expect("runs", n.doomed.Load(), "%s has exited by itself", n.name)
		close(exited)
	}()
}

// defunct reports whether a process only waits to be reaped. Its first thread is a zombie sooner, while the others still hold its locks.
func defunct(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	return strings.Contains(string(status), "\nState:\tZ") && strings.Contains(string(status), "\nThreads:\t1\n")
}

func (c *cell) awaitRestart(n *node) error {
	if !eventually(func() bool {
		for _, listed := range c.cluster().Nodes {
			if listed.Name == n.name && listed.PID != n.process.Pid {
				c.adopt(n, listed.PID)
				return true
			}
		}
		return false
	}) {
		return fmt.Errorf("kiteline up has not restarted %s", n.name)
	}
	return nil
}
