package mixer

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
)

const (
	// maxLate bounds the late guests in a heartbeat.
	maxLate = 64
	// replayable is how long after it is due a part can surely still be composed by another
	// mixer, from what the relay has kept. After that ours is the only copy.
	replayable = 2 * time.Second
)

// HasBacklog reports whether the room has uncommitted parts that no other mixer could compose again.
func (r *Room) HasBacklog(now clock.Time) bool {
	due, _ := r.Due(now)
	return hasBacklog(now, r.Owed(), due)
}

// hasBacklog is false for a feed that is late only because its relay is, as that has cut no parts to lose.
func hasBacklog(now, owed, due clock.Time) bool {
	return now.Sub(owed) > replayable && (due == 0 || due.Sub(owed) > feed.SegmentDuration/feed.PartsPerSegment)
}

// A roundReport is what one round leaves for the heartbeats.
type roundReport struct {
	heartbeat.Report
	made time.Time
}

// heartbeat returns the latest report. It waits for nothing, and shows a round that is stuck as lateness.
func (m *mixer) heartbeat() heartbeat.Report {
	latest := m.latest.Load()
	report := latest.Report
	report.Lateness = max(report.Lateness, time.Since(latest.made)-round)
	return report
}

// report ends a round.
func (m *mixer) report() {
	now := m.node.Clock.Now()
	r := heartbeat.Report{Real: m.engines.real != nil, Unreachable: m.bucket.Unreachable(), SaveLatency: m.publisher.SaveLatency()}
	replaying := map[*relay]bool{}
	for _, p := range m.posts {
		if !p.claimed || p.over {
			continue
		}
		r.Backlog = r.Backlog || hasBacklog(now, p.owed, p.due)
		if p.ready != 0 && !p.catchingUp {
			r.Lateness = max(r.Lateness, now.Sub(p.ready))
		}
		for _, tp := range [...]*tap{p.taps.primary, p.taps.standby} {
			if tp != nil && tp.sub.Queued() {
				replaying[tp.relay] = true
			}
		}
		for _, who := range p.late[:min(len(p.late), maxLate-len(r.Late))] {
			r.Late = append(r.Late, heartbeat.Guest{Room: p.id, Speaker: who})
		}
	}
	for name, relay := range m.relays {
		// A replay has no ticks, so the delay of its trunk is unknown.
		if relay.silent() || relay.heard != 0 && !replaying[relay] && now.Sub(relay.heard) > 2*silence {
			r.Unreachable = append(r.Unreachable, name)
		}
	}
	m.metrics.rooms.Set(float64(len(m.posts)))
	m.latest.Store(&roundReport{r, time.Now()})
}
