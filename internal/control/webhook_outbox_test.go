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

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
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
		must(0, batcher.Decide(t.Context(), strictKV{f}, s.clock.Now, round))
		if last := round[len(round)-1]; !last.Answered || last.Refusal != nil {
			t.Fatalf("the last %s of a round gets %v", op, last.Refusal)
		}
	}
}

// largestChange is one whose event takes 24 KB as JSON.
func largestChange(id room.ID, key int) *Request {
	metadata := strings.Repeat("<", room.MaxRoomMetadata)
	return &Request{Room: id, Key: fmt.Sprint(key), Change: room.Change{Op: room.SetMetadata, By: room.Host, Metadata: metadata}}
}

func TestOneRoomsBurstOfLargeChangesHoldsUpNoOtherRoom(t *testing.T) {
	f := newFront(t, Config{Webhook: "http://unused", Admission: "off"})
	s, busy := f.servers[0], f.panel().id
	batcher := NewBatcher(s.cell, s.admission)
	batcher.webhook = true
	var all []*Request
	for key := range ledger.RoomsPerTxn - 1 {
		all = append(all, largestChange(busy, key))
	}
	kick := &Request{Room: f.panel().id, Change: room.Change{Op: room.Kick, By: ada, Speaker: mo}}
	for round := append(slices.Clone(all), kick); len(round) > 0; {
		must(0, batcher.Decide(t.Context(), strictKV{f}, s.clock.Now, round))
		if !round[0].Answered || !kick.Answered || kick.Refusal != nil {
			t.Fatalf("after a round, its first request is %+v, and the kick %+v", round[0].Refusal, kick)
		}
		round = slices.DeleteFunc(round, func(r *Request) bool { return r.Answered })
	}
	for _, r := range all {
		if r.Refusal != nil && r.Refusal.Code != api.RateLimited {
			t.Fatal(r.Refusal)
		}
	}
}

func TestChangesWaitForAReceiverThatIsTooFarBehindButTheShowGoesOn(t *testing.T) {
	p, ctx := newFront(t, Config{Webhook: "http://unused"}).panel(), t.Context()
	change := func(key int) *api.Error { return p.servers[0].queue.submit(ctx, largestChange(p.id, key)) }
	taken := 0
	for change(taken) == nil {
		taken++
	}
	size := 0
	for _, e := range must(p.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.GetPrefix("told/")}})).Ops[0].Entries {
		size += len(e.Value)
	}
	if refusal := change(taken); refusal.Code != api.RateLimited || size < outboxBytes/4 || size > outboxBytes {
		t.Fatalf("the outbox has %d bytes when a change gets %v", size, refusal)
	}
	ask := &Request{Room: p.id, Change: room.Change{Op: room.Ask}}
	if refusal := p.servers[0].queue.submit(ctx, ask); refusal == nil || refusal.Code != api.RateLimited {
		t.Errorf("an ask gets %v", refusal)
	}
	for _, op := range []room.Op{room.Mute, room.Unmute, room.Leave, room.Join} {
		must(p.do(ben, op, ben))
	}
	kick := must(p.do(ada, room.Kick, ben))
	if queued := must(ledger.QueuedEvents(ctx, p.kv, p.id, ledger.Told{})); uint64(len(queued)) != kick.Version {
		t.Errorf("the outbox has %d events of %d", len(queued), kick.Version)
	}
	must(p.kv.Do(ctx, ledger.Tell(p.id, ledger.Told{}, kick.Version/2)))
	if refusal := change(taken); refusal != nil {
		t.Errorf("once the receiver has accepted half, the same key gets %v", refusal)
	}
}

func TestAnOutboxStaysSmallWhileTheLedgersDisksAreNearlyFull(t *testing.T) {
	p, ctx := newFront(t, Config{Webhook: "http://unused"}).panel(), t.Context()
	s := p.servers[0]
	p.reportLedgerDisk(1e9, 1e6)
	first, second := s.queue.submit(ctx, largestChange(p.id, 1)), s.queue.submit(ctx, largestChange(p.id, 2))
	if first != nil || second == nil || second.Code != api.RateLimited {
		t.Errorf("two large changes get %v and %v", first, second)
	}
}

func TestAFullOutboxHoldsUpNoBanAndNoDeviceThatGoesOff(t *testing.T) {
	t.Parallel()
	p, ctx := newFront(t, Config{Webhook: "http://unused"}).panel(), t.Context()
	p.reportLedgerDisk(1e9, 1e6)
	if refusal := p.servers[0].queue.submit(ctx, largestChange(p.id, 1)); refusal != nil {
		t.Fatal(refusal)
	}
	ban := room.Change{Op: room.BanUser, By: ada, User: room.User{ID: "troll"}}
	for _, c := range []room.Change{ban, {Op: room.MicOff, By: ben, Speaker: ben}, {Op: room.VideoOff, By: ben, Speaker: ben}} {
		first := p.servers[0].queue.submit(ctx, &Request{Room: p.id, Key: string(c.Op), Change: c})
		idle := p.servers[0].queue.submit(ctx, &Request{Room: p.id, Key: string(c.Op) + " again", Change: c})
		if first != nil || idle == nil || idle.Code != api.RateLimited {
			t.Errorf("a %s gets %v, and one that changes nothing gets %v", c.Op, first, idle)
		}
	}
}

func TestTheOutboxesOfAllRoomsFitASmallDisk(t *testing.T) {
	t.Parallel()
	const rooms, disk = 30, 256 << 20
	f := newFront(t, Config{Webhook: "http://unused", Admission: "off"})
	p := f.panel()
	for range rooms - 1 {
		f.show(0)
	}
	f.reportLedgerDisk(disk, disk/4)
	for key := 0; f.servers[0].queue.submit(t.Context(), largestChange(p.id, key)) == nil; key++ {
		if size := must(ledger.ReadFiles(t.Context(), f.kv, []room.ID{p.id}))[0].Tally.Backlog.Bytes(); rooms*size > disk/outboxesPerDisk {
			t.Fatalf("each of %d rooms may queue %d bytes", rooms, size)
		}
	}
}

// reportLedgerDisk tells the first node of a member's disk.
func (f *front) reportLedgerDisk(size, free int64) {
	s, member := f.servers[0], must(ledger.Register(f.Context(), f.kv, ledger.Node{Name: "control", Role: ledger.Control}))
	f.catchUp()
	s.cell.Open() // The monitor hears only the nodes that the cell has listed.
	s.cell.Close()
	s.health.Hear(0, 0, heartbeat.Heartbeat{
		Node: member.Name, Run: member.Run, Sent: time.Duration(s.monotonic.Now()), Report: heartbeat.Report{DiskSize: size, DiskFree: free},
	})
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
				now := func() clock.Time { return s.clock.Now().Add(time.Duration(made) * time.Second) }
				if must(0, batcher.Decide(b.Context(), f.kv, now, []*Request{r})); r.Refusal != nil {
					b.Fatal(r.Refusal)
				}
			}
		})
	}
}
