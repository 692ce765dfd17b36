package publish

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
)

// When an outage ends, every room has a backlog. Saved all at once, the backlogs fill the
// stores' cores and the network, and then every viewer downloads the live end at the same
// moment. Where roles share machines, that makes speakers late. So rooms take turns: they
// start at even intervals, and each then drains as fast as the stores allow.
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
		backlog := time.Duration(len(f.parts)) * feed.SegmentDuration / feed.PartsPerSegment
		p.drainAt = p.drainAt.Add(min(backlog/drainSpeed, maxDrainTime) / time.Duration(max(1, len(p.feeds))))
	}
}
