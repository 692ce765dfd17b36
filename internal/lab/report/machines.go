package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A Cell is the verdict on one cell of a run across machines.
type Cell struct {
	Index         int                `json:"index"`
	Verdict       string             `json:"verdict"`
	Broken        map[string]int     `json:"broken,omitempty"` // by promise
	Rooms         float64            `json:"rooms"`
	Speakers      float64            `json:"speakers"`
	Viewers       float64            `json:"viewers"`
	SpeakerDelay  Delays             `json:"speaker_delay_ms"`
	HoldMax       float64            `json:"hold_ms_max"`
	BehindLiveMax float64            `json:"behind_live_ms_max"`
	SeatChange    Spread             `json:"seat_change_ms"`
	StealMax      float64            `json:"steal_max"`      // of its machines, in the judged time
	ApplyMax      float64            `json:"etcd_apply_max"` // see Node.Apply
	Millicores    map[string]float64 `json:"millicores_per_room,omitempty"`
}

// Undisturbed is the verdict on those rooms of a run that touched no disturbed machine. It is never a pass.
type Undisturbed struct {
	Disturbed   []string       `json:"disturbed_machines"` // on which the lab lagged, or whose host took too much
	Rooms       int            `json:"rooms"`
	RoomsBroken int            `json:"rooms_broken"`
	RoomsKept   float64        `json:"rooms_kept"`
	Broken      map[string]int `json:"broken"` // by promise
}

// A Machine holds the figures of one machine, for the judged time.
type Machine struct {
	Name   string  `json:"name"`
	Region string  `json:"region,omitempty"`
	Cores  int     `json:"cores,omitempty"`
	Speed  float64 `json:"speed,omitempty"` // as it was measured before the run

	Steal      Level `json:"steal"` // a share of all its cores, as is Busy
	Busy       Level `json:"busy"`
	PacketsIn  Level `json:"packets_in_per_s"`
	PacketsOut Level `json:"packets_out_per_s"`
	MbitIn     Level `json:"mbit_in_per_s"`
	MbitOut    Level `json:"mbit_out_per_s"`

	Nodes []Node `json:"nodes,omitempty"`
	Shard *Shard `json:"shard,omitempty"`
}

// A Level is the mean of a series of readings, and the highest of them.
type Level struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// A Node holds what one node cost.
type Node struct {
	Name  string  `json:"name"`
	Role  string  `json:"role"`
	Cell  int     `json:"cell"`
	Cores float64 `json:"cores"`
	RSSMB float64 `json:"rss_mb"`
	// Apply is the share of each 10 s in which a control node's etcd was applying entries.
	Apply *Level `json:"etcd_apply,omitempty"`
}

// Compare orders nodes by cell and name.
func (n Node) Compare(o Node) int {
	return cmp.Or(cmp.Compare(n.Cell, o.Cell), cmp.Compare(n.Name, o.Name))
}

// A Shard holds the figures of one machine's share of the load.
type Shard struct {
	Index   int     `json:"index"`
	Rooms   int     `json:"rooms"`
	Cores   float64 `json:"cores"`
	RSSMB   float64 `json:"rss_mb"`
	LabSent float64 `json:"lab_frames_sent"`
	LabLag  float64 `json:"lab_lag_ms_p99"`
	Lagged  bool    `json:"lagged,omitempty"` // so that the run is invalid
	// Local is the share of its rooms' time in which their relay was on the same machine.
	Local  float64        `json:"relay_local"`
	Broken map[string]int `json:"broken,omitempty"` // in its rooms, by promise
}

// Millicores returns the thousandths of a core that each role took for a room.
func Millicores(cores map[string]float64, rooms float64) map[string]float64 {
	each := map[string]float64{}
	for role, used := range cores {
		each[role] = float64(int(1e6*used/max(1, rooms))) / 1000
	}
	return each
}

func listBroken(broken map[string]int) string {
	var list []string
	for _, key := range Promises {
		if broken[key] > 0 {
			list = append(list, fmt.Sprint(key, " ", broken[key]))
		}
	}
	return cmp.Or(strings.Join(list, ", "), "-")
}

func listMillicores(each map[string]float64) string {
	var list []string
	for _, role := range Roles {
		if used, ok := each[role]; ok {
			list = append(list, fmt.Sprintf("%s %.2f", role, used))
		}
	}
	return strings.Join(list, ", ")
}

// writeMachines writes the tables of a run across machines, or the cells of a run on one.
func (r *Report) writeMachines(table io.Writer) {
	if len(r.Machines) == 0 {
		for _, c := range r.ByCell {
			fmt.Fprintf(table, "Cell %d %s with %g rooms and %g viewers, and a longest hold of %g ms.\n",
				c.Index, c.Verdict, c.Rooms, c.Viewers, c.HoldMax)
		}
		return
	}
	fmt.Fprintf(table,
		"\nmachine\truns\tsteal %%, mean / max\tbusy %%\tkpackets/s in, out, max\tMbit/s in, out, max\tlab lag\tlocal relay\tbroken\n")
	for _, m := range r.Machines {
		var runs []string
		for _, n := range m.Nodes {
			runs = append(runs, fmt.Sprint(n.Cell, "/", n.Role))
		}
		shard := "\t\t"
		if s := m.Shard; s != nil {
			runs, shard = append(runs, fmt.Sprint("shard ", s.Index)), fmt.Sprintf("%g ms\t%.0f%%\t%s", s.LabLag, 100*s.Local, listBroken(s.Broken))
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f / %.0f\t%.0f / %.0f\t%.0f, %.0f, %.0f\t%.0f, %.0f, %.0f\t%s\n",
			m.Name, strings.Join(slices.Compact(runs), " "), 100*m.Steal.Mean, 100*m.Steal.Max, 100*m.Busy.Mean, 100*m.Busy.Max,
			m.PacketsIn.Mean/1000, m.PacketsOut.Mean/1000, max(m.PacketsIn.Max, m.PacketsOut.Max)/1000,
			m.MbitIn.Mean, m.MbitOut.Mean, max(m.MbitIn.Max, m.MbitOut.Max), shard)
	}
	fmt.Fprintf(table, "\ncell\tverdict\trooms\tviewers\tvideo p99\thold\tsteal\tetcd apply\tmillicores a room\tbroken\n")
	for _, c := range r.ByCell {
		fmt.Fprintf(table, "%d\t%s\t%g\t%g\t%g ms\t%g ms\t%.0f%%\t%.0f%%\t%s\t%s\n", c.Index, c.Verdict, c.Rooms, c.Viewers,
			c.SpeakerDelay.Video.P99, c.HoldMax, 100*c.StealMax, 100*c.ApplyMax, listMillicores(c.Millicores), listBroken(c.Broken))
	}
	fmt.Fprintf(table, "\nMillicores a room: %s.\n", listMillicores(r.Millicores))
	if len(r.Crossing) > 0 {
		fmt.Fprintf(table, "What crossed the network:\n  %s\n", strings.Join(r.Crossing, "\n  "))
	}
}

// WriteBreaches lists every breach in order of time, as tab-separated values.
func (r *Report) WriteBreaches(w io.Writer) error {
	type line struct {
		Example
		promise, clause string
	}
	var lines []line
	var text strings.Builder
	for _, key := range r.judged() {
		for _, b := range r.Promises[key].Breaches {
			for _, e := range b.All {
				lines = append(lines, line{e, key, b.Clause})
			}
			if left := b.Count - len(b.All); left > 0 {
				fmt.Fprintf(&text, "# %d more than the %d listed: %s\n", left, len(b.All), b.Clause)
			}
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.At, b.At) })
	text.WriteString("at_s\tpromise\tmachine\troom\tclause\twhat\tnearest_fault\n")
	for _, l := range lines {
		fmt.Fprintf(&text, "%.3f\t%s\t%s\t%s\t%s\t%s\t%s\n", l.At, l.promise, l.Machine, l.Room, l.clause, l.What, l.Fault)
	}
	_, err := io.WriteString(w, text.String())
	return err
}
