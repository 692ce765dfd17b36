package control

import (
	"context"
	"log/slog"
	"time"

	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// hear takes one heartbeat. It must wait for nothing, since the next is not read until it returns.
func (s *server) hear(h heartbeat.Heartbeat, waited time.Duration) {
	h.Relayed = min(h.Relayed, s.clock.Now()) // A relay whose clock is ahead will be set back.
	if s.health.Hear(s.monotonic.Now(), waited, h) {
		s.metrics.heartbeats.Observe(waited.Seconds())
	}
}

func (s *server) relayTime(p *room.Placement) clock.Time {
	return s.health.RelayTime(s.monotonic.Now(), p)
}

// awaitHeartbeats gives every node the time to send one, so that admission has their reports from the start.
func (s *server) awaitHeartbeats(ctx context.Context) {
	unheard := func() []string {
		s.cell.Open() // That tells the monitor of the latest records.
		defer s.cell.Close()
		return s.health.Unheard()
	}
	go s.probeUnheardPeers(ctx, unheard())
	ctx, cancel := context.WithTimeout(ctx, heartbeat.Interval(ledger.Store)*3/2)
	defer cancel()
	for len(unheard()) > 0 {
		if !clock.Sleep(ctx, planInterval) {
			slog.Warn("no heartbeat has come from some nodes; if they are running, let UDP through to this node's --port", "peers", unheard())
			return
		}
	}
}

// passOnHealth tells signaling what the heartbeats say, until ctx ends: which speakers are late,
// whether this node is short of CPU, and whether its speakers would be better served by another.
func (s *server) passOnHealth(ctx context.Context) {
	for clock.Sleep(ctx, pingGrid) {
		now := s.monotonic.Now()
		// In an outage of the ledger no other node could tell the speakers more, and their
		// search for one would meet control just as it comes back.
		s.signals.cutOff.Store(!s.hasLedger() && s.health.Isolated(now))
		s.signals.shortOfCPU.Store(health.ShortOfCPU(s.health.Report(now, 0)))
		s.signals.setBehind(s.health.Behind(now, s.mirror.Rev()))
	}
}

// hasLedger reports whether this node is in touch with the ledger.
func (s *server) hasLedger() bool { return s.ledgerLost() < ledger.MaxElection }
