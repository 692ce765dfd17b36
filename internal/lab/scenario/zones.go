package scenario

import "slices"

// WholeZone stands where a role could, in "zone:N" and "zone:leader". Such a selector names the nodes of every role in one zone.
const WholeZone Role = "zone"

// minSurvivableZones is how many zones a cluster needs if the loss of one is to be a failover, and no outage.
const minSurvivableZones = 3

// ZoneCount returns how many zones have nodes.
func (s *Scenario) ZoneCount() int {
	most := 0
	for _, role := range Roles {
		most = max(most, s.Count(role))
	}
	if s.Zones > 0 {
		return min(most, s.Zones)
	}
	return most
}

// SurvivesAZone reports whether a fault on one whole zone counts as a fault on one node of each role.
func (s *Scenario) SurvivesAZone() bool { return s.ZoneCount() >= minSurvivableZones }

// NamesZone reports whether any of the selectors names a whole zone.
func (list Selectors) NamesZone() bool {
	return slices.ContainsFunc(list, func(sel Selector) bool { return sel.Role == WholeZone })
}

// ExpandZones replaces each "zone:N" by that zone's nodes. It replaces "zone:leader", which may be any zone, by "ROLE:zone" for each role.
func (s *Scenario) ExpandZones(list Selectors) (expanded Selectors) {
	for _, sel := range list {
		if sel.Role != WholeZone {
			expanded = append(expanded, sel)
			continue
		}
		for _, role := range Roles {
			if sel.Pick == Leader && s.Count(role) > 0 {
				expanded = append(expanded, Selector{Role: role, Pick: Zone})
			}
			for i := 0; sel.Pick == Numbered && i < min(s.Count(role), maxNodes); i++ {
				if s.Zone(i) == s.Zone(sel.Index) {
					expanded = append(expanded, Selector{Role: role, Index: i})
				}
			}
		}
	}
	return expanded
}

// checkZoneDamage refuses to wipe or rewind a zone unless all other zones have been free of faults for the time of a repair.
func (s *Scenario) checkZoneDamage(m *mistakes, index int) {
	f := s.Faults[index]
	zone := f.Node[slices.IndexFunc(f.Node, func(sel Selector) bool { return sel.Role == WholeZone })]
	mayBeOutside := func(sel Selector) bool {
		return zone.Pick != Numbered || sel.Pick != Numbered || s.Zone(sel.Index) != s.Zone(zone.Index)
	}
	m.unless(len(f.Node) == 1 || !slices.ContainsFunc(f.Node, mayBeOutside), "it may damage several zones at once")
	for i, other := range s.Faults {
		recent := i != index && other.At <= f.At && f.At < other.until()+repairTime
		m.unless(!recent || other.Region == "" && !slices.ContainsFunc(other.Node, mayBeOutside),
			"it comes during %s or within %v after, when another zone may have a fault", other, repairTime)
	}
}
