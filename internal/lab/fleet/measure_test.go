package fleet

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestTheWorstMachinesAreLeftOutAndTheRestAreLoadedBySpeed(t *testing.T) {
	s, err := scenario.Parse(measureFile)
	if err != nil {
		t.Fatal(err)
	}
	var list strings.Builder
	list.WriteString("stolen=192.0.2.100 8 speed=150 steal=0.15\nslow=192.0.2.101 8 speed=50 steal=0\n")
	for i := range 16 {
		fmt.Fprintf(&list, "m%d=192.0.2.%d 8 %v\n", i, i+1, Measurement{Speed: float64(60 + 5*i)})
	}
	machines, err := ReadMachines(strings.NewReader(list.String()))
	if err != nil {
		t.Fatal(err)
	}
	p, err := Lay(s, machines, Layout{Cells: 2})
	if err != nil {
		t.Fatal(err)
	}
	if len(p.Machines) != 16 || p.find("stolen") != nil || p.find("slow") != nil {
		t.Fatalf("the plan uses\n%s", p.commands())
	}
	speeds := make([]float64, p.Shards)
	for _, m := range p.Machines {
		if m.Shard != nil {
			speeds[*m.Shard] = m.Speed
		}
	}
	for shard, weight := range p.weights() {
		if want := speeds[shard] / (speeds[shard] + speeds[(shard+2)%4]); math.Abs(weight-want) > 1e-9 {
			t.Errorf("shard %d has %g of its cell's rooms, want %g", shard, weight, want)
		}
	}
}

func TestABadMeasurementIsRefused(t *testing.T) {
	for _, list := range []string{
		"192.0.2.1 8 speed=80", "192.0.2.1 8 speed=0 steal=0", "192.0.2.1 8 speed=80 steal=1", "192.0.2.1 speed=80 steal=0",
		"192.0.2.1 8 speed=80 steal=0 eu", "192.0.2.1 8 speed=80 steal=0\n192.0.2.2 8",
	} {
		if _, err := ReadMachines(strings.NewReader(list)); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}
