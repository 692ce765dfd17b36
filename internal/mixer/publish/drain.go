package publish

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
)

// When an outage ends, every room has a backlog. Saved all at once, the backlogs fill the
// stores' cores and the network, and then every viewer downloads the live end at the same
// moment. Where roles share machines, that makes speakers late. So rooms take turns, at even
// intervals. A room's first turn is one share of a pack, which its viewers can play while the
// other rooms have theirs. In its second it drains as fast as the stores allow.
const (
	// drainSpeed is how many times faster than real time a mixer works off its backlog.
	drainSpeed = 3
	// maxDrainTime overrides that after a long outage, so that every feed is live again well within 10 s.
	maxDrainTime = 5 * time.Second
)

// backlogged reports whether the room has more to save than one pack takes, and must wait for its turn.
func (f *feedState) backlogged() bool { return !f.draining && len(f.parts)-f.packed > maxShare }

// startDrains lets the backlogged rooms whose turn has come into the next pack.
func (p *Publisher) startDrains(now clock.Time) {
	// Unused time is saved up for one pack, no longer. The upper bound is for a clock that has stepped back.
	p.drainAt = min(max(p.drainAt, now.Add(-packInterval)), now.Add(maxDrainTime))
	for len(p.backlogged) > 0 && p.drainAt <= now {
		f := p.backlogged[0]
		p.backlogged, p.waiting, f.draining = p.backlogged[1:], append(p.waiting, f), true
		timeFor := func(parts int) time.Duration {
			return time.Duration(parts) * feed.SegmentDuration / feed.PartsPerSegment / drainSpeed
		}
		round := timeFor(maxShare)
		if f.drainTurns++; f.drainTurns > 1 {
			round = min(timeFor(len(f.parts)), maxDrainTime-round)
		}
		p.drainAt = p.drainAt.Add(round / time.Duration(max(1, len(p.feeds))))
	}
}
