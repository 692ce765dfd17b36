// Command e2e runs the end-to-end tests side by side, the longest first.
//
// Each test gets a process, a network namespace, a tmpfs and some cores to itself. Directives in its comment say more:
//
//	//e2e:cores N   it needs N cores, and not the usual 8
//	//e2e:quick     it is one of the few that `make quick` runs; this goes on the line above e2e:cores
//
// From the project's root, after `make build`:
//
//	go run ./scripts/e2e             # runs them all
//	go run ./scripts/e2e -run Drain  # runs some
//	go run ./scripts/e2e -record     # also notes in e2e/testdata/seconds.json how long each took
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// timeout bounds one test.
const timeout = 8 * time.Minute

// mostLate is how many tests may skip their time limits because the machine was late.
const mostLate = 5

type result struct {
	test
	cpus      []string
	took, cpu time.Duration
	output    string
	err       error
}

func main() {
	only := flag.String("run", "", "run only the tests whose names match this regular expression")
	quick := flag.Bool("quick", false, "run only the tests that have the directive e2e:quick")
	record := flag.Bool("record", false, "note how long each test took to pass, for the order of later runs")
	flag.Parse()
	log.SetFlags(0)

	tests, err := find()
	if err != nil {
		log.Fatal(err)
	}
	pattern := regexp.MustCompile(*only)
	chosen := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return !pattern.MatchString(t.name) || *quick && !t.quick })
	results, err := runAll(chosen)
	if *record {
		err = errors.Join(err, recordSeconds(tests, results))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// build compiles the packages of the tests into dir, and returns each one's binary by its folder.
func build(tests []test, dir string) (map[string]string, error) {
	binaries := map[string]string{}
	for _, t := range tests {
		if binaries[t.folder] != "" {
			continue
		}
		binaries[t.folder] = filepath.Join(dir, filepath.Base(t.folder)+".test")
		if out, err := exec.Command("go", "test", "-c", "-o", binaries[t.folder], "./"+t.folder).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("build the tests: %w\n%s", err, out)
		}
	}
	return binaries, nil
}

func runAll(tests []test) (done []result, _ error) {
	dir, err := os.MkdirTemp("", "e2e")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	binaries, err := build(tests, dir)
	if err != nil {
		return nil, err
	}
	free, err := allowedCPUs()
	if err != nil {
		return nil, err
	}
	tmp := filepath.Join(dir, "tmp")
	if err := os.Mkdir(tmp, 0o700); err != nil {
		return nil, err
	}
	unix.Sync() // What the builds have written would otherwise reach the disk during the first tests.
	all, isolate := len(free), isolation(tmp, len(free))
	results, tally := make(chan result), map[string]int{}
	for waiting, running := tests, 0; len(waiting) > 0 || running > 0; {
		// Without a namespace each, two tests might want the same ports.
		for len(waiting) > 0 && min(waiting[0].cores, all) <= len(free) && (isolate != nil || running == 0) {
			t, share := waiting[0], min(waiting[0].cores, all)
			cpus := slices.Clone(free[:share])
			waiting, free, running = waiting[1:], free[share:], running+1
			go func() { results <- t.run(binaries[t.folder], isolate, cpus) }()
		}
		r := <-results
		done, free, running = append(done, r), append(free, r.cpus...), running-1
		tally[r.report()]++
	}
	for _, r := range done {
		if r.err != nil {
			fmt.Print(r.failure())
		}
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", tally["PASS"], tally["FAIL"], tally["SKIP"])
	return done, judge(done)
}

// judge returns an error if a test failed, or if too many could not judge time.
func judge(results []result) error {
	failed, late := 0, 0
	for _, r := range results {
		if r.err != nil {
			failed++
		} else if r.lagged() {
			late++
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d tests failed", failed, len(results))
	}
	if late > mostLate {
		return fmt.Errorf("%d tests found the machine too busy to judge any delay, and at most %d may", late, mostLate)
	}
	return nil
}

// lagged reports whether a test skipped its time limits in a run that the host's steal did not make invalid.
// The servers share their cores with the lab, so they may be what has made it late. They cannot be what a host steals.
func (r result) lagged() bool {
	skips := regexp.MustCompile(`too busy to judge.*(\n {8}.*)*`).FindAllString(r.output, -1) // A message's further lines are indented.
	return slices.ContainsFunc(skips, func(skip string) bool { return !strings.Contains(skip, "The run is invalid: the host stole") })
}

func allowedCPUs() (cpus []string, _ error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus, err
}

func (t test) run(binary string, isolate, cpus []string) result {
	args := slices.Concat([]string{"--cpu-list", strings.Join(cpus, ",")}, isolate,
		[]string{binary, "-test.v", "-test.parallel=1", "-test.timeout=" + timeout.String(), "-test.run=^" + t.name + "$"})
	var output strings.Builder
	cmd, began := exec.Command("taskset", args...), time.Now()
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = t.folder, &output, &output, 10*time.Second
	err := cmd.Run()
	r := result{test: t, cpus: cpus, took: time.Since(began), output: output.String(), err: err}
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	return r
}

// report prints the outcome, and returns it. Of a test that passed it shows only what that said of known bugs.
func (r result) report() (outcome string) {
	switch {
	case r.err != nil:
		outcome = "FAIL"
	case strings.Contains(r.output, "--- SKIP"):
		outcome = "SKIP"
	default:
		outcome = "PASS"
	}
	fmt.Printf("%s %s (%.0fs, %.1f of %d cores)\n", outcome, r.name, r.took.Seconds(), r.cpu.Seconds()/r.took.Seconds(), len(r.cpus))
	for line := range strings.Lines(r.output) {
		verdict := strings.Contains(line, "--- FAIL: "+r.name+" ") || strings.TrimSpace(line) == "FAIL" // It comes below, with its reasons.
		if outcome != "PASS" && !verdict || strings.Contains(line, "known bug") {
			fmt.Print(line)
		}
	}
	if r.err != nil {
		fmt.Print(r.failure())
	}
	return outcome
}

// failure says in a few lines why a test failed.
func (r result) failure() string {
	return fmt.Sprintf("--- FAIL: %s (%.2fs)\n%s", r.name, r.took.Seconds(), lastMessages(r.output))
}
