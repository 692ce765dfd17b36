// Mutants tests the lab: it plants server bugs one at a time, and shows that a `kitelab run` catches each, and that the
// same scenario passes without the bug. Run it with `make mutants`, or from the repository's root after `make build`.
//
// A bug is compiled into a temporary kiteline with go's -overlay, so the working tree and the servers' code stay as
// they are. The judge is the unmutated bin/kitelab. The bugs of the commit log are compiled into the simulation instead.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/lab/report"
)

type cli struct {
	Names    []string `arg:"" optional:"" help:"The mutants to try. By default, all."`
	Scenario string   `type:"path" placeholder:"FILE" help:"Try them on this scenario instead of their own."`
	Lab      []string `placeholder:"FLAG" help:"Give kitelab one more flag, as in --lab=--rooms=20."`
}

func main() {
	var c cli
	kong.Parse(&c, kong.Name("mutants"), kong.Description("Plant bugs in the servers, and show that kitelab catches each."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := c.run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func (c cli) run(ctx context.Context) (failures error) {
	unwanted := func(m mutant) bool { return len(c.Names) > 0 && !slices.Contains(c.Names, m.name) }
	chosen := slices.DeleteFunc(slices.Concat(logMutants, mutants), unwanted)
	if len(chosen) < len(c.Names) {
		return fmt.Errorf("not all of %v are mutants; see mutants/bugs.go", c.Names)
	}
	dir, err := os.MkdirTemp("", "mutants-")
	if err != nil {
		return err
	}
	defer func() { failures = errors.Join(failures, os.RemoveAll(dir)) }()

	// All are built first, so that one which no longer applies fails before minutes are spent.
	for _, m := range chosen {
		if err := m.build(ctx, ".", dir, m.program()...); err != nil {
			return err
		}
	}
	tried := map[string]bool{}
	for _, m := range chosen {
		if m.scenario == simulation {
			failures = errors.Join(failures, m.simulate(ctx, dir), ctx.Err())
			continue
		}
		c, scenario := c, c.Scenario
		if scenario == "" {
			scenario = filepath.Join("scenarios", "extra", m.scenario)
			if m.rooms > 0 {
				c.Lab = slices.Concat([]string{fmt.Sprint("--rooms=", m.rooms)}, c.Lab)
			}
		}
		if !tried[scenario] {
			tried[scenario] = true
			failures = errors.Join(failures, c.expect(ctx, dir, "bin/kiteline", scenario, ""))
		}
		failures = errors.Join(failures, c.expect(ctx, dir, filepath.Join(dir, m.name), scenario, m.breaks))
		if m.also != nil {
			failures = errors.Join(failures, c.expectHarmless(ctx, dir, m, scenario))
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return failures
}

// build runs a go command that compiles a package of the repository at root, with the bug planted,
// into a file in dir that has the mutant's name.
func (m mutant) build(ctx context.Context, root, dir string, command ...string) error {
	output, replace := filepath.Join(dir, m.name), map[string]string{}
	for edit := &m; edit != nil; edit = edit.also {
		original, err := filepath.Abs(filepath.Join(root, edit.file))
		if err != nil {
			return err
		}
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		if n := strings.Count(string(source), edit.old); err != nil || n != 1 {
			return errors.Join(fmt.Errorf("%s no longer applies: %s has %q %d times; update mutants/bugs.go", m.name, edit.file, edit.old, n), err)
		}
		replace[original] = cmp.Or(replace[original], fmt.Sprint(output, len(replace), ".go"))
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(source), edit.old, edit.new, 1)), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replace})
	if err = errors.Join(err, os.WriteFile(output+".json", overlay, 0o600)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "go", slices.Insert(command, len(command)-1, "-overlay", output+".json", "-o", output)...)
	cmd.Dir, cmd.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if complaints, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s no longer compiles; update mutants/bugs.go: %w\n%s", m.name, err, complaints)
	}
	return nil
}

// maxAttempts bounds the repeats of an invalid run. A valid run is never repeated.
const maxAttempts = 3

// expect runs a scenario on a binary and prints the outcome. The run must exit 1 with a promise broken or, if none is
// named, exit 0.
func (c cli) expect(ctx context.Context, dir, binary, scenario, breaks string) error {
	name, want := filepath.Base(binary), 1
	if breaks == "" {
		name, want = "no bug", 0
	}
	for attempt := 1; ; attempt++ {
		r, exit, output, err := c.kitelab(ctx, dir, binary, scenario)
		if err != nil {
			return fmt.Errorf("%s on %s: %w\n%s", name, scenario, err, output)
		}
		fmt.Printf("%-21s %-18s exit %d  %s\n", name, filepath.Base(scenario), exit, describe(r, breaks))
		switch {
		case !r.Valid && !r.Failed() && attempt < maxAttempts:
		case exit == want && (breaks == "" || !r.Promises[breaks].OK):
			return nil
		case breaks == "":
			return fmt.Errorf("%s does not pass without a bug:\n%s", scenario, output)
		default:
			return fmt.Errorf("%s was not caught: %s should have broken %s", name, scenario, breaks)
		}
	}
}

// expectHarmless shows that it is the bug which breaks a mutant's promise, and not the defences that go with it.
func (c cli) expectHarmless(ctx context.Context, dir string, m mutant, scenario string) error {
	rest := *m.also
	rest.name = m.name + "-off"
	if err := rest.build(ctx, ".", dir, m.program()...); err != nil {
		return err
	}
	r, exit, output, err := c.kitelab(ctx, dir, filepath.Join(dir, rest.name), scenario)
	if err != nil {
		return fmt.Errorf("%s on %s: %w\n%s", rest.name, scenario, err, output)
	}
	fmt.Printf("%-21s %-18s exit %d  %s\n", rest.name, filepath.Base(scenario), exit, describe(r, m.breaks))
	if p := r.Promises[m.breaks]; p == nil || !p.OK {
		return fmt.Errorf("%s does not keep %s without its bug", m.name, m.breaks)
	}
	return nil
}

// kitelab makes one run, and returns its report, its exit code and what it printed.
func (c cli) kitelab(ctx context.Context, dir, binary, scenario string) (r report.Report, exit int, output []byte, err error) {
	file := filepath.Join(dir, "report.json")
	if err := os.RemoveAll(file); err != nil {
		return r, 0, nil, err
	}
	args := append([]string{"run", scenario, "--kiteline", binary, "--dir", dir, "--report", file}, c.Lab...)
	cmd := exec.CommandContext(ctx, "bin/kitelab", args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	output, runErr := cmd.CombinedOutput()
	text, err := os.ReadFile(file)
	if err != nil {
		return r, 0, output, fmt.Errorf("kitelab gave no verdict: %w", errors.Join(runErr, err))
	}
	err = json.Unmarshal(text, &r)
	return r, cmd.ProcessState.ExitCode(), output, err
}

// describe sums up a report, with an example of the promise that was to break.
func describe(r report.Report, breaks string) string {
	text := strings.Join(append([]string{r.Verdict()}, r.Invalid...), ": ")
	for _, key := range report.Promises {
		if p := r.Promises[key]; !p.OK {
			text += fmt.Sprintf(", %s %d times", key, p.Broken)
		}
	}
	if p := r.Promises[breaks]; p != nil && !p.OK {
		text += "\n    " + p.Breaches[0].Examples[0].String()
	}
	return text
}
