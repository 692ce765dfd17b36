package control

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/audience"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestARoomsPolicyIsInItsFirstHeadsAndAmongItsTerms(t *testing.T) {
	f, operator := newFront(t, Config{}), token.ForOperator(secret, time.Hour)
	registered := make(chan feed.Policy, 2)
	f.servers[1].register = func(_ context.Context, _ room.ID, h *feed.Head) error { registered <- h.Policy; return nil }
	for _, step := range []struct {
		fields string
		status int
	}{
		{`"private":true,"retention_s":-1`, http.StatusBadRequest},
		{`"private":true,"retention_s":99999999999`, http.StatusBadRequest},
		{`"private":true,"retention_s":90`, http.StatusCreated},
		{`"private":true,"retention_s":90`, http.StatusCreated},
		{`"retention_s":90`, api.KeyReused.Status()},
		{`"private":true`, api.KeyReused.Status()},
	} {
		if res, body := f.raw("POST /v1/rooms", operator, "key", `{"engine":"synthetic",`+step.fields+"}"); res.StatusCode != step.status {
			t.Fatalf("%s gets %s", step.fields, body)
		}
	}
	r, recording := must(f.operator.Rooms(t.Context()))[0], must(f.operator.Recordings(t.Context(), 1))[0]
	if !r.Private || r.RetentionS != 90 || !recording.Private || recording.RetentionS != 90 {
		t.Errorf("the room is %+v, and its recording %+v", r, recording)
	}
	want := feed.Policy{Private: true, Retention: 90 * time.Second}
	if head, saved := must(ledger.Heads(t.Context(), f.kv, []room.ID{r.ID}))[0], <-registered; head.Policy != want || saved != want {
		t.Errorf("the ledger has %+v, and the stores %+v", head.Policy, saved)
	}
}

func TestAViewerIsAdmittedToALiveOrEndedRoomWithNoWrite(t *testing.T) {
	f, ctx := newFront(t, Config{Admission: "off"}), t.Context()
	must(ledger.Register(ctx, f.kv, ledger.Node{Name: "edge-0", Role: ledger.Edge, URL: "https://edge"}))
	id, tokens := f.show(0)
	expect := func(ask api.ViewerRequest, life time.Duration) {
		t.Helper()
		before, asked := must(f.kv.Do(ctx, ledger.Txn{})).Rev, time.Now()
		got := must(f.operator.As(tokens[room.Host]).AdmitViewer(ctx, id, ask))
		expires, err := token.NewViewerKeys(secret).Check(got.Token, id, asked)
		if err != nil || !expires.Equal(got.Expires) || expires.Before(asked.Add(life-time.Second)) || time.Until(expires) > life+2*time.Second {
			t.Errorf("a token for %v is %+v: %v", life, got, err)
		}
		if got.Feed != "https://edge/t/"+got.Token+"/live/"+string(id)+"/main.m3u8" || must(f.kv.Do(ctx, ledger.Txn{})).Rev != before {
			t.Errorf("the feed is %s, or the ledger was written to", got.Feed)
		}
	}
	expect(api.ViewerRequest{User: room.User{ID: "ann"}}, 6*time.Hour)
	must(f.operator.ChangeUser(ctx, id, room.BanUser, "ann"))
	if _, err := f.operator.Via(1).AdmitViewer(ctx, id, api.ViewerRequest{User: room.User{ID: "ann"}}); api.CodeOf(err) != api.Banned {
		t.Errorf("at another node, a banned user gets %v", err)
	}
	expect(api.ViewerRequest{User: room.User{ID: "ben"}}, 6*time.Hour)
	must(f.operator.EndRoom(ctx, id))
	expect(api.ViewerRequest{TTLS: 60}, time.Minute)

	for _, ttl := range []int64{-1, 7*24*3600 + 1} {
		if _, err := f.operator.AdmitViewer(ctx, id, api.ViewerRequest{TTLS: ttl}); api.CodeOf(err) != api.BadRequest {
			t.Errorf("a life of %d s gets %v", ttl, err)
		}
	}
	if _, err := f.operator.AdmitViewer(ctx, "nosuchroom", api.ViewerRequest{}); api.CodeOf(err) != api.NotFound {
		t.Errorf("an unknown room gets %v", err)
	}
}

func TestTheCountOfViewersIsInTheRoomAndInStreamsThatAsk(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(0)
	res := f.send("GET /v1/rooms/"+string(id)+"/signals?viewers=true", tokens[room.Host], "", "")
	defer res.Body.Close()
	lines, s := bufio.NewScanner(res.Body), f.servers[1].signals
	expect := func(want string) {
		t.Helper()
		for lines.Scan() && !strings.Contains(lines.Text(), `"viewers"`) {
			continue
		}
		if lines.Text() != "data: "+want {
			t.Errorf("the stream says %q; want %s", lines.Text(), want)
		}
	}
	expect(`{"viewers":0}`)
	s.census.Round(t.Context(), []string{"a", "b"}, func(context.Context, string) (audience.Report, error) {
		return audience.Report{id: {Behind: [audience.Reach]int{21, 21, 21, 21, 21, 21}}}, nil
	})
	s.wakeForViewers(nil, s.census.Totals())
	expect(`{"viewers":42}`)
	for _, path := range []string{"/v1/rooms", "/v1/rooms/" + string(id)} {
		if _, body := f.raw("GET "+path, token.ForOperator(secret, time.Hour), "", ""); !strings.Contains(body, `"viewers":42`) {
			t.Errorf("%s has %s", path, body)
		}
	}
}

func TestARoomNamesItsAdaptivePlaylistBesideItsFeed(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	must(ledger.Register(t.Context(), p.kv, ledger.Node{Name: "edge", Role: ledger.Edge, URL: "http://edge"}))
	p.catchUp()
	r, folder := must(p.as(ben).Room(t.Context(), p.id)), "http://edge/live/"+string(p.id)
	if !slices.Equal(r.AdaptiveFeeds, []string{folder + "/main.m3u8"}) || !slices.Equal(r.Feeds, []string{folder + "/index.m3u8"}) {
		t.Errorf("the room names %v, and as adaptive %v", r.Feeds, r.AdaptiveFeeds)
	}
}
