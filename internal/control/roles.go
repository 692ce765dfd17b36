package control

import (
	"context"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A token says which speaker its holder is. Whether that speaker is the host, or a moderator, is for the room to say.
// So every speaker's token passes the guard of a route that is meant for those, and the role is checked in the room's own cell.

const orderedKey, withdrawsKey = "ordered", "withdraws"

// ordered marks an operation that does nothing but submit a change. The batcher checks the caller's role at the change's place in
// the order, and records a refusal. So every copy of the request gets the same answer, whatever becomes of the role.
func ordered(op huma.Operation) huma.Operation {
	op.Metadata = map[string]any{orderedKey: true}
	return op
}

// withdrawing marks an operation that a token may still use once its maker has lost the role. The batcher checks the maker.
func withdrawing(op huma.Operation) huma.Operation {
	op.Metadata = map[string]any{withdrawsKey: true}
	return op
}

// requireRank is the middleware that checks the rank for any other operation.
// A guest's is left to the handler, since one who has just been kicked must still be told of that.
func (s *server) requireRank(least room.Rank) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		var refusal *api.Error
		if ctx.Operation().Metadata[withdrawsKey] == nil {
			refusal = s.checkMaker(ctx.Context())
		}
		if refusal == nil && least > room.RankGuest && ctx.Operation().Metadata[orderedKey] == nil {
			refusal = s.checkRank(ctx.Context(), least)
		}
		if refusal != nil {
			s.metrics.answered(refusal)
			writeRefusal(ctx, refusal)
			return
		}
		next(ctx)
	}
}

// checkRank refuses the request's holder unless they have at least a rank.
func (s *server) checkRank(ctx context.Context, least room.Rank) *api.Error {
	c := holder(ctx)
	if c.Role == token.Operator {
		return nil
	}
	switch seats, refusal := s.readRoles(ctx); {
	case refusal == nil && lacksRole(seats, c.Speaker, c.SeenBy(), c.Secret):
		return roleUnclaimed(c.Room)
	case refusal != nil || seats.RankOf(c.Speaker) >= least:
		return refusal
	case seats.Bans(c.User.ID):
		return refusalOf(c.Room, room.ErrBanned)
	}
	return refuse(api.Forbidden, "that takes the %s's token, and speaker %d does not have that role in room %s", least, c.Speaker, c.Room)
}

// checkMaker refuses a token that a host made for another speaker, once that host has lost the role. It has then expired.
func (s *server) checkMaker(ctx context.Context) *api.Error {
	maker := holder(ctx).Maker
	if maker == room.Nobody {
		return nil
	}
	seats, refusal := s.readRoles(ctx)
	if refusal == nil && hasExpired(seats, holder(ctx).Speaker, maker) {
		return makerExpired()
	}
	return refusal
}

// readRoles returns seats that say who has which rank in the holder's room, after every change that was acknowledged before the call.
func (s *server) readRoles(ctx context.Context) (*room.Seats, *api.Error) {
	c := holder(ctx)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // A download has no deadline.
	defer cancel()
	file, err := ledger.ReadRoom(ctx, s.ledger, c.Room)
	if err != nil {
		return nil, refusalOf(c.Room, err)
	}
	if file.SeatsRev == 0 { // The room has been retired, and its recording says who was its last host.
		switch air, refusal := s.airLogOf(ctx, c.Room); {
		case refusal == nil:
			file.Seats.Host = air.LastHost()
		case refusal.Code == api.Unavailable || c.Role == token.Host:
			return nil, refusal
		}
	}
	return &file.Seats, nil
}

// checkFormerGuest refuses a kicked guest, on one of the host's routes as any guest is refused there.
// No record is kept of that, so it must not depend on anything that can change, such as whether the room has ended.
func (u *update) checkFormerGuest(c *room.Change) error {
	switch {
	case u.Seats.RankOf(c.By) > 0 || u.Seats.EndedWith(c.By):
		return nil
	case slices.Contains(opsWithRoutes, c.Op):
		return room.ErrForbidden
	}
	return room.ErrNotInvited
}

// opsWithRoutes are the changes that have a route of their own. They decide only which code a refusal has.
var opsWithRoutes = []room.Op{room.Ask, room.Invite, room.End, room.SetLayout, room.SendMessage, room.SetMetadata, room.Restream}

// in returns the speaker that the client is in a room. The operator is whoever is the host.
func (c client) in(seats *room.Seats) room.Speaker {
	if c.Role == token.Operator {
		return seats.HostNow()
	}
	return c.Speaker
}

// speakFor refuses the client a speaker's token or stream key, or returns the Maker that it must name.
func (c client) speakFor(who room.Speaker, r *ledger.Room) (maker room.Speaker, _ *api.Error) {
	act := room.Change{Op: room.SpeakFor, Speaker: who, By: c.Speaker, Operator: c.Role == token.Operator}
	if !act.Operator && who != c.Speaker {
		maker = c.Speaker
	}
	return maker, refusalOf(r.ID, r.Seats.Allow(act))
}

// name refuses the client a new token for a user. That goes by their token alone, so every copy of a request gets the same answer.
func (c client) name(user room.User) *api.Error {
	return refusalOf(c.Room, room.AllowNaming(highestRanks[c.Role], c.User.Brief(), user.Brief()))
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
