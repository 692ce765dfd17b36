package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// lay plans one of the repository's scenarios on a list of eight-core machines, half of them in each of two regions.
func lay(t *testing.T, name string, rooms, machines int, l Layout) (*Plan, error) {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	var list strings.Builder
	for i := range machines {
		fmt.Fprintf(&list, "m%d=192.0.2.%d 8 region-%d # a comment\n\n", i, i+1, 2*i/machines)
	}
	listed, err := ReadMachines(strings.NewReader(list.String()))
	if err != nil {
		t.Fatal(err)
	}
	l.Port = 7000
	return Lay(s.Scaled(rooms), listed, l)
}

func mustLay(t *testing.T, name string, rooms, machines int, l Layout) *Plan {
	t.Helper()
	p, err := lay(t, name, rooms, machines, l)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestPeakFitsItsMachines(t *testing.T) {
	for rooms, want := range map[int]struct{ cells, machines int }{2000: {1, 15}, 8000: {2, 42}, 20000: {5, 105}} {
		p := mustLay(t, "peak", rooms, 120, Layout{})
		if p.Cells != want.cells || len(p.Machines) != want.machines {
			t.Errorf("%d rooms got %d cells on %d machines, want %v", rooms, p.Cells, len(p.Machines), want)
		}
		shards := map[int]bool{}
		for _, m := range p.Machines {
			if m.Shard != nil {
				shards[*m.Shard] = true
				if own := p.on(m); len(own) != 3 || own[0].Cell != *m.Shard%p.Cells || *m.Shard >= p.Shards {
					t.Errorf("%s has shard %d of %d beside %v", m.Name, *m.Shard, p.Shards, own)
				}
			}
		}
		if len(shards) != p.Shards || len(p.Faults) != 4*p.Cells {
			t.Errorf("%d rooms: %d of %d shards, and %d faults", rooms, len(shards), p.Shards, len(p.Faults))
		}
	}
	if _, err := lay(t, "peak", 20000, 104, Layout{}); err == nil || !strings.Contains(err.Error(), "need 105 machines") {
		t.Errorf("too few machines gave %v", err)
	}
}

func TestALargeCellHasAPINodesAndFiveMembersInThreeZones(t *testing.T) {
	for rooms, want := range map[int]string{999: "[1 1 1] 0", 1000: "[1 2 2] 2", 4000: "[1 2 2] 4", 20000: "[1 2 2] 4"} {
		s, err := scenario.Load("../../../scenarios/peak.yaml")
		if err != nil {
			t.Fatal(err)
		}
		var machines []*Machine
		for i := range 120 {
			machines = append(machines, &Machine{Name: fmt.Sprint("m", i), Cores: 8})
		}
		p, err := Lay(s.Scaled(rooms), machines, Layout{})
		if err != nil {
			t.Fatal(err)
		}
		cell, zones := p.Cells-1, map[string]int{}
		for _, n := range p.role(cell, scenario.Control) {
			zones[n.Zone]++
		}
		apiNodes := p.role(cell, scenario.API)
		if got := fmt.Sprint(slices.Sorted(maps.Values(zones)), len(apiNodes)); got != want {
			t.Errorf("%d rooms: the members in each zone, and the API nodes, are %s, want %s", rooms, got, want)
		}
		if len(apiNodes) > 0 && (apiNodes[0].Zone == apiNodes[1].Zone || p.arguments(apiNodes[0], "", "")[0] != "control") {
			t.Errorf("%d rooms: the first API nodes are %+v and %+v", rooms, apiNodes[0], apiNodes[1])
		}
	}
}

func TestAZoneFaultTakesATenthOfItsRolesCores(t *testing.T) {
	p := mustLay(t, "peak", 8000, 44, Layout{})
	for _, f := range p.Faults {
		selector := p.Scenario.Faults[f.Index].Node[0]
		if selector.Pick != scenario.Zone {
			continue
		}
		var killed, all float64
		for _, n := range p.role(f.Cell, selector.Role) {
			cores := float64(n.Cores)
			if cores == 0 {
				cores = 8
			}
			if all += cores; f.names(n) {
				killed += cores
			}
		}
		if share := killed / all; share < 0.1 || share > 0.12 {
			t.Errorf("%v takes %.3f of cell %d's cores", selector, share, f.Cell)
		}
	}
}

func TestClientsCanBeKeptApartFromTheirServers(t *testing.T) {
	for apart, role := range map[string]scenario.Role{"speakers": scenario.Relay, "viewers": scenario.Edge} {
		p := mustLay(t, "crowd", 201, 110, Layout{Apart: apart})
		for _, m := range p.Machines {
			if m.Shard != nil && slices.ContainsFunc(p.on(m), func(n *Node) bool { return n.Role == role }) {
				t.Errorf("with the %s apart, %s has a shard and a %s", apart, m.Name, role)
			}
		}
	}
}

func TestEveryRoleIsInBothRegions(t *testing.T) {
	p := mustLay(t, "main", 400, 60, Layout{})
	for _, role := range scenario.Essential {
		regions := map[string]bool{}
		for _, n := range p.role(0, role) {
			regions[p.find(n.Machine).Region] = true
		}
		if len(regions) != 2 {
			t.Errorf("the %s nodes are in %v", role, regions)
		}
	}
}

func TestNodesThatShareAMachineShareNoPort(t *testing.T) {
	p := mustLay(t, "peak", 200, 7, Layout{Cells: 2, Share: true})
	taken := map[string]bool{}
	for _, n := range p.Nodes {
		if taken[n.at(0)] {
			t.Errorf("%v is at %s, which is taken", n, n.at(0))
		}
		taken[n.at(0)] = true
	}
}

func TestFaultsThatCannotBeAppliedAreRefused(t *testing.T) {
	if _, err := lay(t, "zombies", 20, 60, Layout{}); err == nil || !strings.Contains(err.Error(), "only kill and power_loss") {
		t.Errorf("got %v", err)
	}
}

func TestARunIsInvalidUnlessEachFaultStruckAsPlanned(t *testing.T) {
	p := mustLay(t, "peak", 200, 11, Layout{})
	at := time.Now()
	share := func(index int, late time.Duration, nodes ...string) AppliedFault {
		return AppliedFault{index, lab.OutsideFault{At: at.Add(late), Undone: at.Add(time.Minute + late), Nodes: nodes}}
	}
	var outside lab.Outside
	p.addFaults(&outside, []AppliedFault{
		share(0, time.Second, "relay-1"), share(0, 0, "relay-3"),
		share(1, 0, "mixer-1"),                             // of three
		share(2, 0, "control-0"), share(2, 0, "control-1"), // both thought that they led
	})
	if f := outside.Faults[0]; len(f.Nodes) != 2 || !f.At.Equal(at) || f.Undone.Sub(at) != time.Minute+time.Second {
		t.Errorf("the relays' shares were joined as %+v", f)
	}
	if len(outside.Invalid) != 3 {
		t.Errorf("want the mixers', the leader's and the store's fault to be reported, got %q", outside.Invalid)
	}
}
