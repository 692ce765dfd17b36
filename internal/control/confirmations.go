package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A mixer's commits compare no seats. So a change that takes a speaker off the air is acknowledged only once the room's mixer
// has confirmed it, or its log is closed. See journal/commit-log.md.

// revokes reports whether a change may have taken someone off the air.
func revokes(e room.Event, seats *room.Seats) bool {
	return slices.Contains(revocationOps, e.Op) ||
		slices.ContainsFunc(seats.Revocations.Latest, func(x room.Revocation) bool { return x.Version == e.Version })
}

// awaitMixer returns nil once no part that is composed from now on can be announced, unless it obeys a room's seats.
func (s *server) awaitMixer(ctx context.Context, state *ledger.Room) *api.Error {
	i := &inquiry{server: s, relays: state.Placement.Relays(), confirmed: make(chan struct{})}
	revoker := commitlog.Revoker{KV: s.sharedReads, Ask: i.ask, Now: s.monotonic.Now}
	for revoker.Await(ctx, state.ID, state.SeatsRev) != nil {
		if !clock.Sleep(ctx, noticeInterval) {
			return refuse(api.Unavailable, "the change to room %s is made, but its mixer has not confirmed it; ask again with the same %s",
				state.ID, api.KeyHeader)
		}
	}
	return nil
}

// An inquiry carries the questions of one revocation. A confirmation of any of them will do, since every later claim reads the seats.
type inquiry struct {
	*server
	relays    []room.Assignment
	tries     int
	confirmed chan struct{}
	once      sync.Once
}

// ask is a [commitlog.Revoker.Ask].
func (i *inquiry) ask(ctx context.Context, mixer ledger.Holder, q commitlog.Question) bool {
	via := i.nextWay(mixer.Node)
	go func() {
		if i.askMixer(ctx, via, mixer.Node, q) == nil {
			i.once.Do(func() { close(i.confirmed) })
		}
	}()
	select {
	case <-i.confirmed:
		return true
	case <-time.After(2 * noticeInterval):
	case <-ctx.Done():
	}
	return false
}

// nextWay names the node that is sent the next question: in turn the mixer itself, the room's relays, and the other control nodes.
func (i *inquiry) nextWay(mixer string) string {
	if i.tries++; i.tries == 1 {
		return mixer
	}
	ways := []string{mixer}
	for _, relay := range i.relays {
		if n, listed := i.mirror.Node(relay.Node); listed && n.State != ledger.Down && !n.Far {
			ways = append(ways, n.Name)
		}
	}
	for _, n := range i.mirror.Nodes(ledger.Control) {
		if n.Name != i.name && n.State != ledger.Down {
			ways = append(ways, n.Name)
		}
	}
	return ways[(i.tries-1)%len(ways)]
}
