package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/load"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Shard is one machine's share of the load on a cluster that someone else runs, and breaks.
type Shard struct {
	load.Job
	Start time.Time     // of the ramp, which all shards should agree on
	Pause time.Duration // between the load and the read-back, for every node to be restarted
	Hub   string        // where the shards meet to share large audiences; without one, each stays on its room's shard
	Dir   string        // for the record
}

// The files of a shard's record.
const (
	manifestFile = "shard.json"
	tallyFile    = "tally"
)

// A manifest is what a shard knows beside its tally.
type manifest struct {
	Scenario *scenario.Scenario
	Shard    load.Share
	Cells    int
	Zero     time.Time
	Usage    record.Usage
}

// Drive drives the shard's rooms, and writes its record. The program's main function must begin with Assist.
func (s Shard) Drive(ctx context.Context) error {
	if late := time.Since(s.Start); late > 0 {
		return fmt.Errorf("the ramp should have begun %v ago", late.Round(time.Millisecond))
	}
	if err := os.MkdirAll(s.Dir, 0o755); err != nil {
		return err
	}
	shards, err := s.meet(ctx)
	if err != nil {
		return err
	}
	s.Spread = len(shards) > 0
	crew, err := hire(ctx, assignment{Job: s.Job, Zero: s.Start.Add(s.Scenario.Ramp)}, shards)
	if err != nil {
		return err
	}
	defer crew.dismiss()
	slog.Info("driving a shard of "+s.Scenario.Name, "workers", len(crew.workers), "ramp_ends", crew.clock.Zero.UTC())

	crew.announceOutages(s.Scenario, plannedFaults(s.Scenario))
	usage := meter(crew, func() map[string]proc.Usage { return map[string]proc.Usage{} })
	if err := crew.awaitLoad(); err != nil {
		return err
	}
	crew.clock.Reach(ctx, crew.clock.Now()+s.Pause)
	tallies, err := crew.readBack(readBackLimit + s.Scenario.Ramp + s.Scenario.Duration)
	if err != nil {
		return err
	}
	var saved bytes.Buffer
	text, err := json.MarshalIndent(manifest{s.Scenario, s.Shard, len(s.Cells), crew.clock.Zero, usage["lab"]}, "", "  ")
	if err = errors.Join(err, tallies.Save(&saved)); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(s.Dir, tallyFile), saved.Bytes(), 0o644),
		os.WriteFile(filepath.Join(s.Dir, manifestFile), text, 0o644),
	)
}

// plannedFaults returns a scenario's faults as someone else is expected to apply them. A shard learns the real ones
// only afterwards, so this is all that it can tell its viewers. Nodes that are picked at run time are taken to differ.
func plannedFaults(s *scenario.Scenario) (faults []record.Fault) {
	picked := map[scenario.Role]int{}
	names := func(selectors scenario.Selectors) (nodes []string) {
		for _, sel := range selectors {
			switch {
			case sel.Clients():
				nodes = append(nodes, string(sel.Role))
			case sel.Pick == scenario.Numbered:
				nodes = append(nodes, sel.Role.Node(sel.Index))
			default:
				nodes = append(nodes, sel.Role.Node(picked[sel.Role]%s.Cluster[sel.Role]))
				picked[sel.Role]++
			}
		}
		return nodes
	}
	for _, f := range s.Faults {
		planned := record.Fault{At: f.At, Undone: record.Never, Do: f.Do, Delay: f.Delay(), Share: f.Share, Nodes: names(f.Node), From: names(f.From)}
		if f.For != nil {
			planned.Undone = f.At + *f.For
		}
		faults = append(faults, planned)
	}
	return faults
}

// An OutsideFault is one that was done to a cluster while shards drove it.
type OutsideFault struct {
	Cell   int             `json:"cell,omitempty"`
	At     time.Time       `json:"at"`
	Undone time.Time       `json:"undone,omitzero"`
	Do     scenario.Action `json:"do"`
	Delay  time.Duration   `json:"delay_ns,omitempty"` // see record.Fault
	Share  float64         `json:"share,omitempty"`    // of a starve
	Nodes  []string        `json:"nodes"`
	Leader string          `json:"leader,omitempty"`
	From   []string        `json:"from,omitempty"`
	Filled time.Time       `json:"filled,omitzero"` // see record.Fault
}

// maxStagger is how far apart shards may begin. Beyond it, what a fault excuses would miss the fault on some.
const maxStagger = 100 * time.Millisecond

// Check merges the records of all the shards of a run, and returns the verdict. clockError bounds how far the clocks
// of the machines that wrote them, and that dated the faults, differ.
func Check(dirs []string, faults []OutsideFault, clockError time.Duration) (*report.Report, error) {
	manifests, err := readManifests(dirs)
	if err != nil {
		return nil, err
	}
	first := manifests[0]
	run, tallies := record.Run{Scenario: first.Scenario}, check.NewTallies(first.Scenario, first.Cells)
	var lab record.Usage
	var stagger time.Duration
	for i, m := range manifests {
		saved, err := os.ReadFile(filepath.Join(dirs[i], tallyFile))
		if err == nil {
			err = tallies.Merge(bytes.NewReader(saved))
		}
		if err != nil {
			return nil, fmt.Errorf("reading the record in %s: %w", dirs[i], err)
		}
		lab.Cores, lab.RSSMB = lab.Cores+m.Usage.Cores, lab.RSSMB+m.Usage.RSSMB
		stagger = max(stagger, m.Zero.Sub(first.Zero).Abs())
	}
	run.Usage, run.ClockError = map[string]record.Usage{"lab": lab}, clockError+stagger
	if stagger > maxStagger && len(faults) > 0 {
		run.Invalid = append(run.Invalid, fmt.Sprintf("the shards began %v apart; give them all one --start", stagger))
	}

	runs := slices.Repeat([]record.Run{run}, first.Cells)
	for _, f := range faults {
		if f.Cell < 0 || f.Cell >= first.Cells {
			return nil, fmt.Errorf("a fault is in cell %d, but the shards drove %d, counting from 0", f.Cell, first.Cells)
		}
		applied := record.Fault{At: f.At.Sub(first.Zero), Undone: record.Never, Do: f.Do, Delay: f.Delay, Share: f.Share, Nodes: f.Nodes, Leader: f.Leader, From: f.From}
		if !f.Undone.IsZero() {
			applied.Undone = f.Undone.Sub(first.Zero)
		}
		if !f.Filled.IsZero() {
			applied.Filled = f.Filled.Sub(first.Zero)
		}
		runs[f.Cell].Faults = append(runs[f.Cell].Faults, applied)
	}
	var verdicts []*report.Report
	for cell, tally := range tallies {
		verdicts = append(verdicts, tally.Judge(runs[cell]))
	}
	return check.Together(verdicts), nil
}

// readManifests makes sure that dirs hold every shard of one scenario, once.
func readManifests(dirs []string) ([]manifest, error) {
	manifests := make([]manifest, len(dirs))
	for i, dir := range dirs {
		m := &manifests[i]
		text, err := os.ReadFile(filepath.Join(dir, manifestFile))
		if err == nil {
			err = json.Unmarshal(text, m)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s holds no record of a shard: %w", dir, err)
		case m.Scenario == nil || m.Cells < 1 || !reflect.DeepEqual(m.Scenario, manifests[0].Scenario):
			return nil, fmt.Errorf("%s and %s are not records of one scenario, seed and size", dirs[0], dir)
		case m.Shard.Of != len(dirs):
			return nil, fmt.Errorf("%s is one of %d shards, but %d were given", dir, m.Shard.Of, len(dirs))
		case slices.ContainsFunc(manifests[:i], func(other manifest) bool { return other.Shard == m.Shard }):
			return nil, fmt.Errorf("%s repeats shard %d", dir, m.Shard.Index)
		}
	}
	return manifests, nil
}
