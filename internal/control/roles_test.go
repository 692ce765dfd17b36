package control

import (
	"net/http"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/room"
)

func TestAHostCannotMakeTheTokenOfAnotherUsersSpeaker(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	for _, who := range []room.Speaker{ben, mo} {
		refused(t, api.Forbidden)(p.as(ada).Token(ctx, p.id, who))
		must(p.operator.Token(ctx, p.id, who))
	}
	made := []string{
		must(p.as(ada).Token(ctx, p.id, ada)).Token,
		must(p.as(ada).Token(ctx, p.id, p.invite(api.InvitationRequest{}))).Token,
		must(p.as(ada).UserToken(ctx, p.id, person("Ben"))).Token,
		must(p.as(ada).InviteAs(ctx, p.id, api.InvitationRequest{User: person("Ben")})).Token,
	}
	must(p.do(ada, room.HandOver, ben))
	must(p.do(ben, room.BanUser, ada))
	for _, token := range made {
		refused(t, api.Forbidden)(p.operator.As(token).EndRoom(ctx, p.id))
	}
}

func TestAFormerHostHasNoPowerThroughTheirOwnInvitation(t *testing.T) {
	bug := knownbug.Expect(t, "A former host can act as a successor whom they invited themselves")
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	invitation := must(p.as(ada).InviteAs(ctx, p.id, api.InvitationRequest{}))
	must(p.do(ada, room.HandOver, invitation.Speaker))
	if _, err := p.operator.As(invitation.Token).EndRoom(ctx, p.id); err == nil {
		bug.Errorf("the token that a former host has handed out has ended the room")
	}
}

func TestAKickedGuestsKeyHasOneAnswerThroughABan(t *testing.T) {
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
}
