package control

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestEventsThatWereNotQueuedCostNoneThatWere(t *testing.T) {
	t.Parallel()
	for _, unqueued := range []uint64{1, room.Remembered + 2} {
		deliveries := make(chan api.Delivery, 1000)
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if d := new(api.Delivery); json.NewDecoder(r.Body).Decode(d) == nil && !d.Opened {
				deliveries <- *d
			}
		}))
		t.Cleanup(receiver.Close)
		f, ctx := newFront(t, Config{Webhook: receiver.URL}), t.Context()
		id, s := must(f.operator.CreateRoom(ctx, api.NewRoom{Engine: room.Synthetic})).ID, f.servers[0]
		user := func(version uint64) room.User { return room.User{ID: fmt.Sprint("user-", version)} }
		last := unqueued + room.Remembered + 5
		for v := uint64(1); v <= last; v++ {
			r := &Request{Room: id, Key: fmt.Sprint(v), Caller: Caller{Role: token.Operator}}
			r.Change = room.Change{Op: room.Invite, By: room.Host, Operator: true, User: user(v)}
			batcher := NewBatcher(s.cell, s.admission)
			batcher.webhook = v > unqueued
			must(0, batcher.Decide(ctx, f.kv, s.clock.Now, []*Request{r}))
			f.catchUp()
		}
		go s.callWebhook(ctx)
		next := func() (d api.Delivery) {
			select {
			case d = <-deliveries:
			case <-time.After(time.Minute):
			}
			return d
		}
		first := 1 + unqueued - min(unqueued, room.Remembered)
		for v := first; v <= last; v++ {
			if d := next(); len(d.Events) != 1 || d.Events[0].Version != v || d.Events[0].User != user(v) {
				t.Fatalf("after %d events that were not queued, event %d is %+v", unqueued, v, d)
			}
		}
		if first == 1 {
			continue
		}
		if d := next(); d.State == nil || d.State.Version != last {
			t.Errorf("in the place of the state that stands for the lost events came %+v", d)
		}
	}
}

func TestAHangingPostDelaysNoOtherRoomsEndAfterARecovery(t *testing.T) {
	t.Parallel()
	ids := map[room.ID]feed.Ref{}
	for i := range ledger.RoomsPerTxn + 20 {
		ids[room.ID(fmt.Sprint("room-", i))] = feed.Ref{}
	}
	var first sync.Once
	accepted := make(chan struct{}, len(ids))
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // Only then does the server notice a client that has gone.
		answer := accepted
		first.Do(func() { answer = nil })
		select {
		case answer <- struct{}{}:
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(receiver.Close)
	f := newFront(t, Config{Webhook: receiver.URL}) // With no timeout.
	must(0, ledger.AddToWebhookOutbox(t.Context(), f.kv, 1, ids))
	go f.servers[0].tellOfRecovery(t.Context())
	for i := range len(ids) - 1 {
		select {
		case <-accepted:
		case <-time.After(time.Minute):
			t.Fatalf("only %d rooms' ends have come", i)
		}
	}
}
