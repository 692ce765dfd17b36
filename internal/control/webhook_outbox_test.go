package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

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

func TestTheOutboxNamesTheUsersWhomAChangeRemovesOnItsWay(t *testing.T) {
	p, ctx := newFront(t, Config{Webhook: "http://unused"}).panel(), t.Context()
	viewer := p.operator.As(must(p.operator.UserToken(ctx, p.id, person("Cy"))).Token)
	for range 2 { // The second ask displaces the first.
		must(viewer.Ask(ctx, p.id, ""))
		p.invite(api.InvitationRequest{User: person("Ben")})
		p.invite(api.InvitationRequest{User: person("Mo"), Moderator: true})
	}
	must(p.do(ada, room.BanUser, ben))
	must(p.do(ada, room.Demote, mo))
	must(p.operator.ChangeUser(ctx, p.id, room.BanUser, person("Cy").ID))
	p.catchUp()
	r, _ := p.servers[0].mirror.Room(p.id)
	signaled, _ := r.Details.EventsAfter(&r.Seats, 0)
	if diff := cmp.Diff(signaled, must(ledger.QueuedEvents(ctx, p.kv, p.id, ledger.Told{}))); diff != "" {
		t.Error(diff)
	}
}

// strictKV fails a test if a transaction is too large. The batcher would hide that, by halving its round.
type strictKV struct{ *front }

func (kv strictKV) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	const fences = 5 // Admission adds one step, and a client's fence takes up to four.
	padded := t
	if t.Writes() {
		padded.Then = slices.Concat(t.Then, slices.Repeat([]ledger.Op{ledger.Get("fence")}, fences))
	}
	res, err := kv.kv.Do(ctx, padded)
	if err != nil {
		kv.Error(err)
	}
	return res, err
}

func TestAFullRoundOfTheLargestChangesFitsOneTransactionWithItsOutbox(t *testing.T) {
	f := newFront(t, Config{Webhook: "http://unused", Admission: "off"})
	s, troll := f.servers[0], room.User{ID: "troll"}
	batcher := NewBatcher(s.cell, s.admission)
	batcher.webhook = true
	ids := make([]room.ID, ledger.RoomsPerTxn)
	for i := range ids {
		ids[i] = must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic})).ID
	}
	changes := append(slices.Repeat([]room.Op{room.Invite}, room.MaxPerUser), room.BanUser)
	for key, op := range changes {
		var round []*Request
		for _, id := range ids {
			round = append(round, &Request{Room: id, Key: fmt.Sprint(key), Change: room.Change{Op: op, By: room.Host, User: troll}})
		}
		must(0, batcher.Decide(t.Context(), strictKV{f}, s.clock.Now(), round))
		if last := round[len(round)-1]; !last.Answered || last.Refusal != nil {
			t.Fatalf("the last %s of a round gets %v", op, last.Refusal)
		}
	}
}

func BenchmarkTheOutbox(b *testing.B) {
	for _, webhook := range []bool{false, true} {
		b.Run(fmt.Sprint("outbox=", webhook), func(b *testing.B) {
			f := newFront(b, Config{Admission: "off"})
			s, id, made := f.servers[0], f.panel().id, 0
			batcher := NewBatcher(s.cell, s.admission)
			for batcher.webhook = webhook; b.Loop(); made++ {
				if made%1000 == 999 {
					id = f.panel().id // A room has a quota.
				}
				r := &Request{Room: id, Key: fmt.Sprint(made), Change: room.Change{Op: room.Spotlight, Speaker: ben, By: ada}}
				if must(0, batcher.Decide(b.Context(), f.kv, s.clock.Now().Add(time.Duration(made)*time.Second), []*Request{r})); r.Refusal != nil {
					b.Fatal(r.Refusal)
				}
			}
		})
	}
}
