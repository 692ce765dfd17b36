package mixer

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// An intake pulls one room's packets from its sources, and tells package cut what each has delivered.
type intake struct {
	room  room.ID
	epoch uint64
	// deliver takes a run of packets, and the watermark that their source had before them. It is called with lock held.
	deliver func(trunk.Run, clock.Time)
	lock    *roomLock
	// touches is the memory that deliver uses.
	touches []prefetch.Opaque

	sources []source
	readers []*reader
	facts   []cut.Source // reused by each round

	wants    trunk.Wants
	progress progress
	offsets  feed.Offsets
	reported feed.Offsets // as the relays were last told them
	// rewound says that the room takes its input from a replay from long ago.
	rewound bool
}

// A source is one of the room's [room.Source]s, with the mixer's state for it.
type source struct {
	room.Source
	primary bool
	relay   *relay  // nil if that has been removed
	reader  *reader // likewise, and for a far source that is read through copies
	// copiedTo is how far those copies have been whole.
	copiedTo clock.Time
	lapsed   bool // see describeFar
	// waited is how long due parts have lacked this source's packets, since it was last up to date.
	// It is counted in rounds of the mixer's loop, so that a pause of the mixer's own process does not add to it.
	waited time.Duration
	// hedged says that other relays are asked for their copies of it.
	hedged bool
	// missing says that the last part that was due lacked this source's packets. silent says that its relay was silent at that time.
	missing, silent bool
}

// over reports whether the relay process that was this source has ended. Its packets then exist only as copies, on the other
// relay or on its own disk. A trunk may reconnect to the relay's next process before the ledger shows the restart.
func (s *source) over() bool {
	if ended := s.relay == nil || s.relay.run != s.Run; ended || s.reader == nil {
		return ended
	}
	own := s.reader.own
	return !own.Queued() && !own.Refused() && own.Source() != s.ID
}

// follow subscribes to the relay of each of a placement's sources. New subscriptions start at since. A relay that the
// placement no longer lists may not know that yet, so its subscription stays until it refuses the room or falls silent.
func (in *intake) follow(p *room.Placement, cell relays, since clock.Time) {
	in.readers = slices.DeleteFunc(in.readers, func(r *reader) bool {
		listed := slices.ContainsFunc(p.Sources, func(s room.Source) bool { return s.Node == r.relay.name })
		done := cell[r.relay.name] != r.relay || !listed && (r.own.Refused() || r.relay.silent())
		if done {
			r.close()
		}
		return done
	})
	sources := make([]source, len(p.Sources))
	for i, listed := range p.Sources {
		s, at := &sources[i], cell[listed.Node]
		if j := slices.IndexFunc(in.sources, func(old source) bool { return old.ID == listed.ID && old.relay == at }); j >= 0 {
			*s = in.sources[j]
		}
		if s.Source, s.primary, s.relay = listed, listed.Holds(p.Relay), at; !s.far() || in.rewound {
			s.reader = in.readerAt(at, since)
		}
	}
	in.sources = sources
}

func (in *intake) readerAt(at *relay, since clock.Time) *reader {
	if at == nil {
		return nil
	}
	if i := slices.IndexFunc(in.readers, func(r *reader) bool { return r.relay == at }); i >= 0 {
		return in.readers[i]
	}
	r := &reader{relay: at, trunk: at.trunkWithSpace()}
	r.own, in.readers = in.subscribe(r, trunk.Local, since), append(in.readers, r)
	return r
}

func (in *intake) subscribe(r *reader, scope trunk.Scope, since clock.Time) *subscription {
	request := trunk.Request{Room: in.room, Epoch: in.epoch, Scope: scope, Since: since, Wants: in.wants, Offsets: in.offsets}
	sub := r.trunk.Mix(request, func(run trunk.Run, watermark clock.Time) {
		if !r.relay.busy.Load() { // A store would wait for the copy of the last run to reach the cache.
			r.relay.busy.Store(true)
		}
		run.Slack = run.Slack.Plus(time.Duration(r.relay.ahead.Load()))
		if heard := int64(r.trunk.Heard()); scope == trunk.Local && r.speakerAt.Load() != heard {
			r.speakerAt.Store(heard)
		}
		if feed.IsLoss(run.Source) {
			r.dropped.Store(true)
		}
		if run.Encoder {
			r.encoderAt.Store(int64(r.trunk.Heard()))
		}
		run.Stored, run.Far = r.fillsGap.Load(), r.relay.far
		if in.lock.TryLock() {
			defer in.lock.Unlock()
			in.receive(r, run, watermark)
		} else {
			in.receiveLater(r, run, watermark)
		}
	}, append(slices.Clip(in.touches), prefetch.Behind(r), prefetch.Behind(&in.deliver), prefetch.Behind(in.lock))...)
	if in.progress.since != 0 {
		sub.Progress(in.progress.since, in.progress.safe, in.offsets)
	}
	return &subscription{Subscription: sub, since: since}
}

func (in *intake) receive(r *reader, run trunk.Run, watermark clock.Time) {
	if !r.closed.Load() { // The room may since have dropped what that watermark stands for.
		in.deliver(run, watermark)
	}
}

func (in *intake) receiveLater(r *reader, run trunk.Run, watermark clock.Time) {
	run.Records = slices.Clone(run.Records)
	in.lock.leave(func() { in.receive(r, run, watermark) })
}

func (in *intake) close() {
	for _, r := range in.readers {
		r.close()
	}
	in.sources, in.readers = nil, nil
}

// subscriptions yields all that are open.
func (in *intake) subscriptions(yield func(*subscription) bool) {
	for _, r := range in.readers {
		for s := range r.subscriptions {
			if !yield(s) {
				return
			}
		}
	}
}

// rewind asks the relays to replay from a time, unless they have been asked already. If underWay says that one relay's
// replay has begun, only those that have not answered are asked.
func (in *intake) rewind(since clock.Time, underWay bool) {
	again := func(s *subscription) bool { return s != nil && s.since != since && (!underWay || s.Resumes() == 0) }
	for _, r := range in.readers {
		if again(r.own) {
			r.own.Close()
			r.own = in.subscribe(r, trunk.Local, since)
		}
		if again(r.copies) {
			r.copies.Close()
			r.copies = nil // The next round asks anew.
		}
	}
}

// delivered reports whether a part that is due may be cut. It must be asked once in each round.
func (in *intake) delivered(now clock.Time, part cut.Part) bool {
	for i := range in.sources {
		in.sources[i].observe(now, part)
	}
	in.route(now, part)
	in.hedge(part)
	in.facts = in.facts[:0]
	for i := range in.sources {
		if s := &in.sources[i]; s.far() {
			in.facts = append(in.facts, in.describeFar(now, part, s))
		} else {
			in.facts = append(in.facts, in.describe(now, part, s))
		}
		in.sources[i].missing = !in.facts[i].Delivered(part)
	}
	awaited := cut.Awaited(part, in.facts)
	for i := range in.facts {
		if s := &in.facts[i]; awaited.Has(i) && s.Quiet > cut.ReplayGrace {
			explainWait.Do(func() {
				slog.Warn("feeds wait for a relay that may have the only copy of what was said; "+
					"start it or mend the network, or remove it if it is lost", "room", in.room, "peer", s.Node)
			})
		}
	}
	return awaited == 0
}

var explainWait = rate.Sometimes{Interval: time.Minute}

// observe adds a round to the wait for a source that is behind, and decides whether to ask other relays for copies of it. It never asks
// for copies of a primary that is heard: that one's replay may only be queued, and the copies would add to the load that delays it.
func (s *source) observe(now clock.Time, part cut.Part) {
	if s.reader == nil || s.far() {
		return
	}
	back := s.silent && !s.reader.relay.silent()
	if s.silent = s.reader.relay.silent(); back && now.Sub(part.Due) > cut.EncoderGrace {
		s.waited = 0 // The feed has stood still for longer than any live grace, and the relay now needs a moment to replay.
	}
	switch upTo := s.reader.sentTo(); {
	case upTo < part.Due:
		s.waited += round
		lags := s.waited > cut.Silence && s.reader.own.UpTo() < part.Due
		s.hedged = s.hedged || s.silent || lags && !s.primary
	case upTo > now.Add(-cut.Silence) || part.CatchingUp:
		s.waited, s.hedged = 0, false
	}
}

// hedge subscribes to the copies of each relay that may hold some that a part needs, and to no others.
func (in *intake) hedge(part cut.Part) {
	for _, r := range in.readers {
		needed := in.proxies(r, part) || slices.ContainsFunc(in.sources, func(s source) bool {
			wanted := s.over() || s.reader != r && (s.hedged || in.rewound && !s.replaysAll())
			return wanted && part.Needs(s.Source) && in.overlaps(r, &s)
		})
		if needed && r.copies == nil && !r.relay.silent() {
			r.copies = in.subscribe(r, trunk.Copies, part.Since)
		} else if !needed && r.copies != nil {
			r.copies.Close()
			r.copies = nil
		}
	}
}

// replaysAll reports whether the source's relay can be relied on for all of a replay from long ago. A second replay of its copy would
// then only double the load of a late takeover. A relay drops what it has neither memory nor disk for, but says so before its watermark.
func (s *source) replaysAll() bool {
	r := s.reader
	return r != nil && s.To == 0 && !s.far() && !s.silent && !r.own.Refused() && !r.dropped.Load()
}

// overlaps reports whether a relay may have a copy of a source. A relay that got the room after the source lost it has
// only the backlog that it fetched, which only a replay from long ago needs.
func (in *intake) overlaps(r *reader, s *source) bool {
	return slices.ContainsFunc(in.sources, func(holder source) bool {
		return holder.reader == r && holder.Site == s.Site && (s.To == 0 || holder.From < s.To || in.rewound)
	})
}

func (in *intake) describe(now clock.Time, part cut.Part, s *source) cut.Source {
	r := s.reader
	if r == nil {
		return cut.Source{Source: s.Source, Removed: true}
	}
	facts := cut.Source{
		Source: s.Source, Watermark: r.sentTo(), Quiet: r.relay.quiet, Late: s.waited, Wiped: s.Run < r.relay.firstRun,
		Offers: r.offers(in.progress.since.Add(2 * feed.SegmentDuration)),
	}
	if !part.CatchingUp {
		facts.Late = min(s.waited, now.Sub(part.Due))
	}
	if !s.over() {
		// A relay whose port refuses takes nothing in. But with no other relay up, a feed that is far behind has nothing better to do.
		expected := r.relay.irreplaceable && (part.CatchingUp || !r.relay.trunk.Gone())
		facts.Primary, facts.Alive = s.primary, r.relay.alive || expected
		facts.InUse, facts.Encoder = r.stillSends(&r.speakerAt), r.stillSends(&r.encoderAt)
	}
	facts.Covered = in.covered(s)
	return facts
}

// covered returns up to when other relays stand in for a source.
func (in *intake) covered(s *source) (upTo clock.Time) {
	for _, holder := range in.readers {
		if holder.copies != nil {
			upTo = max(upTo, holder.copies.Covered(s.ID))
		}
	}
	return upTo
}

// stalledBy reports whether the feed lacks the source at an index, whose relay is alive and cut off from us.
func (in *intake) stalledBy(i int) bool {
	s := &in.sources[i]
	return s.missing && s.reader.relay.alive && s.reader.relay.quiet > failoverTime && s.waited > cut.LiveGrace
}

// watermarks yields how far each source's log has been delivered, by its own relay or from a copy.
func (in *intake) watermarks(yield func(source uint64, upTo clock.Time) bool) {
	for s := range in.subscriptions {
		for source, upTo := range s.Watermarks {
			if !yield(source, upTo) {
				return
			}
		}
	}
}

// want tells the relays the sizes of the tiles, if they have changed.
func (in *intake) want(wants trunk.Wants) {
	if wants == in.wants {
		return
	}
	in.wants = wants
	for s := range in.subscriptions {
		s.Want(wants)
	}
}

// resumes returns the earliest time from which a relay's replay from long ago goes on, and whether any has just said so.
func (in *intake) resumes() (from clock.Time, news bool) {
	for s := range in.subscriptions {
		if own := s.Resumes(); own != 0 {
			from, news, s.resumes = min(cmp.Or(from, own), own), news || own != s.resumes, own
		}
	}
	return from, news
}

// report tells the relays how far the room has got, if that has changed by enough to matter.
// New offsets always do: a relay that has not heard of them in time writes its log to disk.
func (in *intake) report(p progress) {
	moved := max(p.since.Sub(in.progress.since).Abs(), p.safe.Sub(in.progress.safe).Abs()) >= feed.SegmentDuration
	if !moved && slices.Equal(in.offsets, in.reported) {
		return
	}
	in.progress, in.reported = p, in.offsets
	for s := range in.subscriptions {
		s.Progress(p.since, p.safe, in.offsets)
	}
}

// requestKeyframe asks every relay, since only one that sends us the stream will act on it.
func (in *intake) requestKeyframe(layer trunk.Source) {
	for s := range in.subscriptions {
		s.RequestKeyframe(layer)
	}
}
