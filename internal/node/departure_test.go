package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// A relay reads its packet log only once it has reached the ledger. Until then, its folder may hold the only copy of some speech.
func TestARelayThatIsTerminatedBeforeItJoinsReportsAnUnfinishedDrain(t *testing.T) {
	terminated, terminate := context.WithCancel(t.Context())
	terminate()
	for role, want := range map[ledger.Role]error{ledger.Relay: errUnfinishedDrain, ledger.Mixer: nil, ledger.Edge: nil} {
		d := Departure{DrainTimeout: time.Hour}
		if err := d.outcome(terminated, role, nil, d.drain(t.Context(), nil), nil); !errors.Is(err, want) {
			t.Errorf("the %s ends with %v, want %v", role, err, want)
		}
	}
}

func TestASignalDrainsOnlyTheRunThatGotIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{Mirror: ledger.NewMirror()}
		n.registered.Store(&ledger.Node{Run: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		time.AfterFunc(time.Second, func() { n.registered.Store(&ledger.Node{Run: 2}) })
		if n.markOwnDrain(ctx); ctx.Err() != nil {
			t.Error("the drain goes on for the run that stands in")
		}
	})
}
