package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

func (c *cell) serviceFile(name string) string { return filepath.Join(c.dir, "service", name) }

// startService runs scripts/etcd or scripts/ceph, and gives the nodes the flags or the environment that it leaves.
func (c *cell) startService(script string) (stop func(), err error) {
	cmd := exec.Command(filepath.Join("scripts", script), c.serviceFile(""), fmt.Sprint(*port-100))
	cmd.Stderr = os.Stderr
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	stop = func() { _, _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait(), os.RemoveAll(c.serviceFile("")) }
	var flags, env []byte
	up := func() bool {
		flags, _ = os.ReadFile(c.serviceFile("flags")) // Each script leaves one of the two.
		env, _ = os.ReadFile(c.serviceFile("env"))
		return len(flags)+len(env) > 0
	}
	if !within(2*patience, up) {
		stop()
		return nil, fmt.Errorf("scripts/%s did not come up", script)
	}
	c.flags[""] = strings.Fields(string(flags))
	for setting := range strings.FieldsSeq(string(env)) {
		name, value, _ := strings.Cut(setting, "=")
		err = errors.Join(err, os.Setenv(name, value))
	}
	return stop, err
}

// outside kills, pauses and wipes nodes, and meanwhile pauses some or all of these processes of the cell's service.
func outside(processes ...string) func(*trial) error {
	return func(s *trial) error {
		s.crowd(true)
		signal := func(names []string, sig syscall.Signal) {
			log.Printf("%s: %v: %v", clock(now()), sig, names)
			for _, name := range names {
				content, err := os.ReadFile(s.serviceFile(name + ".pid"))
				pid, malformed := strconv.Atoi(strings.TrimSpace(string(content)))
				if err = errors.Join(err, malformed); err == nil {
					err = syscall.Kill(pid, sig)
				}
				s.must(err)
			}
		}
		for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(2 * s.rng.Float64()) {
			s.rng.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
			paused := processes[:s.rng.IntN(len(processes)+1)]
			n, do := s.nth(pickFrom(s, "control", "relay", "mixer", "mixer", "store", "edge"), s.rng.IntN(3)), pickFrom(s, "kill", "pause")
			if n == s.nth(n.role, 0) { // Only ever the same one of a role.
				do = pickFrom(s, "wipe", "rewind")
			}
			signal(paused, syscall.SIGSTOP)
			s.wait(s.rng.Float64())
			undo := s.hit(do, true, n)
			s.wait(pickFrom(s, 0.3, 1, 2, 5))
			signal(paused, syscall.SIGCONT)
			undo()
			s.well()
		}
		s.wait(10)
		return nil
	}
}
