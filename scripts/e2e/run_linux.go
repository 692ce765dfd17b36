package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// run runs a test from its package's binary, under the command isolate. The system's names for the schedule's cores are in cpus.
func (p placement) run(binary string, isolate, cpus []string) result {
	var own []string
	for _, core := range p.on {
		own = append(own, cpus[core])
	}
	files, err := newFailureFolder(p.name)
	if err != nil {
		return result{test: p.test, err: err}
	}
	var host *thief
	if *steal > 0 && p.class == exclusive {
		if host, err = newThief(own, *steal); err != nil {
			return result{test: p.test, err: err}
		}
		isolate = slices.Concat(host.wrapper(), isolate)
	}
	var output strings.Builder
	command := slices.Concat([]string{"--cpu-list", strings.Join(own, ",")}, isolate, p.command(binary, files))
	cmd, began := exec.Command("taskset", command...), time.Now()
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = p.folder, &output, &output, 10*time.Second
	if err := cmd.Start(); err != nil {
		return result{test: p.test, err: err}
	}
	sampled := func() time.Duration { return 0 }
	if *record {
		sampled = sampleCPU(cmd.Process.Pid)
	}
	conditions := p.accompany(cmd.Process.Pid, own, host)
	err = cmd.Wait()
	cpu := max(cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime(), sampled())
	r := result{test: p.test, took: time.Since(began), cpu: cpu, output: output.String(), conditions: conditions(), err: err}
	if err == nil {
		r.err = os.RemoveAll(files)
	} else if os.WriteFile(filepath.Join(files, "output.txt"), []byte(r.failure()+r.output), 0o644) == nil {
		r.conditions = append(r.conditions, "its output and logs are in "+files)
	}
	return r
}

// newFailureFolder makes the folder in which a run leaves its files, and returns its absolute path.
func newFailureFolder(name string) (string, error) {
	parent, err := filepath.Abs(failures)
	if err = cmp.Or(err, os.MkdirAll(parent, 0o755)); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, name+"-")
}

// command returns the command line of a test, which leaves the logs of a failure in the folder files.
func (p placement) command(binary, files string) []string {
	command := []string{
		binary, "-test.v", "-test.parallel=1", "-test.timeout=" + timeout.String(), "-test.run=^" + p.name + "$",
		"-test.artifacts", "-test.outputdir=" + files,
	}
	if p.isTarget() {
		command = []string{"make", "--no-print-directory", p.name}
	}
	if p.class == background {
		command = append([]string{"chrt", "--idle", "0"}, command...)
	}
	if p.seed != 0 {
		command = append([]string{"env", fmt.Sprint("KITELINE_SEED=", p.seed)}, command...)
	}
	if *soak { // Our own child cannot be paused, since the wait for it would take that for its end.
		command = append([]string{"sh", "-c", `"$@"; exit`, "sh"}, command...)
	}
	return command
}

// accompany watches the load of a test's cores, and in a soak pauses its processes, until conditions is called.
// If there is a thief, it steals meanwhile.
func (p placement) accompany(pid int, cpus []string, host *thief) (conditions func() []string) {
	ctx, stop := context.WithCancel(context.Background())
	var jobs sync.WaitGroup
	var load, pauses, spells string
	jobs.Go(func() { load = watchLoad(ctx, pid, cpus) })
	if *soak {
		longest := longestPause
		if p.class == exclusive {
			longest = longestTimedPause
		}
		jobs.Go(func() {
			pauses = fmt.Sprintf("the soak made %d pauses of up to %v", pauseAtRandom(ctx, pid, longest), longest)
		})
	}
	if host != nil {
		jobs.Go(func() { spells = host.steal(ctx) })
	}
	return func() []string {
		stop()
		jobs.Wait()
		lines := []string{load}
		if *soak {
			lines = append(lines, pauses)
		}
		if host != nil {
			lines = append(lines, spells)
		}
		if p.seed != 0 {
			lines = append(lines, fmt.Sprint("it ran with KITELINE_SEED=", p.seed))
		}
		return lines
	}
}
