package control

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A device is one named client with one token.
type device struct {
	*panel
	*api.Client
	name string
}

func (p *panel) device(name, bearer string) device { return device{p, p.operator.As(bearer), name} }

func (d device) change(op room.Op) (room.Event, error) {
	return d.ChangeSeat(d.Context(), d.id, api.SeatChange{Op: op, Client: d.name})
}

func (d device) claim() (api.Claim, error) { return d.Claim(d.Context(), d.id, d.name) }

func (d device) offer() (api.Answer, error) {
	d.catchUp()
	return d.SendOffer(d.Context(), d.id, api.Offer{SDP: "v=0", Client: d.name})
}

// hostsTokens are the ways in which a host gets the token of a guest who may join.
var hostsTokens = map[string]func(*panel) string{
	"an invitation": func(p *panel) string { return must(p.as(ada).Invite(p.Context(), p.id)).Token },
	"a moderator's invitation": func(p *panel) string {
		return must(p.as(ada).InviteAs(p.Context(), p.id, api.InvitationRequest{Moderator: true})).Token
	},
	"an invitation of the host's own user": func(p *panel) string {
		return must(p.as(ada).InviteAs(p.Context(), p.id, api.InvitationRequest{User: person("Ada")})).Token
	},
	"an ask on a viewer's behalf": func(p *panel) string {
		asked := must(p.as(ada).Ask(p.Context(), p.id, "Cyd"))
		must(p.do(ada, room.Accept, asked.Speaker))
		return asked.Token
	},
	"a renewed token": func(p *panel) string {
		return must(p.as(ada).Token(p.Context(), p.id, p.invite(api.InvitationRequest{}))).Token
	},
}

// expectPowerless fails the test if a former host's copy of a token can act for a speaker who has a role.
func (p *panel) expectPowerless(t *testing.T, bearer string) {
	t.Helper()
	before, copied, ctx := p.state(), p.device("the former host's", bearer), t.Context()
	for _, op := range []room.Op{room.Join, room.Mute, room.Rename, room.VideoOff} {
		refused(t, api.Unauthorized)(copied.change(op))
		refused(t, api.Unauthorized)(copied.Change(ctx, p.id, op, room.Nobody))
	}
	refused(t, api.Unauthorized)(copied.claim())
	refused(t, api.Unauthorized)(copied.Change(ctx, p.id, room.Kick, ben))
	refused(t, api.Unauthorized)(copied.Invite(ctx, p.id))
	refused(t, api.Unauthorized)(copied.Bans(ctx, p.id))
	refused(t, api.Unauthorized)(copied.Tracks(ctx, p.id))
	refused(t, api.Unauthorized)(copied.Token(ctx, p.id, token.HolderOf(bearer).Speaker))
	refused(t, api.Unauthorized)(copied.EndRoom(ctx, p.id))
	if _, err := copied.offer(); err == nil {
		t.Error("its offer is answered")
	}
	if res, _ := p.raw("POST "+p.path("/whip"), bearer, "", goodOffer); res.StatusCode != http.StatusUnauthorized {
		t.Errorf("its WHIP offer gets %s", res.Status)
	}
	if _, _ = copied.change(room.Leave); p.state().Version != before.Version {
		t.Errorf("it has changed the room to %+v", p.state())
	}
}

func TestAFormerHostHasNoPowerThroughATokenThatTheyMade(t *testing.T) {
	t.Parallel()
	for way, makeToken := range hostsTokens {
		for _, role := range []room.Op{room.HandOver, room.Promote} {
			t.Run(way+", and "+string(role), func(t *testing.T) {
				p := newFront(t, Config{Admission: "off"}).panel()
				bearer := makeToken(p)
				guest, who := p.device("guest", bearer), token.HolderOf(bearer).Speaker
				must(guest.change(room.Join))
				if early := must(guest.claim()); early.Token != "" {
					t.Error("a token is given while the host could still take the seat to get one")
				}
				if role == room.Promote {
					must(p.do(ada, room.HandOver, mo))
				}
				must(p.operator.Change(t.Context(), p.id, role, who))
				p.expectPowerless(t, bearer)

				own := p.device("guest", must(guest.claim()).Token)
				must(guest.claim()) // The first answer may have been lost.
				p.expectPowerless(t, bearer)
				must(own.offer())
				must(own.Change(t.Context(), p.id, room.Mute, ben))
				must(own.change(room.Leave))
				p.expectPowerless(t, bearer)
				must(own.change(room.Join))
			})
		}
	}
}

func TestAHostWhoJoinsInTheirSuccessorsSeatWithoutConnectingClaimsNothing(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	invitation := must(p.as(ada).Invite(t.Context(), p.id))
	guest, copied := p.device("guest", invitation.Token), p.device("copy", invitation.Token)
	must(guest.change(room.Join))
	p.lastClient.Store("guest")
	refused(t, api.Seated)(copied.change(room.Join))
	must(p.do(ada, room.HandOver, invitation.Speaker))
	refused(t, api.Unauthorized)(copied.claim())
	must(guest.claim())
}

func TestASuccessorWhoClaimsNothingKeepsTheirSeat(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	invitation := must(p.as(ada).Invite(t.Context(), p.id))
	guest := p.device("guest", invitation.Token)
	must(guest.change(room.Join))
	must(p.do(ada, room.HandOver, invitation.Speaker))
	must(guest.Room(t.Context(), p.id))
	must(guest.offer())
	for _, op := range []room.Op{room.MicOff, room.MicOn, room.Mute, room.Unmute, room.Leave, room.Join} {
		must(guest.change(op))
	}
	refused(t, api.Unauthorized)(guest.EndRoom(t.Context(), p.id))
}

func TestARoleThatACopyOfTheInvitationCouldTakeIsNotGiven(t *testing.T) {
	t.Parallel()
	seatings := map[string]func(p *panel, bearer string){
		"no seat":           func(*panel, string) {},
		"a nameless client": func(p *panel, bearer string) { must(p.device("", bearer).change(room.Join)) },
		"an RTMP encoder":   func(p *panel, bearer string) { must(p.device(api.EncoderClient+"1", bearer).change(room.Join)) },
		"a WHIP encoder":    func(p *panel, bearer string) { p.raw("POST "+p.path("/whip"), bearer, "", goodOffer) },
	}
	for seating, seat := range seatings {
		for _, role := range []room.Op{room.HandOver, room.Promote} {
			t.Run(seating+", and "+string(role), func(t *testing.T) {
				p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
				invitation := must(p.as(ada).Invite(ctx, p.id))
				if seat(p, invitation.Token); role == room.Promote {
					must(p.do(ada, room.HandOver, mo))
				}
				before := p.state().Version
				refused(t, api.NotSeated)(p.operator.Change(ctx, p.id, role, invitation.Speaker))
				if p.state().Version != before {
					t.Errorf("the refusal has changed the room to %+v", p.state())
				}
				own := must(p.operator.Token(ctx, p.id, invitation.Speaker)).Token
				must(p.operator.Change(ctx, p.id, role, invitation.Speaker))
				p.expectNoRoleAtAnyRoute(t, invitation.Token, "with a token from the operator")
				refused(t, api.Unauthorized)(p.device("copy", invitation.Token).change(room.Join))
				refused(t, api.Unauthorized)(p.device("copy", invitation.Token).claim())
				must(p.operator.As(own).Bans(ctx, p.id))
			})
		}
	}
}

func TestAHostPromotesTheirOwnGuestWhoHasNoSeat(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	must(p.do(ada, room.HandOver, ben))
	invitation := must(p.as(ben).Invite(t.Context(), p.id))
	must(p.do(ben, room.Promote, invitation.Speaker))
	must(p.operator.As(invitation.Token).Bans(t.Context(), p.id))
}

func TestTheCopiedLinkOfAHostsGuestOutlastsAHandOver(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	link := must(p.as(ada).Token(t.Context(), p.id, must(p.as(ada).Invite(t.Context(), p.id)).Speaker)).Token
	must(p.do(ada, room.HandOver, ben))
	must(p.device("guest", link).change(room.Join))
	must(p.device("guest", link).offer())
}

func TestAFormerHostWhoSatInAnAbsentGuestsSeatGetsNoLaterRole(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	who := p.invite(api.InvitationRequest{})
	squatter := p.device("copy", must(p.as(ada).Token(t.Context(), p.id, who)).Token)
	must(squatter.change(room.Join))
	must(p.do(ada, room.HandOver, ben))
	exchanged := must(squatter.claim()).Token
	must(p.device("copy", exchanged).change(room.Leave))
	must(p.do(ben, room.Promote, who))
	p.expectNoRoleAtAnyRoute(t, exchanged, "after the promotion")
	refused(t, api.Unauthorized)(p.device("copy", exchanged).claim())
}

// A node of format 9 drops the secrets whenever it writes the seats.
func TestTheSeatsClientClaimsARoleWhoseSecretAnOlderNodeHasDropped(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	invitation := must(p.as(ada).Invite(t.Context(), p.id))
	guest := p.device("guest", invitation.Token)
	must(guest.change(room.Join))
	must(p.do(ada, room.HandOver, invitation.Speaker))
	seats := p.storedSeats()
	seats.Identities.Secrets, seats.Identities.GuestsAtHandOver = nil, 0
	must(p.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.SeatsKey(p.id), seats)}}))
	p.expectPowerless(t, invitation.Token)
	must(p.operator.As(must(guest.claim()).Token).EndRoom(t.Context(), p.id))
}

func TestAHandOverDemotesOnlyTheHostsModeratorsWhoHaveNoSeat(t *testing.T) {
	t.Parallel()
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	unseated, seated := hostsTokens["a moderator's invitation"](p), hostsTokens["a moderator's invitation"](p)
	must(p.device("seated", seated).change(room.Join))
	must(p.do(ada, room.HandOver, ben))
	var moderators []room.Speaker
	for _, m := range p.state().Moderators {
		moderators = append(moderators, m.Speaker)
	}
	if !slices.Equal(moderators, []room.Speaker{mo, token.HolderOf(seated).Speaker}) {
		t.Errorf("the moderators are %v", moderators)
	}
	guest := p.device("guest", unseated)
	must(guest.change(room.Join))
	if must(guest.claim()).Token != "" {
		t.Error("a plain guest's invitation is exchanged for a token that would give any later role")
	}
	refused(t, api.Forbidden)(guest.Change(ctx, p.id, room.Mute, ada))
}

func TestAFollowerInTheSeatIsGivenItsRoleAndMissesNoEvent(t *testing.T) {
	t.Parallel()
	for way, makeToken := range hostsTokens {
		t.Run(way, func(t *testing.T) {
			p := newFront(t, Config{}).panel()
			ctx, cancel := context.WithTimeout(t.Context(), room.AnswerLife)
			defer cancel()
			guest := p.device("guest", makeToken(p))
			who := must(guest.change(room.Join)).Speaker
			p.catchUp()
			var heard []room.Op
			err := guest.FollowAs(ctx, p.id, guest.name, func(s api.Signal) {
				switch {
				case s.Seats != nil:
					must(p.do(ada, room.HandOver, who))
				case s.Token != "":
					must(p.operator.As(s.Token).EndRoom(t.Context(), p.id))
				case s.Event != nil:
					heard = append(heard, s.Event.Op)
				}
			})
			if err != nil || !slices.Equal(heard, []room.Op{room.HandOver, room.End}) {
				t.Errorf("it heard %v, and ended with %v", heard, err)
			}
		})
	}
}

// Stored records, and the session of a WHIP request's key, have hashes that were made by hashOf.
func TestARelayAndControlAgreeOnAClientsSecret(t *testing.T) {
	if name := "a \"name\" \xff"; room.SecretOf(name) != hashOf(name) {
		t.Error("the hashes differ")
	}
}

// The packages of 0.8.0 do not know that such a token names a former host, and so never claim with it.
func TestAPlainGuestsClaimedTokenGivesTheRoleThatTheirClientGetsLater(t *testing.T) {
	t.Parallel()
	for _, role := range []room.Op{room.Promote, room.HandOver} {
		p := newFront(t, Config{}).panel()
		ctx, cancel := context.WithTimeout(t.Context(), room.AnswerLife)
		defer cancel()
		who := p.invite(api.InvitationRequest{})
		renewed := must(p.as(ada).Token(ctx, p.id, who)).Token
		guest := p.device("guest", renewed)
		must(guest.change(room.Join))
		p.catchUp()
		var exchanged string
		err := guest.FollowAs(ctx, p.id, guest.name, func(s api.Signal) {
			switch {
			case s.Seats != nil && s.Seats.Host == room.Nobody:
				must(p.do(ada, room.HandOver, ben))
			case s.Token != "" && exchanged == "":
				exchanged = s.Token
				must(p.do(ben, role, who))
				must(p.operator.As(exchanged).Change(ctx, p.id, room.Mute, ada))
				refused(t, api.Unauthorized)(p.operator.As(renewed).Bans(ctx, p.id))
			case s.Event != nil && s.Event.Op == room.Mute:
				must(p.operator.EndRoom(ctx, p.id))
			}
		})
		if err != nil {
			t.Errorf("the guest's stream has ended with %v", err)
		}
	}
}

// relayIsSilent, as the last client, has the test's relay give no answer.
const relayIsSilent = "the relay does not answer"

func TestAHandOverWaitsForARelayThatMayKnowAModeratorsSecret(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	bearer := hostsTokens["a moderator's invitation"](p)
	must(p.device("before the reload", bearer).change(room.Join))
	p.lastClient.Store(relayIsSilent)
	refused(t, api.Seated)(p.device("after it", bearer).change(room.Join))
	for _, relaySays := range []string{relayIsSilent, "after it"} {
		p.lastClient.Store(relaySays)
		res, body := p.raw("POST "+p.path("/changes"), p.tokens[ada], "one key", `{"op":"hand_over","speaker":3}`)
		if (res.StatusCode == http.StatusOK) == (relaySays == relayIsSilent) {
			t.Fatalf("when the relay says %q, the hand-over gets %s", relaySays, body)
		}
	}
	must(p.operator.As(must(p.device("after it", bearer).claim()).Token).Bans(t.Context(), p.id))
}

func TestAFollowerWhoNeverClaimsAgainIsSentATokenOfItsOwnWithItsRole(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	who := p.invite(api.InvitationRequest{})
	guest := p.device("guest", must(p.as(ada).Token(ctx, p.id, who)).Token)
	must(guest.change(room.Join))
	must(p.do(ada, room.HandOver, ben))
	exchanged, own := must(guest.claim()).Token, ""
	p.catchUp()
	_ = p.operator.As(exchanged).Follow(ctx, p.id, func(s api.Signal) {
		if s.Seats != nil {
			must(p.do(ben, room.HandOver, who))
		} else if s.Token != "" {
			own = s.Token
			cancel()
		}
	})
	if h := token.HolderOf(own); h.Speaker != who || h.SeenBy() != room.Nobody {
		t.Errorf("the stream has sent a token of %+v", h)
	}
}
