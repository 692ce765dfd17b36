package fleet

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

//go:embed measure.yaml
var measureFile []byte

// A Measurement says how a machine did under load.
type Measurement struct {
	Speed float64 `json:",omitempty"` // thin rooms for each busy core, servers and lab together
	Steal float64 `json:",omitempty"` // the mean share of its cores that its host took
}

// String returns the words for a line of the list of machines.
func (m Measurement) String() string { return fmt.Sprintf("speed=%.1f steal=%.3f", m.Speed, m.Steal) }

// Measure runs a whole cell and its load on this machine, for half a minute. Virtual machines slow each other down,
// so all of a run's should be measured at once. The main function must begin with lab.Assist.
func Measure(ctx context.Context, opts lab.Options, cores int) (Measurement, error) {
	s, err := scenario.Parse(measureFile)
	if err != nil {
		return Measurement{}, err
	}
	cores = min(cores, fullCores)
	opts.Scenario = s.Scaled(s.RoomCount() * cores / fullCores).WithViewers(s.ViewerCount() * cores / fullCores)
	r, err := lab.Run(ctx, opts)
	if err != nil {
		return Measurement{}, err
	}
	var busy float64
	for _, used := range r.Cores {
		busy += used
	}
	if busy == 0 || r.Rooms == 0 {
		return Measurement{}, fmt.Errorf("%g rooms took %g cores, which gives no speed", r.Rooms, busy)
	}
	var stolen []float64
	for _, s := range r.Steal {
		stolen = append(stolen, s.PerSecond[min(len(s.PerSecond), int(max(0, -s.From))):]...)
	}
	return Measurement{r.Rooms / busy, summarize(stolen, func(share float64) float64 { return share }).Mean}, nil
}

// power returns how much load a machine can take, relative to the others of its list.
func (m *Machine) power() float64 {
	return float64(min(m.Cores, fullCores)) * cmp.Or(m.Speed, 1) * (1 - m.Steal)
}

// bestFirst orders machines by how likely they are to keep up. A slow one can be given fewer rooms, but steal makes any
// load late, and a full shard lags once it loses about a fifth of its cores (journal/twenty-thousand-rooms.md).
func bestFirst(machines []*Machine) []*Machine {
	const hopeless = 0.2
	worth := func(m *Machine) float64 { return m.Speed * (1 - m.Steal/hopeless) }
	return slices.SortedStableFunc(slices.Values(machines), func(a, b *Machine) int { return cmp.Compare(worth(b), worth(a)) })
}

// weights returns each shard's share of its cell's rooms and viewers. The cells get equal shares.
func (p *Plan) weights() []float64 {
	weights, cells := make([]float64, p.Shards), make([]float64, p.Cells)
	for _, m := range p.Machines {
		if m.Shard != nil {
			weights[*m.Shard] = m.power()
			cells[*m.Shard%p.Cells] += m.power()
		}
	}
	for shard := range weights {
		weights[shard] /= cells[shard%p.Cells]
	}
	return weights
}
