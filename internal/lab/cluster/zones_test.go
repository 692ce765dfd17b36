package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// inZones returns a cluster, with no processes, that has three control nodes and six stores in three zones.
func inZones(between scenario.Link) *Cluster {
	s := &scenario.Scenario{Zones: 3, BetweenZones: between, Cluster: map[scenario.Role]int{scenario.Control: 3, scenario.Store: 6}}
	c := &Cluster{cfg: Config{Scenario: s, Network: &network.Network{Clients: new(network.Host)}}, zoneWires: newZoneWires(s)}
	for _, role := range scenario.Roles {
		for i := range s.Count(role) {
			c.nodes = append(c.nodes, &node{name: role.Node(i), role: role, zone: s.Zone(i), host: new(network.Host)})
		}
	}
	return c
}

func TestOnlyNodesInTwoZonesHaveAWireBetweenThem(t *testing.T) {
	c := inZones(scenario.Link{Delay: time.Millisecond})
	paths := c.paths()
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if wires := paths[network.Path{From: from.host, To: to.host}].Wires; (len(wires) == 1) != (from.zone != to.zone) {
				t.Errorf("the path from %s to %s has %d wires", from.name, to.name, len(wires))
			}
		}
	}
	if perfect := inZones(scenario.Link{}); len(perfect.paths()) > 0 || BreaksPaths(perfect.cfg.Scenario) || !BreaksPaths(c.cfg.Scenario) {
		t.Error("a perfect link between zones is routed through the lab, or a slow one is not")
	}
}

func TestAZoneThatIsCutOffStillReachesItself(t *testing.T) {
	c := inZones(scenario.Link{})
	f := &fault{Fault: scenario.Fault{Do: scenario.Cut, Node: scenario.Selectors{{Role: scenario.WholeZone, Index: 1}}}}
	c.resolve(t.Context(), f)
	if got := fmt.Sprint(f.record.Zone, f.record.Nodes); got != "z1[control-1 store-1 store-4]" {
		t.Errorf("the fault is on %s", got)
	}
	c.active = []*fault{f}
	paths := c.paths()
	for _, from := range append(slices.Clone(c.nodes), &node{name: "the clients", host: c.cfg.Network.Clients}) {
		for _, to := range c.nodes {
			if lost := paths[network.Path{From: from.host, To: to.host}].Lost; lost != ((from.zone == "z1") != (to.zone == "z1")) {
				t.Errorf("the path from %s to %s being lost is %v", from.name, to.name, lost)
			}
		}
	}
}

func TestTheLeadersZoneIsThatOfTheLeader(t *testing.T) {
	f := &fault{record: record.Fault{Leaders: []string{"control-2"}}}
	if zone := inZones(scenario.Link{}).zoneOf(f, scenario.Selector{Role: scenario.WholeZone, Pick: scenario.Leader}); zone != "z2" {
		t.Errorf("it is %s", zone)
	}
}
