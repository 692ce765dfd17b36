// Command e2e runs the end-to-end tests that ask for cores of their own, side by side.
//
// A test asks with the directive "//e2e:cores N" in its comment. It then gets a process, N cores
// and a network namespace to itself. From the project's root, after `make build`:
//
//	go run ./scripts/e2e             # runs them all
//	go run ./scripts/e2e -run Drain  # runs some
//	go run ./scripts/e2e -pattern    # prints their names, for `go test -skip`
package main

import (
	"cmp"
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

const (
	folder  = "e2e"
	timeout = 10 * time.Minute // of one test
)

var directive = regexp.MustCompile(`(?m)^//e2e:cores (\d+)\nfunc (Test\w+)\(`)

type test struct {
	name  string
	cores int
}

type result struct {
	test
	cpus   []string
	took   time.Duration
	output string
	err    error
}

func main() {
	only := flag.String("run", "", "run only the tests whose names match this regular expression")
	pattern := flag.Bool("pattern", false, "print a regular expression that matches the tests, and run none")
	flag.Parse()
	log.SetFlags(0)

	tests, err := find(regexp.MustCompile(*only))
	if err == nil && *pattern {
		var names []string
		for _, t := range tests {
			names = append(names, t.name)
		}
		fmt.Printf("^(%s)$\n", strings.Join(names, "|"))
	} else if err == nil {
		err = runAll(tests)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// find returns the tests that have the directive, the widest first.
func find(only *regexp.Regexp) (tests []test, _ error) {
	paths, err := filepath.Glob(filepath.Join(folder, "*_test.go"))
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, match := range directive.FindAllStringSubmatch(string(source), -1) {
			if cores, _ := strconv.Atoi(match[1]); only.MatchString(match[2]) {
				tests = append(tests, test{match[2], cores})
			}
		}
	}
	slices.SortStableFunc(tests, func(a, b test) int { return cmp.Compare(b.cores, a.cores) })
	return tests, err
}

func runAll(tests []test) error {
	dir, err := os.MkdirTemp("", "e2e")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "e2e.test")
	if out, err := exec.Command("go", "test", "-c", "-o", binary, "./"+folder).CombinedOutput(); err != nil {
		return fmt.Errorf("build the tests: %w\n%s", err, out)
	}
	free, err := allowedCPUs()
	if err != nil {
		return err
	}
	all, isolate := len(free), isolation()
	results, tally := make(chan result), map[string]int{}
	for waiting, running := tests, 0; len(waiting) > 0 || running > 0; {
		// Without a namespace each, two tests might want the same ports.
		for len(waiting) > 0 && min(waiting[0].cores, all) <= len(free) && (isolate != nil || running == 0) {
			t, share := waiting[0], min(waiting[0].cores, all)
			cpus := slices.Clone(free[:share])
			waiting, free, running = waiting[1:], free[share:], running+1
			go func() { results <- t.run(binary, isolate, cpus) }()
		}
		r := <-results
		free, running = append(free, r.cpus...), running-1
		tally[r.report()]++
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", tally["PASS"], tally["FAIL"], tally["SKIP"])
	if tally["FAIL"] > 0 {
		return fmt.Errorf("%d of %d tests failed", tally["FAIL"], len(tests))
	}
	return nil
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

// isolation returns the command that runs another with a loopback of its own, or nil if the kernel allows none.
func isolation() []string {
	command := []string{"unshare", "--net", "sh", "-c", `PATH=$PATH:/usr/sbin; ip link set lo up && exec "$@"`, "sh"}
	if os.Geteuid() != 0 {
		command = slices.Insert(command, 1, "--map-root-user")
	}
	if exec.Command(command[0], append(command[1:], "true")...).Run() != nil {
		return nil
	}
	return command
}

func (t test) run(binary string, isolate, cpus []string) result {
	args := slices.Concat([]string{"--cpu-list", strings.Join(cpus, ",")}, isolate,
		[]string{binary, "-test.v", "-test.parallel=1", "-test.timeout=" + timeout.String(), "-test.run=^" + t.name + "$"})
	var output strings.Builder
	cmd, began := exec.Command("taskset", args...), time.Now()
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = folder, &output, &output, 10*time.Second
	err := cmd.Run()
	return result{t, cpus, time.Since(began), output.String(), err}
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
	fmt.Printf("%s %s (%.0fs)\n", outcome, r.name, r.took.Seconds())
	for line := range strings.Lines(r.output) {
		if outcome != "PASS" || strings.Contains(line, "known bug") {
			fmt.Print(line)
		}
	}
	return outcome
}
