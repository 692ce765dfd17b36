package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

func person(name string) room.User {
	return room.User{ID: "id-of-" + name, Name: name, Metadata: "metadata-of-" + name}
}

// A panel is a room of users: Ada hosts, Mo moderates without a seat, and Ben is a seated guest.
type panel struct {
	*front
	id     room.ID
	tokens map[room.Speaker]string
}

const ada, mo, ben room.Speaker = 1, 2, 3

func (f *front) panel() *panel {
	r := must(f.operator.CreateRoom(f.Context(), api.NewRoom{Engine: room.Synthetic, Host: person("Ada"), Metadata: "metadata-of-the-room"}))
	p := &panel{f, r.ID, map[room.Speaker]string{ada: r.HostToken}}
	p.invite(api.InvitationRequest{User: person("Mo"), Moderator: true})
	p.invite(api.InvitationRequest{User: person("Ben")})
	must(p.do(ada, room.Join, ada))
	must(p.do(ben, room.Join, ben))
	return p
}

func (p *panel) invite(r api.InvitationRequest) room.Speaker {
	invitation := must(p.operator.InviteAs(p.Context(), p.id, r))
	p.tokens[invitation.Speaker] = invitation.Token
	return invitation.Speaker
}

func (p *panel) as(who room.Speaker) *api.Client { return p.operator.As(p.tokens[who]) }

func (p *panel) do(by room.Speaker, op room.Op, who room.Speaker) (room.Event, error) {
	return p.as(by).Change(p.Context(), p.id, op, who)
}

func (p *panel) state() room.Seats { return must(p.operator.Room(p.Context(), p.id)).State }

func (p *panel) path(rest string) string { return "/v1/rooms/" + string(p.id) + rest }

// catchUp waits until both mirrors have every change. A stream or an offer may begin from a mirror that is behind.
func (f *front) catchUp() {
	for _, s := range f.servers {
		must(0, s.mirror.CatchUp(f.Context(), f.kv))
	}
}

// refused returns a function that fails the test unless it is given an error with that code.
func refused(t *testing.T, want api.Code) func(any, error) {
	return func(_ any, err error) {
		if t.Helper(); api.CodeOf(err) != want {
			t.Errorf("got %v, and not the refusal %s", err, want)
		}
	}
}

func TestAnswersSignalsAndWebhooksNameTheSameUsers(t *testing.T) {
	posted := make(chan api.Delivery, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if d := new(api.Delivery); json.NewDecoder(r.Body).Decode(d) == nil {
			posted <- *d
		}
	}))
	t.Cleanup(receiver.Close)
	p, ctx := newFront(t, Config{Webhook: receiver.URL}).panel(), t.Context()
	p.catchUp()
	signals := make(chan api.Signal, 100)
	go func() {
		defer close(signals)
		if err := p.operator.Via(1).Follow(ctx, p.id, func(s api.Signal) { signals <- s }); err != nil {
			t.Error(err)
		}
	}()
	followed := *(<-signals).Seats

	viewer := p.operator.As(must(p.operator.UserToken(ctx, p.id, person("Cy"))).Token)
	asked := must(viewer.Ask(ctx, p.id, "Ada"))
	cy := asked.Speaker
	p.tokens[cy] = asked.Token
	if got := p.state().Asking[0]; got.User != person("Cy") || got.Name != "Cy" {
		t.Errorf("the ask is %+v", got)
	}
	answers := []room.Event{
		asked.Event, must(p.do(mo, room.Accept, cy)), must(p.as(cy).JoinAs(ctx, p.id, "Ada")), must(p.do(mo, room.Mute, cy)),
		must(p.as(ada).SetMetadata(ctx, p.id, "another title")), must(p.do(ada, room.HandOver, ben)), must(p.do(ben, room.Kick, ada)),
		must(p.operator.Change(ctx, p.id, room.Promote, cy)), must(p.as(mo).ChangeUser(ctx, p.id, room.BanUser, "troll")),
	}
	var got []string
	for _, e := range answers {
		got = append(got, fmt.Sprintf("%s %q by %d %v: %v%s", e.Op, e.Name, e.By, e.Actor, e.User, e.Metadata))
	}
	if diff := cmp.Diff([]string{
		`ask "Cy" by 0 {id-of-Cy Cy }: {id-of-Cy Cy metadata-of-Cy}`,
		`accept "" by 2 {id-of-Mo Mo }: {id-of-Cy Cy }`,
		`join "Cy" by 4 {id-of-Cy Cy }: {id-of-Cy Cy metadata-of-Cy}`,
		`mute "" by 2 {id-of-Mo Mo }: {id-of-Cy Cy }`,
		`metadata "" by 1 {id-of-Ada Ada }: {  }another title`,
		`hand_over "" by 1 {id-of-Ada Ada }: {id-of-Ben Ben metadata-of-Ben}`,
		`kick "" by 3 {id-of-Ben Ben }: {id-of-Ada Ada }`,
		`promote "" by 3 {  }: {id-of-Cy Cy metadata-of-Cy}`,
		`ban "" by 2 {id-of-Mo Mo }: {troll  }`,
	}, got); diff != "" {
		t.Error(diff)
	}
	state := p.state()
	answers = append(answers, must(p.as(ben).EndRoom(ctx, p.id)))

	var signaled, delivered []room.Event
	for s := range signals {
		if s.Event == nil {
			continue
		}
		if signaled = append(signaled, *s.Event); s.Event.Version <= state.Version {
			followed, _, _ = followed.Apply(s.Event.Change())
		}
	}
	p.catchUp()
	go p.servers[0].callWebhook(ctx)
	for len(delivered) < len(answers) {
		if d := <-posted; d.Room.Metadata != "another title" {
			t.Fatalf("a delivery has the room %+v", d.Room)
		} else if len(d.Events) > 0 && d.Events[0].Version == answers[len(delivered)].Version {
			delivered = append(delivered, d.Events[0])
		}
	}
	if diff := cmp.Diff(answers, signaled) + cmp.Diff(answers, delivered) + cmp.Diff(state, followed.Public()); diff != "" {
		t.Error(diff)
	}
}

func TestNobodyTakesTheNameOfAUser(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	nameless := p.invite(api.InvitationRequest{})
	for _, name := range []string{"Ada", " aDA ", "A\u200bda", "Ben"} {
		refused(t, api.Forbidden)(p.as(nameless).JoinAs(ctx, p.id, name))
	}
	must(p.as(nameless).JoinAs(ctx, p.id, "Adam"))
	for who, name := range map[room.Speaker]string{nameless: "Ada", ben: "Benjamin"} {
		res, body := p.raw("POST "+p.path("/changes"), p.tokens[who], "", `{"op":"rename","name":"`+name+`"}`)
		if res.StatusCode != http.StatusForbidden {
			t.Errorf("speaker %d is renamed %s: %s", who, name, body)
		}
	}
	p.raw("POST "+p.path("/whip?name=Ada"), p.tokens[mo], "", goodOffer)
	if state := p.state(); state.Seat[state.Find(mo)].Name != "Mo" {
		t.Errorf("an encoder has chosen its name: %+v", state.Seat)
	}
}

func TestTheHostsChosenNameStaysTheirsWhileTheyAreAway(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	r := must(f.operator.CreateRoom(ctx, api.NewRoom{Engine: room.Synthetic}))
	p := &panel{f, r.ID, map[room.Speaker]string{ada: r.HostToken}}
	guest, namesake := p.invite(api.InvitationRequest{User: room.User{ID: "guest"}}), p.invite(api.InvitationRequest{User: person("Ada")})
	must(p.as(ada).JoinAs(ctx, p.id, "Ada"))
	refused(t, api.Forbidden)(p.as(guest).JoinAs(ctx, p.id, "Ada\u2800"))
	must(p.do(ada, room.Leave, ada))
	refused(t, api.Forbidden)(p.as(guest).JoinAs(ctx, p.id, "Ada"))
	must(p.do(namesake, room.Join, namesake))
	must(p.as(ada).JoinAs(ctx, p.id, "Ada"))

	must(p.do(ada, room.Kick, namesake))
	must(p.as(guest).JoinAs(ctx, p.id, "Gus"))
	must(p.do(ada, room.HandOver, guest))
	must(p.do(ada, room.Leave, ada))
	must(p.do(guest, room.Leave, guest))
	other := p.invite(api.InvitationRequest{})
	refused(t, api.Forbidden)(p.as(other).JoinAs(ctx, p.id, "Gus"))
	must(p.as(other).JoinAs(ctx, p.id, "Ada"))
}

func TestABanTakesAllThatAUserHasWithTheFenceOfAKick(t *testing.T) {
	f, ctx, user := newFront(t, Config{}), t.Context(), person("Ben")
	var awaited atomic.Bool
	for _, s := range f.servers {
		s.queue.notify = func(_ context.Context, r *Request) *api.Error {
			if r.Event.Op == room.BanUser {
				awaited.Store(concernsNodes(r.Event) && slices.Contains(revocationOps, r.Event.Op))
			}
			return nil
		}
	}
	p := f.panel()
	seated, unseated := p.invite(api.InvitationRequest{User: user}), p.invite(api.InvitationRequest{User: user})
	must(p.do(seated, room.Join, seated))
	viewer := p.operator.As(must(p.operator.UserToken(ctx, p.id, room.User{ID: user.ID})).Token)
	asked := must(viewer.Ask(ctx, p.id, "Benny"))
	p.tokens[asked.Speaker] = asked.Token

	ban := must(p.do(mo, room.BanUser, ben))
	file := must(ledger.ReadRoom(ctx, p.kv, p.id))
	fence := must(p.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Get(ledger.RevocationKey(p.id))}})).Ops[0].Entry().Rev
	revocations := file.Seats.Revocations.Latest
	if ban.Version != asked.Version+5 || fence != file.SeatsRev ||
		len(revocations) != 2 || revocations[0].Relayed == 0 || revocations[1].Relayed == 0 {
		t.Errorf("the ban is %+v, at revision %d, with the fence at %d and the revocations %+v", ban, file.SeatsRev, fence, revocations)
	}
	if !awaited.Load() {
		t.Error("the ban has not waited for the room's nodes, as a kick does")
	}
	p.catchUp()
	want := []api.BannedUser{{User: room.User{ID: user.ID}, Name: "Ben", Version: ban.Version}}
	if got := must(p.as(mo).Bans(ctx, p.id)); !slices.Equal(got, want) {
		t.Errorf("the bans are %+v", got)
	}
	banned := refused(t, api.Banned)
	for _, who := range []room.Speaker{ben, seated, unseated, asked.Speaker} {
		refused(t, api.NotInvited)(p.do(who, room.Join, who))
		banned(p.as(who).Room(ctx, p.id))
		banned(p.as(who).Offer(ctx, p.id, "", "v=0"))
		banned(nil, p.as(who).Follow(ctx, p.id, func(api.Signal) {}))
	}
	banned(viewer.Ask(ctx, p.id, "Someone else"))
	banned(p.operator.UserToken(ctx, p.id, user))
	banned(p.operator.InviteAs(ctx, p.id, api.InvitationRequest{User: user}))

	must(p.as(mo).ChangeUser(ctx, p.id, room.UnbanUser, user.ID))
	must(viewer.Ask(ctx, p.id, "Benny"))
	refused(t, api.NotInvited)(p.do(ben, room.Join, ben))
}

// A paused node or a network may hold a copy of a request for any length of time.
func TestARefusalOutlastsItsCallersRole(t *testing.T) {
	p := newFront(t, Config{}).panel()
	steps := []struct {
		by            room.Speaker
		request, body string
		status        int
	}{
		{ben, "DELETE " + p.path(""), "", http.StatusForbidden},
		{ben, "POST " + p.path("/invitations"), "", http.StatusForbidden},
		{mo, "POST " + p.path("/changes"), `{"op":"ban","user":"troll"}`, http.StatusOK},
		{ada, "POST " + p.path("/changes"), `{"op":"unban","user":"troll"}`, http.StatusOK},
		{ada, "POST " + p.path("/changes"), `{"op":"demote","user":"id-of-Mo"}`, http.StatusOK},
		{mo, "POST " + p.path("/changes"), `{"op":"kick","speaker":3}`, http.StatusForbidden},
		{ada, "PATCH " + p.path(""), `{"metadata":"a title"}`, http.StatusOK},
		{ada, "POST " + p.path("/changes"), `{"op":"hand_over","speaker":3}`, http.StatusOK},
		{ada, "DELETE " + p.path(""), "", http.StatusForbidden},
		{ben, "POST " + p.path("/changes"), `{"op":"ban","speaker":1}`, http.StatusOK},
	}
	var answers []string
	for i, s := range steps {
		res, body := p.raw(s.request, p.tokens[s.by], fmt.Sprint(i), s.body)
		if answers = append(answers, body); res.StatusCode != s.status {
			t.Fatalf("step %d: %s", i, body)
		}
	}
	for range room.Remembered { // The room forgets who speaker 1 was.
		must(p.operator.Change(t.Context(), p.id, room.Spotlight, room.Nobody))
	}
	before := p.state()
	for i, s := range steps {
		if _, body := p.raw(s.request, p.tokens[s.by], fmt.Sprint(i), s.body); body != answers[i] {
			t.Errorf("step %d was answered %s, and its copy %s", i, answers[i], body)
		}
	}
	if diff := cmp.Diff(before, p.state()); diff != "" {
		t.Error(diff)
	}
}

func TestTheOperatorActsAsWhoeverIsTheHost(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	must(p.do(ada, room.HandOver, ben))
	must(p.operator.Change(ctx, p.id, room.Kick, ada))
	refused(t, api.Forbidden)(p.operator.Change(ctx, p.id, room.Kick, ben))
	if e := must(p.operator.Change(ctx, p.id, room.Mute, room.Nobody)); e.Speaker != ben || e.By != ben || p.state().Seat[1].MutedBy != ben {
		t.Errorf("the operator's own mute is %+v, in %+v", e, p.state().Seat)
	}
	p.catchUp()
	if answer := must(p.operator.Offer(ctx, p.id, "", "v=0")); answer.SDP != "an answer for speaker 3" {
		t.Errorf("the operator's offer gets %q", answer.SDP)
	}
}

func TestTracksNameTheirUsersAndGoToTheLastHost(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	p.recordTrack(p.id)
	must(p.do(ada, room.HandOver, ben))
	for _, next := range []func(){
		func() {},
		func() { must(p.as(ben).EndRoom(ctx, p.id)) },
		func() { must(p.kv.Do(ctx, ledger.Retire(p.id))) },
	} {
		next()
		if tracks := must(p.as(ben).Tracks(ctx, p.id)); len(tracks) != 1 || tracks[0].User != person("Ada") {
			t.Errorf("the tracks are %+v", tracks)
		}
		for _, who := range []room.Speaker{ada, mo} {
			refused(t, api.Forbidden)(p.as(who).Tracks(ctx, p.id))
			refused(t, api.Forbidden)(p.as(who).OpenTrack(ctx, p.id, "1-pcmu.mkv"))
		}
	}
}

func TestUsersAndMetadataPastTheirLimitsAreRefusedClearly(t *testing.T) {
	p := newFront(t, Config{}).panel()
	text := func(n int) string { return `"` + strings.Repeat(`\u003c`, n) + `"` }
	user := func(n int) string {
		return `{"id":` + text(room.MaxUserID) + `,"name":` + text(40) + `,"metadata":` + text(n) + `}`
	}
	for _, c := range []struct{ request, body, reason string }{
		{"POST /v1/rooms", `{"engine":"synthetic","host":` + user(1024) + `,"metadata":` + text(4096) + `}`, ""},
		{"POST /v1/rooms", `{"host":` + user(1025) + `}`, "this has 1025"},
		{"POST /v1/rooms", `{"metadata":` + text(4097) + `}`, "this has 4097"},
		{"PATCH " + p.path(""), `{"metadata":` + text(4096) + `}`, ""},
		{"PATCH " + p.path(""), `{"metadata":` + text(4097) + `}`, "this has 4097"},
		{"PATCH " + p.path(""), `{"metadata":` + text(10_000) + `}`, "too large"},
		{"PATCH " + p.path(""), `{}`, "metadata"},
		{"POST " + p.path("/invitations"), `{"user":` + user(1024) + `}`, ""},
		{"POST " + p.path("/invitations"), `{"user":` + user(1025) + `}`, "this has 1025"},
		{"POST " + p.path("/invitations"), `{"user":{"name":"Cy"}}`, "id"},
		{"POST " + p.path("/invitations"), `{"user":{"id":"cy","name":"two\nlines"}}`, "one line"},
		{"POST " + p.path("/tokens"), `{"user":` + user(1025) + `}`, "this has 1025"},
		{"POST " + p.path("/tokens"), `{"user":{"id":` + text(129) + `}}`, "128"},
		{"POST " + p.path("/tokens"), `{"speaker":3,"user":{"id":"cy"}}`, "keeps the user"},
		{"POST " + p.path("/asks"), `{}`, "needs a name"},
		{"POST " + p.path("/changes"), `{"op":"ban"}`, "either a user or a speaker"},
		{"POST " + p.path("/changes"), `{"op":"unban","speaker":3}`, "takes a user"},
		{"POST " + p.path("/changes"), `{"op":"kick","user":"id-of-Ben"}`, "takes a speaker"},
		{"POST " + p.path("/changes"), `{"op":"hand_over"}`, "takes a speaker"},
	} {
		res, body := p.raw(c.request, token.ForOperator(secret, time.Hour), "", c.body)
		explained := strings.Contains(body, c.reason) && strings.Contains(body, string(api.BadRequest))
		if ok := res.StatusCode/100 == 2; ok != (c.reason == "") || !ok && !explained {
			t.Errorf("%s %.60s: %.200s", c.request, c.body, body)
		}
	}
}

func TestMetadataIsWrittenOnceAndLeavesWithItsLastMention(t *testing.T) {
	p, ctx := newFront(t, Config{}).panel(), t.Context()
	stored := func(since int64) (keys []string) {
		for _, e := range p.kv.Since(ledger.StatePrefix, since).Events {
			if !e.Deleted && bytes.Contains(e.Value, []byte("metadata-of")) {
				keys = append(keys, strings.Replace(e.Key, string(p.id), "ROOM", 1))
			}
		}
		return keys
	}
	began := must(p.kv.Do(ctx, ledger.Txn{})).Rev
	must(p.do(mo, room.Join, mo))
	must(p.do(mo, room.Kick, ben))
	must(p.operator.SetMetadata(ctx, p.id, ""))
	for range room.Remembered {
		must(p.operator.Change(ctx, p.id, room.Spotlight, mo))
	}
	if keys := stored(began); keys != nil {
		t.Errorf("metadata was written again, to %v", keys)
	}
	if keys := stored(0); !slices.Equal(keys, []string{"state/details/ROOM/1.0", "state/details/ROOM/2.0"}) {
		t.Errorf("metadata is in %v", keys)
	}
	must(p.kv.Do(ctx, ledger.Retire(p.id)))
	if keys := stored(0); keys != nil {
		t.Errorf("a retired room has left %v", keys)
	}
}

func TestASeatedUsersMetadataReachesTheStoresThoughTheyWereDownAtTheJoin(t *testing.T) {
	t.Parallel()
	f, saved := newFront(t, Config{}), make(chan room.User, 2)
	var back atomic.Bool
	f.servers[0].registerAccess = func(_ context.Context, _ room.ID, news room.Participants) error {
		if !back.Swap(true) {
			return context.DeadlineExceeded
		}
		for _, user := range news.Users {
			saved <- user
		}
		return nil
	}
	f.panel()
	for want := map[room.User]bool{person("Ada"): true, person("Ben"): true}; len(want) > 0; {
		select {
		case user := <-saved:
			delete(want, user)
		case <-time.After(userSavePatience):
			t.Fatalf("the stores lack %v", want)
		}
	}
}
