package align

import (
	"encoding/binary"
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// maxSkew is how far two connections' capture times may be out of step without harm to the order of frames,
// beyond what their bounds admit: by a relay whose room clock is off, or a sender's clock that steps at a move.
const maxSkew = 250 * time.Millisecond

// maxClockError is how far apart two relays' room clocks can be for long.
const maxClockError = clock.MaxOffset + maxSkew

// A place says where a video frame or an audio packet stands in its speaker's track.
type place struct {
	stream         trunk.Stream
	layer          trunk.Layer
	seq            int64
	capture.Bounds            // as the speaker's estimator placed it
	relayed        clock.Time // its capture time by its relay alone, which owes nothing to the sender's clock
}

func (p place) is(q place) bool { return p.sameLayer(q) && p.seq == q.seq }

func (p place) sameLayer(q place) bool { return p.stream == q.stream && p.layer == q.layer }

// A cursor is what the feed has had of one seat's on-air interval.
type cursor struct {
	since uint64     // which on-air interval
	from  clock.Time // see onAirInterval

	video, audio lastMixed
	// showing says that the last feed frame had the speaker's video, so the next may hold it.
	showing bool
	// The last audio packet ends at this sample of the feed, and at this RTP time.
	audioEnd, audioEndRTP int64
	// unfinished says that the feed has all of that packet up to the last part's end, and that the rest is for the next part.
	unfinished bool
}

// A lastMixed is the last frame or packet of a track that was mixed. It is zero until one is.
type lastMixed struct {
	place
	// runStart is when the unbroken run of frames that ends here began.
	runStart clock.Time
}

func (m *lastMixed) advance(to place) {
	if to.stream != m.stream || to.Capture.Sub(m.Capture).Abs() > capture.MaxFrameGap {
		m.runStart = max(to.Capture, to.relayed)
	}
	m.place = to
}

// admits reports whether p is surely later than last, and within the on-air interval.
//
// Within a track, the sequence numbers tell. Across the simulcast layers of a stream, the sender's own clock
// tells, or until that is known the bounds must not overlap. Across streams, the sender's own clock tells, whatever the
// relays think. That clock may step or go unreported, so there is a second condition. A speaker sends on one
// stream at a time, so their runs cannot overlap: last's run must be over, and p's must reach well past its start.
func (c *cursor) admits(last *lastMixed, p place, s *speaker) bool {
	if p.stream == last.stream && last.Capture != 0 {
		if p.layer == last.layer {
			return p.seq > last.seq
		}
		timed := p.Sender != 0 && last.Sender != 0
		return p.Capture > last.Capture && last.Precedes(p.Bounds) && (timed || p.Earliest() > last.Latest())
	}
	if !p.stream.Within(c.since) || min(p.Capture, p.earliest().Add(entryMargin)) < c.from {
		return false
	}
	// A clock has been set back, or is another device's, if it says that p is older than anything that we hold, or
	// that it is earlier although the relays are sure that it is later.
	after, setBack := p.Sender.Sub(last.Sender), p.Earliest().Sub(last.Latest()) > maxClockError
	notLaterBySender := p.Sender != 0 && last.Sender != 0 && -memory < after && after <= 0
	if notLaterBySender && !setBack {
		return false
	}
	if p.Capture <= last.Capture {
		return last.Capture.Sub(p.Capture) > memory
	}
	return !s.runReaches(last.stream, p.Capture, p.Capture.Add(audioSlack)) &&
		s.runReaches(p.stream, p.Capture, last.runStart.Add(max(maxSkew, p.Error+last.Error)))
}

// runReaches reports whether a stream goes on from one time to another, in either track, with no gap longer
// than a frame's. It counts packets that are not yet due, so it sees a little beyond the part.
func (s *speaker) runReaches(id trunk.Stream, from, to clock.Time) bool {
	for st := s.find(id); st != nil && from < to; {
		next := from
		extend := func(stream trunk.Stream, t clock.Time) {
			if stream == id && t.Sub(from) < capture.MaxFrameGap {
				next = max(next, t)
			}
		}
		for i := range st.audio.packets {
			extend(id, st.audio.packets[i].placed.Capture)
		}
		for _, l := range st.layers {
			for i := range l.packets {
				extend(id, l.packets[i].placed.Capture)
			}
		}
		for i := range s.audio {
			extend(s.audio[i].stream, s.audio[i].Capture)
		}
		for i := range s.frames {
			extend(s.frames[i].stream, s.frames[i].Capture)
		}
		if next == from {
			break
		}
		from = next
	}
	return from >= to
}

// cursorFormat opens the encoded cursors. The format before it opened with a time, whose first byte is larger.
const cursorFormat = 1

// Cursors returns what the parts composed so far have had of each speaker. They
// are committed twice a second for every room, so they are kept small.
func (a *Aligner) Cursors() []byte {
	base := a.composition.At
	b := binary.AppendVarint(append(make([]byte, 0, 64*len(a.speakers)), cursorFormat), int64(base))
	put := func(values ...int64) {
		for _, v := range values {
			b = binary.AppendVarint(b, v)
		}
	}
	// Rounding up can only keep a frame out, never let one in again. The lowest bit tells a time from none.
	millis := func(t clock.Time) int64 {
		if t == 0 {
			return 0
		}
		return 2*(t.Sub(base).Milliseconds()+1) + 1
	}
	var unfinished int64 // a bit for each seat
	for seat, c := range a.cursors {
		if c.unfinished {
			unfinished |= 1 << seat
		}
		if put(int64(c.since)); c.since == 0 {
			continue
		}
		showing := int64(c.video.layer) << 1
		if c.showing {
			showing |= 1
		}
		put(millis(c.from), showing, c.audioEnd, c.audioEndRTP, int64(c.video.stream), int64(c.audio.stream^c.video.stream))
		for _, m := range [...]*lastMixed{&c.video, &c.audio} {
			put(m.seq, millis(m.Capture), (m.Error + time.Millisecond - 1).Milliseconds(), int64(m.Sender), millis(m.runStart))
		}
	}
	put(unfinished)
	return b
}

// Rewind makes the next part follow the one whose cursors these are, whichever mixer composed
// it. Without cursors, or with those of another format, everyone starts from when we learned of them.
func (a *Aligner) Rewind(cursors []byte) {
	if clear(a.cursors[:]); len(cursors) == 0 || cursors[0] != cursorFormat {
		return
	}
	cursors, a.rewound = cursors[1:], true
	next := func() int64 {
		v, size := binary.Varint(cursors)
		cursors = cursors[max(0, size):]
		return v
	}
	base := clock.Time(next())
	moment := func() clock.Time {
		if v := next(); v != 0 {
			return base.Add(time.Duration(v>>1) * time.Millisecond)
		}
		return 0
	}
	for seat := range a.cursors {
		c := &a.cursors[seat]
		if c.since = uint64(next()); c.since == 0 {
			continue
		}
		c.from = moment()
		showing := next()
		c.showing, c.video.layer = showing&1 == 1, trunk.Layer(showing>>1)
		c.audioEnd, c.audioEndRTP = next(), next()
		c.video.stream = trunk.Stream(next())
		c.audio.stream = trunk.Stream(next()) ^ c.video.stream
		for _, m := range [...]*lastMixed{&c.video, &c.audio} {
			m.seq, m.Capture, m.Error = next(), moment(), time.Duration(next())*time.Millisecond
			m.Sender, m.runStart = capture.SenderTime(next()), moment()
		}
	}
	unfinished := next()
	for seat := range a.cursors {
		a.cursors[seat].unfinished = unfinished>>seat&1 == 1
	}
}

// Jump says that the next part does not start where the last one ended. The
// cursors keep their places: it may be only our own clock that was wrong.
func (a *Aligner) Jump() {
	a.ended = nil
	a.Skip()
}

// Skip is a jump to a time in the past, in which those who have since gone off the air may still be on it.
func (a *Aligner) Skip() {
	for i := range a.cursors {
		a.cursors[i].audioEnd = 0
	}
}
