package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// longestMediaGap is how long a speaker may send no RTP and still count as sending here. Under DTX, audio comes every 400 ms.
	longestMediaGap = 500 * time.Millisecond
	// regroupTime is how long speakers take to leave a relay that has died. One who goes to the standby stays there for longer.
	regroupTime = time.Second
	// maxSpans bounds a list of spans. To forget the oldest only makes a feed wait where it need not.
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

// A coverage says how far this relay can stand in for another of the room's sources.
type coverage struct {
	source uint64
	// copied are the times for which a link has brought all of its packets.
	copied spans
	// covered adds those in which all who were on air sent here, so that no part need wait for it.
	covered spans
	// linkedTo is where the present link's copy has got to.
	linkedTo clock.Time
	// storedTo is set for an earlier run of this relay. It is where its log in our folder ends, on the room clock.
	storedTo clock.Time
}

// peerCoverage returns that of the room's other relay, or nil if it has none.
func (s *roomState) peerCoverage() *coverage {
	if i := slices.IndexFunc(s.coverage, func(c coverage) bool { return c.source == s.spec.peerSource }); i >= 0 {
		return &s.coverage[i]
	}
	return nil
}

// reassign starts the coverage of a relay that is new to us, and ends all at the room's end.
func (s *roomState) reassign(now clock.Time, from *roomSpec) {
	if to := &s.spec; to.peerSource != 0 && s.peerCoverage() == nil {
		c := coverage{source: to.peerSource}
		if to.peerSource > to.source || to.epoch == firstEpoch { // It is new, but we may have heard of it late.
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

// coverEarlierRuns lets the relay speak for the sources that it was before a restart, as far as its folder has their logs.
// Their offsets would otherwise stand still, and what a mixer takes from those logs would be handed in as well.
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

// cover brings the coverage up to date.
func (s *roomState) cover(now clock.Time) {
	if c, l := s.peerCoverage(), cmp.Or(s.link, s.backupLink); c != nil && l != nil {
		c.follow(s.linkShown)
		s.linkShown = l.UpTo().Add(-s.core.lead) // Its packets reach us a step after it shows them as delivered.
	}
	s.gather(now)
}

// A gathering is the latest stretch of time in which all who were on air sent here.
type gathering struct {
	from, to clock.Time
	lasts    bool
}

// gather covers every other source for as long as all who are on air send here. One who is back within regroupTime was
// not elsewhere meanwhile. At a standby that time is covered in any case: its feed must go on if the primary dies while control is down.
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

// follow takes the time up to which the link has delivered. After a long break it has missed what had left the other relay's histories.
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

// hasAllSpeakers reports whether everybody who is on air sends here. At a standby, somebody must.
func (s *roomState) hasAllSpeakers(now clock.Time) bool {
	for i := range s.seats {
		if seat := &s.seats[i]; seat.Live() && (seat.conn == nil || now.Sub(seat.conn.rtpAt) > longestMediaGap) {
			return false
		}
	}
	return s.spec.primary || s.listeners() > 0
}

// reportCopies gives a mixer that has asked for our copies the watermarks of their sources.
func (s *subscription) reportCopies(now clock.Time, to *subscriber) {
	if s.scope != trunk.Copies {
		return
	}
	s.room.gather(now)
	lead, lost := s.room.core.lead, s.room.core.store.LostUpTo()
	say := func(kind trunk.Kind, source uint64, had spans, from clock.Time) {
		upTo := had.reach(from)
		if lost != 0 && lost > from.Add(lead) { // The source may still have what we have dropped. This takes back any earlier word.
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
}
