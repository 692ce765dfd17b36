package scenario

import (
	"hash/fnv"
	"maps"
	"math"
	"slices"
)

// Backbone makes a scenario a run of everything but the speakers' media. Stand-ins take the place of relays and mixers,
// and speakers only follow their signaling and make their offers.
type Backbone struct {
	Followed float64 `yaml:"followed"` // the share of the rooms that have a feed that plays, and a probe
}

// Follows reports whether a probe follows the room with this id. Outside a backbone run, where b is nil, one follows every room.
func (b *Backbone) Follows(id string) bool {
	if b == nil {
		return true
	}
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(id)) // A hash takes all bytes.
	return float64(hash.Sum32()) <= b.Followed*math.MaxUint32
}

// StandsIn reports whether the nodes of a role are stand-ins.
func (s *Scenario) StandsIn(role Role) bool {
	return s.Backbone != nil && (role == Relay || role == Mixer)
}

// clusterFor returns the cluster for another number of rooms. A backbone run gets cells in proportion, since idle
// cells would take much of a small machine. Its faults name no cell but the first, so they fit any number.
func (s *Scenario) clusterFor(rooms int) map[Role]int {
	if s.Backbone == nil {
		return s.Cluster
	}
	cluster := maps.Clone(s.Cluster)
	cluster[cellCount] = min(s.Cells(), max(1, (rooms*s.Cells()+s.RoomCount()-1)/s.RoomCount()))
	return cluster
}

func (s *Scenario) checkBackbone(m *mistakes) {
	if s.Backbone == nil {
		return
	}
	m.unless(s.Backbone.Followed > 0 && s.Backbone.Followed <= 1, "backbone.followed must be above 0, and at most 1")
	m.unless(s.ViewerCount() == 0 && len(s.Regions.Names) == 0, "a backbone run has no viewers but its probes, and no regions")
	m.unless(!slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == Drain }), "a backbone run has no drains")
	for _, f := range s.Faults {
		for _, nodes := range slices.Concat(f.Node, f.From) {
			cell, _ := s.Confines(nodes)
			m.unless(cell == 0, "%v is not in the first cell, and --rooms may leave a backbone run no other", nodes)
		}
	}
	m.unless(!slices.ContainsFunc(s.Rooms, func(g Group) bool { return len(g.Place) > 0 }), "a backbone run places no rooms")
}
