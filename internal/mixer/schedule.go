package mixer

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Urgency gives a room's parts their deadlines; see package deadline. Its zero value is for a room that has just been given to a mixer.
type Urgency struct {
	settled    bool       // The room has been on time on this mixer, or nearly.
	served     clock.Time // when its last part was cut
	catchingUp bool
	resumed    bool // No part has been cut since it went back.
}

// Resume notes that the room goes back to an earlier part, after a takeover or a refused commit.
func (u *Urgency) Resume() { u.catchingUp, u.resumed = true, true }

// Cut notes that a part was cut, lag after it was due. The room has caught up once that is within deadline.Tolerance.
// The first part after a Resume does not count, since it may have been begun before the Resume.
func (u *Urgency) Cut(due clock.Time, lag time.Duration) {
	// While the other rooms lend it their time, a room gets no nearer to being on time than they are.
	drewLevel := u.served != 0 && lag <= deadline.Reserve/2
	u.served, u.settled = due.Add(lag), u.settled || lag <= deadline.Tolerance || drewLevel
	u.catchingUp, u.resumed = u.resumed || u.catchingUp && lag > deadline.Tolerance, false
}

// CatchingUp reports whether the room has not been on time since it resumed. Its lag then says nothing about the mixer's health.
func (u *Urgency) CatchingUp() bool { return u.catchingUp }

// Deadline returns that of the room's next part, which has waited only for a cutter since ready. A room that is taken over
// is late until it has been on time here: a failover may hold its viewers, but not those of the rooms that the mixer had already.
func (u *Urgency) Deadline(due, ready clock.Time) clock.Time {
	if u.late(due, ready) {
		return deadline.Late(u.served, ready)
	}
	return deadline.Of(due)
}

// late reports whether the room's next part does not have its own deadline. due is 0 for a room that cannot be cut.
func (u *Urgency) late(due, ready clock.Time) bool { return !u.settled || ready > deadline.Of(due) }

// A Triage counts a mixer's rooms that are late, and those that are on time.
type Triage struct{ late, onTime int }

// Count adds a room whose next part is due at a time.
func (t *Triage) Count(u *Urgency, due, now clock.Time) {
	if u.late(due, now) {
		t.late++
	} else {
		t.onTime++
	}
}

// Rank returns the place of a room's next part in the cutters' order, as of now. Within a rank, the part that was due first goes first.
//
// A mixer that is nearly full has little time to spare, so late rooms would stay on the brink of a stall for many seconds, and any
// pause would fall on them alone. So the rooms that are on time lend them some of their reserve, if they are the majority.
// A minority's loan would give each late room next to nothing.
func (t Triage) Rank(u *Urgency, due, ready, now clock.Time) clock.Time {
	own, loan := u.Deadline(due, ready), time.Duration(0)
	if !u.late(due, ready) {
		return own
	}
	if t.onTime > t.late {
		loan = deadline.Loan
	}
	return deadline.Rank(own, due, now, loan, u.served == 0)
}

func byRank(a, b order) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return cmp.Compare(a.due, b.due)
}

// cutDue gives the cutters, the mixer's worker goroutines, one part of each room that is due, in the order of their ranks.
// A part that they have not begun by the next round is ranked again with that round's.
func (m *mixer) cutDue(ledgerLost bool) {
	now, isolated := m.node.Clock.Now(), m.isolation.observe(ledgerLost)
	m.due, m.orders = m.due[:0], m.orders[:0]
	var triage Triage
	for _, p := range m.assignments {
		if clockSteppedBack := p.due > now.Add(feed.SegmentDuration); clockSteppedBack || p.hoardsInput(now) {
			m.change(p, func(clock.Time) {})
		}
		if p.bid && !p.over {
			triage.Count(&p.urgency, p.due, now)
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
	for _, p := range m.due {
		o := order{
			assignment: p, due: p.due, adrift: p.adrift, outage: ledgerLost,
			deadline: p.urgency.Deadline(p.due, p.ready), rank: triage.Rank(&p.urgency, p.due, p.ready, now),
		}
		if p.placement.Engine == room.Real {
			o.lender = new(p.lender(coreSpeed(m.node.RoomsPerCore)))
		}
		m.orders = append(m.orders, o)
	}
	slices.SortFunc(m.orders, byRank)
	m.cutters.assign(m.orders)
}

// hoardsInput reports whether a room that may cut nothing still takes live packets, although it is too far behind to use them.
// No outcome comes for such a room, so the round must call [mixer.change]. That replaces its live subscriptions by a replay, which a
// relay sends only a few seconds ahead of the room's next part.
func (p *assignment) hoardsInput(now clock.Time) bool {
	return p.due == 0 && p.claimed && !p.over && !p.intake.rewound && now.Sub(p.since) > keptInput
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
	draft.Deadline, draft.Late = o.deadline, r.lag > deadline.Tolerance
	finish := func() {
		if r.cut {
			part := draft.Encode(publish.Buffer())
			r.took, r.saved = draft.took(), len(part.Data)
			m.outbox.add(func() { m.publisher.Add(part) })
			m.metrics.count(&draft, r.lag, r.report)
		}
		m.receipts.add(r)
	}
	if o.lender != nil && r.cut {
		draft.borrowFrom(*o.lender)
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
	return draft, receipt{assignment: p, cut: true, due: o.due, lag: now.Sub(o.due), report: p.room.Report(), problems: p.room.Problems()}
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
		p.urgency.Cut(r.due, r.lag)
		p.usage.Saturated = m.latest.Load().Lateness > deadline.Tolerance
		p.meter(&r, coreSpeed(m.node.RoomsPerCore))
		m.problemLog.Log(p.id, p.problems, r.problems)
		p.problems = r.problems
		for _, source := range r.report.Stuck {
			p.intake.requestKeyframe(source)
		}
	}
}
