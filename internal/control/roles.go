package control

import (
	"context"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/token"
)

// A token says which speaker its holder is. Whether that speaker is the host, or a moderator, is for the room to say.
// So every speaker's token passes the guard of a route that is meant for those, and the role is checked in the room's own cell.

// moderator is a role that a route can be meant for. No token has it.
const moderator token.Role = "moderator"

const orderedKey = "ordered"

// ordered marks an operation that does nothing but submit a change. The batcher checks the caller's role at the change's place in
// the order, and records a refusal. So every copy of the request gets the same answer, whatever becomes of the role.
func ordered(op huma.Operation) huma.Operation {
	op.Metadata = map[string]any{orderedKey: true}
	return op
}

// requireRole is the middleware that checks the role for any other operation.
func (s *server) requireRole(meantFor token.Role) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		if ctx.Operation().Metadata[orderedKey] == nil {
			if refusal := s.checkRole(ctx.Context(), meantFor); refusal != nil {
				s.metrics.answered(refusal)
				writeRefusal(ctx, refusal)
				return
			}
		}
		next(ctx)
	}
}

// checkRole refuses the request's holder unless they have a role, after every change that was acknowledged before the call.
func (s *server) checkRole(ctx context.Context, meantFor token.Role) *api.Error {
	c := holder(ctx)
	if c.Role == token.Operator {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // A download has no deadline.
	defer cancel()
	file, err := ledger.ReadRoom(ctx, s.ledger, c.Room)
	if err != nil {
		return refusalOf(c.Room, err)
	}
	seats := &file.Seats
	if file.SeatsRev == 0 { // The room has been retired, and its recording says who was its last host.
		switch air, refusal := s.airLogOf(ctx, c.Room); {
		case refusal == nil:
			seats.Host = air.LastHost()
		case refusal.Code == api.Unavailable || c.Role == token.Host:
			return refusal
		}
	}
	switch {
	case c.Speaker == seats.HostNow() || meantFor == moderator && seats.Moderates(c.Speaker):
		return nil
	case seats.Bans(c.User.ID):
		return refusalOf(c.Room, room.ErrBanned)
	}
	return refuse(api.Forbidden, "that takes the %s's token, and speaker %d does not have that role in room %s", meantFor, c.Speaker, c.Room)
}

// checkFormerGuest refuses a kicked guest on one of the host's routes as any guest is refused there.
func (u *update) checkFormerGuest(c *room.Change) error {
	kicked := c.By != room.Nobody && !u.Seats.Ended && !u.Seats.Knows(c.By)
	if kicked && slices.Contains(hostRouteOps, c.Op) {
		return room.ErrForbidden
	}
	return nil
}

var hostRouteOps = []room.Op{room.Ask, room.Invite, room.End, room.SetLayout, room.SendMessage, room.SetMetadata}

// in returns the speaker that the client is in a room. The operator is whoever is the host.
func (c client) in(seats *room.Seats) room.Speaker {
	if c.Role == token.Operator {
		return seats.HostNow()
	}
	return c.Speaker
}

// checkSpeaksFor refuses the client a token or a stream key of a speaker whom the application has identified.
// A host may not have another's: they would be seated and recorded as that user, and have any role that the speaker gets later.
func (c client) checkSpeaksFor(who room.Speaker, seats *room.Seats) *api.Error {
	if c.Role == token.Operator || c.Speaker == who || !seats.HasUser(who) {
		return nil
	}
	return refuse(api.Forbidden, "speaker %d has a user, so only the operator can make their token or stream key", who)
}

// unwelcome returns why a room does not serve the client, or nil.
func (c client) unwelcome(r *ledger.Room) *api.Error {
	switch {
	case r.Seats.Ended:
		return refusalOf(r.ID, room.ErrEnded)
	case !r.Seats.Knows(c.in(&r.Seats)):
		return refusalOf(r.ID, r.Seats.Stranger(c.User))
	}
	return nil
}
