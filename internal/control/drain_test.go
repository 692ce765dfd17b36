package control

import (
	"net/http"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A paused control node may hold a copy of a drain until the node has left and started again.
func TestALateCopyOfADrainLeavesTheNextRunAlone(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	drains := func(key string) bool {
		must(ledger.Register(ctx, f.kv, ledger.Node{Name: "edge-0", Role: ledger.Edge}))
		res, body := f.raw("POST /v1/nodes/edge-0/drain", token.ForOperator(secret, time.Hour), key, "")
		if res.StatusCode != http.StatusAccepted {
			t.Fatal(res.Status, body)
		}
		return must(ledger.Nodes(ctx, f.kv, ledger.Edge))[0].Drain
	}
	if first, copied, next := drains("one"), drains("one"), drains("another"); !first || copied || !next {
		t.Errorf("a drain marks its run: %v; its copy the next run: %v; another drain the third: %v", first, copied, next)
	}
}

// confirmDrain plays a run of an edge until that has confirmed a drain.
func (f *front) confirmDrain(run ledger.Node) {
	for clock.Sleep(f.Context(), time.Millisecond) {
		if nodes, err := ledger.Nodes(f.Context(), f.kv, run.Role); err == nil && nodes[0].Run == run.Run && nodes[0].Drain {
			nodes[0].DrainConfirmed = true
			if res, _ := f.kv.Do(f.Context(), ledger.SetState(nodes[0], nodes[0].State)); res.OK {
				return
			}
		}
	}
}

func (f *front) startEdge() ledger.Node {
	return must(ledger.Register(f.Context(), f.kv, ledger.Node{Name: "edge-0", Role: ledger.Edge}))
}

func (f *front) drainEdge(key string) (status int, edge ledger.Node) {
	res, _ := f.raw("POST /v1/nodes/edge-0/drain", token.ForOperator(secret, time.Hour), key, "")
	return res.StatusCode, must(ledger.Nodes(f.Context(), f.kv, ledger.Edge))[0]
}

func TestACopyOfADrainStopsNoRunAfterFurtherDrainsAndRestarts(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	for _, key := range []string{"one", "two", "three"} {
		go f.confirmDrain(f.startEdge())
		f.drainEdge(key)
	}
	f.startEdge()
	if status, edge := f.drainEdge("one"); status != http.StatusOK || edge.Drain {
		t.Errorf("the copy gets %d, and drains the new run: %v", status, edge.Drain)
	}
}

func TestOneDrainReachesAProcessThatRegistersJustAfterIt(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	f.startEdge()
	for _, key := range []string{"after a kill", "after a drain"} {
		go func() {
			for clock.Sleep(t.Context(), time.Millisecond) {
				if nodes, err := ledger.Nodes(t.Context(), f.kv, ledger.Edge); err == nil && nodes[0].LastDrain.Key == hashOf(key) {
					f.confirmDrain(f.startEdge())
					return
				}
			}
		}()
		earlier := must(ledger.Nodes(t.Context(), f.kv, ledger.Edge))[0]
		if status, edge := f.drainEdge(key); status != http.StatusOK || edge.Run == earlier.Run || !edge.DrainConfirmed {
			t.Fatalf("%s: the drain gets %d, and leaves %+v", key, status, edge)
		}
	}
}
