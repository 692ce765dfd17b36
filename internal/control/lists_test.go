package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// One node's mirror stops. It may refuse, but must answer no read from what it knew before.
func TestANodeWhoseMirrorIsBehindAnswersNoReadFromIt(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(0)
	other := f.servers[0]
	behind := newServer(Config{}, "behind", secret, f.kv, ledger.NewMirror(), other.clock, other.peers, prometheus.NewRegistry())
	behind.catalog, behind.cells, behind.tracks = other.catalog, other.cells, other.tracks
	behind.mirror.Apply(f.kv.Since(ledger.StatePrefix, 0))
	must(f.operator.EndRoom(t.Context(), id))
	must(f.operator.Drain(t.Context(), "mixer-0"))

	routes, operator := behind.routes(), token.ForOperator(secret, time.Hour)
	ask := func(request, bearer string, patience time.Duration) (int, string) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		method, path, _ := strings.Cut(request, " ")
		body := map[string]string{http.MethodPatch: "a=end-of-candidates"}[method]
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer "+bearer)
		routes.ServeHTTP(w, r)
		return w.Code, w.Body.String()
	}
	lists := map[string]string{
		"GET /v1/rooms": `"rooms":[]`, "GET /v1/recordings": `"live":false`, "GET /v1/capacity": `"rooms":0`, "GET /v1/nodes": `"draining"`,
	}
	for request := range lists {
		if status, body := ask(request, operator, 200*time.Millisecond); status != api.Unavailable.Status() {
			t.Errorf("%s: got %d %s", request, status, body)
		}
	}
	for _, request := range []string{"GET /v1/rooms/ID", "GET /v1/rooms/ID/whip", "PATCH /v1/rooms/ID/whip"} {
		if status, body := ask(strings.Replace(request, "ID", string(id), 1), tokens[1], time.Minute); status != api.Ended.Status() {
			t.Errorf("%s: got %d %s", request, status, body)
		}
	}
	go behind.mirror.Follow(t.Context(), f.kv)
	for request, want := range lists {
		if status, body := ask(request, operator, time.Minute); status != http.StatusOK || !strings.Contains(body, want) {
			t.Errorf("%s: got %d %s, want %s", request, status, body, want)
		}
	}
}

func TestTheRecordingsArePagedToTheirEnd(t *testing.T) {
	const count = 2500
	f := newFront(t, Config{})
	for i := range count {
		head := feed.Head{Profile: feed.Standard, Ended: true, EndedAt: clock.Time(1 + i)}
		must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(room.ID(fmt.Sprint(i))), head.Encode())}}))
	}
	for _, limit := range []int{1, 1000, 1001, 5000} {
		list := must(f.operator.Recordings(t.Context(), limit))
		for i, r := range list {
			if string(r.ID) != fmt.Sprint(i) {
				t.Fatalf("recording %s is at place %d", r.ID, i)
			}
		}
		if len(list) != min(limit, count) {
			t.Errorf("a list of up to %d has %d", limit, len(list))
		}
	}
}

func TestARoomThatEndsBetweenTwoPagesIsListed(t *testing.T) {
	f := newFront(t, Config{})
	put := func(id room.ID, endedAt clock.Time) {
		head := feed.Head{Profile: feed.Standard, Ended: endedAt != 0, EndedAt: endedAt}
		must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}))
	}
	wantAfter := func(cursor string, want ...room.ID) {
		t.Helper()
		var got []room.ID
		for cursor != "" && len(got) <= len(want) {
			var page api.RecordingList
			_, text := f.raw("GET /v1/recordings?limit=1&after="+cursor, token.ForOperator(secret, time.Hour), "", "")
			must(0, json.Unmarshal([]byte(text), &page))
			if cursor = page.Next; cursor != "" {
				got = append(got, page.Recordings[0].ID)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the later pages have %v, and not %v", got, want)
		}
	}
	put("old", 1)
	for _, id := range []room.ID{"a", "b", "c"} {
		put(id, 0)
	}
	live := must(f.operator.Recordings(t.Context(), 4))[1:]
	put(live[1].ID, 2)
	put(live[0].ID, 3)
	wantAfter(live[0].Cursor, live[1].ID, live[0].ID, live[2].ID)

	t.Log("A feed closes after that of a room which ended later.")
	slow, _ := f.show(0)
	put(slow, 0)
	must(f.operator.EndRoom(t.Context(), slow))
	now := f.servers[0].clock.Now().Add(time.Second)
	put(live[2].ID, now+1)
	all := must(f.operator.Recordings(t.Context(), 9))
	later := slices.IndexFunc(all, func(r api.Recording) bool { return r.ID == live[2].ID })
	if put(slow, now); all[later-1].ID != slow {
		wantAfter(all[later].Cursor, slow)
	}
}
