package relay

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// replayTime is the outage that a mixer can fill. History reaches back to the
	// keyframe before that, if there is one within keyframeReach.
	replayTime    = 4 * time.Second
	keyframeReach = 4 * time.Second
	// reordering is how much earlier than its first packet the rest of a keyframe may come.
	reordering = 200 * time.Millisecond
	// maxKeyframes bounds the list of a stream's keyframes. The oldest is forgotten.
	maxKeyframes = 32

	// skipAfter is how old a stream's last whole frame must be before we give up
	// a hole for a later keyframe. It leaves time for three rounds of repair.
	skipAfter = 700 * time.Millisecond
)

// indexSize is how many packets can be found by number: about two seconds' worth
// at the most that a speaker may send. Each is a power of two.
var indexSize = [rtc.Kinds]int{rtc.Audio: 128, rtc.Video: 512}

// A stream is what we hold of one speaker's sound and picture, as sent on one
// connection during one spell on air.
type stream struct {
	id      trunk.Stream
	speaker room.Speaker
	local   bool // it came from the speaker, not from the other relay
	ended   bool

	history   history
	tracks    [rtc.Kinds]index
	keyframes []keyframe // in order of number
	chain     chain
	keyframe  keyframeDemand
}

type keyframe struct {
	seq              int64
	capture, arrived clock.Time
}

// An index finds a track's packets by number.
type index struct {
	newest int64
	at     []position
}

// A chain is the frames that can be decoded from what we hold. Listeners get
// only those, so every hole that they see is one that we can fill.
type chain struct {
	open    bool       // a keyframe has come
	start   int64      // no packet is missing from here
	end     int64      // to here, where the first frame that is not whole begins
	scanned int64      // and to here, within that frame
	capture clock.Time // of the last whole frame
	key     keyframe   // the last whole keyframe; of no use if it is before start
}

func newStream(id trunk.Stream, speaker room.Speaker, spare *sparePages) *stream {
	s := &stream{id: id, speaker: speaker, history: history{spare: spare}}
	for kind, size := range indexSize {
		s.tracks[kind].at = make([]position, size)
	}
	return s
}

func kindOf(p *trunk.Packet) rtc.Kind {
	if p.Video {
		return rtc.Video
	}
	return rtc.Audio
}

// entry returns where the position of packet seq is kept, or nil if that is out of reach.
func (x *index) entry(seq int64) *position {
	if size := int64(len(x.at)); seq <= x.newest && seq > x.newest-size {
		return &x.at[seq&(size-1)]
	}
	return nil
}

func (x *index) advance(seq int64) {
	size := int64(len(x.at))
	for n := max(x.newest, seq-size) + 1; n <= seq; n++ {
		x.at[n&(size-1)] = 0
	}
	x.newest = max(x.newest, seq)
}

// add keeps p, unless a packet of that number has been seen or it is too old to
// tell. So a number never changes its payload, which a resend's encryption relies on.
func (s *stream) add(now clock.Time, p *trunk.Packet) bool {
	x := &s.tracks[kindOf(p)]
	x.advance(p.Seq)
	entry := x.entry(p.Seq)
	if entry == nil || *entry != 0 {
		return false
	}
	*entry = s.history.append(now, p)
	if p.Key {
		if len(s.keyframes) == maxKeyframes {
			s.keyframes = slices.Delete(s.keyframes, 0, 1)
		}
		s.keyframes = slices.Insert(s.keyframes, s.keyframeAfter(p.Seq), keyframe{p.Seq, p.Capture, now})
	}
	return true
}

// get sets p from the packet of that number, if it is held.
func (s *stream) get(kind rtc.Kind, seq int64, p *trunk.Packet) bool {
	entry := s.tracks[kind].entry(seq)
	return entry != nil && s.history.read(*entry, p)
}

// keyframeAfter returns the place in s.keyframes of the first that follows seq.
func (s *stream) keyframeAfter(seq int64) int {
	i := len(s.keyframes)
	for i > 0 && s.keyframes[i-1].seq > seq {
		i--
	}
	return i
}

// extendChain takes in the frames that have become whole, and reports whether there were any.
func (s *stream) extendChain(now clock.Time) (grew bool) {
	for c := &s.chain; ; {
		next := 0
		if c.open {
			grew = s.scan() || grew
			next = s.keyframeAfter(c.end)
		}
		if next == len(s.keyframes) || c.open && now.Sub(c.capture) < skipAfter {
			return grew
		}
		key := s.keyframes[next]
		c.open, c.start, c.end, c.scanned, c.capture = true, key.seq, key.seq, key.seq, key.capture
	}
}

func (s *stream) scan() (grew bool) {
	c := &s.chain
	var p trunk.Packet
	for s.get(rtc.Video, c.scanned, &p) {
		padding := len(p.Payload) == 0
		c.scanned++
		switch {
		case padding && c.scanned == c.end+1:
			c.end = c.scanned
		case p.Marker && s.get(rtc.Video, c.end, &p):
			if p.Key {
				c.key = keyframe{seq: c.end, capture: p.Capture}
			}
			c.end, c.capture, grew = c.scanned, p.Capture, true
		}
	}
	return grew
}

// replayFrom returns where a replay must begin for all that was captured since t to decode.
func (s *stream) replayFrom(t clock.Time) position {
	for _, key := range slices.Backward(s.keyframes) {
		if key.capture <= t {
			// The packets of one frame differ a little in capture time while the bounds on it narrow.
			return s.history.seek(key.capture.Add(-captureError))
		}
	}
	return s.history.seek(t)
}

// forget drops what no replay can need.
func (s *stream) forget(now clock.Time) {
	keep := now.Add(-replayTime)
	for len(s.keyframes) > 0 {
		superseded := len(s.keyframes) > 1 && s.keyframes[1].arrived <= keep
		if !superseded && keep.Sub(s.keyframes[0].arrived) < keyframeReach {
			keep = min(keep, s.keyframes[0].arrived.Add(-reordering))
			break
		}
		s.keyframes = slices.Delete(s.keyframes, 0, 1)
	}
	s.history.forget(keep)
}

func (s *stream) end() {
	s.ended = true
	s.history.drop(len(s.history.pages))
}
