package mixer

import (
	"cmp"
	"context"
	"time"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// HasBacklog reports whether the room has seconds of uncommitted parts, which another mixer would have to compose again.
func (r *Room) HasBacklog(now clock.Time) bool { return hasBacklog(now, r.backlogSince(now)) }

// backlogSince returns when the room's first uncommitted part was due, or 0 if few parts await their commit.
// A feed that is late because of its relay or its mixer's CPU has no backlog: it commits what it cuts,
// and keeping it on that mixer might keep it late for ever.
func (r *Room) backlogSince(now clock.Time) clock.Time {
	t := &r.turn
	if _, cutting := r.Due(now); cutting && r.start(max(t.next, t.redo)).Sub(r.start(t.committed)) <= feed.Replayable {
		return 0
	}
	return r.Owed()
}

func hasBacklog(now, since clock.Time) bool { return since != 0 && now.Sub(since) > feed.Replayable }

// A roundReport is what one round leaves for the heartbeats.
type roundReport struct {
	heartbeat.Report
	troubled []problem.InRoom
	rooms    roomCount
	made     time.Time
}

// heartbeat returns the latest report. It waits for nothing, and shows a round that is stuck as lateness.
func (m *mixer) heartbeat() heartbeat.Report {
	latest := m.latest.Load()
	report := latest.Report
	report.Lateness, report.Composed = max(report.Lateness, time.Since(latest.made)-round), m.composed.Load()
	return report
}

// reportProblems returns the mixer's report for control, as of the last round.
func (m *mixer) reportProblems(context.Context) (presence.Report, error) {
	return presence.Report{Problems: problem.NewReport(m.latest.Load().troubled)}, nil
}

// report ends a round.
func (m *mixer) report() {
	now := m.node.Clock.Now()
	m.outbox.add(func() { m.saveLatency.Store(int64(m.publisher.SaveLatency())) })
	r := heartbeat.Report{Real: m.engines.takesReal.Load(), Unreachable: m.bucket.Unreachable()}
	r.SaveLatency = time.Duration(m.saveLatency.Load())
	replaying, awaited := map[*relay]bool{}, map[*relay]bool{}
	var troubled []problem.InRoom
	var syntheticRooms, realRooms Majority
	held, anyLate, rooms := 0.0, false, roomCount{}
	for _, relay := range m.relays {
		anyLate = anyLate || relay.late(now) || relay.silent()
	}
	for _, p := range m.assignments {
		if rooms.add(p); !p.claimed || p.over {
			continue
		}
		r.Backlog = r.Backlog || hasBacklog(now, p.backlog)
		if owed := cmp.Or(p.backlog, p.due); owed != 0 && now.Sub(owed) > longestFill {
			held++
		}
		r.Excess = r.Excess.Plus(p.usage.Excess())
		if p.ready != 0 && !p.urgency.CatchingUp() {
			r.Lateness = max(r.Lateness, now.Sub(p.ready))
		}
		switch {
		case p.due == 0: // It cuts nothing, so its deficit says nothing of the present.
		case p.placement.Engine == room.Real:
			realRooms.Add(p.pace.Behind(now))
		default:
			syntheticRooms.Add(p.pace.Behind(now))
		}
		for i := 0; anyLate && i < len(p.intake.sources); i++ { // Only a late relay needs this look into every room.
			if s := &p.intake.sources[i]; s.To == 0 && s.reader != nil {
				if s.reader.sentTo() == 0 {
					replaying[s.reader.relay] = true
				}
				if p.due != 0 && p.intake.stalledBy(i) {
					awaited[s.reader.relay] = true
				}
			}
		}
		if len(p.problems) > 0 {
			troubled = append(troubled, problem.InRoom{Room: p.id, Problems: p.problems})
		}
	}
	m.metrics.held.Set(held)
	r.Lateness = max(r.Lateness, syntheticRooms.Lateness(), realRooms.Lateness())
	for name, relay := range m.relays {
		if relay.far { // Any loss on the way stalls its trunk, and no move of a room would shorten that way.
			continue
		}
		// Ticks wait behind a replay, so their delay then says nothing against the relay.
		late := relay.late(now)
		if relay.silent() || late && !replaying[relay] {
			r.Unreachable = append(r.Unreachable, name)
		}
		if awaited[relay] {
			r.Awaited = append(r.Awaited, name)
		}
		if late && now.Sub(relay.heard) > relay.quiet+cut.Silence {
			r.Delayed = append(r.Delayed, name)
		}
	}
	m.metrics.rooms.Set(float64(len(m.assignments)))
	m.latest.Store(&roundReport{r, troubled, rooms, time.Now()})
}
