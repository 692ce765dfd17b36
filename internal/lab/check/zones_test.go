package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestAFaultOnOneZoneIsNoOutage(t *testing.T) {
	cluster := map[scenario.Role]int{scenario.Control: 5, scenario.Relay: 3, scenario.Mixer: 3, scenario.Store: 6, scenario.Edge: 3}
	on := func(do scenario.Action, zone string, nodes ...string) record.Fault {
		return record.Fault{At: sec(10), Undone: sec(20), Do: do, Zone: zone, Nodes: nodes}
	}
	z0 := []string{"control-0", "control-3", "store-0", "store-3", "relay-0", "mixer-0", "edge-0"}
	z2 := []string{"control-2", "store-2", "store-5", "relay-2", "mixer-2", "edge-2"}
	for what, c := range map[string]struct {
		faults []record.Fault
		outage bool
	}{
		"a zone is wiped":                {[]record.Fault{on(scenario.Wipe, "z0", z0...)}, false},
		"a zone is cut off":              {[]record.Fault{on(scenario.Cut, "z0", z0...)}, false},
		"a zone's disks are slow":        {[]record.Fault{on(scenario.SlowDisk, "z0", z0...)}, false},
		"a zone is cut off, and dies":    {[]record.Fault{on(scenario.Cut, "z0", z0...), on(scenario.Kill, "z0", z0...)}, false},
		"its nodes are named one by one": {[]record.Fault{on(scenario.Kill, "", z0...)}, true},
		"a zone and another store die":   {[]record.Fault{on(scenario.Kill, "z0", z0...), on(scenario.Kill, "", "store-1")}, true},
		"two zones die":                  {[]record.Fault{on(scenario.Kill, "z0", z0...), on(scenario.Kill, "z2", z2...)}, true},
	} {
		if outages := Outages(cluster, c.faults); (len(outages) > 0) != c.outage {
			t.Errorf("%s, and the outages are %v", what, outages)
		}
	}
}
