package placement

import (
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A node that is overloaded, but still serves most of its rooms, is relieved in steps. It loses a tenth of its rooms, and
// another tenth only if it stays overloaded while the nodes that got the last tenth stay well.
//
// Such a node looks well as soon as it has few enough rooms. So the load at which it was overloaded is remembered.
// Meanwhile it relieves no other node, and the moves that even out load fill it only slowly.

const (
	// reliefSteps is into how many steps a node's rooms are divided.
	reliefSteps = 10
	// mostDoublings bounds how often the memory of a node's overload doubles.
	mostDoublings = 4
)

// An overload is what a planner remembers of the last time that a node was overloaded.
type overload struct {
	load     int64      // The node's load when that time began, or at the last step of its relief.
	lasts    bool       // It is still overloaded.
	lastSeen clock.Time // When it last was.
	relapses int        // How many earlier overloads followed each other while the last was remembered.

	quota     int           // How many more rooms the present step may move.
	receivers []string      // The nodes that got its rooms.
	stepped   clock.Time    // When the last of those moved.
	pause     time.Duration // How long after that the next step may begin.
}

// memory returns the time after which the node may have the load of its overload again. After twice as long, it is forgotten.
func (o *overload) memory() time.Duration {
	return health.RelapseMemory << min(o.relapses, mostDoublings)
}

// overloads has the overload of each node, by its run.
type overloads map[uint64]*overload

// note brings the overloads up to date with the nodes' health.
func (all overloads) note(c *cell.Cell, now clock.Time) {
	maps.DeleteFunc(all, func(_ uint64, o *overload) bool { return now.Sub(o.lastSeen).Abs() > 2*o.memory() })
	for _, n := range slices.Concat(c.Nodes(ledger.Relay), c.Nodes(ledger.Mixer)) {
		o := all[n.Run]
		switch {
		case !n.Health.Overloaded || n.Rooms == 0:
			if o != nil {
				o.quota, o.lasts = 0, o.lasts && n.State == ledger.Degraded
			}
			continue
		case o == nil:
			o = &overload{load: n.Load}
		case !o.lasts:
			o = &overload{load: n.Load, relapses: o.relapses + 1}
		}
		all[n.Run], o.lasts, o.lastSeen = o, true, now
		o.plan(c, n, now)
	}
}

// plan begins the next step of an overloaded node's relief, or puts it off if the rooms of the last step do no better.
func (o *overload) plan(c *cell.Cell, n *cell.Node, now clock.Time) {
	switch {
	case slices.ContainsFunc(o.receivers, func(name string) bool { return c.Node(name) != nil && c.Node(name).Health.Strained }):
		o.quota, o.receivers, o.stepped, o.pause = 0, nil, now, o.memory()
	case n.Health.Impaired: // Its rooms are being evacuated.
		o.quota, o.stepped, o.pause = 0, now, health.Recovery
	case o.quota == 0 && now.Sub(o.stepped).Abs() >= o.pause: // The room clock may have been set back.
		o.load, o.quota, o.receivers = min(o.load, n.Load), (n.Rooms+reliefSteps-1)/reliefSteps, nil
	}
}

// mayGrow reports whether a move that evens out load may add a room to a node. One that was overloaded may have half of the
// load that it had then, and more as time passes.
func (s *sweep) mayGrow(n *cell.Node, r *cell.Room) bool {
	o := s.overloads[n.Run]
	if o == nil {
		return true
	}
	ceiling := float64(o.load) / 2 * (1 + float64(s.now.Sub(o.lastSeen).Abs())/float64(o.memory()))
	return float64(n.Load+n.Pending+s.cell.Capacity.Weight(r, n.Role)) <= ceiling
}

// relieve is the rule that moves the rooms of each overloaded node's present step.
func (s *sweep) relieve(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	if r.Ended || !s.settled(r, room.MoveTime) {
		return false
	}
	if s.hasQuota(mixer) {
		to := bestMixer(c, r)
		if s.mayRelieve(to, r) && (primary == nil || hears(to, primary)) && s.moveMixer(r, to) {
			return s.useQuota(mixer, to)
		}
	}
	// The old primary stays on as the standby, so nobody has to connect. An encoder would not follow.
	movable := s.hasQuota(primary) && !isSoleRelay(primary, r) && s.mayRelieve(standby, r) && hears(mixer, standby)
	return movable && s.swapRelays(r, standby) && s.useQuota(primary, standby)
}

// mayRelieve reports whether a node, which may be nil, can be expected to serve a room better than an overloaded one does.
func (s *sweep) mayRelieve(n *cell.Node, r *cell.Room) bool {
	return s.isRefuge(n, r) && s.overloads[n.Run] == nil
}

// hasQuota reports whether a node, which may be nil, is to lose another room in the present step.
func (s *sweep) hasQuota(n *cell.Node) bool {
	return n != nil && s.overloads[n.Run] != nil && s.overloads[n.Run].quota > 0
}

// useQuota counts a room that has moved between two nodes, and reports true.
func (s *sweep) useQuota(from, to *cell.Node) bool {
	o := s.overloads[from.Run]
	o.quota, o.stepped, o.pause, o.receivers = o.quota-1, s.now, health.Recovery, append(o.receivers, to.Name)
	return true
}
