package align

import (
	"encoding/binary"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// streamGuard is what a speaker loses on changing streams. Two streams share no
// numbering, so only capture times can order their frames, and two relays'
// estimates of those differ: by some 20 ms on a good link, and by its jitter on
// a bad one. When a relay dies, the speaker has been silent for longer anyway.
const streamGuard = 200 * time.Millisecond

// A place says where in a speaker's track a frame or a packet stands.
type place struct {
	stream  trunk.Stream
	seq     int64
	capture clock.Time
}

func (p place) is(q place) bool { return p.stream == q.stream && p.seq == q.seq }

// A cursor is what the feed has had of one seat's spell.
type cursor struct {
	since uint64     // which spell
	from  clock.Time // see spell

	// Each track's capture time is the latest yet, even if a relay's estimate has
	// stepped back since. It is zero until something is mixed.
	picture, sound place
	// showing says that the last frame had the picture, so the next may hold it.
	showing bool
	// The last sound ends at this sample of the feed, and at this RTP time.
	soundEnd, soundEndRTP int64
}

// admits reports whether p is surely later than last, and within the spell.
func (c *cursor) admits(last, p place) bool {
	if p.stream == last.stream && last.capture != 0 {
		return p.seq > last.seq
	}
	return p.stream.Within(c.since) && p.capture >= c.from && (p.capture >= last.capture.Add(streamGuard) || p.outOfAge(last))
}

// outOfAge reports whether p seems older than last by more than any replay can
// be. Then the room clock has gone back, and p is really the later.
func (p place) outOfAge(last place) bool { return last.capture.Sub(p.capture) > memory }

func (p *place) advance(to place) {
	if !to.outOfAge(*p) {
		to.capture = max(to.capture, p.capture)
	}
	*p = to
}

// Cursors returns what the parts composed so far have had of each speaker. They
// are committed twice a second for every room, so they are kept small.
func (a *Aligner) Cursors() []byte {
	base := a.composition.At
	b := binary.AppendVarint(make([]byte, 0, 64*len(a.speakers)), int64(base))
	// Rounding up can only keep a frame out, never let one in again.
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
		for _, v := range [cursorFields]int64{
			millis(c.from), showing, int64(c.picture.stream), c.picture.seq, millis(c.picture.capture),
			int64(c.sound.stream ^ c.picture.stream), c.sound.seq, millis(c.sound.capture), c.soundEnd, c.soundEndRTP,
		} {
			b = binary.AppendVarint(b, v)
		}
	}
	return b
}

const cursorFields = 10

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
			c.from, c.showing = moment(), next() == 1
			c.picture = place{trunk.Stream(next()), next(), moment()}
			c.sound = place{trunk.Stream(next()) ^ c.picture.stream, next(), moment()}
			c.soundEnd, c.soundEndRTP = next(), next()
		}
		a.cursors[seat] = c
	}
}

// Jump says that the next part does not start where the last one ended. The
// cursors keep their places: it may be only our own clock that was wrong.
func (a *Aligner) Jump() {
	for i := range a.cursors {
		a.cursors[i].soundEnd = 0
	}
}
