package control

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

func TestAReceiverFarBehindGetsEveryEventInOrder(t *testing.T) {
	deliveries := make(chan api.Delivery, 1000)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		if json.NewDecoder(r.Body).Decode(&d) == nil && !d.Opened {
			deliveries <- d
		}
	}))
	t.Cleanup(receiver.Close)
	f := newFront(t, Config{Webhook: receiver.URL})
	id := must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic})).ID
	user := func(i uint64) room.User { return room.User{ID: fmt.Sprint("user-", i), Metadata: "theirs"} }
	const invitations = uint64(3 * room.Remembered)
	for i := range invitations {
		must(f.operator.InviteAs(t.Context(), id, api.InvitationRequest{User: user(i)}))
	}
	go f.servers[0].callWebhook(t.Context())
	for i := range invitations {
		select {
		case d := <-deliveries:
			if len(d.Events) != 1 || d.Events[0].Version != i+1 || d.Events[0].User != user(i) {
				t.Fatalf("in the place of invitation %d came %+v", i+1, d)
			}
		case <-time.After(time.Minute):
			t.Fatalf("heard nothing after event %d", i)
		}
	}
}

func TestAnyNumberOfHangingPostsLeavesAPlaceForAnotherRoom(t *testing.T) {
	const rooms = 450
	var seen sync.Map
	heard := make(chan struct{}, rooms+1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.Header.Get("Webhook-Id"), true); !again {
			heard <- struct{}{}
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	t.Cleanup(receiver.Close)
	f := newFront(t, Config{Webhook: receiver.URL, WebhookTimeout: time.Hour})
	must(ledger.Register(t.Context(), f.kv, ledger.Node{Name: "control", Role: ledger.Control}))
	id, _ := f.show(0)
	model := must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Get(ledger.SeatsKey(id)), ledger.Get(ledger.PlaceKey(id))}}))
	for i := range rooms {
		var puts []ledger.Op
		for _, got := range model.Ops {
			puts = append(puts, ledger.Put(strings.Replace(got.Entry().Key, string(id), fmt.Sprint("copy", i), 1), got.Entry().Value))
		}
		must(f.kv.Do(t.Context(), ledger.Txn{Then: puts}))
	}
	go f.servers[0].callWebhook(t.Context())
	for i := range rooms + 1 {
		select {
		case <-heard:
		case <-time.After(30 * time.Second):
			t.Fatalf("while %d posts hang, no other room is told of", i)
		}
	}
}
