package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// evacuationsPerSweep is how many rooms of impaired nodes one target is given in a sweep's interval. A node
// that is only overloaded recovers after the first few have left, and keeps the rest.
const evacuationsPerSweep = 40

// failOver takes a room from nodes that are down or have restarted. With nowhere to go
// it stays, since they may only be cut off from control, or come back.
func (s *sweep) failOver(r *cell.Room) bool {
	relays := !r.Ended && s.failOverRelays(r)
	return r.Site == "" && s.failOverMixer(r) || relays
}

func (s *sweep) failOverRelays(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, standby := c.Holder(p.Relay), c.Holder(p.Standby)
	switch {
	case primary != nil && (standby != nil || p.Standby.Vacant() || primary.Missing()):
		return false
	case primary != nil: // Only the standby has failed.
	case standby == nil:
		target := bestRelay(c, r)
		if !canTake(c, target) {
			return false
		}
		p.Relay = assignment(target, p.Version)
	case standby.Missing():
		return false
	case standby.Health.Impaired && s.isRefuge(bestRelay(c, r), r):
		// The standby stays, since the speakers have nowhere else to send until they have connected anew.
		p.Relay = assignment(bestRelay(c, r), p.Version)
		return true
	default:
		p.Relay = p.Standby // The speakers have moved already.
	}
	p.Standby = room.Assignment{}
	return true
}

func (s *sweep) failOverMixer(r *cell.Room) bool {
	if s.cell.Holder(r.Placement.Mixer) != nil {
		return false
	}
	if last := s.cell.Assignee(r.Placement.Mixer); last != nil && last.Spooled {
		return false // Another mixer would go on without the backlog. The room waits until this one starts or is removed.
	}
	target := bestMixer(s.cell, r)
	if !canTake(s.cell, target) {
		return false
	}
	r.Placement.Mixer = assignment(target, r.Placement.Version)
	return true
}

// evacuate returns the rule that takes rooms from impaired nodes, for one sweep. Such a
// node still does some of its work, so its rooms go only to nodes that are well.
func (s *sweep) evacuate() func(*cell.Room) bool {
	var given map[string]int
	give := func(target *cell.Node, r *cell.Room) bool {
		if given == nil {
			given = s.recentMoves()
		}
		if !s.isRefuge(target, r) || given[target.Name] >= evacuationsPerSweep {
			return false
		}
		given[target.Name]++
		return true
	}
	return func(r *cell.Room) (moved bool) {
		c, p := s.cell, &r.Placement
		primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
		if mixer != nil && mixer.Health.Impaired {
			if target := bestMixer(c, r); give(target, r) {
				p.Mixer, mixer, moved = assignment(target, p.Version), target, true
			}
		}
		mustLeavePrimary := !r.Ended && primary != nil && primary.Health.Impaired
		if mustLeavePrimary && standby != nil && hears(mixer, standby) && give(standby, r) {
			// It stays on as the standby, since what the speakers last sent is still on its way to the mixer.
			p.Relay, p.Standby, moved = p.Standby, p.Relay, true
		}
		return moved
	}
}

// recentMoves counts, for each relay and mixer, its rooms that have moved within a sweep's interval.
// It goes by the ledger, so all the planners share one pace.
func (s *sweep) recentMoves() map[string]int {
	moves := map[string]int{}
	for _, r := range s.cell.Rooms() {
		if p := &r.Placement; p.Version > 1 && s.now.Sub(p.Since).Abs() < sweepInterval {
			moves[p.Relay.Node]++
			moves[p.Mixer.Node]++
		}
		for _, leaf := range r.Placement.Leaves {
			if s.now.Sub(leaf.Since).Abs() < sweepInterval {
				moves[leaf.Relay.Node]++
			}
		}
	}
	return moves
}

// isRefuge reports whether a node is well, and would still be on time with this room too, so that an
// evacuation cannot make a second node late. n may be nil.
func (s *sweep) isRefuge(n *cell.Node, r *cell.Room) bool {
	return n != nil && !s.cell.Suspect(n) && (n.Fill(s.cell.Capacity.Weight(r, n.Role)) <= n.MaxFill || !s.cell.Capacity.Enforced())
}

// hears reports whether a mixer, which may be nil, has no complaint of a relay.
func hears(mixer, relay *cell.Node) bool {
	return mixer == nil || !slices.Contains(mixer.Report.Unreachable, relay.Name)
}

// explain says, for the log, what became of each of a room's assignments, and what is wrong with the node that had it.
func (s *sweep) explain(before, after *room.Placement) string {
	var changes []string
	note := func(what string, from, to room.Assignment) {
		if from.Node != to.Node || from.Run != to.Run {
			changes = append(changes, fmt.Sprintf("%s %s -> %s%s", what, cmp.Or(from.Node, "none"), cmp.Or(to.Node, "none"), s.trouble(from)))
		}
	}
	note("relay", before.Relay, after.Relay)
	note("standby", before.Standby, after.Standby)
	note("mixer", before.Mixer, after.Mixer)
	for _, leaf := range before.Leaves {
		note("relay at "+leaf.Site, leaf.Relay, after.At(leaf.Site).Relay)
		note("standby at "+leaf.Site, leaf.Standby, after.At(leaf.Site).Standby)
	}
	return strings.Join(changes, ", ")
}

func (s *sweep) trouble(assignment room.Assignment) string {
	switch n := s.cell.Assignee(assignment); {
	case assignment.Vacant() || n != nil && n.IsUp():
		return ""
	case s.cell.Node(assignment.Node) == nil:
		return " (" + assignment.Node + " was removed)"
	case n == nil:
		return " (" + assignment.Node + " has restarted)"
	case n.State == ledger.Draining || n.Health.Reason == "":
		return fmt.Sprintf(" (%s is %s)", n.Name, n.State)
	default:
		return fmt.Sprintf(" (%s is %s: %s)", n.Name, n.State, n.Health.Reason)
	}
}
