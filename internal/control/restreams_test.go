package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// makeReal gives a room the terms of a real one, which the front's mixer could not be given.
func (f *front) makeReal(id room.ID) {
	r := must(ledger.ReadRoom(f.Context(), f.kv, id))
	r.Placement.Engine, r.Placement.Ladder = room.Real, feed.DefaultLadder(feed.Standard, false)
	must(f.kv.Do(f.Context(), ledger.Place(id, r.PlacementRev, r.Placement)))
}

func TestRestreamsChangeOnceForAKeyAndNeverShowTheirSecrets(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	id, tokens := f.show(1)
	path, shown := fmt.Sprint(" /v1/rooms/", id, "/restreams"), ""
	expect := func(request, key, body string, status int, text string) string {
		t.Helper()
		res, answer := f.raw(request, tokens[room.Host], key, body)
		if shown += answer; res.StatusCode != status || !strings.Contains(answer, text) {
			t.Errorf("%s %s: %s %s, want %d and %q", request, body, res.Status, answer, status, text)
		}
		return answer
	}
	const good = `{"url":"rtmps://a.example/SECRET","key":"SECRET","name":"Tube"}`
	expect("POST"+path, "", good, http.StatusBadRequest, "synthetic")
	f.makeReal(id)
	first := expect("POST"+path, "one", good, http.StatusCreated, `"server":"rtmps://a.example"`)
	expect("POST"+path, "one", good, http.StatusCreated, first)
	expect("POST"+path, "one", `{"url":"rtmps://a.example/SECRET","key":"SECRET2","name":"Tube"}`,
		http.StatusUnprocessableEntity, "key_reused")
	expect("POST"+path, "", `{"url":"https://a.example/app/SECRET"}`, http.StatusBadRequest, "rtmp://")
	expect("POST"+path, "", `{"url":"rtmp://a.example/app/SECRET","rendition":2}`, http.StatusBadRequest, "renditions 0 to 1")
	expect("POST"+path, "", `{"url":"rtmp://a.example/app","key":"`+strings.Repeat("SECRET", 200)+`"}`, http.StatusBadRequest, "1024")
	expect("POST"+path, "", `{"url":"rtmp://a.example/app","key":["SECRET"]}`, http.StatusBadRequest, "key")
	for range room.MaxRestreams - 1 {
		expect("POST"+path, "", good, http.StatusCreated, "waiting")
	}
	expect("POST"+path, "", good, http.StatusConflict, `"full"`)

	var added api.Restream
	_ = json.Unmarshal([]byte(first), &added)
	one := fmt.Sprint("DELETE", path, "/", added.ID)
	expect(one, "two", "", http.StatusOK, expect(one, "two", "", http.StatusOK, `"op":"restream"`))
	expect(one, "", "", http.StatusNotFound, "no such restream")
	if list := expect("GET"+path, "", "", http.StatusOK, ""); strings.Count(list, "Tube") != room.MaxRestreams-1 {
		t.Errorf("the list is %s", list)
	}
	expect(fmt.Sprint("GET /v1/rooms/", id), "", "", http.StatusOK, "")
	for _, e := range must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetRange("!", "~", 0)}})).Ops[0].Entries {
		shown += string(e.Value)
	}
	if strings.Contains(shown, "SECRET") {
		t.Errorf("an answer or the ledger has a secret: %s", shown)
	}

	must(f.operator.EndRoom(t.Context(), id))
	expect("POST"+path, "", good, http.StatusGone, "ended")
	must(f.kv.Do(t.Context(), ledger.Retire(id)))
	if left := must(ledger.Restreams(t.Context(), f.kv, id)); len(left) > 0 {
		t.Errorf("a retired room has left %v", left)
	}
}
