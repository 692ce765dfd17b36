package mixer

import (
	"cmp"
	"hash/crc32"
	"math"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// Deadline is how long after a part's end its packets may still reach the relay.
	// It leaves a good link time for parity and a resend, and every millisecond of it puts
	// viewers further from live.
	Deadline = 340 * time.Millisecond
	// longestFill is how far behind the present a room may be, and still cut every part without asking the relays what they hold.
	// It allows for the 4 s of packets that a relay always keeps, and for 3 s of frozen pictures, the most that a failover may show.
	longestFill = 7 * time.Second
	// keptInput is for how long before its next part a room keeps the input of parts that may yet be refused.
	keptInput = feed.MaxBacklog + longestFill
	// seatsWait is how long a room waits to see a join or an unmute in the ledger, when packets show that it has happened.
	// Time without the ledger does not count. The wait must end, because a forced quorum may have lost that change.
	seatsWait = 4 * time.Second
)

// A Room cuts one room's feed into parts. It is a state machine that is handed
// the time, and is not safe for concurrent use.
//
// Its driver tells it the seats, the packets and the publisher's outcomes, and
// calls Cut once the relays have delivered up to Due.
//
// Parts are numbered without gaps, and usually each covers the capture time just after the last. If that media is out of reach, the feed
// "jumps": the next segment covers another time, and records that time as an anchor.
type Room struct {
	id      room.ID
	profile feed.Profile
	engine  media.Engine
	tracks  tracks
	// renderer draws its names and images, unless it is nil.
	renderer layout.Renderer

	aligner *align.Aligner
	// kept is the aligner that has the input from droppedTo on, while refused parts from before that
	// are composed again from the relays' packet logs. Otherwise it is nil.
	kept *align.Aligner

	seats    room.Seats
	seatsRev int64
	// reached is when the furthest part so far was due. It does not follow a clock that is set back.
	reached clock.Time
	// heldTo is the time up to which the room holds every unmixed packet, as far as it can tell: it has been cutting parts, and so
	// has been subscribed, without a long break. However far behind it is, it does not jump over those packets.
	heldTo clock.Time
	// jumpTo limits a forward jump, which would otherwise go to the present, so that it skips no input that is kept or was replayed.
	jumpTo clock.Time
	// opened is when the room was opened, or 0 if the driver does not say. If that is seconds ago, a feed with no part yet begins then.
	opened clock.Time
	// droppedTo is the time before which no input is kept, not even that of uncommitted parts.
	droppedTo clock.Time
	// replayedFrom is the time from which the relays are replaying their packet logs, while the room catches up. Otherwise it is 0.
	replayedFrom clock.Time
	// unseatedAt is when the wait of seatsWait began, or 0 if the room is not waiting for seats.
	unseatedAt clock.Time

	turn turn
}

// A turn is an unbroken run of parts, from where the publisher said to resume.
type turn struct {
	number   uint64 // 0 while the room is not ours to cut
	seatsRev int64  // the oldest seats that the ledger might accept
	encoder  media.Encoder

	committed   feed.Part
	committedTo clock.Time // we never go back before this
	headEnd     clock.Time // where the committed parts end, or the first begins. A later jump does not move it.
	spooled     feed.Part  // see publish.Outcome
	next        feed.Part
	origin      clock.Time // where the current anchor puts media time zero

	messaged uint64 // the version of the last message that its parts, or the head's, have
	// overdraft is the head's, until the first part has been cut. The encoder then keeps its own.
	overdraft feed.Overdraft

	fromOpening bool // its first part is the room's, and began before we learned of its seats

	jumped feed.Part // the last part that jumped
	// The parts before redo were refused in an earlier turn, or fell due while the claim waited.
	// We hold their input, which by now no relay may, so they are cut however late it is.
	redo feed.Part
}

// inHand returns the end of the parts whose input the room still holds, for a turn that resumes at head. They end at any jump.
func (t *turn) inHand(head feed.Part) feed.Part {
	if t.jumped >= head {
		return t.jumped
	}
	return max(t.next, t.redo)
}

// NewRoom returns a room that cuts nothing until it is told to resume.
func NewRoom(id room.ID, profile feed.Profile, engine media.Engine) *Room {
	return &Room{id: id, profile: profile, engine: engine, aligner: align.New(profile, engine)}
}

// Seat takes the room's seats as of a revision of the ledger, learned just now.
func (r *Room) Seat(now clock.Time, seats room.Seats, rev int64) {
	if rev > r.seatsRev {
		r.seats, r.seatsRev = seats, rev
		r.tracks.Seat(now, &r.seats)
		if r.aligner.Seat(now, &r.seats); r.kept != nil {
			r.kept.Seat(now, &r.seats)
		}
	}
}

// Receive takes packets from a relay, and keeps none of the run's memory.
func (r *Room) Receive(run trunk.Run) {
	copied := r.tracks.Receive(run)
	if run.Stored || run.Stream.Quarantined() { // For Stored, see reader.fillsGap.
		return
	}
	r.aligner.Receive(copied)
	if first := (trunk.Packet{}); r.kept != nil && first.Read(run.Records) > 0 && first.Capture >= r.droppedTo {
		r.kept.Receive(copied)
	}
}

// touches returns the memory that Watermark and Receive use each time.
func (r *Room) touches() []prefetch.Opaque {
	return []prefetch.Opaque{prefetch.Behind(&r.aligner), r.tracks.Touches(), r.aligner.Touches()}
}

// Hear takes the publisher's outcome of a claim or a commit. A takeover from another mixer and a refused commit are handled
// alike: the room goes on from the head that the publisher gives.
// Hear reports whether the room has dropped input that it now needs. The driver must then subscribe again.
func (r *Room) Hear(now clock.Time, o publish.Outcome) (resubscribe bool) {
	t := &r.turn
	switch {
	case o.Kind == publish.Deposed || o.Head.Ended:
		*t = turn{}
	case o.Kind == publish.Resume:
		jumped := t.jumped >= o.Head.Next
		if jumped {
			r.heldTo = 0 // What we hold begins after the jump, which must be made again.
		}
		*t = turn{number: o.Turn, seatsRev: o.SeatsRev, encoder: r.engine.NewEncoder(), redo: t.inHand(o.Head.Next)}
		t.committed, t.spooled, t.next = o.Head.Next-feed.Part(o.Pending), o.Spooled, o.Head.Next
		t.origin, t.messaged, t.overdraft = now.Add(-r.phase()), o.Head.Messaged, o.Head.Overdraft
		if t.next > 0 {
			t.origin = o.Head.CapturedAt(t.next).Add(-r.profile.Start(t.next))
		} else if live := r.seats.LiveAt; live != 0 {
			t.origin, t.fromOpening = min(live, now).Add(-r.phase()/feed.PartsPerSegment), true
		} else if r.opened != 0 && now.Sub(r.opened) > feed.Replayable {
			t.origin, t.fromOpening = r.opened.Add(-r.phase()), true
		}
		if t.headEnd = r.start(t.next); o.Pending > 0 {
			t.headEnd = o.Head.CapturedAt(t.committed)
		}
		if resubscribe = r.start(t.next) < r.droppedTo; resubscribe {
			if !jumped {
				t.redo, r.jumpTo = 0, r.droppedTo.Add(longestFill)
			}
			// An aligner takes no packet twice.
			r.kept, r.aligner, r.replayedFrom = cmp.Or(r.kept, r.aligner), align.New(r.profile, r.engine), 0
			r.aligner.Seat(now, &r.seats)
		}
		r.aligner.Rewind(o.Head.Cursors)
	case o.Kind == publish.Spooled:
		t.spooled = o.Spooled
	case o.Head.Next > t.committed && t.number != 0:
		t.committed, t.committedTo = o.Head.Next, o.Head.CapturedAt(o.Head.Next)
		t.headEnd = t.committedTo
	}
	return r.tracks.hear(now, &o, r.aligner) || resubscribe
}

// phase spreads rooms that open together over a segment, and their work with them.
func (r *Room) phase() time.Duration {
	return time.Duration(crc32.ChecksumIEEE([]byte(r.id))) * time.Millisecond % feed.SegmentDuration
}

func (r *Room) start(part feed.Part) clock.Time { return r.turn.origin.Add(r.profile.Start(part)) }

// Since returns the time from which the next part needs the room's packets. It
// means something once the room has been told to resume.
func (r *Room) Since(now clock.Time) clock.Time {
	start := r.start(r.turn.next)
	if r.adrift(now) {
		start = now.Add(-2 * feed.SegmentDuration) // See jumpBy.
	}
	return start.Add(-r.aligner.Reach())
}

// Unmixed returns the time from which the next part needs the room's packets, however long ago that is. A driver
// that subscribes from then must pass on where the relays say that their replay goes on, before it has the room cut.
func (r *Room) Unmixed(now clock.Time) clock.Time {
	return min(r.Since(now), r.start(r.turn.next).Add(-r.aligner.Reach()))
}

// Uncommitted returns the time from which a successor would need the room's packets, if it found no copies.
func (r *Room) Uncommitted() clock.Time { return r.turn.headEnd.Add(-r.aligner.Reach()) }

// Replay notes that the relays will send all packets from a time on, and have no earlier ones that the room needs.
// However far behind the room is, it then jumps no further than to that time.
func (r *Room) Replay(from clock.Time) { r.replayedFrom = from }

// Replaying reports whether the room is catching up by a replay from long ago.
func (r *Room) Replaying() bool { return r.replayedFrom != 0 }

// adrift reports whether the feed must jump, because the next part's time is too far from the present for its media to be at hand.
// That time may be in the past, after an outage that filled the spool, or in the future, after the cell restarted with another clock.
func (r *Room) adrift(now clock.Time) bool {
	t := &r.turn
	behind := now.Sub(r.start(t.next))
	held := t.next < t.redo || r.start(t.next) < r.heldTo && behind <= keptInput
	held = held || r.Replaying() && r.replayedFrom.Sub(r.start(t.next)) < feed.SegmentDuration
	return behind > longestFill && !held || -behind > longestFill || r.postdated(now)
}

// postdated reports whether the next part lies in the future because the room clock was ahead, and has since been corrected.
// Waiting for that time would leave out all that is said meanwhile. If the feed has already mixed media from the
// future, it is this mixer's clock that is behind, and the part is not postdated.
func (r *Room) postdated(now clock.Time) bool {
	return r.start(r.turn.next).Sub(now) > feed.SegmentDuration && r.aligner.Mixed() < now
}

// Due returns the time up to which the relays should have delivered before the
// next part is cut. It reports false while the room waits for something else:
// its claim, newer seats, or commits.
func (r *Room) Due(now clock.Time) (clock.Time, bool) {
	t := &r.turn
	if t.number == 0 || r.seatsRev < max(1, t.seatsRev) || int(t.next-max(t.committed, t.spooled)) >= publish.Window {
		return 0, false
	}
	// The end comes when the next part would have. If it came with the last part,
	// hls.js would never load that part.
	if r.adrift(now) {
		// There is nothing more to wait for.
		return min(now, cmp.Or(r.replayedFrom, now).Add(3*feed.SegmentDuration)).Add(-feed.SegmentDuration), true
	}
	due := r.start(t.next + 1).Add(Deadline)
	if latest := r.seats.Revocations.Latest; len(latest) > 0 && r.closes(now) { // The tracks go on to the last cutoff.
		due = max(due, min(latest[len(latest)-1].Cutoff.At, due.Add(room.NoticeTime)))
	}
	return due, true
}

// closes reports whether the feed ends before its next part.
func (r *Room) closes(now clock.Time) bool {
	return r.seats.Ended && r.turn.next.Index() == 0 && r.turn.next > 0 && !r.owesFeed(now)
}

// awaitsSeats reports whether the next part must wait, because packets show a join or an unmute that the room's seats lack.
// The ledger would accept a part without that speaker, whose speech would then be missing from the feed.
// Waiting loses nothing: the relays keep the packets, and while the ledger is out nobody could watch the part anyway.
func (r *Room) awaitsSeats(now clock.Time, outage bool) bool {
	if r.seats.Ended || !r.aligner.Unseated() {
		r.unseatedAt = 0
		return false
	}
	if outage || r.unseatedAt == 0 {
		r.unseatedAt = now
	}
	return now.Sub(r.unseatedAt).Abs() < seatsWait
}

// Owed returns when the first part that is not yet committed was due.
func (r *Room) Owed() clock.Time { return r.start(r.turn.committed + 1).Add(Deadline) }

// A Draft is a part that is composed, and not yet encoded.
type Draft struct {
	publish.Part
	encoder     media.Encoder
	composition *media.Composition
	leftovers   leftover.Result
	summary     []byte // see track.Summary
}

// Encode returns the part, encoded onto buf. It touches nothing of the room's, which
// may be told things meanwhile, but must not be cut again until Encode has returned.
func (d Draft) Encode(buf []byte) publish.Part {
	if d.Last {
		d.Data, d.Offsets = buf, d.leftovers.Offsets
		d.addChunks()
		return d.Part
	}
	d.composition.Overdraft = d.Overdraft
	d.Data = d.encoder.Encode(buf, d.composition)
	d.Overdraft = d.composition.Overdraft
	d.setOffsets()
	d.bundle()
	return d.Part
}

// Cut composes the next part of whatever has come. The room must be due. The caller
// encodes the draft, and gives that to the publisher.
func (r *Room) Cut(now clock.Time) Draft {
	t := &r.turn
	p := Draft{
		Part: publish.Part{Room: r.id, Turn: t.number, Number: t.next, SeatsRev: r.seatsRev, SeatsVersion: r.seats.Version}, encoder: t.encoder,
	}
	opens := t.next.Index() == 0
	p.Messaged, p.Overdraft, t.overdraft = t.messaged, t.overdraft, nil
	if r.closes(now) {
		t.number, p.Last, p.EndedAt = 0, true, r.seats.EndedAt
		r.addLastTracks(now, &p)
		return p
	}
	if !opens && r.postdated(now) { // Only a segment can jump, and the aligner would drop all that it holds as stale.
		p.composition, p.Cursors, p.Position.Relayed = r.aligner.Blank(t.next, r.start(t.next)), r.aligner.Cursors(), r.reached
		t.next++
		r.addTracks(now, &p)
		return p
	}
	var skip time.Duration
	if opens && r.adrift(now) {
		skip = r.jumpBy(now)
	}
	if skip < 0 {
		r.kept, r.droppedTo = nil, 0
	} else if r.kept != nil && r.start(t.next).Add(skip) >= r.droppedTo {
		r.kept.Rewind(r.aligner.Cursors())
		r.aligner, r.kept = r.kept, nil
	}
	if skip != 0 {
		t.origin, t.jumped, r.heldTo = t.origin.Add(skip), t.next, now
		if r.Replaying() && skip > 0 {
			r.aligner.Skip()
		} else {
			r.aligner.Jump()
		}
	}
	if r.Replaying() || t.fromOpening && t.next == 0 {
		r.aligner.Backdate(r.start(t.next))
	}
	if now.Sub(r.start(t.next)) <= longestFill {
		r.replayedFrom = 0
	}
	if skip != 0 || t.next == 0 {
		p.Anchor = r.start(t.next)
	}
	if now.Sub(max(r.heldTo, r.start(t.next))) <= longestFill {
		r.heldTo = now
	}
	drop := r.start(t.next).Add(-keptInput)
	r.droppedTo = max(r.droppedTo, drop)
	r.aligner.Forget(max(min(t.committedTo, r.start(t.committed)), drop)) // The two differ across a jump, which may be backward.
	p.composition = r.compose(now, r.start(t.next))
	p.Messaged = t.messaged
	t.next++
	r.reached = max(r.reached, r.start(t.next).Add(Deadline))
	p.Cursors, p.Position.Relayed = r.aligner.Cursors(), r.reached
	r.addTracks(now, &p)
	return p
}

// jumpBy returns how far the feed must jump. That is a whole number of segments, so that the room keeps its phase, and leaves
// the first part after the jump already due. A postdated feed jumps further back, to the media that has been waiting.
func (r *Room) jumpBy(now clock.Time) time.Duration {
	if r.jumpTo.Sub(r.start(r.turn.next)) > longestFill/2 {
		now = min(now, max(r.jumpTo, now.Add(-feed.MaxBacklog)))
	}
	untilDue := r.start(r.turn.next+1).Sub(r.start(r.turn.next)) + Deadline
	if r.Replaying() && r.replayedFrom > r.start(r.turn.next) {
		now = min(now, r.replayedFrom.Add(untilDue))
		r.jumpTo = now // The jump may be refused after the replay is over.
	} else if r.postdated(now) {
		now = min(now, r.aligner.Earliest(max(r.aligner.Mixed(), now.Add(-feed.MaxBacklog))).Add(untilDue))
	}
	behind := now.Sub(r.start(r.turn.next + 1).Add(Deadline))
	if behind < 0 {
		behind -= feed.SegmentDuration
	}
	return behind.Truncate(feed.SegmentDuration)
}

// Report returns what the room has had to say since it was last asked.
func (r *Room) Report() align.Report { return r.aligner.Report() }

// Wants returns what the relays need to know to choose each speaker's simulcast layers.
func (r *Room) Wants() trunk.Wants {
	wants := r.aligner.Wants()
	for seat := range wants {
		if r.tracks.Whole {
			wants[seat] = trunk.Want{Width: math.MaxUint16, Height: math.MaxUint16} // No layer fills that, so the largest is sent.
		}
	}
	return wants
}

// Problems returns what the feed has lately left out of its speakers' media.
func (r *Room) Problems() []problem.Problem { return r.aligner.Problems() }
