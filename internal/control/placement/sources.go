package placement

import (
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// sourcesOf returns a room's sources. A room from format 5 has no list, and gets one of the relays in its assignments.
// If its primary has not had it from the start, any other relay may have some of it on disk, and is listed too.
func (s *sweep) sourcesOf(p room.Placement) []room.Source {
	if len(p.Sources) > 0 {
		return p.Sources
	}
	for _, n := range s.cell.Nodes(ledger.Relay) {
		posted := n.Name == p.Relay.Node || n.Name == p.Standby.Node
		if id := uint64(len(p.Sources) + 1); p.Relay.Epoch > 1 && !posted && id < room.MaxSources {
			p.Sources = append(p.Sources, room.Source{ID: id, Node: n.Name, From: p.Booking.At, To: p.Since})
		}
	}
	p.ListSources(p.Booking.At)
	return p.Sources
}

// prunable returns the next few rooms with a source that their speakers have left. It returns
// none unless a sweep has just found nothing else to do, so that no failover waits for a pruning.
func (p *Planner) prunable(now clock.Time, plan []Action) (found []cell.Room) {
	if len(plan) > 0 || p.swept != now {
		return nil
	}
	p.cell.Open()
	defer p.cell.Close()
	if !p.cell.IsFirst(p.self) {
		return nil
	}
	rooms := p.cell.Rooms()
	left := func(s room.Source) bool { return s.Passed(now.Add(-room.MoveTime)) }
	for n := 0; n < len(rooms) && len(found) < ledger.RoomsPerTxn; n++ {
		if p.pruned = (p.pruned + 1) % len(rooms); slices.ContainsFunc(rooms[p.pruned].Placement.Sources, left) && !rooms[p.pruned].Ended {
			found = append(found, *rooms[p.pruned])
		}
	}
	return found
}

// prune takes out of the rooms' lists the sources that their heads have passed. No assignment changes, and so no version.
func (p *Planner) prune(ctx context.Context, kv ledger.KV, rooms []cell.Room) error {
	ids := make([]room.ID, len(rooms))
	for i := range rooms {
		ids[i] = rooms[i].ID
	}
	heads, err := ledger.Heads(ctx, kv, ids)
	var actions []Action
	for i, head := range heads {
		r, passed := &rooms[i], func(s room.Source) bool { return s.Passed(head.End()) }
		if slices.ContainsFunc(r.Placement.Sources, passed) {
			r.Placement.Sources = slices.DeleteFunc(slices.Clone(r.Placement.Sources), passed)
			actions = append(actions, Action{txn: ledger.Place(r.ID, r.PlacementRev, r.Placement)})
		}
	}
	if len(actions) > 0 {
		_, err = p.carryOut(ctx, kv, actions)
	}
	return err
}
