package publish

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// When an outage ends, every room has a backlog. Saved all at once, the backlogs fill the
// stores' cores and the network, and then every viewer downloads the live end at the same
// moment. Where roles share machines, that makes speakers late. So rooms take turns, at even
// intervals. A room's short turns give its viewers something to play while the
// other rooms have theirs. In its last it drains as fast as the stores allow.
const (
	// drainSpeed is how many times faster than real time a mixer works off its backlog.
	drainSpeed = 3
	// maxDrainTime overrides that after a long outage, so that every feed is live again well within 10 s.
	maxDrainTime = 5 * time.Second
)

// shortTurns are how many parts a room saves in each of its first turns. They add up to one share of a pack.
// The first is just a segment, so that every room soon announces one.
var shortTurns = [...]int{feed.PartsPerSegment, maxShare - feed.PartsPerSegment}

// inShortTurn reports whether the room's next share is one of shortTurns.
func (f *feedState) inShortTurn() bool { return f.draining && f.drainTurns <= len(shortTurns) }

// shareLimit returns how many of the room's parts the next pack may take.
func (f *feedState) shareLimit() int {
	if f.inShortTurn() {
		return shortTurns[f.drainTurns-1]
	}
	return maxShare
}

// backlogged reports whether the room has more to save than one pack takes, and must wait for its turn.
func (f *feedState) backlogged() bool { return !f.draining && len(f.parts)-f.packed > maxShare }

// awaitsTurn reports whether a room must leave the line for a pack, until startDrains gives it a turn. It gives a room its first turn
// at once: that saves no more than a second of the feed, and the room's viewers have had nothing since the outage began.
func (p *Publisher) awaitsTurn(f *feedState) bool {
	if !f.backlogged() || p.pacedByLedger() {
		return false
	}
	if f.drainTurns == 0 {
		f.draining, f.drainTurns = true, 1
	}
	return !f.draining
}

// pacedByLedger reports whether commits take so long that no room could drain faster than drainSpeed. Rooms then take no turns.
// One that waited for its turn would miss a commit, and a short turn would save less than the room gains meanwhile.
func (p *Publisher) pacedByLedger() bool { return p.steadyCommit > timeFor(maxShare) }

// timeFor returns how long so many parts take at drainSpeed.
func timeFor(parts int) time.Duration {
	return time.Duration(parts) * feed.PartLength / drainSpeed
}

// startDrains lets the backlogged rooms whose turn has come into the next pack.
func (p *Publisher) startDrains(now clock.Time) {
	// Unused time is saved up for one pack, no longer. The upper bound is for a clock that has stepped back.
	p.drainAt = min(max(p.drainAt, now.Add(-packInterval)), now.Add(maxDrainTime))
	for len(p.backlogged) > 0 && p.drainAt <= now {
		f := p.backlogged[0]
		p.backlogged, f.draining = p.backlogged[1:], true
		p.lineUp(f, now)
		round := min(timeFor(len(f.parts)), maxDrainTime-timeFor(maxShare))
		if f.drainTurns++; f.inShortTurn() {
			round = timeFor(f.shareLimit())
		}
		p.drainAt = p.drainAt.Add(round / time.Duration(max(1, len(p.feeds))))
	}
}
