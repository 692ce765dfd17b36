package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// delays is a mesh on which each host answers after its own delay.
type delays map[string]time.Duration

func (d delays) RoundTrip(r *http.Request) (*http.Response, error) {
	if !clock.Sleep(r.Context(), d[r.URL.Host]) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// closedLedger returns a client that gives its superblock, and reaches no ledger.
func closedLedger(t *testing.T) *ledger.Client {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	client, err := ledger.Dial(ledger.Config{Endpoints: []string{server.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	client.Close()
	return client
}

// startWitnessed returns a control node of a cell with three stores, a relay, a mixer and an edge.
func startWitnessed(t *testing.T, client *ledger.Client, peers delays) *Node {
	n, kv := &Node{Mirror: ledger.NewMirror(), witnessed: newRounds(), Mesh: &mesh.Mesh{HTTP: &http.Client{Transport: peers}}}, memory.New()
	n.Ledger = client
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
	client := closedLedger(t)
	for witnessed, silent := range map[bool]delays{true: {"a": time.Hour}, false: {"a": time.Hour, "b": time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := startWitnessed(t, client, silent).AwaitWitnessesOfWrites(ctx); (err == nil) != witnessed {
				t.Errorf("with %d of three stores silent: %v", len(silent), err)
			}
		})
	}
}

func TestAChangeDoesNotQueueBehindASlowStoresRound(t *testing.T) {
	client := closedLedger(t)
	synctest.Test(t, func(t *testing.T) {
		const slow = 600 * time.Millisecond
		n := startWitnessed(t, client, delays{"a": time.Hour, "b": slow})
		go func() { _ = n.AwaitWitnessesOfWrites(t.Context()) }()
		time.Sleep(time.Millisecond)
		began := time.Now()
		if err := n.AwaitWitnessesOfWrites(t.Context()); err != nil || time.Since(began) > slow+witnessPause {
			t.Errorf("the second change took %v: %v", time.Since(began), err)
		}
	})
}

func TestAStoreReadsTheMarkThatItIsShown(t *testing.T) {
	for _, shown := range []ledger.Superblock{
		{}, {Identity: ledger.NewIdentity(), HighWaterMark: ledger.HighWaterMark{Key: "marks/T/control:a b&c", Rev: 7}},
	} {
		if got := parseWitnessed(httptest.NewRequest(http.MethodGet, "/?"+witnessQuery("a", shown), nil)); got != shown {
			t.Errorf("shown %+v, it reads %+v", shown, got)
		}
	}
}

func TestAChangeIsWitnessedInTwoZones(t *testing.T) {
	client := closedLedger(t)
	for _, test := range []struct {
		zones, silent string // a letter for each store, and those of the zones that do not answer
		witnessed     bool
	}{
		{"aabbcc", "a", true},
		{"aabbcc", "bc", false},
		{"aaaabc", "a", true},
		{"aaaabc", "b", true},
		{"aaaabc", "bc", false},
		{"aabb", "b", false},
		{"aab", "b", true},
		{"aaa", "", true},
	} {
		synctest.Test(t, func(t *testing.T) {
			peers, kv := delays{}, memory.New()
			n := &Node{Mirror: ledger.NewMirror(), witnessed: newRounds(), Mesh: &mesh.Mesh{HTTP: &http.Client{Transport: peers}}, Ledger: client}
			for i, zone := range test.zones {
				name := fmt.Sprint("store-", i)
				if _, err := ledger.Register(t.Context(), kv, ledger.Node{Name: name, Role: ledger.Store, Zone: string(zone), Addr: name}); err != nil {
					t.Fatal(err)
				}
				if strings.ContainsRune(test.silent, zone) {
					peers[name] = time.Hour
				}
			}
			go n.Mirror.FollowNodes(t.Context(), kv)
			go n.serveWitnessed(t.Context())
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := n.AwaitWitnessesOfWrites(ctx); (err == nil) != test.witnessed {
				t.Errorf("with stores in %s, and %q silent: %v", test.zones, test.silent, err)
			}
		})
	}
}

// brokenDisks is a mesh on which some stores answer at once that they could not save, and which counts the stores that are asked.
type brokenDisks struct {
	delays
	failing []string
	asked   sync.Map
}

func (b *brokenDisks) RoundTrip(r *http.Request) (*http.Response, error) {
	if b.asked.Store(r.URL.Host, true); slices.Contains(b.failing, r.URL.Host) {
		return &http.Response{StatusCode: http.StatusInternalServerError, Body: http.NoBody}, nil
	}
	return b.delays.RoundTrip(r)
}

// Such stores still send heartbeats, so they are not down.
func TestOtherStoresWitnessInPlaceOfThoseWhoseDisksFail(t *testing.T) {
	client := closedLedger(t)
	for name, test := range map[string]struct {
		peers     *brokenDisks
		within    time.Duration
		mostAsked int
	}{
		"none fails": {&brokenDisks{}, 0, firstWitnesses},
		"two fail":   {&brokenDisks{failing: []string{"b0", "c0"}}, 0, 6},
		"two hang":   {&brokenDisks{delays: delays{"b0": time.Hour, "c0": time.Hour}}, witnessPause, 8},
		"six are amiss": {
			&brokenDisks{delays: delays{"b0": time.Hour, "b1": time.Hour, "c0": time.Hour}, failing: []string{"c1", "c2", "a0"}}, witnessPause, 9,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			kv, network := memory.New(), &mesh.Mesh{HTTP: &http.Client{Transport: test.peers}}
			n := &Node{Mirror: ledger.NewMirror(), witnessed: newRounds(), Mesh: network, Ledger: client}
			for _, store := range strings.Fields("a0 a1 a2 b0 b1 b2 c0 c1 c2") {
				if _, err := ledger.Register(t.Context(), kv, ledger.Node{Name: store, Role: ledger.Store, Zone: store[:1], Addr: store}); err != nil {
					t.Fatal(err)
				}
			}
			go n.Mirror.FollowNodes(t.Context(), kv)
			go n.serveWitnessed(t.Context())
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), test.within+time.Millisecond)
			defer cancel()
			err, asked := n.AwaitWitnessesOfWrites(ctx), 0
			synctest.Wait()
			for range test.peers.asked.Range {
				asked++
			}
			if err != nil || asked > test.mostAsked {
				t.Errorf("%s: %d stores were asked, with the outcome %v", name, asked, err)
			}
		})
	}
}
