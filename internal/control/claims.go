package control

import (
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A host sees every token that they make for another speaker, so such a token must not give them a role back after a hand-over.
// One that they renewed expires with their role. One of an invitation stays good for a plain guest, but gives no higher rank.
// In either case the client that has the seat can claim a token of its own. See journal/hand-over.md.

// claimToken is the change that decides a claim. It makes no event, and its answer is not kept, since a repeat is decided alike.
const claimToken room.Op = "claim_token"

func makerIsDeposed(seats *room.Seats, maker room.Speaker) bool {
	return maker != room.Nobody && seats.RankOf(maker) < room.SpeakFor.LowestRank()
}

// hasExpired reports whether a token that a host has renewed for a speaker has ended with that host's role.
// The successor's counts as their invitation until they have claimed another, so that the room is never left with no host.
func hasExpired(seats *room.Seats, who, maker room.Speaker) bool {
	return makerIsDeposed(seats, maker) && (who != seats.HostNow() || !seats.Unclaimed(who))
}

// lacksRole reports whether a speaker has a role that their token does not give, because a former host has made it.
func lacksRole(seats *room.Seats, who, seenBy room.Speaker) bool {
	return makerIsDeposed(seats, seenBy) && seats.Moderates(who)
}

func makerExpired() *api.Error {
	return refuse(api.Unauthorized, "the token has expired with the role of the host who made it; ask for a new one")
}

func roleUnclaimed(id room.ID) *api.Error {
	return refuse(api.Unauthorized, "a former host made this token, so it gives no role; "+
		"use the token that the client in the seat gets from POST /v1/rooms/%s/claims, or ask for a new one", id)
}

var (
	// withdrawals take their own speaker off the air. A hand-over leaves a seat's media flowing, so any token must be able to stop that.
	withdrawals = []room.Op{room.Mute, room.Leave, room.MicOff, room.VideoOff}
	// ownSeatOps are all that a plain guest's client does in its seat.
	ownSeatOps = slices.Concat(withdrawals,
		[]room.Op{room.Join, room.Unmute, room.Rename, room.MicOn, room.CameraOn, room.ScreenOn, offerRefused, offerTaken, offerUnused})
)

// checkToken refuses a change for which a token from a former host is no longer good.
func (u *update) checkToken(c *room.Change, r *Request) *api.Error {
	seat := u.Seats.Find(c.By)
	inOwnSeat := c.Speaker == c.By && seat >= 0 && u.isPresent(seat, r.Session)
	switch {
	case hasExpired(&u.Seats, c.By, r.Maker):
		if !inOwnSeat || !slices.Contains(withdrawals, c.Op) || u.Tally.Sessions[seat].Maker != r.Maker {
			return makerExpired()
		}
	case lacksRole(&u.Seats, c.By, r.SeenBy) && !u.Seats.Ended:
		// A successor who has had no seat yet has only the invitation, so whoever comes first with it is taken for them.
		comesFirst := c.Op == room.Join && u.Seats.Unclaimed(c.By)
		unseated := c.Speaker == c.By && seat < 0 && (comesFirst || c.Op == room.Leave)
		if !unseated && (!inOwnSeat || !slices.Contains(ownSeatOps, c.Op)) {
			return roleUnclaimed(u.ID)
		}
	}
	return nil
}

// isPresent reports whether a session is one of a seat's present clients.
func (u *update) isPresent(seat int, session uint64) bool {
	_, present := u.clientsIn(seat).Find(session)
	return present || hasSeat(u.Tally.Sessions[seat], session)
}

// checkOfferer refuses an offer under an invitation that lacks its speaker's role, unless its client has the seat.
func (s *server) checkOfferer(ctx context.Context, r *ledger.Room, k Keyed, o *api.Offer) *api.Error {
	c := holder(ctx)
	if !lacksRole(&r.Seats, c.Speaker, c.SeenBy()) {
		return nil
	}
	files, err := ledger.ReadFiles(ctx, s.ledger, []room.ID{r.ID})
	if err != nil {
		return refusalOf(r.ID, err)
	}
	u := update{Amendment: ledger.Amendment{File: files[0]}}
	whipSession := hashOf(k.Key)
	if seat := u.Seats.Find(c.Speaker); seat < 0 || !u.isPresent(seat, hashOfName(o.Client)) && !u.isPresent(seat, whipSession) {
		return roleUnclaimed(r.ID)
	}
	return nil
}

func (s *server) claim(ctx context.Context, in *inRoomBody[api.ClaimRequest]) (*output[api.Claim], error) {
	c := holder(ctx)
	r, refusal := s.lookUp(ctx, in.Room, nothing)
	if refusal != nil || !makerIsDeposed(&r.Seats, c.Maker) && !lacksRole(&r.Seats, c.Speaker, c.SeenBy()) {
		return respond(api.Claim{}, refusal)
	}
	change := room.Change{Op: claimToken, Speaker: c.Speaker, By: c.Speaker}
	_, refusal = s.submit(ctx, &Request{Room: in.Room, Change: change, Session: hashOfName(in.Body.Client)})
	own := token.Speaker(in.Room, c.Speaker)
	own.User = c.User
	return respond(api.Claim{Token: s.signAt(own, s.clock.Now())}, refusal)
}

// claim decides whether a request's client gets a token of its own.
func (u *update) claim(c *room.Change, r *Request) *api.Error {
	if seat := u.Seats.Find(c.By); seat < 0 || !u.owns(seat, r.Session) {
		return refuse(api.Unauthorized, "a former host made this token, and only the client that has the seat can claim another; "+
			"take the seat under that client's name, or ask for a new token")
	}
	u.noteOwnToken(c.By)
	return nil
}

// noteOwnToken records that a speaker has a token which no host has seen. Their invitation then takes no seat while they have a role.
func (u *update) noteOwnToken(who room.Speaker) {
	if u.Seats.Unclaimed(who) {
		u.Seats.Claim(who)
		u.Reseated, u.altered = true, true
	}
}
