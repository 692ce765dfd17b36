package mixer

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
)

// courtesy is how late a room that was on time may become for the sake of rooms
// that are catching up. Viewers' buffers hide four times as much.
const courtesy = 300 * time.Millisecond

// byUrgency orders rooms by how long their part has been due, which keeps the
// longest delay as short as it can be. But however far behind a room is that
// catches up, it gives way to any other that has waited out its courtesy.
func byUrgency(now clock.Time) func(a, b *post) int {
	rank := func(p *post) clock.Time {
		if p.catchingUp {
			return max(p.due, now.Add(-courtesy))
		}
		return p.due
	}
	return func(a, b *post) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.due, b.due)) }
}

// cutDue cuts a part of each room that is due, on every core, the most urgent
// first. It stops after a round, so that news is heard and the order renewed.
func (m *mixer) cutDue() {
	now := m.node.Clock.Now()
	m.due = slices.Delete(m.due, 0, len(m.due)) // a pointer left behind would keep a whole room
	for _, p := range m.posts {
		if p.due > now.Add(2*longestFill) { // The room clock has stepped back.
			p.due, _ = p.room.Due(now)
		}
		if p.due == 0 || p.due > now || p.encoding.Load() {
			continue
		}
		p.taps.reroute(now, p.room.Since(now))
		if p.taps.delivered(now, p.due) {
			m.due = append(m.due, p)
		}
	}
	slices.SortFunc(m.due, byUrgency(now))

	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(m.due)) {
		workers.Go(func() {
			for m.node.Clock.Now().Sub(now) < round {
				i := int(taken.Add(1)) - 1
				if i >= len(m.due) {
					return
				}
				m.cut(m.due[i])
				runtime.Gosched() // On one core, beats and commits would otherwise wait to preempt us.
			}
		})
	}
	workers.Wait()
}

func (m *mixer) cut(p *post) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := m.node.Clock.Now()
	lag := now.Sub(p.due)
	draft := p.room.Cut(now)
	if p.placement.Engine == room.Real {
		// A codec takes a hundred times as long, and may hang. No other room waits for it.
		p.encoding.Store(true)
		go func() {
			defer p.encoding.Store(false)
			m.publisher.Add(draft.Encode(publish.Buffer()))
		}()
	} else {
		m.publisher.Add(draft.Encode(publish.Buffer()))
	}

	p.due, _ = p.room.Due(now)
	p.catchingUp = p.catchingUp && lag > courtesy
	p.late = p.room.Late()
	report := p.room.Report()
	for _, stream := range report.Stuck {
		p.taps.requestKeyframe(stream)
	}
	m.metrics.count(draft.Part, lag, report)
}
