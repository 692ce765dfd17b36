package control

import (
	"net/http"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/token"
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
