package placement

import (
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// sourcesOf returns a room's sources. A room from format 5 has no list, and gets one of the relays in its posts.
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
