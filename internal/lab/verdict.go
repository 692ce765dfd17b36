package lab

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// Outside is what the shards of a run cannot know of it. Every field may be left empty.
type Outside struct {
	Faults []OutsideFault
	// ClockError bounds how far the clocks of the machines that wrote the records, and that dated the faults, differ.
	ClockError time.Duration

	Machines []report.Machine // of each one's Shard, only the Index is needed
	Usage    map[string]record.Usage
	Steal    []record.Steal
	Invalid  []string
	Crashes  []string
}

// An OutsideFault is one that was done to a cluster while shards drove it.
type OutsideFault struct {
	Cell   int             `json:"cell,omitempty"`
	At     time.Time       `json:"at"`
	Undone time.Time       `json:"undone,omitzero"`
	Do     scenario.Action `json:"do"`
	Delay  time.Duration   `json:"delay_ns,omitempty"` // see record.Fault
	Share  float64         `json:"share,omitempty"`    // of a starve or a steal
	Nodes  []string        `json:"nodes"`
	Leader string          `json:"leader,omitempty"`
	Zone   string          `json:"zone,omitempty"` // if Nodes are one whole zone of three or more
	From   []string        `json:"from,omitempty"`
	Filled time.Time       `json:"filled,omitzero"` // see record.Fault
}

// maxStagger is how far apart shards may begin. Beyond it, what a fault excuses would miss the fault on some.
const maxStagger = 100 * time.Millisecond

// Check merges the records of all the shards of a run, and returns the verdict on the whole, each cell and each machine.
func Check(dirs []string, outside Outside) (*report.Report, error) {
	manifests, err := readManifests(dirs)
	if err != nil {
		return nil, err
	}
	first := manifests[0]
	tallies := check.NewTallies(first.Scenario, first.Cells)
	usage, homes, clients := map[string]record.Usage{}, map[string]int{}, map[string][]string{}
	maps.Copy(usage, outside.Usage)
	var stagger time.Duration
	for i, m := range manifests {
		own := check.NewTallies(first.Scenario, first.Cells)
		saved, err := os.ReadFile(filepath.Join(dirs[i], tallyFile))
		if err == nil {
			err = own.Merge(bytes.NewReader(saved))
		}
		if err != nil {
			return nil, fmt.Errorf("reading the record in %s: %w", dirs[i], err)
		}
		machine, rooms := outside.addShard(m, own)
		for _, room := range rooms {
			homes[room] = machine
		}
		clients[outside.Machines[machine].Name] = append(rooms, own.Watched()...)
		tallies.Add(own)
		usage["lab"], stagger = usage["lab"].Add(m.Usage), max(stagger, m.Zero.Sub(first.Zero).Abs())
	}
	if stagger > maxStagger && len(outside.Faults) > 0 {
		outside.Invalid = append(outside.Invalid, fmt.Sprintf("the shards began %v apart; give them all one --start", stagger))
	}

	runs := slices.Repeat([]record.Run{{Scenario: first.Scenario, Usage: usage, ClockError: outside.ClockError + stagger}}, first.Cells)
	for _, f := range outside.Faults {
		if f.Cell < 0 || f.Cell >= first.Cells {
			return nil, fmt.Errorf("a fault is in cell %d, but the shards drove %d, counting from 0", f.Cell, first.Cells)
		}
		runs[f.Cell].Faults = append(runs[f.Cell].Faults, f.since(first.Zero))
	}
	r := outside.judgeCells(tallies, runs)
	attribute(r, homes)
	if !r.Valid {
		r.Undisturbed = outside.undisturbed(tallies, runs, clients, anySteal)
	}
	if !r.OK && len(outside.Steal) > 0 {
		r.Unstarved = outside.undisturbed(tallies, runs, clients, starvation)
	}
	return r, nil
}

// judgeCells judges each cell alone, and returns the verdict on them all.
func (o *Outside) judgeCells(tallies check.Tallies, runs []record.Run) *report.Report {
	var verdicts []*report.Report
	var cells []report.Cell
	for cell, tally := range tallies {
		verdicts = append(verdicts, tally.Judge(runs[cell]))
		cells = append(cells, o.sumUpCell(cell, verdicts[cell]))
	}
	r := check.Together(verdicts)
	r.ByCell, r.Machines, r.Millicores = cells, o.Machines, report.Millicores(r.Cores, r.Rooms)
	r.Invalid, r.Failures = append(r.Invalid, o.Invalid...), append(r.Failures, o.Crashes...)
	check.AddSteal(r, o.Steal, len(o.Crashes) > 0)
	r.Valid = len(r.Invalid) == 0
	r.OK = r.OK && r.Valid && len(r.Failures) == 0
	return r
}

func (f OutsideFault) since(zero time.Time) record.Fault {
	applied := record.Fault{
		At: f.At.Sub(zero), Undone: record.Never, Do: f.Do, Delay: f.Delay, Share: f.Share, Nodes: f.Nodes, Leader: f.Leader, From: f.From,
		Zone: f.Zone,
	}
	if !f.Undone.IsZero() {
		applied.Undone = f.Undone.Sub(zero)
	}
	if !f.Filled.IsZero() {
		applied.Filled = f.Filled.Sub(zero)
	}
	return applied
}

// addShard adds a shard's figures to those of its machine. It returns that machine's index, and the shard's rooms.
func (o *Outside) addShard(m manifest, own check.Tallies) (int, []string) {
	i := slices.IndexFunc(o.Machines, func(known report.Machine) bool { return known.Shard != nil && known.Shard.Index == m.Shard.Index })
	if i < 0 {
		i, o.Machines = len(o.Machines), append(o.Machines, report.Machine{Name: fmt.Sprint("shard-", m.Shard.Index)})
	}
	machine := &o.Machines[i]
	figures, rooms, invalid := own.Shard(func(cell int, relay string) bool {
		return slices.ContainsFunc(machine.Nodes, func(n report.Node) bool { return n.Cell == cell && n.Name == relay })
	})
	figures.Index, figures.Cores, figures.RSSMB = m.Shard.Index, math.Round(1000*m.Usage.Cores)/1000, math.Round(m.Usage.RSSMB)
	figures.Broken, machine.Shard = map[string]int{}, &figures
	for _, reason := range invalid {
		o.Invalid = append(o.Invalid, fmt.Sprintf("%s, whose host stole up to %.0f%%: %s", machine.Name, 100*machine.Steal.Max, reason))
	}
	return i, rooms
}

// sumUpCell returns a cell's own figures, from the verdict on it alone and from the machines of its nodes.
func (o *Outside) sumUpCell(index int, r *report.Report) report.Cell {
	cell := report.Cell{
		Index: index, Verdict: r.Verdict(), Broken: map[string]int{}, Rooms: r.Rooms, Speakers: r.Speakers, Viewers: r.Viewers,
		SpeakerDelay: r.SpeakerDelay, HoldMax: r.HoldMax, BehindLiveMax: r.BehindLiveMax, SeatChange: r.SeatChange,
	}
	for key, p := range r.Promises {
		if p.Broken > 0 {
			cell.Broken[key] = p.Broken
		}
	}
	cores := map[string]float64{}
	for _, m := range o.Machines {
		for _, n := range m.Nodes {
			if n.Cell != index {
				continue
			}
			role := string(scenario.Role(n.Role).Command())
			cores[role], cell.StealMax = cores[role]+n.Cores, max(cell.StealMax, m.Steal.Max)
			if n.Apply != nil {
				cell.ApplyMax = max(cell.ApplyMax, n.Apply.Max)
			}
		}
	}
	cell.Millicores = report.Millicores(cores, r.Rooms)
	return cell
}

// attribute files each breach under the machine that drove its room.
func attribute(r *report.Report, homes map[string]int) {
	for key, p := range r.Promises {
		for _, b := range p.Breaches {
			for i, e := range b.Examples {
				if home, ok := homes[e.Room]; ok {
					b.Examples[i].Machine = r.Machines[home].Name
				}
			}
			for i, e := range b.All {
				if home, ok := homes[e.Room]; ok {
					b.All[i].Machine = r.Machines[home].Name
					r.Machines[home].Shard.Broken[key]++
				}
			}
		}
	}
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
