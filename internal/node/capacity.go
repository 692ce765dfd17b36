package node

import (
	"cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
)

// Capacity returns how much the rooms of a relay or a mixer may book, given the share of its cores that they
// may have, its speed, and the price of its benchmark's room. It follows the mirror, and is 0 until that has the node.
// It also returns the traffic that the link alone would let them book, or 0 if its speed is unknown.
func (n *Node) Capacity(share, roomsPerCore float64, benchmarked tariff.Cost) (size tariff.Cost, link int64) {
	self, ok := n.Mirror.Node(n.Name)
	if !ok {
		return tariff.Cost{}, 0
	}
	self.Resources.RoomsPerCore = roomsPerCore
	return capacity(self, n.Mirror.Nodes(n.Role), share, benchmarked)
}

// capacity splits cores and links evenly among the peers that share them, as admission does. However
// fast the link, it allows no more traffic than the rooms that fill the cores have: all of it may have to be saved.
func capacity(self ledger.Node, peers []ledger.Node, share float64, benchmarked tariff.Cost) (size tariff.Cost, link int64) {
	ours := self.Resources
	onCPUs, inCgroup, onLink := 1.0, 1.0, 1.0
	for _, peer := range peers {
		theirs := peer.Resources
		if peer.Name == self.Name || peer.State == ledger.Down || theirs.Machine != ours.Machine {
			continue
		}
		if theirs.CPUs.Overlaps(ours.CPUs) {
			onCPUs++
		}
		if theirs.Cgroup == ours.Cgroup {
			inCgroup++
		}
		if theirs.Interface == ours.Interface {
			onLink++
		}
	}
	cores := cmp.Or(ours.Cores, 1)
	if ours.CPUs != "" {
		cores = min(cores, float64(ours.CPUs.Count())/onCPUs)
	}
	if ours.Quota > 0 {
		cores = min(cores, ours.Quota/inCgroup)
	}
	rooms := share * cores * cmp.Or(ours.RoomsPerCore, 1e6/float64(benchmarked.CPU))
	size = tariff.Cost{CPU: int64(rooms * float64(benchmarked.CPU)), Bytes: int64(rooms * float64(benchmarked.Bytes))}
	if ours.LinkMbps > 0 {
		link = int64(tariff.LinkShare * ours.LinkMbps * 1e6 / 8 / onLink)
		size.Bytes = min(size.Bytes, link)
	}
	return size, link
}
