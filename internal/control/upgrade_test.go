package control

import (
	"bufio"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// addOldEdge gives the ledger an older format, and an edge of an older build.
func (f *front) addOldEdge(t *testing.T, version int) ledger.Node {
	ctx := t.Context()
	identity := must(ledger.ReadIdentity(ctx, f.kv))
	identity.Format = version
	old := ledger.Node{
		Name: "edge-0", Role: ledger.Edge, State: ledger.Up, RTMP: "rtmp://edge/live", Run: uint64(must(f.kv.Do(ctx, ledger.Txn{})).Rev),
	}
	res := must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.NodeKey(old.Name), old), ledger.PutIdentity(identity)}}))
	for _, s := range f.servers {
		s.ledgerFormat = func() int { return version }
		s.upgrading.Store(true)
		_ = s.mirror.WaitFor(ctx, res.Rev)
	}
	return old
}

func TestBesideAnEdgeOfFormat7OnlyAHostsStreamKeyForAGuestWaits(t *testing.T) {
	f, ctx := newFront(t, Config{Admission: "off"}), t.Context()
	id, tokens := f.show(1)
	f.makeReal(id)
	old, host, guest := f.addOldEdge(t, 7), f.operator.As(tokens[room.Host]), api.StreamKeyRequest{Speaker: 2}
	_, answer := f.raw("POST /v1/rooms/"+string(id)+"/stream-keys", tokens[room.Host], "", `{"speaker":2}`)
	if !strings.Contains(answer, string(api.Unavailable)) || !strings.Contains(answer, old.Name) {
		t.Errorf("beside an edge that would misread the key, the host gets %s", answer)
	}
	must(host.StreamKey(ctx, id, api.StreamKeyRequest{}))
	must(f.operator.StreamKey(ctx, id, guest))
	must(host.Change(ctx, id, room.Promote, 2))

	must(ledger.Register(ctx, f.kv, old))
	must(host.StreamKey(ctx, id, guest))
}

func TestWhatTheBuildBeforeCannotHoldWaitsForTheLastNodesUpgrade(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	id, tokens := f.show(1)
	post := func(route, body string) string {
		_, answer := f.raw("POST /v1/rooms/"+string(id)+route, tokens[room.Host], "", body)
		return answer
	}
	const promotion = `{"op":"promote","speaker":2}`

	old := f.addOldEdge(t, format.Rolling)
	for route, body := range map[string]string{"/changes": promotion, "/messages": `{"data":"hello"}`} {
		if answer := post(route, body); !strings.Contains(answer, string(api.Unavailable)) || !strings.Contains(answer, old.Name) {
			t.Errorf("beside an old node, %s gets %s", body, answer)
		}
	}
	viewer := must(f.operator.UserToken(ctx, id, room.User{ID: "ann"})).Token
	must(f.operator.Via(1).As(viewer).Ask(ctx, id, "Ann"))

	must(ledger.Register(ctx, f.kv, old))
	if answer := post("/changes", promotion); !strings.Contains(answer, `"op":"promote"`) {
		t.Errorf("after the upgrade, a promotion gets %s", answer)
	}
	if must(ledger.ReadIdentity(ctx, f.kv)).Format != format.Version {
		t.Error("a promotion is stored, and an old node can still join")
	}
}

func TestClientsGetNoBookmarkThatAnOlderNodeWouldRefuse(t *testing.T) {
	f := newFront(t, Config{})
	s := f.servers[1]
	s.signals.timeline = func() string { return "NOW" }
	id, tokens := f.show(0)
	for _, upgrading := range []bool{true, false} {
		s.upgrading.Store(upgrading)
		res := f.send("GET /v1/rooms/"+string(id)+"/signals", tokens[room.Host], "", "")
		lines, bookmarked := bufio.NewScanner(res.Body), false
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "data:") {
			bookmarked = bookmarked || strings.HasPrefix(lines.Text(), api.BookmarkComment)
		}
		if res.Body.Close(); bookmarked == upgrading {
			t.Errorf("whether the cell is upgrading is %v, and so is whether a bookmark comes", upgrading)
		}
	}
}

func TestAnUpgradeFinishesThreeMinutesAfterItsLastOlderNodeLeftTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, kv := t.Context(), memory.New()
		old := ledger.Node{Name: "edge-0", Role: ledger.Edge, Disposable: true, Run: 1}
		must(kv.Do(ctx, ledger.Txn{Then: []ledger.Op{
			ledger.PutJSON(ledger.NodeKey(old.Name), old), ledger.PutIdentity(ledger.Identity{Format: format.Rolling}),
		}}))
		s := &server{}
		s.ledger = kv
		s.upgrading.Store(true)
		go s.awaitUpgrade(ctx)
		time.Sleep(time.Hour)
		must(kv.Do(ctx, ledger.Txn{Then: ledger.Deregister(old).Then}))
		for _, step := range []struct {
			after time.Duration
			want  int
		}{{175 * time.Second, format.Rolling}, {10 * time.Second, format.Version}} {
			if time.Sleep(step.after); must(ledger.ReadIdentity(ctx, kv)).Format != step.want {
				t.Errorf("%v later, the format is not %d", step.after, step.want)
			}
		}
	})
}

// A cutLedger answers nothing between two times.
type cutLedger struct {
	ledger.Ledger
	from, to time.Time
}

func (c cutLedger) Do(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
	if now := time.Now(); now.After(c.from) && now.Before(c.to) {
		return ledger.Result{}, context.DeadlineExceeded
	}
	return c.Ledger.Do(ctx, txn)
}

func TestTimeWithoutTheLedgerUsesUpNoOlderNodesThreeMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, kv := t.Context(), memory.New()
		old := ledger.Node{Name: "edge-0", Role: ledger.Edge, Disposable: true, Run: 1}
		must(kv.Do(ctx, ledger.Txn{Then: []ledger.Op{
			ledger.PutJSON(ledger.NodeKey(old.Name), old), ledger.PutIdentity(ledger.Identity{Format: format.Rolling}),
		}}))
		s := &server{}
		s.ledger = cutLedger{kv, time.Now(), time.Now().Add(4 * time.Minute)}
		s.upgrading.Store(true)
		go s.awaitUpgrade(ctx)
		time.Sleep(4*time.Minute - time.Second)
		must(kv.Do(ctx, ledger.Txn{Then: ledger.Deregister(old).Then}))
		for _, want := range []int{format.Rolling, format.Version} {
			if time.Sleep(175 * time.Second); must(ledger.ReadIdentity(ctx, kv)).Format != want {
				t.Errorf("the format is not %d", want)
			}
		}
	})
}
