package ledger

import "testing"

// A client of 0.8.0 knows only the URLs in a room's `control`, and keeps them for the whole show.
func TestNoListedURLsDependOnOneNodeOrOneZone(t *testing.T) {
	members := []Node{{Name: "m0", Zone: "a"}, {Name: "m1", Zone: "b"}, {Name: "m2", Zone: "c"}}
	for why, apiNodes := range map[string][]Node{
		"one of two is down":     {{Name: "a0", Zone: "a", State: Down}, {Name: "a1", Zone: "b"}},
		"one of two is draining": {{Name: "a0", Zone: "a", State: Draining}, {Name: "a1", Zone: "b"}},
		"both are in one zone":   {{Name: "a0", Zone: "a"}, {Name: "a1", Zone: "a"}},
	} {
		control, zoneOf := append(apiNodes, members...), map[string]string{}
		for i := range control {
			n := &control[i]
			if n.URL, n.API, zoneOf[n.Name] = n.Name, i < len(apiNodes), n.Zone; n.State == "" {
				n.State = Up
			}
		}
		listed, zones := ControlURLsOf(control).Listed(), map[string]bool{}
		for _, url := range listed {
			zones[zoneOf[url]] = true
		}
		if len(zones) < 2 {
			t.Errorf("of the API nodes, %s, and a client is given only %v", why, listed)
		}
	}
}
