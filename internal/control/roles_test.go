package control

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/pion/turn/v5"

	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/bans"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestAHostCannotMakeTheTokenOfAnotherUsersSpeaker(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	for _, who := range []room.Speaker{ben, mo} {
		refused(t, api.Forbidden)(p.as(ada).Token(ctx, p.id, who))
		must(p.operator.Token(ctx, p.id, who))
	}
	made := []string{
		must(p.as(ada).Token(ctx, p.id, ada)).Token,
		must(p.as(ada).UserToken(ctx, p.id, person("Ada"))).Token,
		must(p.as(ada).InviteAs(ctx, p.id, api.InvitationRequest{User: person("Ada")})).Token,
	}
	renewed := must(p.as(ada).Token(ctx, p.id, p.invite(api.InvitationRequest{}))).Token
	must(p.do(ada, room.HandOver, ben))
	must(p.do(ben, room.BanUser, ada))
	refused(t, api.Unauthorized)(p.operator.As(renewed).EndRoom(ctx, p.id))
	for _, token := range made {
		refused(t, api.Forbidden)(p.operator.As(token).EndRoom(ctx, p.id))
	}
}

func TestAHostGetsNoInvitationOrAudienceTokenInAnotherUsersName(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	try := func(host room.Speaker, own room.User) {
		for _, user := range []room.User{person("Star"), person("Mo"), {ID: "id-of-Mo"}, {ID: own.ID, Name: "Mo"}, {ID: own.ID}} {
			refused(t, api.Forbidden)(p.as(host).InviteAs(ctx, p.id, api.InvitationRequest{User: user}))
			refused(t, api.Forbidden)(p.as(host).UserToken(ctx, p.id, user))
		}
		refused(t, api.Forbidden)(p.as(host).RequestToken(ctx, p.id, api.TokenRequest{Viewer: "id-of-Star"}))
		must(p.as(host).InviteAs(ctx, p.id, api.InvitationRequest{User: own}))
		must(p.as(host).InviteAs(ctx, p.id, api.InvitationRequest{}))
		must(p.as(host).Token(ctx, p.id, room.Nobody))
	}
	try(ada, person("Ada"))
	must(p.do(ada, room.HandOver, ben))
	try(ben, person("Ben"))
}

func TestAKickedGuestsKeyHasOneAnswerThroughABanAndTheEnd(t *testing.T) {
	p := newFront(t, Config{}).panel()
	join := func() string {
		res, body := p.raw("POST "+p.path("/changes"), p.tokens[ben], "one key", `{"op":"join"}`)
		if res.StatusCode != http.StatusForbidden {
			t.Fatal(body)
		}
		return body
	}
	must(p.do(ada, room.Kick, ben))
	first := join()
	p.raw("POST "+p.path("/changes"), p.tokens[ada], "", `{"op":"ban","user":"id-of-Ben"}`)
	if second := join(); second != first {
		t.Errorf("it got %s, and then %s", first, second)
	}
	must(p.operator.EndRoom(t.Context(), p.id))
	if third := join(); third != first {
		t.Errorf("it got %s, and after the end %s", first, third)
	}
	refused(t, api.Ended)(p.do(mo, room.Join, mo))
}

func TestAFormerHostsTokenOnlyTakesTheSeatThatItTookOffTheAir(t *testing.T) {
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	renewed, other := p.invite(api.InvitationRequest{}), p.invite(api.InvitationRequest{})
	must(p.do(other, room.Join, other))
	for _, who := range []room.Speaker{renewed, other} {
		p.tokens[who] = must(p.as(ada).Token(ctx, p.id, who)).Token
	}
	must(p.do(renewed, room.Join, renewed))
	refused(t, api.Seated)(p.do(other, room.Join, other))
	must(p.do(ada, room.HandOver, renewed))
	for _, op := range []room.Op{room.MicOff, room.VideoOff, room.Mute, room.Leave} {
		refused(t, api.Unauthorized)(p.do(other, op, other))
		refused(t, api.Unauthorized)(p.do(renewed, op, ben))
		refused(t, api.Unauthorized)(p.do(renewed, room.Unmute, renewed))
		must(p.do(renewed, op, renewed))
	}
	refused(t, api.Unauthorized)(p.do(renewed, room.Join, renewed))
}

func TestAHostCannotMakeTheStreamKeyOfAnotherUsersSpeaker(t *testing.T) {
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	p.makeReal(p.id)
	must(ledger.Register(ctx, p.kv, ledger.Node{Name: "edge", Role: ledger.Edge, RTMP: "rtmp://edge/live"}))
	for _, who := range []room.Speaker{ben, mo} {
		refused(t, api.Forbidden)(p.as(ada).StreamKey(ctx, p.id, api.StreamKeyRequest{Speaker: who}))
		must(p.operator.StreamKey(ctx, p.id, api.StreamKeyRequest{Speaker: who}))
	}
	for _, who := range []room.Speaker{ada, p.invite(api.InvitationRequest{})} {
		must(p.as(ada).StreamKey(ctx, p.id, api.StreamKeyRequest{Speaker: who}))
	}
}

func TestNobodyTakesTheNameUnderWhichTheHostOrAUserIsSeated(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(2)
	name := func(bearer string, op room.Op, name string) (room.Event, error) {
		return f.operator.As(bearer).ChangeSeat(t.Context(), id, api.SeatChange{Op: op, Name: name})
	}
	must(name(tokens[room.Host], room.Rename, "Zo\u00eb"))
	for range 2 { // One user has one name on two devices.
		must(name(must(f.operator.InviteAs(t.Context(), id, api.InvitationRequest{User: room.User{ID: "u"}})).Token, room.Join, "Ben"))
	}
	for _, taken := range []string{
		"Zo\u00eb", "ZOE\u0308", "Ben", "b e n", "\uff22en", "Ben\ufe0f", "Ben\u3164",
		"B\u0435n", "\u0412en", "\u0392\u0395\u039d",
	} {
		refused(t, api.Forbidden)(name(tokens[2], room.Rename, taken))
	}
	must(name(tokens[room.Host], room.Rename, "zo\u00eb"))
	must(name(tokens[2], room.Rename, "Cy"))
	must(name(tokens[3], room.Rename, "Cy"))
}

func TestAViewersTokenIsGivenToTheLargestUser(t *testing.T) {
	p := newFront(t, Config{}).panel()
	ask := `{"user":{"id":"u","metadata":"` + strings.Repeat(`\u003c`, room.MaxUserMetadata) + `"}}`
	if res, body := p.raw("POST "+p.path("/viewer-tokens"), p.tokens[ada], "", ask); res.StatusCode != http.StatusCreated {
		t.Errorf("got %d %s", res.StatusCode, body)
	}
}

func TestABanOutlastsItsRoom(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	must(p.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(p.id), (&feed.Head{Ended: true}).Encode())}}))
	must(p.do(ada, room.BanUser, ben))
	must(p.operator.EndRoom(ctx, p.id))
	must(p.kv.Do(ctx, ledger.Retire(p.id)))
	refused(t, api.Banned)(p.operator.AdmitViewer(ctx, p.id, api.ViewerRequest{User: person("Ben")}))
	must(p.operator.AdmitViewer(ctx, p.id, api.ViewerRequest{User: person("Mo")}))
}

func TestAnEndedRoomsBansAreListedUntilEveryEdgeHasLookedThemUpAgain(t *testing.T) {
	const slowestLookup = 8 * time.Second
	if placement.EndedRetention < bans.LookupLife+slowestLookup {
		t.Errorf("a room is retired after %v, and a lookup is kept for %v", placement.EndedRetention, bans.LookupLife)
	}
}

func TestATURNCredentialEndsWithAKick(t *testing.T) {
	bug := knownbug.Expect(t, "TURN credentials outlast a kick")
	p := newFront(t, Config{TURN: []string{"turn:example.com"}, TURNSecret: "shared"}).panel()
	given := must(p.as(ben).Room(t.Context(), p.id)).ICEServers[0]
	must(p.do(ada, room.Kick, ben))
	refused(t, api.NotInvited)(p.as(ben).Room(t.Context(), p.id))
	if _, _, ok := turn.LongTermTURNRESTAuthHandler("shared", nil)(&turn.RequestAttributes{Username: given.Username}); ok {
		bug.Errorf("a TURN server takes the credential of a kicked guest")
	}
}

func TestAStreamEndsWithTheRoleOfTheHostWhoMadeItsToken(t *testing.T) {
	p := newFront(t, Config{}).panel()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	renewed := must(p.as(ada).Token(ctx, p.id, p.invite(api.InvitationRequest{}))).Token
	err := p.operator.As(renewed).Follow(ctx, p.id, func(s api.Signal) {
		if s.Seats != nil {
			must(p.do(ada, room.HandOver, ben))
		}
	})
	if api.CodeOf(err) != api.Unauthorized {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestAHostsInvitationOfAnotherUserHasOneAnswerAtOldAndNewNodes(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	atOld := func(key string) bool {
		invite := room.Change{Op: room.Invite, By: ada, User: room.User{ID: "star"}}
		return p.servers[0].queue.submit(t.Context(), &Request{Room: p.id, Key: key, Caller: Caller{Role: token.Host}, Change: invite}) == nil
	}
	atNew := func(key string) int {
		res, _ := p.raw("POST "+p.path("/invitations"), p.tokens[ada], key, `{"user":{"id":"star"}}`)
		return res.StatusCode
	}
	if made, again := atOld("old first"), atNew("old first"); !made || again != http.StatusCreated {
		t.Errorf("an invitation that was made (%v) is answered %d when it is repeated", made, again)
	}
	if first, made := atNew("new first"), atOld("new first"); first != http.StatusForbidden || made {
		t.Errorf("an invitation that was answered %d is made when it is repeated: %v", first, made)
	}
}

func TestOfTheRestreamsFromAnOlderBuildOnlyTheHostsEndWithAHandOver(t *testing.T) {
	t.Parallel()
	for _, invitations := range []int{1, room.Remembered} {
		p, ctx := newFront(t, Config{}).panel(), t.Context()
		r := must(ledger.ReadRoom(ctx, p.kv, p.id))
		r.Placement.Engine, r.Placement.Ladder = room.Real, feed.DefaultLadder(feed.Standard, false) // The front's mixer would take no such room.
		must(p.kv.Do(ctx, ledger.Place(p.id, r.PlacementRev, r.Placement)))
		p.catchUp()
		to := api.NewRestream{URL: "rtmp://example.com/live", Key: "key"}
		must(p.as(ada).AddRestream(ctx, p.id, to))
		operators := must(p.operator.AddRestream(ctx, p.id, to))
		for range invitations {
			must(p.operator.Invite(ctx, p.id))
		}
		seats := must(ledger.ReadRoom(ctx, p.kv, p.id)).Seats
		seats.OperatorsRestreams = nil // as 0.6.0 stores them
		must(p.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.SeatsKey(p.id), seats)}}))
		must(p.do(ada, room.HandOver, ben))
		if left := must(ledger.ReadRoom(ctx, p.kv, p.id)).Seats.Restreams; len(left) != 1 || left[0] != operators.ID {
			t.Errorf("after %d invitations, the restreams %v go on, and not just the operator's", invitations, left)
		}
	}
}
