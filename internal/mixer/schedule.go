package mixer

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// courtesy is how long a room that is on time may be kept waiting by rooms that are catching up.
// Viewers' buffers hide four times as much.
const courtesy = 300 * time.Millisecond

// Urgency decides which room's part is cut first. Its zero value is for a room that is on time.
type Urgency struct {
	catchingUp bool
	resumed    bool // No part has been cut since it went back.
}

// Resume notes that the room goes back to an earlier part, after a takeover or a refused commit.
func (u *Urgency) Resume() { u.catchingUp, u.resumed = true, true }

// Cut notes that a part was cut, lag after it was due. The room has caught up once that is within courtesy.
// The first part after a Resume does not count, since it may have been begun before the Resume.
func (u *Urgency) Cut(lag time.Duration) {
	u.catchingUp, u.resumed = u.resumed || u.catchingUp && lag > courtesy, false
}

// CatchingUp reports whether the room has not been on time since it resumed. Its lag then says nothing about the mixer's health.
func (u *Urgency) CatchingUp() bool { return u.catchingUp }

// Rank is lowest for the room to cut first. The room whose part has been due longest goes first, which keeps the longest
// delay as short as it can be. A room that is catching up counts as overdue by at most courtesy, however far behind it is.
func (u *Urgency) Rank(now, due clock.Time) clock.Time {
	if u.catchingUp {
		return max(due, now.Add(-courtesy))
	}
	return due
}

func byUrgency(now clock.Time) func(a, b *assignment) int {
	return func(a, b *assignment) int {
		return cmp.Or(cmp.Compare(a.urgency.Rank(now, a.due), b.urgency.Rank(now, b.due)), cmp.Compare(a.due, b.due))
	}
}

// cutDue gives the cutters, the mixer's worker goroutines, one part of each room that is due, the most urgent first.
// A part that they have not begun by the next round is ranked again with that round's.
func (m *mixer) cutDue() {
	now, lost := m.node.Clock.Now(), m.node.Ledger.Lost() > 0
	isolated := m.isolation.observe(lost)
	m.due, m.orders = m.due[:0], m.orders[:0]
	for _, p := range m.assignments {
		if p.due > now.Add(feed.SegmentDuration) { // The room clock has stepped back.
			m.change(p, func(clock.Time) {})
		}
		ready := cmp.Or(p.ready, now)
		if p.ready = 0; p.due == 0 || p.due > now || p.cutting.Load() {
			continue
		}
		if p.cleared { // The later the cutters are, the more rooms wait for them. That must not slow the round as well.
			p.ready, m.due = ready, append(m.due, p)
			continue
		}
		part := cut.Part{Since: p.since, Due: p.due, CatchingUp: p.catchingUp, Isolated: isolated}
		delivered := p.intake.delivered(now, part)
		if from, news := p.intake.resumes(); news { // It comes before what the replay delivers.
			m.change(p, func(clock.Time) { p.room.Replay(from) })
		} else if delivered {
			p.ready, m.due = ready, append(m.due, p)
			p.cleared = !p.catchingUp && !p.adrift // Otherwise another relay may yet offer more.
			p.pace.Begin(now)
			p.passWatermarks()
		} else {
			p.pace.Wait()
		}
	}
	slices.SortFunc(m.due, byUrgency(now))
	for _, p := range m.due {
		m.orders = append(m.orders, order{
			assignment: p, due: p.due, real: p.placement.Engine == room.Real, adrift: p.adrift, outage: lost,
			lender: p.lender(coreSpeed(m.node.RoomsPerCore)), catchingUp: p.urgency.CatchingUp(),
		})
	}
	m.cutters.assign(m.orders)
}

// passWatermarks tells the room how far each source has delivered.
func (p *assignment) passWatermarks() {
	for source, upTo := range p.intake.watermarks {
		p.mu.leave(func() { p.room.Watermark(source, upTo) }) // It goes behind every run that came before the watermark.
	}
}

// cut runs on a cutter.
func (m *mixer) cut(o order) {
	draft, r := o.compose(m.node.Clock.Now())
	draft.Position.Mixer, draft.Position.Composed = m.node.Run, m.composed.Add(1)
	finish := func() {
		if r.cut {
			part := draft.Encode(publish.Buffer())
			r.took, r.saved = draft.took(), len(part.Data)
			m.outbox.add(func() { m.publisher.Add(part) })
			m.metrics.count(&draft, r.lag, r.report)
		}
		m.receipts.add(r)
	}
	if o.real && r.cut {
		draft.borrowFrom(o.lender)
		go finish() // A codec takes a hundred times as long, and may hang. No other room waits for it.
	} else {
		finish()
	}
}

func (o order) compose(now clock.Time) (Draft, receipt) {
	p := o.assignment
	p.mu.Lock()
	defer p.mu.Unlock()
	skips := o.adrift && p.room.adrift(now)
	if due, ok := p.room.Due(now); !ok || due > o.due && !skips || p.room.awaitsSeats(now, o.outage) {
		return Draft{}, receipt{assignment: p}
	}
	draft := p.room.Cut(now)
	return draft, receipt{p, true, now.Sub(o.due), p.room.Report(), p.room.Problems(), 0, 0}
}

func (m *mixer) hearReceipts() {
	for _, r := range m.receipts.take() {
		p := r.assignment
		m.change(p, func(now clock.Time) {
			p.pace.Finish(now)
			m.airReads.takeQuestion(p)
		})
		p.ready = 0
		p.cutting.Store(false)
		if !r.cut || p.over {
			continue
		}
		p.urgency.Cut(r.lag)
		p.usage.Saturated = m.latest.Load().Lateness > courtesy
		p.meter(&r, coreSpeed(m.node.RoomsPerCore))
		m.problemLog.Log(p.id, p.problems, r.problems)
		p.problems = r.problems
		for _, source := range r.report.Stuck {
			p.intake.requestKeyframe(source)
		}
	}
}
