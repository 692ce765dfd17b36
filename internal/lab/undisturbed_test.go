package lab

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestALaggingShardDisturbsItsRoomsAndAStolenStoreItsCell(t *testing.T) {
	s := &scenario.Scenario{Profile: "thin", Duration: time.Minute, Cluster: map[scenario.Role]int{}}
	for _, role := range scenario.Essential {
		s.Cluster[role] = 3
	}
	tallies := check.NewTallies(s, 2)
	for name, cell := range map[string]int{"lagged": 0, "calm": 0, "beside the store": 1} {
		tallies[cell].AddRoom(&record.Room{Name: name, Opening: record.Request{Outcome: record.NoCapacity}})
	}
	o := Outside{
		Machines: []report.Machine{
			{Name: "a", Shard: &report.Shard{Lagged: true}},
			{Name: "b", Nodes: []report.Node{{Name: "store-0", Role: "store"}}},
			{Name: "c", Nodes: []report.Node{{Name: "store-0", Role: "store", Cell: 1}}},
		},
		Steal: []record.Steal{{Machine: "b", PerSecond: []float64{0.25}}, {Machine: "c", PerSecond: []float64{0, 0.26}}},
	}
	runs, clients := []record.Run{{Scenario: s}, {Scenario: s}}, map[string][]string{"a": {"lagged"}, "b": {"calm"}}
	u := o.undisturbed(tallies, runs, clients, anySteal)
	if u.Rooms != 1 || u.Broken["capacity"] != 1 || !slices.Equal(u.Disturbed, []string{"a", "c"}) {
		t.Errorf("want the one refused room that touched neither a nor c, got %+v", u)
	}
	o.Steal[0].PerSecond = []float64{0.3}
	u = o.undisturbed(tallies, runs, map[string][]string{"a": {"lagged"}}, starvation)
	if u.Rooms != 2 || u.RoomsBroken != 2 || u.RoomsKept != 0 || !slices.Equal(u.Disturbed, []string{"a", "b"}) {
		t.Errorf("want both refused rooms that did not touch a, since b has only a store and c lost little on average, got %+v", u)
	}
}
