package mixer

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/trunk"
)

// The two rivals of a replay from the relay, built to be measured against it.
const (
	// byKeyframes does without the replay: a successor asks every speaker for a
	// keyframe, and leaves the missed time empty.
	byKeyframes = "keyframes"
	// byShadow has a second mixer pull and decode each room all the time. Here that
	// is every other mixer, so measure it with two.
	byShadow = "hot"
)

// withoutReplay wraps a room's delivery for byKeyframes.
func (p *post) withoutReplay(deliver func(trunk.Run)) func(trunk.Run) {
	asked := map[trunk.Stream]bool{}
	return func(run trunk.Run) {
		if run.Replay {
			return
		}
		p.mu.Lock()
		if !asked[run.Stream] && p.catchingUp {
			asked[run.Stream] = true
			p.taps.requestKeyframe(run.Stream)
		}
		p.mu.Unlock()
		deliver(run)
	}
}

// shadow follows a room that another mixer has.
func (m *mixer) shadow(state ledger.Room) {
	p := m.shadows[state.ID]
	if p == nil {
		p = m.newPost(state.ID, state.Placement)
		m.shadows[state.ID] = p
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := m.node.Clock.Now()
	p.room.Seat(now, state.Seats, state.SeatsRev)
	p.taps.follow(m.relayAt(state.Placement.Relay), m.relayAt(state.Placement.Standby), now)
}

// decodeShadows decodes what is surely older than any part that is not cut yet,
// and keeps it for as long as a takeover could need it.
func (m *mixer) decodeShadows() {
	now := m.node.Clock.Now()
	for _, p := range m.shadows {
		if p.due == 0 {
			p.due = now.Add(p.room.phase())
		}
		if p.due <= now {
			p.due = p.due.Add(500 * time.Millisecond)
			p.mu.Lock()
			p.room.shadow(now)
			p.mu.Unlock()
		}
	}
}

func (r *Room) shadow(now clock.Time) {
	r.aligner.Compose(0, now.Add(-feed.SegmentDuration))
	r.aligner.Forget(now.Add(-longestFill))
}
