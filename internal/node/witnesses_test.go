package node

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mesh"
)

// delays is a mesh on which each host answers after its own delay.
type delays map[string]time.Duration

func (d delays) RoundTrip(r *http.Request) (*http.Response, error) {
	if !clock.Sleep(r.Context(), d[r.URL.Host]) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// startWitnessed returns a control node of a cell with three stores, a relay, a mixer and an edge.
func startWitnessed(t *testing.T, peers delays) *Node {
	n, kv := &Node{Mirror: ledger.NewMirror(), witnessed: newRounds(), Mesh: &mesh.Mesh{HTTP: &http.Client{Transport: peers}}}, memory.New()
	for name, role := range map[string]ledger.Role{
		"a": ledger.Store, "b": ledger.Store, "c": ledger.Store, "relay": ledger.Relay, "mixer": ledger.Mixer, "edge": ledger.Edge,
	} {
		if _, err := ledger.Register(t.Context(), kv, ledger.Node{Name: name, Role: role, Addr: name}); err != nil {
			t.Fatal(err)
		}
	}
	go n.Mirror.FollowNodes(t.Context(), kv)
	go n.serveWitnessed(t.Context())
	synctest.Wait()
	return n
}

func TestOnlyTwoStoresWitnessAChange(t *testing.T) {
	for witnessed, silent := range map[bool]delays{true: {"a": time.Hour}, false: {"a": time.Hour, "b": time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := startWitnessed(t, silent).AwaitWitnesses(ctx); (err == nil) != witnessed {
				t.Errorf("with %d of three stores silent: %v", len(silent), err)
			}
		})
	}
}

func TestAChangeDoesNotQueueBehindASlowStoresRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 600 * time.Millisecond
		n := startWitnessed(t, delays{"a": time.Hour, "b": slow})
		go func() { _ = n.AwaitWitnesses(t.Context()) }()
		time.Sleep(time.Millisecond)
		began := time.Now()
		if err := n.AwaitWitnesses(t.Context()); err != nil || time.Since(began) > slow+witnessPause {
			t.Errorf("the second change took %v: %v", time.Since(began), err)
		}
	})
}
