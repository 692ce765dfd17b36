package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// Check judges a run of the plan. Each machine's record must be somewhere under one of the roots.
func (p *Plan) Check(roots []string) (*report.Report, error) {
	records, dirs, err := findRecords(roots)
	if err != nil {
		return nil, err
	}
	var shards, missing []string
	var applied []AppliedFault
	outside := lab.Outside{Usage: map[string]record.Usage{}}
	for _, m := range p.Machines {
		r := records[m.Name]
		switch first := records[p.Machines[0].Name]; {
		case r == nil:
			missing = append(missing, m.Name)
			continue
		case r.Plan != p.ID:
			return nil, fmt.Errorf("%s is a record of another plan", dirs[m.Name])
		case first != nil && !r.Zero.Equal(first.Zero):
			return nil, fmt.Errorf("the records of %s and %s are of runs with different start times", first.Machine, m.Name)
		case r.Stopped != "":
			return nil, errors.New(r.Stopped)
		case m.Shard != nil:
			shards = append(shards, dirs[m.Name])
		}
		applied = append(applied, r.Faults...)
		p.addMachine(&outside, m, r)
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("found no %s of the machines %v", recordFile, missing)
	}
	p.addFaults(&outside, applied)
	verdict, err := lab.Check(shards, outside)
	if err != nil {
		return nil, fmt.Errorf("%w; the machines reported %q", err, outside.Invalid)
	}
	verdict.Crossing = p.Crossing
	return verdict, nil
}

// findRecords returns the records under some folders, and the folder of each, by machine.
func findRecords(roots []string) (records map[string]*Record, dirs map[string]string, _ error) {
	records, dirs = map[string]*Record{}, map[string]string{}
	for _, root := range roots {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != recordFile {
				return err
			}
			r := new(Record)
			if err := readJSON(path, r); err != nil {
				return fmt.Errorf("reading %s: %w", path, err)
			}
			if other := records[r.Machine]; other != nil && !other.Zero.Equal(r.Zero) {
				return fmt.Errorf("%s and %s are of different runs", dirs[r.Machine], filepath.Dir(path))
			}
			records[r.Machine], dirs[r.Machine] = r, filepath.Dir(path)
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return records, dirs, nil
}

// addFaults joins the machines' shares of each fault. The run is invalid unless each struck as many nodes as planned.
func (p *Plan) addFaults(outside *lab.Outside, applied []AppliedFault) {
	for _, f := range p.Faults {
		planned := p.Scenario.Faults[f.Index]
		var whole lab.OutsideFault
		for _, share := range applied {
			switch {
			case share.Index != f.Index || share.Cell != f.Cell:
			case whole.Nodes == nil:
				whole = share.OutsideFault
			default:
				whole.Nodes = slices.Concat(whole.Nodes, share.Nodes)
				whole.At = slices.MinFunc([]time.Time{whole.At, share.At}, time.Time.Compare)
				whole.Undone = slices.MaxFunc([]time.Time{whole.Undone, share.Undone}, time.Time.Compare)
				whole.Leader = max(whole.Leader, share.Leader)
			}
		}
		if want := len(f.Nodes) + len(f.Picks); len(whole.Nodes) != want && planned.At <= p.Scenario.Duration {
			outside.Invalid = append(outside.Invalid, fmt.Sprintf("in cell %d, %v struck %v, and not %d nodes", f.Cell, planned, whole.Nodes, want))
		}
		if whole.Nodes != nil {
			outside.Faults = append(outside.Faults, whole)
		}
	}
}

// addMachine adds what one machine measured.
func (p *Plan) addMachine(outside *lab.Outside, m *Machine, r *Record) {
	for _, reason := range r.Invalid {
		outside.Invalid = append(outside.Invalid, m.Name+": "+reason)
	}
	for _, crash := range r.Crashes {
		outside.Crashes = append(outside.Crashes, m.Name+": "+crash)
	}
	outside.ClockError = max(outside.ClockError, r.ClockError)

	shown := report.Machine{Name: m.Name, Region: m.Region, Cores: m.Cores, Speed: m.Speed}
	if m.Shard != nil {
		shown.Shard = &report.Shard{Index: *m.Shard}
	}
	steal := record.Steal{Machine: m.Name, From: r.From}
	for _, c := range r.Costs {
		node := report.Node{Name: c.Node.Name, Role: string(c.Node.Role), Cell: c.Node.Cell, Cores: round(c.Cores), RSSMB: math.Round(c.RSSMB)}
		if c.Node.Role == scenario.Control {
			node.Apply = new(summarize(c.Apply, func(share float64) float64 { return share }))
		}
		shown.Nodes, steal.Nodes = append(shown.Nodes, node), append(steal.Nodes, c.Node.String())
		role := string(c.Node.Role.Command())
		outside.Usage[role] = outside.Usage[role].Add(c.Usage)
	}
	slices.SortFunc(shown.Nodes, report.Node.Compare)
	for _, s := range r.Seconds {
		steal.PerSecond = append(steal.PerSecond, float64(s.Steal))
	}
	if len(steal.Nodes) > 0 { // On a machine with no server, steal shows as the lab's own lag.
		outside.Steal = append(outside.Steal, steal)
	}

	const megabit = 1e6 / 8
	judged := r.Seconds[min(len(r.Seconds), int(-r.From/time.Second)):]
	shown.Steal = summarize(judged, func(s Second) float64 { return float64(s.Steal) })
	shown.Busy = summarize(judged, func(s Second) float64 { return float64(s.Busy) })
	shown.PacketsIn = summarize(judged, func(s Second) float64 { return float64(s.PacketsIn) })
	shown.PacketsOut = summarize(judged, func(s Second) float64 { return float64(s.PacketsOut) })
	shown.MbitIn = summarize(judged, func(s Second) float64 { return float64(s.BytesIn) / megabit })
	shown.MbitOut = summarize(judged, func(s Second) float64 { return float64(s.BytesOut) / megabit })
	outside.Machines = append(outside.Machines, shown)
}

func summarize[T any](readings []T, value func(T) float64) (level report.Level) {
	for _, r := range readings {
		level.Mean, level.Max = level.Mean+value(r)/float64(len(readings)), max(level.Max, value(r))
	}
	return report.Level{Mean: round(level.Mean), Max: round(level.Max)}
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }
