package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// exportEvery is how often a mixer gets a batch and every subscriber a tick.
	// A mixer works 300 ms behind capture, and each batch costs it CPU.
	exportEvery = 50 * time.Millisecond
	// spareEvery is the same interval for a standby relay's backup copy. When we die it must
	// have all that was captured over 500 ms before, and retransmission may have taken half of that.
	spareEvery = 200 * time.Millisecond

	// A subscriber with maxBacklog bytes unwritten gets nothing more, and so no ticks,
	// until it has caught up. What it misses waits in the histories.
	maxBacklog = 8 << 20
	// Live packets go first, so that a mixer's takeover delays no listener. Replays are sent only while
	// the backlog is below replayBacklog bytes, and about replayStep bytes in each step.
	replayBacklog = 2 << 20
	replayStep    = 1 << 20
	// Live packets alone may keep the backlog above that. Replays then get one batch after each replayPatience.
	replayPatience = 200 * time.Millisecond
	// A batch is sent once it has batchSize bytes. A larger one would take fresh memory, and the loop would wait for the
	// system to supply it.
	batchSize = 128 << 10
)

// A pipe carries batches of messages to one subscriber, and never waits.
type pipe interface {
	// send takes a batch, and returns an empty one to fill next.
	send([]byte) []byte
	// backlog returns how many bytes have not been written yet.
	backlog() int
}

// A subscriber is a mixer or another relay, as one loop sees it.
type subscriber struct {
	pipe  pipe
	batch []byte
	due   clock.Time

	byID    map[uint32]*subscription
	waiting []*subscription // for their replay; those that reach furthest back come first, as their viewers will stall first
	prompt  []*subscription // of the scope Peer, which are served at every step
	batched []*subscription // all others
	relay   bool
	ticked  clock.Time // its last watermark

	replayed clock.Time // when its replays last had a turn, or none waited
}

// A subscription is a cursor in each of a room's streams, so a replay and the
// live packets that follow it are read in the same way, and neither needs a queue.
type subscription struct {
	id      uint32
	scope   trunk.Scope
	room    *roomState
	cursors []cursor
	wants   trunk.Wants
	began   clock.Time
	since   clock.Time // from when the next export must be decodable
	ended   bool

	// These are for a mixer, which has an epoch. Its replay goes no further than until, and has been sent up to reached.
	epoch               uint64
	until, reached      clock.Time
	closed              map[*packetlog.History]packetlog.Position
	next, sentWatermark clock.Time   // from when its next part needs packets, and up to when it was last told that it has all
	sentAsSource        uint64       // the source that we then were
	offsets             feed.Offsets // from which its replay began
	committed           feed.Offsets // the latest that it has reported
	stored              *packetlog.Replay
}

func newSubscriber(p pipe) *subscriber {
	return &subscriber{pipe: p, byID: map[uint32]*subscription{}}
}

func (s *subscriber) say(m trunk.Message) {
	if cap(s.batch)-len(s.batch) < len(m.Run.Records) {
		s.batch = slices.Grow(s.batch, len(s.batch)+len(m.Run.Records)) // append would get there in many small steps
	}
	s.batch = m.Append(s.batch)
}

// covers reports whether the subscription is for packets that came here straight from their speaker, or for those that did not.
func (s *subscription) covers(local bool) bool {
	return s.scope != trunk.Log && local != (s.scope == trunk.Copies)
}

// takes reports whether the subscription gets a stream. One that is off air is only for the other relay's listeners.
func (s *subscription) takes(st *stream) bool {
	return s.covers(st.local) && (!st.history.OffAir || s.scope.Forwarded())
}

func (s *subscription) follow(st *stream) {
	if s.takes(st) {
		s.cursors = append(s.cursors, cursor{stream: st})
	}
}

// request does what a subscriber asks.
func (c *core) request(now clock.Time, from *subscriber, r trunk.Request) {
	sub := from.byID[r.ID]
	switch {
	case r.Verb == trunk.Subscribe:
		from.end(sub)
		r.Since = r.Since.Add(-c.lead)
		from.subscribe(now, c.roomsByID[r.Room], r)
	case r.Verb == trunk.Unsubscribe:
		from.end(sub)
	case sub == nil:
	case r.Verb == trunk.Choose:
		sub.want(r.Wants)
	case r.Verb == trunk.Progress && sub.scope == trunk.Far:
		sub.takeProgress(r)
	case r.Verb == trunk.Progress:
		if sub.room.log.Commit(sub.epoch, r.Safe, r.Offsets, c.lead); sub.scope == trunk.Local {
			sub.room.forwardProgress()
		}
		sub.committed = r.Offsets
		sub.next = max(sub.next, r.Since.Add(-c.lead))
		sub.advance(now, r.Since.Add(-c.lead), from)
	default:
		sub.requestKeyframe(now, r.Source)
	}
}

func (s *subscription) want(wants trunk.Wants) {
	if s.wants = wants; s.epoch != 0 {
		s.room.mixerWants = wants
	}
}

// requestKeyframe ignores a layer that the subscriber no longer gets. Its last frame may have been cut short.
func (s *subscription) requestKeyframe(now clock.Time, source trunk.Source) {
	for _, c := range s.cursors {
		if seat := &s.room.seats[c.stream.seat]; seat.Video == room.Screen && c.stream.id == source.Stream {
			seat.refreshScreen(now, c.stream)
		}
		for _, l := range c.stream.layers {
			if l.source() == source && (!l.simulcast() || c.following.Has(l.id)) {
				l.demand.wanted = true
			}
		}
	}
}

func (s *subscriber) subscribe(now clock.Time, state *roomState, r trunk.Request) {
	if state == nil {
		s.say(trunk.Message{Kind: trunk.Unknown, ID: r.ID})
		return
	}
	if r.Scope == trunk.Far && now.Sub(r.Since) > 2*packetlog.Window {
		r.Since = now // Its copy has a gap in any case, and its listeners need only the last keyframes.
	}
	sub := &subscription{id: r.ID, scope: r.Scope, room: state, since: r.Since, next: r.Since, epoch: r.Epoch, until: never}
	sub.committed = r.Offsets
	if sub.began, sub.offsets = now, r.Offsets; sub.epoch != 0 || r.Scope == trunk.Log {
		sub.stored = state.core.store.Replay(state.spec.room, sub.coversSource)
	}
	if sub.want(r.Wants); sub.epoch != 0 && now.Sub(r.Since) > packetlog.Window {
		sub.until = 0
		sub.advance(now, r.Since, s)
	}
	for i := range state.seats {
		seat := &state.seats[i]
		for _, st := range seat.streams {
			if sub.takes(st) {
				sub.cursors = append(sub.cursors, sub.replayOf(seat, st, r.Since))
			}
		}
	}
	if r.Scope == trunk.Copies {
		state.needLink(now, r.Since)
	}
	state.subscriptions = append(state.subscriptions, sub)
	place, _ := slices.BinarySearchFunc(s.waiting, r.Since+1, func(w *subscription, t clock.Time) int { return cmp.Compare(w.since, t) })
	s.byID[r.ID], s.waiting = sub, slices.Insert(s.waiting, place, sub)
	s.relay = r.Scope >= trunk.Peer && r.Scope != trunk.Far // A mixer waits for the watermarks of a far trunk.
}

// replayOf returns the cursor with which the replay of one of a seat's streams begins. It has all that was captured since a
// time, and whatever its capture all that is not saved: for a mixer all of that, and for a relay what has arrived since that time.
func (s *subscription) replayOf(seat *seat, st *stream, since clock.Time) cursor {
	// This suffices if its own history has only audio, or another stream had taken over by then.
	c := cursor{stream: st, at: st.history.Seek(since), videoPackets: st.videoPackets}
	if len(st.layers) > 0 && !st.simulcast() {
		current := st == seat.video || st.keyed == 0 || st.captured() >= since
		if from := s.decodableFrom(st.layers[0], since); current || from < since {
			c.at = st.layers[0].replayFrom(from)
		}
	}
	var had clock.Time
	if s.epoch == 0 {
		had = since.Add(s.room.core.lead - 2*spareEvery) // Its last link had brought no more.
	}
	if at, ok := st.history.Unsaved(had); ok {
		c.at = min(c.at, at)
	}
	for _, l := range st.layers {
		taken := s.epoch != 0 && !l.history.Unwanted || l == st.layerFor(0)
		if at, ok := l.history.Unsaved(had); ok && l.simulcast() && taken {
			c.following, c.layerAt[l.id] = c.following.With(l.id), min(at, l.replayFrom(s.decodableFrom(l, since)))
			l.demand.wanted = l.demand.wanted || len(l.keyframes) == 0 && l.running() && l.chain.open
		}
	}
	return c
}

// decodableFrom returns the capture time from which a layer's replay since a time must decode. A mixer saves late video
// with the frames back to its keyframe. That may be any which is not saved yet, or one that still awaits its repair.
func (s *subscription) decodableFrom(l *layer, since clock.Time) clock.Time {
	if s.epoch == 0 {
		return since
	}
	if since.Sub(l.chain.capture) < packetlog.RepairTime {
		since = min(since, l.chain.capture)
	}
	return l.history.OldestUnsaved(since)
}

func (s *subscriber) end(sub *subscription) {
	if sub == nil {
		return
	}
	sub.ended = true
	sub.room.subscriptions = slices.DeleteFunc(sub.room.subscriptions, func(other *subscription) bool { return other == sub })
	delete(s.byID, sub.id)
}

// export sends the subscriber what is due to it.
func (c *core) export(now clock.Time, s *subscriber) {
	due, backlog := now >= s.due, s.pipe.backlog()
	if backlog >= maxBacklog {
		c.counts[countTrunkStalled]++
		return
	}
	replaying := len(s.waiting) == 0 || backlog < replayBacklog || now.Sub(s.replayed) >= replayPatience
	if s.prompt = s.exportAll(now, s.prompt); due {
		s.batched = s.exportAll(now, s.batched)
	}
	if replaying {
		c.replay(now, s)
	}
	if due {
		s.ticked = c.watermarkAt(now)
		s.say(trunk.Message{Kind: trunk.Tick, Loop: c.index, UpTo: s.ticked})
		for _, sub := range s.prompt {
			if sub.scope == trunk.Far {
				s.say(trunk.Message{Kind: trunk.Reached, ID: sub.id, Source: sub.room.spec.source, UpTo: s.ticked})
			}
		}
		if s.due = now.Add(exportEvery); s.relay {
			s.due = now.Add(spareEvery)
		}
	}
	if len(s.batch) > 0 {
		s.batch = s.pipe.send(s.batch)
	}
}

// exportAll sends what is new for some subscriptions, and returns those that go on.
func (s *subscriber) exportAll(now clock.Time, subs []*subscription) []*subscription {
	for some := range slices.Chunk(subs, warmRooms) {
		warmSubscriptions(some)
		for _, sub := range some {
			if len(s.batch) >= batchSize && s.pipe.backlog() < maxBacklog {
				s.batch = s.pipe.send(s.batch)
			}
			s.exportLive(now, sub)
		}
	}
	return slices.DeleteFunc(subs, func(sub *subscription) bool { return sub.ended })
}

func (s *subscriber) exportLive(now clock.Time, sub *subscription) {
	if !sub.ended && sub.room.gone {
		s.say(trunk.Message{Kind: trunk.Unknown, ID: sub.id})
		s.end(sub)
	}
	if !sub.ended && sub.lapsed(now) {
		s.renew(now, sub)
	}
	if !sub.ended {
		if sub.scope == trunk.Copies && sub.epoch != 0 {
			sub.exportClosed(s)
		}
		sub.export(now, s, false)
		sub.reportCopies(now, s)
		sub.sendWatermark(s)
	}
}

// sendWatermark says how far the subscriber has had all packets, if that has changed: as far as its replay has got,
// or else as our ticks say. A mixer is first told what the replay may lack because our store has dropped it.
func (s *subscription) sendWatermark(to *subscriber) {
	core, source := s.room.core, s.room.spec.source
	changed := s.reached != s.sentWatermark || source != s.sentAsSource
	if s.sentWatermark, s.sentAsSource = s.reached, source; !changed || s.scope == trunk.Far {
		return
	}
	if lost := s.room.log.LostUpTo(source, core.lead); lost != 0 && s.epoch != 0 && s.scope == trunk.Local {
		to.say(trunk.Message{Kind: trunk.Copied, ID: s.id, Source: feed.LossOf(source), UpTo: lost})
	}
	if s.reached == never {
		to.say(trunk.Message{Kind: trunk.Current, ID: s.id, Source: source, Loop: core.index})
	} else {
		to.say(trunk.Message{Kind: trunk.Reached, ID: s.id, Source: source, UpTo: s.reached.Add(core.lead)})
	}
}

func (c *core) replay(now clock.Time, s *subscriber) {
	left := replayStep
	s.replayed = now
	s.waiting = slices.DeleteFunc(s.waiting, func(sub *subscription) bool {
		if sub.ended {
			return true
		}
		if sub.room.gone {
			sub.until = never
		}
		if sub.reached == sub.until {
			if now >= s.due {
				sub.reportCopies(now, s)
			}
			return false
		}
		if left > 0 && len(s.batch) >= batchSize {
			left -= len(s.batch)
			if s.batch = s.pipe.send(s.batch); s.pipe.backlog() >= replayBacklog {
				left = 0
			}
		}
		switch {
		case left <= 0:
			return false
		case sub.scope == trunk.Log: // It gets a step only with each tick, so that the other relay's disk keeps up.
			if now < s.due || !sub.exportLog(s) {
				return false
			}
		case sub.epoch != 0:
			if !sub.exportStored(now, s) {
				return false
			}
			sub.exportClosed(s)
		case sub.scope >= trunk.Peer:
			sub.exportClosed(s)
		}
		sub.export(now, s, true)
		sub.reportCopies(now, s)
		sub.reached = sub.until
		if sub.sendWatermark(s); sub.until != never {
			return false
		}
		if sub.stored = nil; sub.scope != trunk.Copies {
			sub.closed = nil
		}
		if sub.scope.Forwarded() {
			s.prompt = append(s.prompt, sub)
		} else {
			s.batched = append(s.batched, sub)
		}
		c.counts[countReplayed]++
		return true
	})
}
