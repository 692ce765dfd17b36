package control

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A cell is upgraded one node at a time. A node of an older format would drop what it does not know from a room's record,
// or fail to enforce it. So a request that needs a later format waits until the upgrade is finished, which shuts such nodes out.

// finishUpgrade returns nil once the ledger has this build's format, and otherwise the refusal for what needs that.
func (s *server) finishUpgrade(ctx context.Context) *api.Error {
	if !s.upgrading.Load() {
		return nil
	}
	switch name, err := ledger.FinishUpgrade(ctx, s.ledger); {
	case errors.Is(err, ledger.ErrMayReturn):
		return refuse(api.Unavailable, "that waits for the cell's upgrade to finish, within %v: %v", placement.ForgetAfter, err)
	case err != nil:
		s.sawOlderNode.Store(true) // One may be listed, for all that this node knows.
		return api.AsRefusal(err)
	case name != "":
		s.sawOlderNode.Store(true)
		return refuse(api.Unavailable, "that needs a newer kiteline on %s; upgrade that node, or remove it if it is gone, and ask again", name)
	}
	s.upgrading.Store(false)
	return nil
}

// awaitUpgrade finishes the upgrade soon after the last older node has gone, though no request may need that.
// It gives one that is not listed as long to come back as a disposable node that is down has.
func (s *server) awaitUpgrade(ctx context.Context) {
	reminders, listed := rate.Sometimes{Interval: retry.LogInterval}, time.Now()
	for waiting := s.finishUpgrade(ctx); waiting != nil && clock.Sleep(ctx, ledger.MaxElection/2); waiting = s.finishUpgrade(ctx) {
		reminders.Do(func() { slog.Warn("new features wait until the cell's upgrade is finished", "why", waiting.Reason) })
		if s.sawOlderNode.Swap(false) {
			listed = time.Now()
		} else if time.Since(listed) > placement.ForgetAfter {
			_, _ = s.ledger.Do(ctx, ledger.StopAwaiting()) // The next round tries again.
		}
	}
}
