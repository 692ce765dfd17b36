package ledger

import (
	"cmp"
	"fmt"
	"slices"
)

// A Quorum says which of a cell's stores are enough to acknowledge a pack, or to witness a change.
// It depends only on the stores that the ledger lists, and never on which of them seem to be up.
type Quorum struct {
	// Stores is how many are needed: two, unless the cell lists only one.
	Stores int
	// TwoZones says that they must not all be in one zone.
	TwoZones bool
}

// QuorumOf returns the quorum of a cell that lists these stores.
//
// The loss of a single store must not stop a cell of three or more. So two zones are demanded only where two outlive any such loss:
// in three zones or more, or in two zones that each have several stores.
func QuorumOf(listed []Node) Quorum {
	zones := byZone(listed)
	twoOutliveAnyStore := len(zones) > 2 || len(zones) == 2 && len(zones[0]) > 1 && len(zones[1]) > 1
	return Quorum{Stores: min(WitnessQuorum, len(listed)), TwoZones: twoOutliveAnyStore}
}

// QuorumWithoutOne returns what the other stores must have before the cell can do without one of those that it lists.
func QuorumWithoutOne(listed []Node) Quorum {
	q := QuorumOf(listed)
	q.Stores = min(q.Stores, len(listed)-1)
	return q
}

func (q Quorum) String() string {
	if q.TwoZones {
		return fmt.Sprintf("%d in different zones", q.Stores)
	}
	return fmt.Sprint(q.Stores)
}

// MetBy reports whether some distinct stores make a quorum.
func (q Quorum) MetBy(stores []Node) bool { return len(stores) >= q.Stores && q.SpannedBy(stores) }

// SpannedBy reports whether some stores are in as many zones as the quorum demands.
func (q Quorum) SpannedBy(stores []Node) bool {
	return !q.TwoZones || slices.ContainsFunc(stores, func(s Node) bool { return !s.SharesZone(&stores[0]) })
}

// HelpedBy reports whether one more store would bring some stores, which make no quorum yet, nearer to one.
func (q Quorum) HelpedBy(stores []Node, next Node) bool {
	return !slices.ContainsFunc(stores, func(s Node) bool { return s.Name == next.Name || q.TwoZones && s.SharesZone(&next) })
}

// SharesZone reports whether two nodes fail together. A node that has no zone is in one of its own.
func (n *Node) SharesZone(other *Node) bool {
	return cmp.Or(n.Zone, n.Name) == cmp.Or(other.Zone, other.Name)
}

// byZone groups nodes by their zones, and keeps their order within each.
func byZone(nodes []Node) (zones [][]Node) {
	for _, n := range nodes {
		if i := slices.IndexFunc(zones, func(zone []Node) bool { return n.SharesZone(&zone[0]) }); i >= 0 {
			zones[i] = append(zones[i], n)
		} else {
			zones = append(zones, []Node{n})
		}
	}
	return zones
}

// AcrossZones returns the nodes in an order that takes one from each zone in turn.
func AcrossZones(nodes []Node) (taken []Node) {
	zones := byZone(nodes)
	for turn := 0; len(taken) < len(nodes); turn++ {
		for _, zone := range zones {
			if turn < len(zone) {
				taken = append(taken, zone[turn])
			}
		}
	}
	return taken
}
