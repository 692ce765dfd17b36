package control

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Only a room's relays know which of a speaker's clients has connected last. If all of them are new, the one that joined last
// gets a head start, and they then refuse the others. It may never have connected, so those are not refused for good.
// See journal/bugs/a-replaced-encoder-came-back.md.

const (
	headStart = 5 * time.Second
	// sessionsTimeout bounds what a slow ledger adds to such a failover.
	sessionsTimeout = 300 * time.Millisecond
)

var unreadSessions = rate.Sometimes{Interval: retry.LogInterval}

// yieldToLatestClient returns an error for an offer that must wait out that head start.
func (s *server) yieldToLatestClient(ctx context.Context, p room.Placement, o *trunk.Offer) error {
	if o.Client == "" || !relaysAreNew(&p, s.clock.Now().Add(-min(o.Age, headStart))) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sessionsTimeout)
	defer cancel()
	files, err := ledger.ReadFiles(ctx, s.ledger, []room.ID{o.Room})
	if err != nil { // Speakers must reconnect without the ledger too.
		unreadSessions.Do(func() {
			slog.Warn("cannot read which client of a speaker is the latest, so any may reconnect", "room", o.Room, "err", err)
		})
	}
	for i := range files {
		seat := files[i].Seats.Find(o.Speaker)
		if seat < 0 {
			continue
		}
		if sessions := files[i].Tally.Sessions[seat]; sessions.Latest != 0 && !hasSeat(sessions, hashOf(o.Client)) {
			return fmt.Errorf("%w: a later client of this speaker is reconnecting", trunk.ErrBusy)
		}
	}
	return nil
}

// relaysAreNew reports whether both of a room's relays were appointed after a time.
func relaysAreNew(p *room.Placement, since clock.Time) bool {
	for _, source := range p.Sources {
		if source.To == 0 && source.From <= since && (source.Holds(p.Relay) || source.Holds(p.Standby)) {
			return false
		}
	}
	return true
}
