package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// setup holds the flags of every command that runs a scenario.
type setup struct {
	File     string   `arg:"" type:"path" help:"The scenario, such as scenarios/steady.yaml."`
	Seed     *uint64  `placeholder:"N" help:"Replace the file's seed."`
	Rooms    *int     `placeholder:"N" help:"Scale the groups to N rooms in all. The audience stays as it is."`
	Flag     []string `placeholder:"ROLE=FLAG" sep:"none" help:"Give every node of a role one more flag, as in control=--admission=off."`
	Dir      string   `type:"path" help:"Where to put the nodes' disks while they run. By default, with the temporary files."`
	Kiteline string   `type:"path" placeholder:"FILE" help:"The binary to test. By default, the one beside this one."`
	StandIn  string   `type:"path" placeholder:"FILE" help:"The stand-ins of a backbone run. By default, kitestandin beside kiteline."`
	// Loopback needs no namespaces, and saves 460 ns a send. It is off because no link can then be cut or degraded. Turn it on where the
	// kernel grants no namespaces. See journal/faults-from-outside.md.
	Loopback bool `help:"Do without network namespaces, and so without cut and degrade."`
}

func (s setup) options() (opts lab.Options, err error) {
	opts = lab.Options{Dir: s.Dir, Loopback: s.Loopback}
	if opts.Scenario, err = s.scenario(); err != nil {
		return opts, err
	}
	if opts.Binary, err = findKiteline(s.Kiteline); err != nil || opts.Scenario.Backbone == nil {
		return opts, err
	}
	if opts.StandIn, err = exec.LookPath(cmp.Or(s.StandIn, filepath.Join(filepath.Dir(opts.Binary), "kitestandin"))); err != nil {
		err = fmt.Errorf("a backbone run needs its stand-ins; run `go build -o bin/ ./scripts/kitestandin`, or give --stand-in: %w", err)
	}
	return opts, err
}

// findKiteline returns the binary that --kiteline names, or else the one beside this one.
func findKiteline(binary string) (string, error) {
	if binary == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		binary = filepath.Join(filepath.Dir(self), "kiteline")
	}
	if _, err := exec.LookPath(binary); err != nil {
		return "", fmt.Errorf("there is no kiteline to test; run `make build`, or name one with --kiteline: %w", err)
	}
	return binary, nil
}

// addFlags files each --flag under its role.
func addFlags(flags map[scenario.Role][]string, given []string) error {
	for _, text := range given {
		name, flag, _ := strings.Cut(text, "=")
		role := scenario.Role(name)
		if !slices.Contains(scenario.Roles, role) || flag == "" {
			return fmt.Errorf("--flag takes ROLE=FLAG, with one of the roles %v, not %q", scenario.Roles, text)
		}
		flags[role] = append(flags[role], flag)
	}
	return nil
}

func (s setup) scenario() (*scenario.Scenario, error) {
	loaded, err := scenario.Load(s.File)
	if err != nil {
		return nil, err
	}
	if s.Seed != nil {
		loaded.Seed = *s.Seed
	}
	if err := addFlags(loaded.Flags, s.Flag); err != nil {
		return nil, err
	}
	if s.Rooms == nil {
		return loaded, nil
	}
	if *s.Rooms < 1 {
		return nil, errors.New("--rooms must be at least 1")
	}
	return loaded.Scaled(*s.Rooms), nil
}

// outputs holds the flags of every command that ends in a report.
type outputs struct {
	Report   string `type:"path" placeholder:"FILE" help:"Write the report as JSON."`
	HTML     string `type:"path" placeholder:"FILE" name:"html" help:"Draw the report as a page of plots."`
	Breaches string `type:"path" placeholder:"FILE" help:"List every breach, as tab-separated values."`
}

// prepare makes sure, before minutes are spent on a run, that its report has somewhere to go.
func (o outputs) prepare() (err error) {
	for _, path := range []string{o.Report, o.HTML, o.Breaches} {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755))
	}
	return err
}

// deliver writes the report, and returns what the command is to end with.
func (o outputs) deliver(r *report.Report) error {
	err := errors.Join(r.WriteText(os.Stdout), write(o.Report, r.WriteJSON), write(o.HTML, r.WriteHTML), write(o.Breaches, r.WriteBreaches))
	if err != nil {
		return err
	}
	switch {
	case r.Failed():
		return errBroken
	case !r.Valid:
		return errors.New("the run is invalid")
	}
	return nil
}

func write(path string, render func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var text bytes.Buffer
	if err := render(&text); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

type runCmd struct {
	setup
	outputs
	Logs       string        `type:"path" placeholder:"DIR" help:"Keep the nodes' logs and final metrics here. By default they are kept only if the run fails."`
	Profile    string        `type:"path" placeholder:"DIR" help:"Write 10 s of CPU profile, and then the heap, of every node and of the lab."`
	ProfileAt  time.Duration `placeholder:"TIME" help:"When to begin the profiles, from the end of the ramp."`
	Raw        string        `type:"path" placeholder:"DIR" help:"Keep the whole record of every room, to debug from. It takes much memory."`
	shardFlags `group:"Across machines"`
}

func (c *runCmd) Run(ctx context.Context) error {
	if len(c.Cluster) > 0 {
		return c.runShard(ctx)
	}
	opts, err := c.options()
	if err != nil {
		return err
	}
	opts.Logs, opts.Profile, opts.ProfileAt, opts.Raw = c.Logs, c.Profile, c.ProfileAt, c.Raw
	if err := errors.Join(c.prepare(), os.MkdirAll(filepath.Clean(c.Profile), 0o755)); err != nil {
		return err
	}
	verdict, err := lab.Run(ctx, opts)
	if err != nil {
		return err
	}
	return c.deliver(verdict)
}
