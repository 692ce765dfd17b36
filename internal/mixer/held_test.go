package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Nothing is committed or spooled, as when the stores and the mixer share a full disk. A relay sends a replay from long ago
// only a few seconds ahead of the mixer's next part, so a room that has asked for one stops growing.
func TestARoomWhoseFeedIsHeldLeavesItsPacketsWithTheRelays(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
		r.close()
		m := &mixer{node: &node.Node{Clock: clock.New()}, relays: r.cell, assignments: map[room.ID]*assignment{}}
		p := m.take("held", r.placement, synthetic.NewEngine(feed.Thin))
		p.placement, p.claimed, p.room.profile = r.placement, true, feed.Thin
		m.change(p, func(now clock.Time) {
			p.room.Seat(now, room.Seats{}, 1)
			p.room.Hear(now, publish.Outcome{Kind: publish.Resume, Head: feed.Head{Profile: feed.Thin}, Turn: 1})
		})
		for p.due != 0 {
			time.Sleep(p.due.Sub(m.node.Clock.Now()))
			m.change(p, func(now clock.Time) { p.room.Cut(now) })
		}
		needed := p.since
		expectAfter := func(hold time.Duration, subscriptions int) {
			t.Helper()
			for m.node.Clock.Now().Sub(needed) < hold {
				time.Sleep(round)
				m.cutDue(false)
			}
			for _, end := range ends {
				end.set(func(f *farEnd) {
					// The first subscription was the rig's own.
					if got := len(f.scopes) - 1; got != subscriptions || len(f.open) != 1 || (f.since == needed) != (got > 1) {
						t.Errorf("after %v, %s has had %d subscriptions, want %d; %d are open, and the last begins %v before the next part's packets",
							hold, f.relay.name, got, subscriptions, len(f.open), needed.Sub(f.since))
					}
				})
			}
		}
		expectAfter(keptInput-time.Second, 1)
		expectAfter(keptInput+time.Second, 2)
		expectAfter(10*time.Minute, 2)
	})
}
