package cluster

import (
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// Cores says who runs where. The zero Cores leaves that to the kernel.
type Cores struct {
	Nodes map[string][]int // by name
	Lab   []int
}

// Allot deals out the cores that this process may use, as the scenario's `cpus` asks.
func Allot(s *scenario.Scenario) (Cores, error) {
	if s.Cores() == 0 {
		return Cores{}, nil
	}
	free, err := proc.Cores()
	if err != nil {
		return Cores{}, err
	}
	return allot(s, free)
}

func allot(s *scenario.Scenario, free []int) (Cores, error) {
	if s.Cores() >= len(free) {
		return Cores{}, fmt.Errorf("%s gives its servers %d cores and the lab needs at least one more, but only %d are ours to use; "+
			"run it on a larger machine, or lower its `cpus`", s.Name, s.Cores(), len(free))
	}
	take := func(n int) (taken []int) {
		taken, free = free[:n], free[n:]
		return taken
	}
	cores := Cores{Nodes: map[string][]int{}, Lab: take(len(free) - s.Cores())}
	shared := take(s.CPUs[scenario.Shared])
	if len(shared) == 0 {
		shared = cores.Lab
	}
	for _, role := range scenario.Roles {
		for i := range s.Count(role) {
			cores.Nodes[role.Node(i)] = shared
			if n := s.CPUs[role]; n > 0 {
				cores.Nodes[role.Node(i)] = take(n)
			}
		}
	}
	return cores, nil
}

// CoreSets lists each set of cores that servers run on, with those servers. Without `cpus` they all share one.
func (c *Cluster) CoreSets() (sets []record.Steal) {
	all, _ := proc.Cores() // a system that can't name them reports no steal either
	for _, n := range c.nodes {
		cores := c.cfg.Cores.Nodes[n.name]
		if cores == nil {
			cores = all
		}
		i := slices.IndexFunc(sets, func(s record.Steal) bool { return slices.Equal(s.Cores, cores) })
		if i < 0 {
			i, sets = len(sets), append(sets, record.Steal{Cores: cores})
		}
		sets[i].Nodes = append(sets[i].Nodes, n.name)
	}
	return sets
}
