package control

import (
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// checkRelay answers once a relay forwards by the room's seats of the wanted version, or by later ones. It sends the relay
// the seats itself, so a relay that has lost only the ledger passes too.
func (s *server) checkRelay(ctx context.Context, in *inRoomBody[api.RelayCheck]) (*output[api.CheckedRelay], error) {
	c, wanted := holder(ctx), in.Body
	assignmentIn := func(r *ledger.Room) room.Assignment {
		relays := r.Placement.Relays()
		if i := slices.IndexFunc(relays, func(a room.Assignment) bool { return a.Node == wanted.Relay }); i >= 0 {
			return relays[i]
		}
		return room.Assignment{}
	}
	isSeated := func(r *ledger.Room) bool { return r.Seats.Find(c.in(&r.Seats)) >= 0 }
	r, refusal := s.lookUp(ctx, in.Room, func(r *ledger.Room) bool {
		return isSeated(r) && !assignmentIn(r).Vacant() && r.Seats.Version >= wanted.Version
	})
	relay := assignmentIn(&r)
	switch {
	case refusal != nil:
	case !isSeated(&r):
		refusal = refusalOf(in.Room, room.ErrNotSeated)
	case relay.Vacant():
		refusal = refusalOf(in.Room, trunk.ErrNotHere)
	case r.Seats.Version < wanted.Version:
		refusal = refuse(api.BadRequest, "room %s has reached only version %d", in.Room, r.Seats.Version)
	default:
		refusal = refusalOf(in.Room, s.sendSeats(ctx, relay.Node, relay, &r))
	}
	return respond(api.CheckedRelay{Relay: relay, Version: r.Seats.Version}, refusal)
}
