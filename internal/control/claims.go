package control

import (
	"context"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A host sees every token that they make for another speaker, so such a token must not give them a role back after a hand-over.
// It stays good for a plain guest whom a host has invited, and otherwise expires. It gives no higher rank. The hand-over stores
// the secret of each seat's client, and only that secret claims another token. See [room.Secrets] and journal/hand-over.md.

// These changes make no event, and their answers are not kept, since a repeat is decided alike.
const (
	claimToken room.Op = "claim_token" // decides a claim
	giveToken  room.Op = "give_token"  // records that the operator has made a token for a host's guest
)

func makerIsDeposed(seats *room.Seats, maker room.Speaker) bool {
	return maker != room.Nobody && seats.RankOf(maker) < room.SpeakFor.LowestRank()
}

// hasExpired reports whether a token that a host has renewed for a speaker has ended with that host's role.
// For a speaker who has nothing else but a host's invitation, it counts as that invitation.
func hasExpired(seats *room.Seats, who, maker room.Speaker) bool {
	return makerIsDeposed(seats, maker) && !seats.Unclaimed(who)
}

// lacksRole reports whether a speaker has a role that their token does not give, because a former host has made it.
// secret is the token's: one that a plain guest has claimed gives a role that is later bound to the same client.
func lacksRole(seats *room.Seats, who, seenBy room.Speaker, secret uint64) bool {
	return makerIsDeposed(seats, seenBy) && seats.Moderates(who) && (secret == 0 || secret != seats.Identities.Secrets[who])
}

func makerExpired() *api.Error {
	return refuse(api.Unauthorized, "the token has expired with the role of the host who made it; ask for a new one")
}

func roleUnclaimed(id room.ID) *api.Error {
	return refuse(api.Unauthorized, "a former host made this token, so it gives no role; "+
		"use the token that the client which had the seat gets from POST /v1/rooms/%s/claims, or ask for a new one", id)
}

var (
	// withdrawals take their own speaker off the air. A hand-over leaves a seat's media flowing, so any token must be able to stop that.
	withdrawals = []room.Op{room.Mute, room.Leave, room.MicOff, room.VideoOff}
	// ownSeatOps are all that a plain guest's client does in its seat.
	ownSeatOps = slices.Concat(withdrawals,
		[]room.Op{room.Join, room.Unmute, room.Rename, room.MicOn, room.CameraOn, room.ScreenOn, offerRefused, offerTaken, offerUnused})
)

// soleClient returns the client that has taken a seat, if it has a name and no other has joined there since. Otherwise it returns 0.
func (u *update) soleClient(seat int) uint64 {
	if clients := u.clientsIn(seat); clients.Contested() || len(clients.Gone) > 0 {
		return 0
	}
	return u.Tally.Sessions[seat].Latest
}

// findSecret returns the secret of the client that has a seat, or 0. If others have joined there, only the relays' word counts, since
// anyone with a copy of the token can join. An encoder has no secret, as it could claim nothing.
func (u *update) findSecret(seat int, connected []uint64) uint64 {
	secret := u.soleClient(seat)
	if secret == 0 {
		clients := u.clientsIn(seat)
		for _, id := range connected {
			clients = clients.Connected(id)
		}
		// One relay may still remember a client that has been replaced at the other.
		current := slices.DeleteFunc(slices.Clone(connected), func(id uint64) bool { return slices.Contains(clients.Gone, id) })
		if current = slices.Compact(current); len(current) == 1 {
			secret = current[0]
		}
	}
	if secret == u.Tally.Encoders[seat] {
		return 0
	}
	return secret
}

// findSecrets returns the secrets that a change is to bind.
func (u *update) findSecrets(c *room.Change, r *Request) room.Secrets {
	found := room.Secrets{}
	for _, who := range u.Seats.Exposed(c) {
		if seat := u.Seats.Find(who); seat >= 0 {
			found[who] = u.findSecret(seat, r.connected[who])
		}
	}
	maps.DeleteFunc(found, func(_ room.Speaker, secret uint64) bool { return secret == 0 })
	return found
}

// inDoubt returns the speakers whose secrets a change may need, and only the relays know.
func (u *update) inDoubt(c *room.Change) []room.Speaker {
	if u.Seats.RankOf(c.By) < room.RankHost {
		return nil
	}
	return slices.DeleteFunc(u.Seats.Exposed(c), func(who room.Speaker) bool {
		seat := u.Seats.Find(who)
		if seat < 0 || u.soleClient(seat) != 0 {
			return true
		}
		hasOwnToken := !u.Seats.Unclaimed(who) && u.Tally.Sessions[seat].Maker == room.Nobody
		return hasOwnToken && len(u.clientsIn(seat).Present) == 0
	})
}

// missesSecret reports whether the relays' word gives no secret for a speaker who would lose a role or a token without one.
func (u *update) missesSecret(c *room.Change, r *Request) bool {
	return slices.ContainsFunc(u.inDoubt(c), func(who room.Speaker) bool {
		atStake := who == c.Speaker || u.Seats.Moderates(who) || !u.Seats.Unclaimed(who)
		return atStake && u.findSecret(u.Seats.Find(who), r.connected[who]) == 0
	})
}

// secretOf returns the secret that claims a speaker's token, or 0.
func (u *update) secretOf(who room.Speaker) uint64 {
	secret, seat := u.Seats.Identities.Secrets[who], u.Seats.Find(who)
	if secret != 0 || !u.Seats.HasUnboundRoles() || seat < 0 {
		return secret
	}
	// A node of format 9 has left none, so it is taken from the seat as that is now.
	if present := u.clientsIn(seat).Present; len(present) > 0 && present[0].Connected {
		return present[0].ID
	}
	return u.soleClient(seat)
}

// checkToken refuses a change for which a token from a former host is no longer good.
func (u *update) checkToken(c *room.Change, r *Request) *api.Error {
	expired := hasExpired(&u.Seats, c.By, r.Maker)
	if !expired && (u.Seats.Ended || !lacksRole(&u.Seats, c.By, r.SeenBy, r.secret)) {
		return nil
	}
	var allowed []room.Op
	switch seat, secret := u.Seats.Find(c.By), u.secretOf(c.By); {
	case c.Speaker != c.By:
	case secret != 0 && secret == r.Session && expired:
		allowed = withdrawals
	case secret != 0 && secret == r.Session:
		allowed = ownSeatOps
	case secret != 0:
	case seat >= 0:
		// A client with no secret, such as a WHIP encoder, must still be able to stop.
		if s := u.Tally.Sessions[seat]; hasSeat(s, r.Session) && s.Maker == r.SeenBy {
			allowed = withdrawals
		}
	case u.Seats.HasUnboundRoles() && u.Seats.Unclaimed(c.By):
		// A node of format 9 gives a role to a guest with no seat, and the room would otherwise have no host.
		allowed = []room.Op{room.Join}
	}
	switch {
	case slices.Contains(allowed, c.Op):
		return nil
	case expired:
		return makerExpired()
	}
	return roleUnclaimed(u.ID)
}

// checkOfferer refuses an offer under an invitation that lacks its speaker's role, unless its client has the speaker's secret.
func (s *server) checkOfferer(ctx context.Context, r *ledger.Room, o *api.Offer) *api.Error {
	c := holder(ctx)
	if !lacksRole(&r.Seats, c.Speaker, c.SeenBy(), c.Secret) {
		return nil
	}
	files, err := ledger.ReadFiles(ctx, s.ledger, []room.ID{r.ID})
	if err != nil {
		return refusalOf(r.ID, err)
	}
	if u := (update{Amendment: ledger.Amendment{File: files[0]}}); u.secretOf(c.Speaker) != hashOf(o.Client) {
		return roleUnclaimed(r.ID)
	}
	return nil
}

func (s *server) claim(ctx context.Context, in *inRoomBody[api.ClaimRequest]) (*output[api.Claim], error) {
	c := holder(ctx)
	r, refusal := s.lookUp(ctx, in.Room, nothing)
	if refusal != nil || !needsClaim(&r.Seats, c.Holder) {
		return respond(api.Claim{}, refusal)
	}
	claim := &Request{Room: in.Room, Change: room.Change{Op: claimToken, Speaker: c.Speaker, By: c.Speaker}, Session: hashOf(in.Body.Client)}
	if _, refusal = s.submit(ctx, claim); refusal != nil { // The batcher may still be deciding a request whose client has gone.
		return nil, reply(refusal)
	}
	return respond(api.Claim{Token: s.signAt(claimed(&claim.State.Seats, c.Holder, claim.Session), s.clock.Now())}, nil)
}

// needsClaim reports whether a token falls short of what its speaker may do, or would at the next hand-over.
func needsClaim(seats *room.Seats, h token.Holder) bool {
	return hasExpired(seats, h.Speaker, h.Maker) || lacksRole(seats, h.Speaker, h.SeenBy(), 0)
}

// claimed returns the holder of the token that a claim under a secret gives in exchange for h's.
func claimed(seats *room.Seats, h token.Holder, secret uint64) token.Holder {
	own := token.Speaker(h.Room, h.Speaker)
	if own.User = h.User; !seats.Moderates(h.Speaker) {
		// The former host may have sat in an absent guest's seat, to wait for that guest's promotion.
		own.FormerHost, own.Secret = h.SeenBy(), secret
	}
	return own
}

// claim decides whether a request's client gets another token.
func (u *update) claim(c *room.Change, r *Request) *api.Error {
	if u.secretOf(c.By) != r.Session {
		return refuse(api.Unauthorized, "a former host made this token, and only the client that had the seat when the roles changed "+
			"can claim another; claim under that client's name, or ask the operator for a new token")
	}
	if u.Seats.Moderates(c.By) {
		u.noteOwnToken(c.By)
	}
	return nil
}

// noteOperatorsToken records that the operator has made a token for a speaker. They can then be given a role without a secret.
func (s *server) noteOperatorsToken(ctx context.Context, r *ledger.Room, who room.Speaker) (refusal *api.Error) {
	if c := holder(ctx); c.Role == token.Operator && !c.Edge && r.Seats.Unclaimed(who) {
		_, refusal = s.submit(ctx, &Request{Room: r.ID, Change: room.Change{Op: giveToken, Speaker: who, By: c.Speaker}})
	}
	return refusal
}

// noteOwnToken records that a speaker has been given a token which no host has seen.
func (u *update) noteOwnToken(who room.Speaker) {
	if u.Seats.Unclaimed(who) {
		u.Seats.Claim(who)
		u.Reseated, u.altered = true, true
	}
}
