package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestANodeReclaimsItsNameOnlyFromANamesakeThatStaysGone(t *testing.T) {
	testReclaim(t, ledger.Mixer, ErrRestart)
	testReclaim(t, ledger.Edge, errRegisters)
}

func TestADisplacedNodeDoesNotShutOutASuccessorThatKeepsData(t *testing.T) {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Store, ledger.Control} {
		testReclaim(t, role, nil)
	}
}

var errRegisters = errors.New("it registers again with no restart")

// A registrationLog stops an edge as it says that it registers again, which takes a real ledger.
type registrationLog context.CancelCauseFunc

func (stop registrationLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("will join again")) {
		stop(errRegisters)
	}
	return len(line), nil
}

func testReclaim(t *testing.T, role ledger.Role, onceStopped error) {
	client := closedLedger(t)
	synctest.Test(t, func(t *testing.T) {
		kv := memory.New()
		register := func(addr string) *ledger.Node {
			record, err := ledger.Register(t.Context(), kv, ledger.Node{Name: "m", Role: role, Addr: addr})
			if err != nil {
				t.Fatal(err)
			}
			return &record
		}
		ctx, restart := context.WithCancelCause(t.Context())
		n := &Node{Flags: Flags{Name: "m"}, Mirror: ledger.NewMirror(), Log: slog.Default(), restart: restart}
		if n.Role = role; role == ledger.Edge {
			n.Ledger, n.Log = client, slog.New(slog.NewTextHandler(registrationLog(restart), nil))
		}
		n.registered.Store(register("first:1"))
		var gone atomic.Bool
		go n.Mirror.FollowNodes(ctx, kv)
		go n.reclaimName(ctx, func(context.Context, ledger.Node) bool { return gone.Load() })
		expect := func(when string, isGone bool, wait time.Duration, want error) {
			gone.Store(isGone)
			if time.Sleep(wait); !errors.Is(context.Cause(ctx), want) {
				t.Fatalf("%s: got %v, want %v", when, context.Cause(ctx), want)
			}
		}
		expect("with no namesake", true, time.Minute, nil)
		register("second:1")
		expect("while it runs", false, time.Minute, nil)
		expect("while it restarts", true, reclaimAfter/2, nil)
		expect("once it is back", false, time.Minute, nil)
		expect("once it has stopped", true, reclaimAfter+2*time.Second, onceStopped)
	})
}
