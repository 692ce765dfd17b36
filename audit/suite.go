package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A run is the rounds or one drill, with its outcome.
type run struct {
	name string
	outcome
}

func matches(pattern, name string) bool {
	ok, _ := path.Match(pattern, name) // A malformed pattern matches nothing.
	return ok
}

// choose returns the runs that some patterns name. All of them include the upgrade only if there is a binary to start from.
func choose(patterns string) (runs []*run, err error) {
	names := append([]string{"rounds"}, slices.Sorted(maps.Keys(drills))...)
	for pattern := range strings.SplitSeq(patterns, ",") {
		count := len(runs)
		for _, name := range names {
			d := drills[name]
			wanted := pattern == name || !d.alone && (pattern == "all" || matches(pattern, name))
			if wanted && (d.previous == nil || *d.previous != "") {
				runs = append(runs, &run{name: name})
			}
		}
		if len(runs) == count {
			return nil, fmt.Errorf("%q is none of %v, or needs --previous or --rolling-from", pattern, names)
		}
	}
	return runs, nil
}

// runSuite does the chosen runs, each as a process with a network namespace of its own, and prints the table of promises.
func runSuite() error {
	runs, err := choose(*chosen)
	if err != nil {
		return err
	}
	if !canIsolate() {
		return errors.New("--runs needs Linux, root and nft")
	}
	pool, err := allowedCores()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "kiteline-audits-")
	if err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	var group errgroup.Group
	order := slices.Clone(runs)
	slices.SortStableFunc(order, func(a, b *run) int { return b.halfShares() - a.halfShares() }) // The costly ones also last longest.
	for i, r := range order {
		cores := pool.take(cap(pool) * r.halfShares() / (2 * *jobs))
		group.Go(func() error {
			defer pool.give(cores)
			return r.do(ctx, cores, filepath.Join(dir, fmt.Sprint(i, "-", r.name)))
		})
	}
	err = group.Wait()
	if printTables(os.Stdout, runs); err != nil {
		return fmt.Errorf("not every run passed; their output is in %s", dir)
	}
	return os.RemoveAll(dir)
}

// do leaves the run's output and its outcome in two files with one stem.
func (r *run) do(ctx context.Context, cores []string, stem string) error {
	args := []string{"-c", strings.Join(cores, ","), os.Args[0], "--outcome", stem + ".json"}
	if r.name != "rounds" {
		args = append(args, "--drill", r.name)
	}
	flag.Visit(func(f *flag.Flag) {
		if f.Name != "runs" {
			args = append(args, fmt.Sprint("--", f.Name, "=", f.Value))
		}
	})
	output, err := os.Create(stem + ".log")
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	ctx, cancel := context.WithTimeout(ctx, *duration+15*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "taskset", args...)
	cmd.Stderr, cmd.SysProcAttr = output, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // with its nodes
	err = cmd.Run()
	if readJSON(stem+".json", &r.outcome) != nil {
		r.Failure = fmt.Sprint("it left no outcome: ", err)
	}
	log.Printf("%s: %s", r.name, r.summary())
	return err
}

// summary names each check that failed, with its first finding.
func (r *run) summary() string {
	var faults []string
	if r.Failure != "" {
		faults = append(faults, fmt.Sprintf("**did not finish**: %.200s", r.Failure))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Results)) {
		if v := r.Results[name]; len(v.Broken) > 0 {
			faults = append(faults, fmt.Sprintf("**%s** %d of %d: %.200s", name, len(v.Broken), v.Checked, v.Broken[0]))
		} else if v.Checked == 0 && r.name == "rounds" {
			faults = append(faults, fmt.Sprintf("**%s** had nothing to look at", name))
		}
	}
	if faults == nil {
		faults = append(faults, "no check failed")
	}
	if r.Lag > maxLag {
		faults = append(faults, "the machine was starved")
	}
	return strings.NewReplacer("\n", " ", "|", "/").Replace(strings.Join(faults, "; "))
}

// printTables prints, in Markdown, a row for each promise and then one for each run.
func printTables(w io.Writer, runs []*run) {
	var out strings.Builder
	out.WriteString("| | promise | result | evidence | not checked by any run |\n|---|---|---|---|---|\n")
	for i, p := range promises {
		state, evidence := p.judge(runs)
		fmt.Fprintf(&out, "| P%d | %s | %s | %s | %s |\n", i+1, p.title, state, evidence, p.gaps)
	}
	fmt.Fprintf(&out, "\n| run (seed %d) | own lag at p99 | what failed |\n|---|---|---|\n", *seed)
	for _, r := range runs {
		fmt.Fprintf(&out, "| `%s` | %v | %s |\n", r.name, r.Lag.Round(time.Millisecond), r.summary())
	}
	_, _ = io.WriteString(w, out.String())
}
