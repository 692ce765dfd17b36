package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// longestMediaGap is how long a speaker may send no RTP and still count as sending here. Under DTX, audio comes every 400 ms.
	longestMediaGap = 500 * time.Millisecond
	// regroupTime is how long speakers take to leave a relay that has died. A speaker who moves to the standby stays there longer than this.
	regroupTime = time.Second
	// maxSpans bounds a list of spans. Forgetting the oldest is safe: at worst, a feed then waits when it need not.
	maxSpans = 16
)

// spans are disjoint stretches of time, oldest first.
type spans []struct{ from, to clock.Time }

func (s *spans) add(from, to clock.Time) {
	i := len(*s)
	for i > 0 && (*s)[i-1].to >= from {
		i--
	}
	j := i
	for ; j < len(*s) && (*s)[j].from <= to; j++ {
		from, to = min(from, (*s)[j].from), max(to, (*s)[j].to)
	}
	if *s = slices.Replace(*s, i, j, struct{ from, to clock.Time }{from, to}); len(*s) > maxSpans {
		*s = slices.Delete(*s, 0, 1)
	}
}

// reach returns the end of the stretch that holds a time, or 0 if none does.
func (s spans) reach(t clock.Time) clock.Time {
	for _, span := range s {
		if span.from <= t && t <= span.to {
			return span.to
		}
	}
	return 0
}

// A coverage says for which times this relay can stand in for another source of the room. When that source is silent,
// the mixer uses this to cut parts without waiting for it.
type coverage struct {
	source uint64
	// copied are the times for which this relay has received a copy of all the source's packets.
	copied spans
	// covered are the times for which no part need wait for the source: those that are copied, and those in which
	// every on-air speaker was sending to this relay, so that the source had nothing of its own.
	covered spans
	// linkedTo is the time up to which the present link to the source's relay has delivered.
	linkedTo clock.Time
	// storedTo is set only if the source is an earlier run of this relay. It is where that run's log on disk ends, on the room clock.
	storedTo clock.Time
}

// peerCoverage returns the coverage of the room's other relay, or nil if there is none.
func (s *roomState) peerCoverage() *coverage {
	if i := slices.IndexFunc(s.coverage, func(c coverage) bool { return c.source == s.spec.peerSource }); i >= 0 {
		return &s.coverage[i]
	}
	return nil
}

// reassign updates the coverage after the room's spec has changed. from is the old spec. A new peer relay gets a coverage of its own. Once
// an ended room keeps only its log, every source counts as covered from then on, since no more media can come.
func (s *roomState) reassign(now clock.Time, from *roomSpec) {
	if to := &s.spec; to.peerSource != 0 && s.peerCoverage() == nil {
		c := coverage{source: to.peerSource}
		if to.peerSource > to.source || to.epoch == firstEpoch { // The peer is new, but we may have heard of it late.
			c.copied.add(0, min(now, max(0, to.peerFrom.Add(-s.core.lead))))
			c.covered.add(0, now)
		}
		s.coverage = append(s.coverage[max(0, len(s.coverage)+1-room.MaxSources):], c)
	}
	if s.spec.logOnly && from.ended {
		for i := range s.coverage {
			s.coverage[i].covered.add(now.Add(longestMediaGap-room.MoveTime), never)
		}
	}
}

// coverEarlierRuns adds a coverage for each source that was this relay before a restart, as far as its log is on disk. Without that,
// the mixer would never advance those sources' offsets, and packets that it had mixed would be saved again as addenda.
func (s *roomState) coverEarlierRuns(name string, sources []room.Source) {
	for _, source := range sources {
		if source.Node != name {
			continue
		}
		if upTo := s.core.store.Watermark(s.spec.room, source.ID); upTo != 0 {
			s.coverage = append(s.coverage, coverage{source: source.ID, storedTo: upTo})
		}
	}
}

// hasOriginalOf reports whether this relay received a run of packets from their speaker, either in this process or in an
// earlier one whose log is complete.
func (s *roomState) hasOriginalOf(run trunk.Run) bool {
	stored := func(c coverage) bool { return c.source == run.Source && c.storedTo != 0 && run.Arrived <= c.storedTo }
	return run.Source == s.spec.source || slices.ContainsFunc(s.coverage, stored) && s.core.store.LostUpTo() == 0
}

// cover brings the coverage up to date.
func (s *roomState) cover(now clock.Time) {
	if c, l := s.peerCoverage(), cmp.Or(s.link, s.backupLink); c != nil && l != nil {
		c.follow(s.linkShown)
		s.linkShown = l.UpTo().Add(-s.core.lead) // The packets reach this loop a step after the link reports them.
	}
	s.coverFar()
	s.gather(now)
}

// A gathering is the latest stretch of time in which every on-air speaker was sending to this relay.
type gathering struct {
	from, to clock.Time
	lasts    bool
}

// gather extends the coverage of all other sources for as long as every on-air speaker sends to this relay.
//
// A break of up to regroupTime is covered too, since a speaker who had really moved could not be back so soon. A standby also covers the
// regroupTime before the speakers came to it, so that the feed goes on if the primary dies while control is down.
func (s *roomState) gather(now clock.Time) {
	g, all := &s.gathering, s.hasAllSpeakers(now)
	if all && !g.lasts && now.Sub(g.to) > regroupTime {
		if g.from = now; !s.spec.primary {
			g.from = now.Add(-regroupTime)
		}
	}
	if g.lasts = all; all {
		g.to = now
		for i := range s.coverage {
			s.coverage[i].covered.add(g.from, now)
		}
	}
}

// follow records that the link to the source's relay has delivered up to a time. That relay keeps packets for only packetlog.Window,
// so after a longer break the link has missed some, and the break does not count as copied.
func (c *coverage) follow(upTo clock.Time) {
	if upTo <= c.linkedTo {
		return
	}
	if from := max(c.linkedTo, c.copied.reach(c.linkedTo)); upTo.Sub(from) < packetlog.Window {
		c.copied.add(c.linkedTo, upTo)
		c.covered.add(c.linkedTo.Add(-regroupTime), upTo) // A change of link leaves a short gap.
	}
	c.linkedTo = upTo
}

// hasAllSpeakers reports whether every on-air speaker of our region sends to this relay. A standby must also have a listener.
func (s *roomState) hasAllSpeakers(now clock.Time) bool {
	for i := range s.seats {
		seat := &s.seats[i]
		inRegion := now.Sub(seat.farAt) > longestMediaGap
		if inRegion && seat.Live() && (seat.conn == nil || now.Sub(seat.conn.rtpAt) > longestMediaGap) {
			return false
		}
	}
	return s.spec.primary || s.listeners() > 0
}

// reportCopies tells a mixer that subscribes to our copies how far each other source is copied, and how far covered.
func (s *subscription) reportCopies(now clock.Time, to *subscriber) {
	if s.scope != trunk.Copies {
		return
	}
	s.room.gather(now)
	lead, lost := s.room.core.lead, s.room.core.store.LostUpTo()
	say := func(kind trunk.Kind, source uint64, had spans, from clock.Time) {
		upTo := had.reach(from)
		if lost != 0 && lost > from.Add(lead) { // The source may still have what we dropped, so retract any earlier report.
			upTo = min(upTo, from+1)
		}
		if upTo != 0 {
			to.say(trunk.Message{Kind: kind, ID: s.id, Source: source, UpTo: min(upTo, never/2).Add(lead)})
		}
	}
	for _, c := range s.room.coverage {
		if c.storedTo != 0 {
			c.copied = spans{{0, min(c.storedTo.Add(-lead), s.began)}} // What is dated in the future is not replayed.
		}
		say(trunk.Copied, c.source, c.copied, max(0, s.offsets.Of(c.source).Add(-lead)))
		say(trunk.Covered, c.source, c.covered, s.next)
	}
	// After a gap in our copy the mixer reads the source itself, until its offset is past that gap.
	s.room.coverFar()
	for _, f := range s.room.far {
		if !s.room.inLeaf() {
			say(trunk.Copied, f.id, f.copied, max(0, s.committed.Of(f.id).Add(-lead)))
			say(trunk.Covered, f.id, f.covered, s.next)
		}
	}
}
