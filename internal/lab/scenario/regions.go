package scenario

import (
	"maps"
	"slices"
	"time"
)

// Regions are parts of the world. Relay i is in region i mod their number. All other nodes, the viewers and the
// platform's servers are in the first. A region's number is its place in Names, and without any, all is in region 0.
type Regions struct {
	Names   []string `yaml:"names"`
	Between Link     `yaml:"between"` // what befalls all that passes from one region to another
}

// RegionOf returns the region that has node i of a role.
func (s *Scenario) RegionOf(role Role, i int) int {
	if role != Relay {
		return 0
	}
	return i % max(1, len(s.Regions.Names))
}

// Apart returns the link between two regions, which is perfect if they are the same.
func (r Regions) Apart(a, b int) Link {
	if a == b {
		return Link{}
	}
	return r.Between
}

// A Parting is a time, from the end of the ramp, in which nothing passes between two regions.
type Parting struct{ From, Until time.Duration }

// Partings returns when the faults part two regions, in the order of their starts.
func (s *Scenario) Partings(a, b int) (partings []Parting) {
	for _, f := range s.Faults {
		if cut := slices.Index(s.Regions.Names, f.Region); a != b && (cut == a || cut == b) {
			partings = append(partings, Parting{f.At, f.until()})
		}
	}
	return partings
}

// divide returns the nodes that are in a region, and all the others.
func (s *Scenario) divide(name string) (inside, outside Selectors) {
	region := slices.Index(s.Regions.Names, name)
	for _, role := range Roles {
		for i := range min(s.Count(role), maxNodes) {
			if node := (Selector{Role: role, Index: i}); s.RegionOf(role, i) == region {
				inside = append(inside, node)
			} else {
				outside = append(outside, node)
			}
		}
	}
	return inside, outside
}

// expandRegions replaces each "region:NAME" by that region's nodes. It leaves one that names none for validate to report.
func (s *Scenario) expandRegions(list Selectors) (expanded Selectors) {
	for _, sel := range list {
		if inside, _ := s.divide(sel.Region); sel.Role == wholeRegion && len(inside) > 0 {
			expanded = append(expanded, inside...)
		} else {
			expanded = append(expanded, sel)
		}
	}
	return expanded
}

// nameSides gives each cut of a region its nodes. The fault is on the side that has only relays, so it excuses no more than theirs would.
func (s *Scenario) nameSides() {
	for i := range s.Faults {
		if f := &s.Faults[i]; f.Region != "" {
			if f.Node, f.From = s.divide(f.Region); f.Region == s.Regions.Names[0] {
				f.Node, f.From = f.From, f.Node
			}
		}
	}
}

func (s *Scenario) checkRegions(m *mistakes) {
	names, between := s.Regions.Names, s.Regions.Between
	m.unless(len(names) > 0 || between == Link{}, "regions needs `names`, as in [eu, us]")
	for i, name := range names {
		m.unless(name != "" && !slices.Contains(names[:i], name), "regions.names has %q, which is empty or taken", name)
	}
	checkLink(m, "regions.between", between)
}

func (s *Scenario) checkOrigins(m *mistakes, from map[string]float64) {
	total := 0.0
	for _, name := range slices.Sorted(maps.Keys(from)) {
		m.unless(slices.Contains(s.Regions.Names, name), "from has %q, which is not in regions.names", name)
		notNegative(m, "the weight of a region", from[name])
		total += from[name]
	}
	m.unless(len(from) == 0 || total > 0, "from gives no region any weight")
}

func (s *Scenario) checkRegionHasNodes(m *mistakes, name string) {
	inside, _ := s.divide(name)
	m.unless(len(inside) > 0, "no node is in a region %q: the regions are %v", name, s.Regions.Names)
}

func (s *Scenario) checkRegionCut(m *mistakes, f Fault) {
	s.checkRegionHasNodes(m, f.Region)
	_, outside := s.divide(f.Region)
	m.unless(len(outside) > 0, "every node is in that region")
	m.unless(f.Do == Cut && len(f.Node)+len(f.From) == 0 && !f.OneWay, "only a cut has `region`, and then no `node`, `from` or `one_way`")
}
