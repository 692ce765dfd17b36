package control

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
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
		s.upgrading.Store(true)
		_ = s.mirror.WaitFor(ctx, res.Rev)
	}
	return old
}

func TestWhatTheBuildBeforeCannotHoldWaitsForTheLastNodesUpgrade(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	s, old := f.servers[0], f.addOldEdge(t, format.Rolling)
	if r := s.finishUpgrade(ctx); r == nil || r.Code != api.Unavailable || !strings.Contains(r.Reason, old.Name) {
		t.Errorf("beside an old node, a request that needs the new format gets %v", r)
	}
	must(ledger.Register(ctx, f.kv, old))
	if r := s.finishUpgrade(ctx); r != nil {
		t.Errorf("after the upgrade, the request gets %v", r)
	}
	if must(ledger.ReadIdentity(ctx, f.kv)).Format != format.Version {
		t.Error("the request is allowed, and an old node can still join")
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
