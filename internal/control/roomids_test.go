package control

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

var syntheticRoom = api.NewRoom{Engine: room.Synthetic}

func (f *front) expectIDRefused(id room.ID, body string, code api.Code, reason string) {
	f.Helper()
	var got api.Error
	_, text := f.raw("PUT /v1/rooms/"+string(id), token.ForOperator(secret, time.Hour), "", body)
	if _ = json.Unmarshal([]byte(text), &got); got.Code != code || !strings.Contains(got.Reason, reason) {
		f.Errorf("the id %s gets %s, want %s and %q", id, text, code, reason)
	}
}

func TestEveryTryOfAnIDGetsItsOneRoom(t *testing.T) {
	f := newFront(t, Config{})
	id := must(f.operator.NewRoomID(t.Context(), syntheticRoom)).ID
	if rooms := must(f.operator.Rooms(t.Context())); len(rooms) != 0 {
		t.Fatalf("taking an id opened %v", rooms)
	}
	var tries sync.WaitGroup
	for node := range 8 {
		tries.Go(func() {
			if r, err := f.operator.Via(node).OpenRoom(t.Context(), id, syntheticRoom); r.ID != id || r.HostToken == "" {
				t.Errorf("the id %s gets %+v, %v", id, r, err)
			}
		})
	}
	tries.Wait()
	if rooms := must(f.operator.Rooms(t.Context())); len(rooms) != 1 {
		t.Errorf("one id opened %v", rooms)
	}
	f.expectIDRefused(id, `{"engine":"synthetic","speakers":9}`, api.KeyReused, "on other terms")

	must(f.operator.EndRoom(t.Context(), id))
	must(f.kv.Do(t.Context(), ledger.Retire(id)))
	f.expectIDRefused(id, synthetic, api.KeyReused, "has ended")
	must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), nil)}})) // as a deletion does
	f.expectIDRefused(id, synthetic, api.KeyReused, "has ended")
}

func TestOnlyAnIDOfThisLedgerOpensARoom(t *testing.T) {
	f := newFront(t, Config{})
	good := must(f.operator.NewRoomID(t.Context(), syntheticRoom)).ID
	foreign := ledger.SaltsOf([]byte("the salt of another service")).NewID(room.DefaultCell)
	for _, id := range []room.ID{"my-show", "aaaaaaaaaaaaaaaa", good[:15], good + "aaaaaaaa", foreign} {
		f.expectIDRefused(id, "", api.BadRequest, "has not signed")
	}
	f.expectIDRefused(good.In("west"), "", api.Unavailable, "of another service")

	before := must(f.servers[1].roomIDSalts(t.Context())).Each()[0]
	f.servers[1].salts.Store(new(ledger.SaltsOf(append(make([]byte, len(before)), before...))))
	f.expectIDRefused(good, "", api.KeyReused, "before its cell was recovered")
	if rooms := must(f.operator.Rooms(t.Context())); len(rooms) != 0 {
		t.Errorf("the refusals opened %v", rooms)
	}
}

func TestAPageOfAnyOriginMayOpenAnID(t *testing.T) {
	res, _ := newFront(t, Config{}).raw("OPTIONS /v1/rooms/any", "", "", "")
	if allowed := res.Header.Get("Access-Control-Allow-Methods"); !strings.Contains(allowed, http.MethodPut) {
		t.Errorf("pages may use %q", allowed)
	}
}

func TestAnOpeningsAnswerSaysThatItsRoomRehearses(t *testing.T) {
	f := newFront(t, Config{})
	for _, rehearsal := range []bool{false, true} {
		r := must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Rehearsal: rehearsal}))
		if r.Rehearsal != rehearsal {
			t.Errorf("a room that was opened with rehearsal: %v is described as %+v", rehearsal, r.Room)
		}
	}
}

func TestTheOpeningOfARehearsalGetsTheSameAnswerJustAfterItsEnd(t *testing.T) {
	f, operator := newFront(t, Config{}), token.ForOperator(secret, time.Hour)
	for range 2 {
		res, body := f.raw("POST /v1/rooms", operator, "key", `{"engine": "synthetic", "rehearsal": true}`)
		var r api.CreatedRoom
		if json.Unmarshal([]byte(body), &r) != nil || res.StatusCode != http.StatusCreated {
			t.Fatal(res.Status, body)
		}
		f.raw("DELETE /v1/rooms/"+string(r.ID), operator, "end", "")
	}
}
