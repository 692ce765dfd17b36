package health

import (
	"testing"
	"time"
)

// newRegions returns a rig whose relays 2 and 3 are at a far site.
func newRegions(t *testing.T) *rig {
	r := newRig(t, 4, 2, 2)
	for i := range r.records {
		if n := &r.records[i]; n.Name == "relay-2" || n.Name == "relay-3" {
			n.Site, n.Far, n.Rev = "ohio", true, n.Rev+1
		}
	}
	for _, o := range r.observers {
		o.SetNodes(r.records)
	}
	return r
}

func (r *rig) cut(relay string, peers ...string) {
	for _, peer := range peers {
		r.reports[relay].Unreachable = append(r.reports[relay].Unreachable, peer)
		r.reports[peer].Unreachable = append(r.reports[peer].Unreachable, relay)
	}
}

func (r *rig) healCuts() {
	for _, report := range r.reports {
		report.Unreachable = nil
	}
}

func TestARelayThatAloneIsCutFromAnotherRegionIsDegraded(t *testing.T) {
	for relay, peers := range map[string][]string{"relay-0": {"relay-2", "relay-3"}, "relay-2": {"relay-0", "relay-1"}} {
		r := newRegions(t)
		r.cut(relay, peers...)
		r.want(time.Second, relay+" degraded")
		r.want(10 * time.Second)
		r.healCuts()
		r.cut(relay, peers[0])
		r.want(2 * time.Second)
		r.healCuts()
		r.want(5*time.Second, relay+" up")
	}
}

func TestACutBetweenWholeRegionsDegradesNobodyHoweverItHeals(t *testing.T) {
	r := newRegions(t)
	r.cut("relay-0", "relay-2", "relay-3")
	r.want(200 * ms)
	r.cut("relay-1", "relay-2", "relay-3")
	r.want(10 * time.Second)
	r.healCuts()
	r.cut("relay-1", "relay-2", "relay-3")
	r.want(2 * time.Second)
	r.healCuts()
	r.want(5 * time.Second)
}
