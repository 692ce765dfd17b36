package cell

import (
	"cmp"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// Roles lists every role, in the order in which the API shows nodes.
var Roles = []ledger.Role{ledger.Control, ledger.Relay, ledger.Mixer, ledger.Store, ledger.Edge}

// A Node is a node's record in the ledger, its latest report, and the work assigned to it.
type Node struct {
	ledger.Node
	Health health.Status
	Report heartbeat.Report

	// Rooms counts the rooms whose primary relay or mixer it is, and Standbys those whose standby it is.
	Rooms, Standbys int
	// Load is the sum of its rooms' weights.
	Load int64
	// Pending is what the handovers that are under way will add to a relay's Load. It is negative if they take more away.
	Pending int64
	// Inherits is the load that it takes over if the relay of that name dies, and InheritsZone if all of that zone do.
	Inherits, InheritsZone map[string]int64
	// Size is the load up to which it is given new rooms. Admission sets it.
	Size float64
	// MaxFill is the highest fill at which admission expects it to be on time. It is a little over 1.
	MaxFill float64
}

// Fill returns the share of the node that its load and extra would take.
func (n *Node) Fill(extra int64) float64 { return float64(n.Load+extra) / n.Size }

// Cores returns the most cores that the node can keep busy.
func (n *Node) Cores() float64 { return cmp.Or(n.Resources.Cores, 1) }

// Machine is the same for all nodes on one machine.
func (n *Node) Machine() string { return cmp.Or(n.Resources.Machine, n.Name) }

// CoreSet is the same for all nodes whose [Node.Cores] are the same cores.
func (n *Node) CoreSet() string {
	switch r := n.Resources; {
	case r.Quota > 0 && r.Cores == r.Quota:
		return fmt.Sprint(n.Machine(), " cgroup ", r.Cgroup)
	case r.Cores < float64(r.CPUs.Count()): // GOMAXPROCS limits it.
		return n.Name
	}
	return fmt.Sprint(n.Machine(), " CPUs ", n.Resources.CPUs)
}

// SharedDomains counts the failure domains that two nodes have in common, of zone and machine.
func (n *Node) SharedDomains(other *Node) (count float64) {
	if n.Zone == other.Zone {
		count++
	}
	if n.Machine() == other.Machine() {
		count++
	}
	return count
}

// CarriesRooms reports whether rooms are placed on nodes of this role.
func (n *Node) CarriesRooms() bool { return n.Role == ledger.Relay || n.Role == ledger.Mixer }

// Available returns those of one role's nodes that may be given work.
func Available(nodes []*Node) []*Node {
	anyUp := slices.ContainsFunc(nodes, (*Node).IsUp)
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.TakesWork(anyUp) })
}

// Serving returns those of some control nodes that have the clients: the API nodes, or all if there are none.
func Serving(control []*Node) []*Node {
	anyAPI := slices.ContainsFunc(control, func(n *Node) bool { return n.API })
	return slices.DeleteFunc(slices.Clone(control), func(n *Node) bool { return anyAPI && !n.API })
}

// Missing reports whether the node is down, or halfway there. Nodes that fail together are found
// out one by one, and must not be given each other's rooms.
func (n *Node) Missing() bool { return n.State == ledger.Down || n.Health.Overdue }

// IsUp reports whether the node's state is up.
func (n *Node) IsUp() bool { return n.State == ledger.Up }

// TakesWork reports whether the node may be given work, given whether any node of its role is up.
// Until one is, a relay or a mixer that has rooms cannot finish draining, so it need turn nobody away.
func (n *Node) TakesWork(anyUp bool) bool {
	lastResort := n.State == ledger.Degraded || n.State == ledger.Draining && n.Rooms > 0
	return n.IsUp() || !anyUp && lastResort
}
