package check

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

// inService makes the sample cell 0 of two, and adds a fault at a time. The leaders are control-0 and control-3.
// Without nodes, the fault is on all of cell 1.
func inService(plant func(*sample), at float64, do scenario.Action, nodes ...string) func(*sample) {
	return func(s *sample) {
		plant(s)
		if s.Scenario.Cluster["cells"] = 2; nodes == nil {
			s.fault(at, do, s.Scenario.CellNodes(1)...)
		} else {
			s.fault(at, do, nodes...)
		}
		s.Faults[len(s.Faults)-1].Leaders = []string{"control-0", "control-3"}
	}
}

func TestAFaultInAnotherCellExcusesOnlyItsNodesClients(t *testing.T) {
	heldAt := func(edge string) func(*sample) {
		return func(s *sample) {
			v := s.viewer()
			v.Visits[0].Node, v.Stalls = edge, []record.Span{during(11, 12)}
		}
	}
	slowThrough := func(control string) func(*sample) {
		return func(s *sample) {
			for i := range s.busy.Changes {
				if c := &s.busy.Changes[i]; c.Op != room.End && during(10, 14).Has(c.Asked) {
					c.Answered, c.Via = c.Asked+sec(1.5), []string{control}
				}
			}
		}
	}
	opening := func(outcome record.Outcome, took float64) func(*sample) {
		return func(s *sample) { s.refuse(outcome, sec(took)) }
	}
	slowOpening := func(s *sample) { s.quiet.Opening.Asked = s.quiet.Opening.Answered - sec(3) }
	// asking has one speaker listen to a node of cell 1, and some speaker make six requests after the fault.
	asking := func(speaker int) func(*sample) {
		return func(s *sample) {
			s.good[0].Controls = []record.Visit{{Node: "control-4"}}
			s.good[speaker].Requests = append(s.good[speaker].Requests, slices.Repeat([]record.Time{sec(11)}, 6)...)
		}
	}
	expect(t, []planting{
		{"a lost cell, few requests of those it displaced", inService(asking(0), 10, scenario.Kill), calmSignaling},
		{"and it is not charged with the others'", inService(asking(1), 10, scenario.Kill), nothing},
		{"a lost cell, no hold", inService(heldAt("edge-0"), 10, scenario.Kill), holdNone},
		{"but at its own edge", inService(heldAt("edge-2"), 10, scenario.Kill), nothing},
		{"not the edge that another fetches from", inService(heldAt("edge-2"), 10, scenario.Kill, "edge-0"), holdNone},
		{"not its leader", inService(heldAt("edge-2"), 10, scenario.Kill, "control-3"), holdNone},
		{"but ours", inService(heldAt("edge-2"), 10, scenario.Kill, "control-0"), nothing},
		{"a store in each cell is no outage", inService(heldAt("edge-0"), 10, scenario.Kill, "store-0", "store-3"), holdNone},
		{"nor a slow disk in each", inService(heldAt("edge-0"), 10, scenario.SlowDisk, "store-0", "store-3"), holdNone},
		{"two of our stores are", inService(heldAt("edge-0"), 10, scenario.Kill, "store-0", "store-1"), nothing},
		{"a lost cell, no slow change", inService(slowThrough("control-1"), 10, scenario.Kill), orderQuick},
		{"but through its own node", inService(slowThrough("control-4"), 10, scenario.Kill), nothing},
		{"a lost cell, no refusal", inService(opening(record.NoCapacity, 0.1), 19, scenario.Kill), capacityEnough},
		{"nor a missing answer", inService(opening(record.Unknown, 3), 19, scenario.Kill), capacityClear},
		{"nor the loss of ours", inService(opening(record.Unknown, 3), 19, scenario.Kill, "control-0", "control-1"), capacityClear},
		{"a node down in each cell, a refusal", inService(opening(record.NoCapacity, 0.1), 19, scenario.Kill, "mixer-0", "mixer-3"), nothing},
		{"a node down anywhere, a slow opening", inService(slowOpening, -10, scenario.Kill, "control-4"), nothing},
	})
}

func TestEachCellHasItsOwnOutages(t *testing.T) {
	s := &scenario.Scenario{Cluster: map[scenario.Role]int{"cells": 2, "control": 3, "store": 3, "relay": 2, "mixer": 2, "edge": 2}}
	for _, test := range []struct {
		fault record.Fault
		out   []bool
	}{
		{record.Fault{Do: scenario.Kill, Nodes: []string{"control-3", "control-4"}}, []bool{false, true}},
		{record.Fault{Do: scenario.Kill, Nodes: []string{"control-2", "control-3"}}, []bool{false, false}},
		{record.Fault{Do: scenario.Cut, Nodes: s.CellNodes(0), From: s.CellNodes(1)}, []bool{false, false}},
		{record.Fault{Do: scenario.Cut, Nodes: s.CellNodes(1), From: []string{"speakers"}}, []bool{false, true}},
	} {
		test.fault.Undone = record.Never
		outages := CellOutages(s, []record.Fault{test.fault})
		if got := []bool{outages[0].Has(sec(1)), outages[1].Has(sec(1))}; !slices.Equal(got, test.out) {
			t.Errorf("%+v puts the cells in an outage: %v, want %v", test.fault, got, test.out)
		}
	}
}

func TestAFailoverIsChargedWithTheRequestsOfEveryCell(t *testing.T) {
	for _, test := range []struct {
		requests int
		at       float64
		ok       bool
	}{{10, 11, true}, {11, 11, false}, {11, 18.1, true}} {
		// The fault displaces two speakers of cell 1. The requests come from a speaker of cell 0.
		s := loadSample(t)
		inService(func(s *sample) {
			s.good[1].Requests = append(s.good[1].Requests, slices.Repeat([]record.Time{sec(test.at)}, test.requests)...)
		}, 10, scenario.Kill, "control-4")(s)
		struck := loadSample(t).judge(t)
		struck.Failovers = []report.Failover{{At: sec(10), Displaced: 2}}
		if all := Together([]*report.Report{s.judge(t), struck}); all.OK != test.ok || all.Promises["calm"].OK != test.ok {
			t.Errorf("with %d requests at %v s, the run is ok: %v, and calm is %+v", test.requests, test.at, all.OK, all.Promises["calm"])
		}
	}
}
