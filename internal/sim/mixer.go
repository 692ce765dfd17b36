package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer"
	cutrule "kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const mixerRound = 40 * time.Millisecond

// A mixerNode drives the real rooms and the real publisher.
type mixerNode struct {
	*process
	cell        *cell
	self        ledger.Node
	mirror      *ledger.Mirror
	changes     *ledger.Subscription
	publisher   *publish.Publisher
	assignments []*assignment
	// cutter is the CPU time that composes and encodes. The rounds do not wait for it.
	cutter   server
	cutting  *assignment
	composed uint64

	usesLog bool
}

// An assignment is one room on one mixer, for one epoch.
type assignment struct {
	bid bool // for its head
	*mixer.Room
	id            room.ID
	placement     room.Placement
	claimed       bool // The ledger has answered its claim.
	urgency       mixer.Urgency
	pace          mixer.Pace
	over          bool // It was deposed, or its feed has ended.
	subscriptions []*subscription
	ready         clock.Time // Since when its next part has waited only for the cutter, or 0.
}

func (c *cell) bootMixer(p *process) {
	m := &mixerNode{process: p, cell: c, mirror: c.share(p), publisher: publish.New(c.Uint64()), cutter: server{owner: p}}
	if m.changes = m.mirror.Subscribe(); c.trial != nil {
		c.trial.mixers[p] = m
	}
	m.publisher.UseSpool(spool{})
	c.register(p, m.report, func(self ledger.Node) {
		m.self = self
		p.every(mixerRound, m.round)
	})
}

func (m *mixerNode) report() (report heartbeat.Report) {
	for _, h := range m.cell.hosts {
		needed := h.role == ledger.Relay || h.role == ledger.Store
		if needed && (h.process.dead || !h.reaches(m.host) || !m.host.reaches(h)) {
			report.Unreachable = append(report.Unreachable, h.name)
		}
	}
	now := m.clock()
	report.SaveLatency, report.Composed = m.publisher.SaveLatency(now), m.composed
	report.Backlog = slices.ContainsFunc(m.assignments, func(p *assignment) bool { return p.claimed && !p.over && p.HasBacklog(now) })
	var rooms mixer.Majority
	for _, p := range m.assignments {
		if !p.claimed || p.over {
			continue
		}
		if p.ready != 0 && !p.urgency.CatchingUp() {
			report.Lateness = max(report.Lateness, m.monotonic().Sub(p.ready))
		}
		if _, cuts := p.Due(now); cuts {
			rooms.Add(p.pace.Behind(m.monotonic()))
		}
	}
	report.Lateness = max(report.Lateness, rooms.Lateness())
	return report
}

func (m *mixerNode) round() {
	now := m.clock()
	m.followFormat()
	for _, id := range m.changes.Take().Rooms {
		state, _ := m.mirror.Room(id)
		m.follow(id, state)
	}
	for _, o := range m.publisher.Outcomes() {
		m.hear(o)
	}
	for _, p := range m.assignments {
		if !p.claimed || p.over {
			continue
		}
		m.resubscribe(p, p.Since(now))
		p.listen(now)
		for _, source := range p.Report().Stuck {
			for _, t := range p.subscriptions {
				t.requestKeyframe(source.Stream)
			}
		}
	}
	m.cutNext()
	m.publish()
}

// cutNext cuts the part that is most urgent, unless the cutter is busy, and then the next.
func (m *mixerNode) cutNext() {
	now := m.clock()
	var next *assignment
	var rank, due, ready clock.Time
	var triage mixer.Triage
	for _, p := range m.assignments {
		if d, _ := p.Due(now); !p.over {
			triage.Count(&p.urgency, d, now)
		}
	}
	for _, p := range m.assignments {
		if p == m.cutting {
			continue
		}
		if !p.claimed || p.over || !m.readyToCut(p, now) {
			p.ready = 0
			p.pace.Wait()
			continue
		}
		p.ready = cmp.Or(p.ready, m.monotonic())
		p.pace.Begin(m.monotonic())
		d, _ := p.Due(now)
		since := now.Add(p.ready.Sub(m.monotonic()))
		if r := triage.Rank(&p.urgency, d, since, now); next == nil || r < rank || r == rank && d < due {
			next, rank, due, ready = p, r, d, since
		}
	}
	if next == nil || m.cutting != nil {
		return
	}
	m.cutting = next
	for _, t := range next.subscriptions {
		m.passWatermark(next, t.source, t.upTo)
	}
	part := next.Cut(now).Encode(nil)
	m.composed++
	part.Position.Mixer, part.Position.Composed = m.self.Run, m.composed
	part.Deadline, part.Late = next.urgency.Deadline(due, ready), now.Sub(due) > deadline.Tolerance
	m.cutter.submit(m.cell.costOfRoom(feed.SegmentDuration/feed.PartsPerSegment), func() {
		m.publisher.Add(part)
		m.cutting, next.ready = nil, 0
		next.pace.Finish(m.monotonic())
		next.urgency.Cut(due, now.Sub(due))
		m.cutNext()
	})
}

// readyToCut reports whether a room's next part is due, and the real rule lets it be cut.
func (m *mixerNode) readyToCut(p *assignment, now clock.Time) bool {
	due, ok := p.Due(now)
	if !ok || due > now {
		return false
	}
	var sources []cutrule.Source
	for _, listed := range p.placement.Sources {
		s := cutrule.Source{Source: listed, Primary: listed.Holds(p.placement.Relay)}
		if t := p.subscriptionAt(m.cell.relays[listed.Run]); t != nil {
			s.Watermark, s.Quiet, s.Late = t.upTo, t.quiet, min(t.waited, now.Sub(due))
		} else {
			s.Removed = true // Its process never learned of that run.
		}
		n, _ := m.mirror.Node(listed.Node)
		s.Alive = n.Run == listed.Run && n.State != ledger.Down
		sources = append(sources, s)
	}
	return cutrule.Awaited(cutrule.Part{Since: p.Since(now), Due: due}, sources) == 0
}

func (p *assignment) subscriptionAt(r *relay) *subscription {
	if i := slices.IndexFunc(p.subscriptions, func(t *subscription) bool { return t.relay == r }); i >= 0 {
		return p.subscriptions[i]
	}
	return nil
}

// listen counts a round against each of the room's relays that is silent or behind.
func (p *assignment) listen(now clock.Time) {
	due, _ := p.Due(now)
	for _, t := range p.subscriptions {
		if t.quiet += mixerRound; due <= now && t.upTo < due {
			t.waited += mixerRound
		} else if now.Sub(t.upTo) < cutrule.Silence {
			t.waited = 0
		}
	}
}

func (m *mixerNode) assignment(id room.ID) *assignment {
	if i := slices.IndexFunc(m.assignments, func(p *assignment) bool { return p.id == id }); i >= 0 {
		return m.assignments[i]
	}
	return nil
}

// follow takes up a room or gives it up, as the ledger says, and passes on its seats.
func (m *mixerNode) follow(id room.ID, state ledger.Room) {
	p, assigned := m.assignment(id), state.Placement.Mixer
	ours := assigned.HeldBy(m.self.Name, m.self.Run)
	if p != nil && p.placement.Mixer != assigned {
		m.retire(p)
		m.assignments, p = slices.DeleteFunc(m.assignments, func(other *assignment) bool { return other == p }), nil
	}
	if !ours {
		return
	}
	e := engine{m.cell.shows[id], assigned.Epoch}
	if p == nil {
		p = &assignment{Room: mixer.NewRoom(id, state.Placement.Profile, e), id: id}
		m.assignments = append(m.assignments, p)
	}
	if !p.bid && !state.Seats.Rehearses() {
		p.bid = true
		m.publisher.Claim(ledger.Bid{Room: id, Epoch: assigned.Epoch}, e.Init())
	}
	p.placement = state.Placement
	policy := state.Placement.Booking.Policy
	policy.NoQuarantine = policy.NoQuarantine || m.cell.noQuarantine
	p.FollowPolicy(policy)
	p.Seat(m.clock(), state.Seats, state.SeatsRev)
	m.publisher.Seat(id, state.Seats, state.SeatsRev)
	m.publisher.NoteDismissal(id, state.Placement.LastDismissal())
}

func (m *mixerNode) hear(o publish.Outcome) {
	p := m.assignment(o.Room)
	if p == nil || p.placement.Mixer.Epoch != o.Epoch {
		return
	}
	if o.Kind == publish.Resume {
		p.urgency.Resume()
		p.pace.Resume()
		m.cell.note("%s resumes %s from part %d", m.self.Name, p.id, o.Head.Next)
		if p.claimed {
			m.cell.result.Refused++
		}
	}
	resubscribe := p.Hear(m.clock(), o)
	if from := p.Unmixed(m.clock()); !p.claimed && m.cell.trial != nil && m.cell.trouble == Overloads {
		m.cell.trial.behind = max(m.cell.trial.behind, min(m.clock().Sub(from), troubleTime))
		if m.cell.replaysAll() && m.clock().Sub(from) > replayWindow {
			p.Replay(from)
		}
	}
	if p.claimed = true; resubscribe {
		for _, t := range p.subscriptions {
			t.closed = true
		}
		p.subscriptions = nil
		m.resubscribe(p, p.Since(m.clock()))
	}
	if o.Kind == publish.Deposed || o.Head.Ended {
		m.retire(p)
	}
}

func (m *mixerNode) retire(p *assignment) {
	p.over = true
	for _, t := range p.subscriptions {
		t.closed = true
	}
	m.publisher.Release(p.id)
}

// resubscribe subscribes at the room's sources, and nowhere else.
func (m *mixerNode) resubscribe(p *assignment, since clock.Time) {
	var relays []*relay
	for _, s := range p.placement.Sources {
		relays = append(relays, m.cell.relays[s.Run])
	}
	p.subscriptions = slices.DeleteFunc(p.subscriptions, func(t *subscription) bool {
		t.closed = !slices.Contains(relays, t.relay)
		return t.closed
	})
	receive := func(run trunk.Run, watermark clock.Time) {
		m.passWatermark(p, run.Source, watermark)
		p.Receive(run)
	}
	for _, r := range relays {
		if r != nil && p.subscriptionAt(r) == nil {
			p.subscriptions = append(p.subscriptions, r.subscribe(m.process, p.id, since, p.Offsets(), receive))
		}
	}
}

func (m *mixerNode) passWatermark(p *assignment, source uint64, upTo clock.Time) {
	if upTo != 0 {
		p.Watermark(source, upTo.Add(m.cell.watermarkLead))
	}
}

// publish starts the jobs that are due. The next round is soon enough for the rest.
func (m *mixerNode) publish() {
	jobs, _ := m.publisher.Poll(m.clock())
	for _, job := range jobs {
		m.spawn(func(t *task) {
			if err := job.Run(context.WithValue(ctx, taskKey{}, t), m.cell.kv(t), m.cell.bucket(t)); err != nil {
				m.cell.note("%s: %v", m.self.Name, err)
			}
			m.publisher.Finish(m.clock(), job)
			m.publish()
		})
	}
}
