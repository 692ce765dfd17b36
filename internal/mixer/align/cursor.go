package align

import (
	"encoding/binary"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// Two streams of one speaker share no numbering. A frame from another stream is
// taken only if two witnesses agree that it is later than the last.
//
// One is the sender's own clock, which no queue can mislead, but which may step, or
// go unreported. The other is the relays' estimates of capture time, which differ.
// But a speaker sends on one stream at a time, so the frame lies either before or
// after the whole stretch that we are in, and they need only tell which. A stretch
// too short for that is left only for a stay that begins after its own has ended, and only
// if the two witnesses name much the same distance.
const (
	// unreported is how long a stream that came with no sender reports must have
	// stopped before one that has them is believed. Queues have held frames for 3 s.
	unreported = 3 * time.Second
	// disagreement is the most by which two estimates may differ: each is promised
	// to be within 300 ms.
	disagreement = 600 * time.Millisecond
	// concord is how near the witnesses come when both are right.
	concord = 80 * time.Millisecond
	// stretchGap ends a stretch. It is more than a frame's interval, and less than
	// a speaker ever spends on the other stream.
	stretchGap = 250 * time.Millisecond
)

// A place says where in a speaker's track a frame or a packet stands.
type place struct {
	stream  trunk.Stream
	seq     int64
	capture clock.Time
	spoken  uint32 // see trunk.Packet
}

func (p place) is(q place) bool { return p.stream == q.stream && p.seq == q.seq }

// discord returns how much further after p the sender's clock puts q than the relays do.
func (p place) discord(q place) time.Duration {
	return spokenSince(q.spoken, p.spoken) - q.capture.Sub(p.capture)
}

func (p place) concurs(q place) bool {
	return p.spoken != 0 && q.spoken != 0 && p.discord(q).Abs() <= concord
}

// A cursor is what the feed has had of one seat's spell.
type cursor struct {
	since uint64     // which spell
	from  clock.Time // see spell

	picture, sound mark
	// moved is when the picture last went from one stream to another, if it has.
	moved clock.Time
	// showing says that the last frame had the picture, so the next may hold it.
	showing bool
	// The last sound ends at this sample of the feed, and at this RTP time.
	soundEnd, soundEndRTP int64
}

// A mark is the last frame or packet of a track that was mixed. It is zero until one is.
type mark struct {
	// Its capture time is the latest yet, even if a relay's estimate has stepped back since.
	place
	// began is when the unbroken stretch of its stream began.
	began clock.Time
}

// admits reports whether p is surely later than last, and within the spell.
func (c *cursor) admits(last *mark, p place, s *speaker) bool {
	if p.stream == last.stream && last.capture != 0 {
		return p.seq > last.seq
	}
	// Sound comes in short stretches, so from a move on it also takes the picture's word.
	// A picture that has not moved has shown nothing of the streams' order.
	moved := p.capture > last.began.Add(disagreement) ||
		p.stream == c.picture.stream && c.moved > last.began && p.capture.Add(pictureSlack) >= c.moved
	later := p.capture > last.capture && (moved || s.succeeds(p, last.place)) || last.outOfAge(p)
	return later && last.spokenBefore(p) && p.stream.Within(c.since) && p.capture >= c.from
}

func spokenSince(spoken, earlier uint32) time.Duration {
	return time.Duration(int32(spoken-earlier)) * time.Millisecond
}

// spokenBefore reports whether the sender's clock allows that p comes after m.
func (m *mark) spokenBefore(p place) bool {
	switch {
	case p.spoken == 0:
		return true
	case m.spoken == 0:
		return p.capture.Sub(m.capture).Abs() > unreported
	}
	// No frame is so old. The sender's clock has stepped back.
	after := spokenSince(p.spoken, m.spoken)
	return after > 0 || after < -memory
}

// outOfAge reports whether p seems older than m by more than any replay can
// be. Then the room clock has gone back, and p is really the later.
func (m *mark) outOfAge(p place) bool { return m.capture.Sub(p.capture) > memory }

func (m *mark) advance(to place) {
	if !m.outOfAge(to) {
		to.capture = max(to.capture, m.capture)
	}
	if to.stream != m.stream || to.capture.Sub(m.capture).Abs() > stretchGap {
		m.began = to.capture
	}
	m.place = to
}

func (c *cursor) showNext(p place) {
	last := c.picture
	if c.picture.advance(p); p.stream != last.stream && last.capture != 0 {
		c.moved = c.picture.capture
	}
}

// Cursors returns what the parts composed so far have had of each speaker. They
// are committed twice a second for every room, so they are kept small.
func (a *Aligner) Cursors() []byte {
	base := a.composition.At
	b := binary.AppendVarint(make([]byte, 0, 64*len(a.speakers)), int64(base))
	// Rounding up can only keep a frame out, never let one in again. The lowest bit
	// tells a time from none.
	millis := func(t clock.Time) int64 {
		if t == 0 {
			return 0
		}
		return 2*(t.Sub(base).Milliseconds()+1) + 1
	}
	for _, c := range a.cursors {
		if b = binary.AppendVarint(b, int64(c.since)); c.since == 0 {
			continue
		}
		showing := int64(0)
		if c.showing {
			showing = 1
		}
		for _, v := range [...]int64{
			millis(c.from), showing, c.soundEnd, c.soundEndRTP,
			int64(c.picture.stream), c.picture.seq, millis(c.picture.capture), int64(c.picture.spoken), millis(c.picture.began),
			int64(c.sound.stream ^ c.picture.stream), c.sound.seq, millis(c.sound.capture), int64(c.sound.spoken), millis(c.sound.began),
		} {
			b = binary.AppendVarint(b, v)
		}
	}
	// What a build adds goes at the end, where an older one ignores it and a newer one misses it as 0.
	for _, c := range a.cursors {
		if c.since != 0 {
			b = binary.AppendVarint(b, millis(c.moved))
		}
	}
	return b
}

// Rewind makes the next part follow the one whose cursors these are, whichever
// mixer composed it. Without cursors, everyone starts from when we learned of them.
func (a *Aligner) Rewind(cursors []byte) {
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
	for seat := range room.MaxSeats {
		c := cursor{since: uint64(next())}
		if c.since != 0 {
			c.from, c.showing, c.soundEnd, c.soundEndRTP = moment(), next() == 1, next(), next()
			c.picture = mark{place{trunk.Stream(next()), next(), moment(), uint32(next())}, moment()}
			c.sound = mark{place{trunk.Stream(next()) ^ c.picture.stream, next(), moment(), uint32(next())}, moment()}
		}
		a.cursors[seat] = c
	}
	for seat := range a.cursors {
		if c := &a.cursors[seat]; c.since != 0 {
			c.moved = moment()
		}
	}
}

// Jump says that the next part does not start where the last one ended. The
// cursors keep their places: it may be only our own clock that was wrong.
func (a *Aligner) Jump() {
	for i := range a.cursors {
		a.cursors[i].soundEnd = 0
	}
}
