package control

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// presenceInterval is how often the relays and mixers are asked for their reports. Three or
// four in a row must go unanswered to break a count.
const presenceInterval = presence.MaxReportAge / 4

// A relayReport is a relay's answer, with the time at which it was asked for.
type relayReport struct {
	presence.Report
	relay string
	asked clock.Time
}

// trackPresence drives a [presence.Tracker] until ctx ends. Every member of the ledger runs
// one and acts on it. The writes are compare-and-swap, so the first of them wins.
func (s *server) trackPresence(ctx context.Context) {
	tracker := presence.NewTracker(s.config.Timeouts)
	reports := make(chan relayReport)
	ask, step := time.NewTicker(presenceInterval), time.NewTimer(presenceInterval)
	defer ask.Stop()
	step.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case r := <-reports:
			tracker.Hear(r.asked, r.relay, r.Report)
		case <-ask.C:
			if s.isAPINode() {
				continue
			}
			for _, n := range slices.Concat(s.mirror.Nodes(ledger.Relay), s.mirror.Nodes(ledger.Mixer), s.troubledEdges()) {
				if n.State != ledger.Down { // One that is down may not know the seats.
					go s.askRelay(ctx, s.monotonic.Now(), n, reports)
				}
			}
			step.Reset(presenceInterval / 5) // An answer that takes longer serves the next step.
		case <-step.C:
			outcome := tracker.Step(s.monotonic.Now(), s.presenceBoard.Amend(s.conditions(), s.isRunning), s.mirror.Room)
			if s.signals.setPresence(outcome); !s.signals.cutOff.Load() {
				s.presenceBoard.Post(outcome)
			}
			// The rest come up again at the next step.
			batch := outcome.Expired[:min(len(outcome.Expired), ledger.RoomsPerTxn)]
			if err := s.applyTimeouts(ctx, batch); err != nil && ctx.Err() == nil {
				slog.Warn("cannot free seats or end empty rooms just now", "err", err)
			}
		}
	}
}

func (s *server) conditions() presence.Conditions {
	return presence.Conditions{LedgerAvailable: s.hasLedger(), Requested: s.requested.Swap(false), Signaling: s.signals.hasSpeakers()}
}

func (s *server) isRunning(name string) bool {
	n, ok := s.mirror.Node(name)
	return ok && n.State != ledger.Down
}

// borrowPresence takes each outcome from a member's tracker while this is an API node, until ctx ends. It stays with a member
// that answers. If none does, what was last heard lapses as a relay's report would.
func (s *server) borrowPresence(ctx context.Context) {
	for turn, heard := 0, s.monotonic.Now(); clock.Sleep(ctx, presenceInterval/5); {
		members := slices.DeleteFunc(s.mirror.Nodes(ledger.Control), func(n ledger.Node) bool { return n.API || n.State == ledger.Down })
		if !s.isAPINode() || len(members) == 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, presence.MaxReportAge/2)
		outcome, err := presence.AwaitOutcome(asking, s.peers, members[turn%len(members)].Addr, s.name, s.conditions())
		cancel()
		if err == nil {
			heard = s.monotonic.Now()
		} else {
			slog.Debug("no presence from a member", "err", err)
			turn++
		}
		if err == nil || s.monotonic.Now().Sub(heard) > presence.MaxReportAge {
			s.signals.setPresence(outcome)
		}
	}
}

// askRelay sends a relay's, a mixer's or an edge's report to reports, if the node answers in time.
func (s *server) askRelay(ctx context.Context, now clock.Time, relay ledger.Node, reports chan<- relayReport) {
	ctx, cancel := context.WithTimeout(ctx, presence.MaxReportAge)
	defer cancel()
	report, err := presence.Fetch(ctx, s.clientFor(&relay), relay.Addr)
	if err != nil {
		slog.Debug("no presence report", "peer", relay.Name, "err", err)
		return
	}
	select {
	case reports <- relayReport{report, relay.Name, now}:
	case <-ctx.Done():
	}
}

// applyTimeouts enters the changes in their rooms' order, for each room that is still as the tracker saw it.
func (s *server) applyTimeouts(ctx context.Context, expired []presence.Expiry) error {
	now, positions := s.clock.Now(), map[room.ID]room.Position{}
	s.cell.Open()
	for _, e := range expired {
		positions[e.Room.ID] = s.cell.Position(&e.Room.Placement)
	}
	s.cell.Close()
	// A leave is left to a node that has the room's position.
	expired = slices.DeleteFunc(expired, func(e presence.Expiry) bool {
		return e.Changes[0].Op != room.End && outdated(positions[e.Room.ID], changeTime(now, s.relayTime(&e.Room.Placement)))
	})
	if len(expired) == 0 {
		return nil
	}
	txns, next, events := make([]ledger.Txn, len(expired)), make([]room.Seats, len(expired)), make([]room.Event, len(expired))
	for i, e := range expired {
		seats := e.Room.Seats
		for _, c := range e.Changes {
			var err error
			if seats, events[i], err = seats.Apply(c); err != nil {
				return fmt.Errorf("apply a timeout to room %s: %w", e.Room.ID, err)
			}
		}
		at := changeTime(now, s.relayTime(&e.Room.Placement))
		if seats.Date(&e.Room.Seats, at); seats.Ended {
			seats.EndedAt = now
		}
		placeRevocations(&seats, e.Room.Seats.Version, &e.Room.Placement, positions[e.Room.ID], at)
		txns[i], next[i] = ledger.Vacate(e.Room, seats), seats
		if s.config.Webhook != "" {
			owed, _ := e.Room.Details.EventsAfter(&seats, e.Room.Seats.Version)
			txns[i].Then = append(txns[i].Then, ledger.QueueEvents(e.Room.ID, owed)...)
		}
	}
	if err := s.keepAnswers(ctx, expired, next, txns); err != nil {
		return err
	}
	written, rev, err := ledger.DoEach(ctx, s.ledger, txns)
	for i, ok := range written {
		if !ok {
			continue
		}
		state := expired[i].Room
		state.Seats, state.SeatsRev = next[i], rev
		go s.notifyOfTimeout(ctx, state, events[i])
		for _, c := range expired[i].Changes {
			s.metrics.timeouts.WithLabelValues(string(c.Timeout)).Inc()
			if id := expired[i].Room.ID; c.Op == room.End {
				slog.Info("ended an empty room", "room", id, "after", s.config.EmptyRoomTimeout)
			} else {
				slog.Info("freed the seat of a disconnected speaker", "room", id, "speaker", c.Speaker, "after", s.config.SeatTimeout)
			}
		}
	}
	return err
}

// keepAnswers amends the transactions of those rooms whose next seats have ended.
func (s *server) keepAnswers(ctx context.Context, expired []presence.Expiry, next []room.Seats, txns []ledger.Txn) error {
	if !slices.ContainsFunc(next, func(seats room.Seats) bool { return seats.Ended }) {
		return nil
	}
	ids := make([]room.ID, len(expired))
	for i := range expired {
		ids[i] = expired[i].Room.ID
	}
	files, err := ledger.ReadFiles(ctx, s.ledger, ids)
	for i := range files {
		if next[i].Ended {
			files[i].KeepAnswers(&txns[i], next[i].EndedAt)
		}
	}
	return err
}

// hasSpeakers reports whether any stream is open, apart from the operator's.
func (s *signals) hasSpeakers() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, streams := range s.streams {
		if slices.ContainsFunc(streams, func(st *stream) bool { return !st.operator }) {
			return true
		}
	}
	return false
}

// setPresence takes the presence of all rooms, and wakes the streams of those in which it has changed.
func (s *signals) setPresence(latest presence.Outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.presence
	s.presence = latest
	for _, outcome := range [...]presence.Outcome{was, latest} {
		for _, rooms := range [...]iter.Seq[room.ID]{maps.Keys(outcome.Disconnected), maps.Keys(outcome.Codecs), maps.Keys(outcome.Problems)} {
			for id := range rooms {
				if !presenceOf(was, id).Equal(presenceOf(latest, id)) {
					s.wake(id)
				}
			}
		}
	}
}

func presenceOf(outcome presence.Outcome, id room.ID) api.Presence {
	return api.Presence{Disconnected: outcome.Disconnected[id], Codecs: outcome.Codecs[id], Problems: outcome.Problems[id]}
}

// presenceIn returns the presence of a room's seated speakers. Its Disconnected is never nil.
func (s *signals) presenceIn(r *ledger.Room) api.Presence {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := presenceOf(s.presence, r.ID)
	p.Disconnected = slices.DeleteFunc(append([]room.Speaker{}, p.Disconnected...),
		func(who room.Speaker) bool { return r.Seats.Find(who) < 0 })
	p.Codecs = slices.DeleteFunc(slices.Clone(p.Codecs), func(c room.CodecChoice) bool { return r.Seats.Find(c.Speaker) < 0 })
	p.Problems = onAir(p.Problems, &r.Seats)
	return p
}

// onAir returns the problems with media that is meant to be forwarded, each under its speaker's number.
func onAir(problems []problem.Problem, seats *room.Seats) (list []problem.Problem) {
	for _, seat := range seats.Seat {
		for _, p := range problems {
			theirs := p.Speaker == seat.Speaker || p.Speaker == room.Nobody
			if off := p.Media == problem.Video && seat.Shows() == room.NoVideo; theirs && seat.Speaks() && !off {
				p.Speaker = seat.Speaker
				list = append(list, p)
			}
		}
	}
	return list
}
