package control

import (
	"encoding/json"
	"net/http"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/room"
)

func TestAFormerHostHasNoPowerThroughTheTokensThatTheyMade(t *testing.T) {
	bug := knownbug.Expect(t, "A former host can act as the new one, with a token that they made before")
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	var made api.Token
	res, body := p.raw("POST "+p.path("/tokens"), p.tokens[ada], "", `{"speaker":3}`)
	if err := json.Unmarshal([]byte(body), &made); err != nil || res.StatusCode != http.StatusCreated {
		t.Fatal(body, err)
	}
	must(p.do(ada, room.HandOver, ben))
	must(p.do(ben, room.BanUser, ada))
	refused(t, api.Banned)(p.as(ada).EndRoom(ctx, p.id))
	if _, err := p.operator.As(made.Token).EndRoom(ctx, p.id); err == nil {
		bug.Errorf("a former host, who is banned, has ended the room")
	}
}

func TestAKickedGuestsKeyHasOneAnswerThroughABan(t *testing.T) {
	bug := knownbug.Expect(t, "A kicked guest's key can get two different refusals")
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
		bug.Errorf("it got %s, and then %s", first, second)
	}
}
