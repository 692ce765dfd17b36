package admission

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// A band is the share of a resource that may be booked in a cell that has lost a node. Rooms are
// admitted up to rooms. The margin from there to most is for the guests of existing rooms.
type band struct{ rooms, most float64 }

// at returns the share that may be booked by a request that may use a part of the margin, from 0 to 1.
func (b band) at(margin float64) float64 { return b.rooms + margin*(b.most-b.rooms) }

var (
	cpuBand = map[ledger.Role]band{
		// A relay must stay on time with a quarter of its CPU taken away. The rest is for its fixed cost ([tariff.Gauge.Fixed]),
		// or for the error of a benchmark, which includes that.
		ledger.Relay: {tariff.RelayRoomShare, tariff.RelayShare},
		// A viewer's buffer hides the delays of the other roles. A guest adds little to a mixer's work.
		ledger.Mixer: {0.9, tariff.MixerShare},
		ledger.Store: {0.85, 0.85},
		ledger.Edge:  {0.85, 0.85},
		// Control's use is already capped at controlCores.
		ledger.Control: {1, 1},
	}
	// The rest of a link is for keyframes, and for replays after a failover.
	linkBand = band{0.8, tariff.LinkShare}
)

// A pool is some cores or a network link, and the nodes that cannot use anything else.
// A node is in several pools: its own cores, its CPU set, its cgroup's quota, and its machine's link.
type pool struct {
	link bool
	size float64 // In cores, or in bytes a second.
	// nodes is never empty.
	nodes []*cell.Node
}

// speeds gives the speed that counts for each relay and mixer, in rooms of six for each core.
type speeds map[*cell.Node]float64

// These go by a node's gauge, and by its benchmark until that has been read. See [tariff.Speed].
func speedNow(n *cell.Node) float64   { return cmp.Or(n.Report.Speed.Now, n.Resources.RoomsPerCore) }
func bestSpeed(n *cell.Node) float64  { return max(n.Report.Speed.Best, n.Resources.RoomsPerCore) }
func guestSpeed(n *cell.Node) float64 { return cmp.Or(n.Report.Speed.Guests, bestSpeed(n)) }

// speedsOf gives all nodes of one role on one machine the median of their speeds, or the better of two. They
// measured the same hardware, but a virtual machine's cores differ from minute to minute, so the best would promise too much.
func speedsOf(nodes []*cell.Node, speed func(*cell.Node) float64) speeds {
	s := speeds{}
	for _, alike := range groupBy(nodes, func(n *cell.Node) string { return n.Machine() + "/" + string(n.Role) }) {
		slices.SortFunc(alike, func(a, b *cell.Node) int { return cmp.Compare(speed(a), speed(b)) })
		for _, n := range alike {
			s[n] = speed(alike[len(alike)/2])
		}
	}
	return s
}

// cost returns the term that a node draws on this pool for, and how much of the pool one unit of it takes
// when that part of the margin may be used.
func (p *pool) cost(n *cell.Node, speed speeds, margin float64) (term, float64) {
	if p.link {
		return bytesOf[n.Role], 1 / linkBand.at(margin)
	}
	t, cores := cpuOf[n.Role], 1e-6
	if perCore := speed[n]; perCore > 0 && n.CarriesRooms() {
		cores = 1 / perCore / float64(roomOfSix[t])
	}
	return t, cores / cpuBand[n.Role].at(margin)
}

// poolsOf returns every pool that the nodes draw on.
func poolsOf(nodes []*cell.Node) (pools []pool) {
	for _, n := range nodes {
		pools = append(pools, pool{size: n.Cores(), nodes: []*cell.Node{n}})
	}
	for _, neighbours := range groupBy(nodes, (*cell.Node).Machine) {
		for _, set := range cpuSets(neighbours) {
			confined := where(neighbours, func(n *cell.Node) bool { return n.Resources.CPUs != "" && set.Contains(n.Resources.CPUs) })
			if len(confined) > 1 {
				pools = append(pools, pool{size: float64(set.Count()), nodes: confined})
			}
		}
		limited := where(neighbours, func(n *cell.Node) bool { return n.Resources.Quota > 0 })
		for _, group := range groupBy(limited, func(n *cell.Node) uint64 { return n.Resources.Cgroup }) {
			if len(group) > 1 {
				pools = append(pools, pool{size: group[0].Resources.Quota, nodes: group})
			}
		}
		linked := where(neighbours, func(n *cell.Node) bool { return n.Resources.LinkMbps > 0 && n.Role != ledger.Control })
		for _, group := range groupBy(linked, func(n *cell.Node) string { return n.Resources.Interface }) {
			pools = append(pools, linkPools(group)...)
		}
	}
	return pools
}

// linkPools returns the pool of the nodes on one interface. If the operator gave them different
// figures, the largest is the link's, and each smaller one limits its own node too.
func linkPools(nodes []*cell.Node) (pools []pool) {
	const bytesPerMbit = 1e6 / 8
	var whole float64
	for _, n := range nodes {
		whole = max(whole, n.Resources.LinkMbps)
	}
	for _, n := range nodes {
		if n.Resources.LinkMbps < whole {
			pools = append(pools, pool{link: true, size: n.Resources.LinkMbps * bytesPerMbit, nodes: []*cell.Node{n}})
		}
	}
	return append(pools, pool{link: true, size: whole * bytesPerMbit, nodes: nodes})
}

// cpuSets returns the CPU sets of one machine's nodes, and the union of each group of sets that overlap.
func cpuSets(nodes []*cell.Node) []machine.CPUSet {
	var sets, unions []machine.CPUSet
	for _, n := range nodes {
		union := n.Resources.CPUs
		unions = slices.DeleteFunc(unions, func(other machine.CPUSet) bool {
			overlaps := other.Overlaps(union)
			if overlaps {
				union = union.Union(other)
			}
			return overlaps
		})
		sets, unions = append(sets, n.Resources.CPUs), append(unions, union)
	}
	return slices.Compact(slices.Sorted(slices.Values(append(sets, unions...))))
}

// sizes gives each node's size, relative to the others of its role. A role's work is spread in proportion to it.
type sizes map[*cell.Node]float64

// sizesIn returns the sizes of the pools' nodes. A relay's or a mixer's is the CPU price of the rooms that its tightest
// pool holds, when nodes of one role split a pool in proportion to their own cores.
// Work is spread evenly over the nodes of the other roles.
func sizesIn(pools []pool, speed speeds) sizes {
	s := sizes{}
	for _, p := range pools {
		for _, peers := range groupBy(p.nodes, roleOf) {
			var cores float64
			for _, n := range peers {
				cores += n.Cores()
			}
			for _, n := range peers {
				size := 1.0
				if t, cost := p.cost(n, speed, 0); n.CarriesRooms() {
					rooms := p.size * n.Cores() / cores / (cost * float64(roomOfSix[t]))
					size = rooms * float64(roomOfSix[cpuOf[n.Role]])
				}
				s[n] = min(cmp.Or(s[n], math.Inf(1)), size)
			}
		}
	}
	return s
}

func (s sizes) total(nodes []*cell.Node) (sum float64) {
	for _, n := range nodes {
		sum += s[n]
	}
	return sum
}

// survivors returns the total size of one role's nodes after the worst loss of a node, a machine or a zone, and describes that loss.
func (s sizes) survivors(role ledger.Role, nodes []*cell.Node) (left float64, reserve string) {
	all := s.total(nodes)
	left, reserve = all, noReserve(role)
	for domain, lost := range losses(role, nodes) {
		if rest := all - s.total(lost); rest < left {
			left, reserve = rest, domain
		}
	}
	return left, reserve
}

// losses yields each set of one role's nodes that fail together, with words for its kind.
// No reserve can cover a loss that takes all the nodes, so those are left out.
func losses(role ledger.Role, nodes []*cell.Node) iter.Seq2[string, []*cell.Node] {
	return func(yield func(string, []*cell.Node) bool) {
		for _, domain := range []struct {
			name string
			of   func(*cell.Node) string
		}{
			{string(role), func(n *cell.Node) string { return n.Name }},
			{"machine", (*cell.Node).Machine},
			{"zone", zoneOf},
		} {
			for _, lost := range groupBy(nodes, domain.of) {
				if len(lost) < len(nodes) && !yield("any one "+domain.name, lost) {
					return
				}
			}
		}
	}
}

func zoneOf(n *cell.Node) string { return n.Zone }

func noReserve(role ledger.Role) string { return fmt.Sprintf("none: there is no second %s", role) }

// limit returns the pool's limit, given the share of its role's work that each node has after the worst loss.
func (p *pool) limit(speed speeds, margin float64, share func(*cell.Node) float64) limit {
	l := limit{size: p.size}
	for _, peers := range groupBy(p.nodes, roleOf) {
		var shares float64
		for _, n := range peers {
			shares += share(n)
		}
		// If the worst loss is inside the pool, the shares add up to more than all of the role's work.
		for _, n := range peers {
			t, cost := p.cost(n, speed, margin)
			l.rates[t] += cost * share(n) / max(1, shares)
		}
	}
	return l
}

// describe names the pool for the operator, and says what to do when it is full.
func (p *pool) describe() (name, shortage string) {
	first, users := p.nodes[0], p.nodes[0].Name
	if len(p.nodes) > 1 {
		users = fmt.Sprintf("%s and %d more on its machine", first.Name, len(p.nodes)-1)
	}
	switch {
	case p.link:
		return "network", fmt.Sprintf("the link of %s is booked up (%.0f Mbit/s); add machines, or correct --link-mbps", users, p.size*8/1e6)
	case len(p.nodes) > 1 || first.Role == ledger.Store || first.Role == ledger.Control:
		return "cores", fmt.Sprintf("the cores of %s are booked up; try again later, or add cores or machines", users)
	}
	return string(first.Role), fmt.Sprintf("the %ss' cores are booked up; try again later, or add %[1]ss", first.Role)
}

func roleOf(n *cell.Node) ledger.Role { return n.Role }

func where(nodes []*cell.Node, keep func(*cell.Node) bool) []*cell.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cell.Node) bool { return !keep(n) })
}

// groupBy returns the nodes that have each key. The order depends only on that of nodes.
func groupBy[K comparable](nodes []*cell.Node, key func(*cell.Node) K) (groups [][]*cell.Node) {
	index := map[K]int{}
	for _, n := range nodes {
		i, seen := index[key(n)]
		if !seen {
			i, index[key(n)], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], n)
	}
	return groups
}
