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
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/load"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Shard is one machine's share of the load on a cluster that someone else runs, and breaks.
type Shard struct {
	load.Job
	Start time.Time     // of the ramp, which all shards should agree on
	Pause time.Duration // between the load and the read-back, for every node to be restarted
	Hub   string        // where the shards meet to share large audiences; without one, each stays on its room's shard
	Dir   string        // for the record

	// ExtraReadBack is added to the time that the read-back may take.
	ExtraReadBack time.Duration
	// BeforeReadBack, if set, is called after the pause, and returns once every node has been restarted.
	BeforeReadBack func()
	// OnRampLag, if set, is called if the lab lags in the ramp as it must not in the judged time.
	OnRampLag func(error)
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
	if s.Scenario.Cells() > 1 {
		return errors.New("`cells` is for a run on one machine; here the scenario describes one cell, and each --cluster is one")
	}
	if len(s.Scenario.Regions.Names) > 0 {
		return errors.New("`regions` is for a run on one machine, where the lab makes the network between the nodes")
	}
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

	crew.announceOutages(slices.Repeat(check.CellOutages(s.Scenario, plannedFaults(s.Scenario)), len(s.Cells)))
	if s.OnRampLag != nil {
		go s.watchRamp(crew)
	}
	usage := meter(crew, func() map[string]proc.Usage { return map[string]proc.Usage{} })
	if err := crew.awaitLoad(); err != nil {
		return err
	}
	crew.clock.Reach(ctx, crew.clock.Now()+s.Pause)
	if s.BeforeReadBack != nil {
		s.BeforeReadBack()
	}
	tallies, err := crew.readBack(readBackLimit + s.Scenario.Ramp + s.Scenario.Duration + s.ExtraReadBack)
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

// watchRamp holds the frames of the ramp so far to the limit on lag. Among few frames one short stall would be too
// many, so it waits for half of the ramp, and counts at least so many.
func (s Shard) watchRamp(crew *crew) {
	const fewest = 20_000
	for at := -s.Scenario.Ramp / 2; at <= 0 && crew.clock.Reach(crew.ctx, at); at += time.Second {
		if p := crew.progress(); p.Late*100 > max(p.Sent, fewest) {
			s.OnRampLag(fmt.Errorf("%v before the ramp's end, %d of %d frames had been sent over %v late", -at, p.Late, p.Sent, record.MaxLag))
			return
		}
	}
}

// plannedFaults returns a scenario's faults as someone else is expected to apply them. A shard learns the real ones
// only afterwards, so this is all that it can tell its viewers. Nodes that are picked at run time are taken to differ.
func plannedFaults(s *scenario.Scenario) (faults []record.Fault) {
	picked := map[scenario.Role]int{}
	names := func(selectors scenario.Selectors) (nodes []string) {
		for _, sel := range s.ExpandZones(selectors) {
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
		planned := record.Fault{
			At: f.At, Undone: record.Never, Do: f.Do, Delay: f.Delay(), Share: f.Share, Nodes: names(f.Node), From: names(f.From),
		}
		if len(f.Node) == 1 && f.Node.NamesZone() && s.SurvivesAZone() {
			planned.Zone = f.Node[0].String()
		}
		if f.For != nil {
			planned.Undone = f.At + *f.For
		}
		faults = append(faults, planned)
	}
	return faults
}
