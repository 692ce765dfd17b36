package placement_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/cut"
)

func makeDisposable(w *World, names ...string) {
	for _, name := range names {
		n, _ := w.Mirror.Node(name)
		n.Disposable = true
		w.Do(ledger.SetState(n, n.State))
	}
}

func wantListed(w *World, want map[string]bool) {
	w.Helper()
	for name, stays := range want {
		if _, listed := w.Mirror.Node(name); listed != stays {
			w.Errorf("%s is listed: %v, want %v", name, listed, stays)
		}
	}
}

func TestOnlyADisposableNodeThatStaysDownIsForgotten(t *testing.T) {
	w := NewWorld(t, Config{}, 4, 2)
	w.Open(4, Pairs)
	makeDisposable(w, "relay-0", "relay-1", "relay-2", "mixer-0")
	for _, name := range []string{"relay-0", "relay-1", "relay-3", "mixer-0"} {
		w.Node(name).Dead = true
	}
	w.Pass(2 * cut.RestartGrace)
	wantListed(w, map[string]bool{"relay-0": true, "mixer-0": true})

	w.Node("relay-1").Dead = false // Its time starts anew.
	w.Pass(10 * time.Second)
	w.Node("relay-1").Dead = true
	w.Pass(placement.ForgetAfter / 2)
	wantListed(w, map[string]bool{"relay-0": false, "mixer-0": false, "relay-1": true, "relay-2": true, "relay-3": true})
}

func TestANodeIsNotForgottenWhileRoomsWaitForIt(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	w.Open(1, Pairs)
	makeDisposable(w, "relay-0")
	w.Node("relay-0").Dead = true
	w.Pass(2 * placement.ForgetAfter)
	wantListed(w, map[string]bool{"relay-0": true})

	w.Start(ledger.Relay, 1, "z1")
	w.Pass(5 * time.Second)
	wantListed(w, map[string]bool{"relay-0": false})
}
