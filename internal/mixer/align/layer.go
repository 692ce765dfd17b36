package align

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A layer is the video of a stream, or one simulcast layer of it. The relay decides which layers come.
type layer struct {
	trunk.Source
	inbox
	decoder media.VideoDecoder
	latest  clock.Time // the capture time of the last packet to come
	area    int        // of its last keyframe, in pixels; 0 without simulcast

	// follows is the number of the packet that opens the next delta frame. It is
	// noChain while only a keyframe will do.
	follows  int64
	keyed    clock.Time // the capture time of its last keyframe
	blocked  bool       // at the last part, frames that were due could not be decoded
	payloads [][]byte
}

const (
	noChain = math.MinInt64
	// oldKeyframe is the age from which a real camera is asked for a new one. A relay keeps one for 8 s, and a successor needs it.
	oldKeyframe = 5 * time.Second
)

// continuesWithin reports whether the next frame to be decoded has begun to arrive, and was captured between two times.
func (l *layer) continuesWithin(from, to clock.Time) bool {
	if len(l.packets) == 0 {
		return false
	}
	p := &l.packets[0]
	return p.Seq == l.follows && from <= p.placed.Capture && p.placed.Capture <= to
}

// decode decodes the frames that the part could show, and all before
// them: one that is too late to be shown is still needed by the next. Frames
// behind a gap stay, until it is filled or a keyframe passes them.
func (l *layer) decode(to *speaker, g *grid, report *Report) {
	l.place(&to.estimator, g.videoFit(), g.horizon())
	to.placeByHandover(&l.inbox, g.videoFit())
	l.skipStale(g.at.Add(-stale))
	packets, due, done := l.packets, l.due(g.frame(g.frames-1).Add(g.window)), 0
	for i := 0; i < due; {
		p := &packets[i]
		n, whole := 1, false
		if p.Key || p.Seq == l.follows {
			n, whole = frameLength(packets[i:])
		}
		if !whole {
			i += n // No later packet of this frame can open a whole one.
			continue
		}
		l.follows = packets[i+n-1].Seq + 1
		if len(p.Payload) > 0 && !l.decodeFrame(packets[i:i+n], to, g, report) {
			l.follows = noChain
		}
		i += n
		done = i
	}
	l.drop(done)
	l.askForKeyframe(done == 0, due > done, g.at, report)
}

// skipStale drops all before the last keyframe that is older than a time.
func (l *layer) skipStale(before clock.Time) {
	for i, p := range slices.Backward(l.packets[:l.due(before)]) {
		if p.Key {
			// The frame may open with another SPS, or with an access unit delimiter.
			for i > 0 && l.packets[i-1].Time == p.Time {
				i--
			}
			l.drop(i)
			return
		}
	}
}

// frameLength returns how many packets there are, with none missing, of the frame that opens
// packets, and whether that is all of it. Padding between frames counts as a frame of its own.
func frameLength(packets []packet) (n int, whole bool) {
	first := &packets[0]
	if len(first.Payload) == 0 {
		return 1, true
	}
	for i := range packets {
		switch p := &packets[i]; {
		case p.Seq != first.Seq+int64(i):
			return i, false
		case len(p.Payload) == 0:
		case p.Time != first.Time:
			return i, true // The sender set no marker.
		case p.Marker && (i+1 == len(packets) || !packets[i+1].continues(p)):
			return i + 1, true
		}
	}
	return len(packets), false
}

// continues reports whether p has a further slice of the picture of another packet, whatever that one's marker says.
func (p *packet) continues(last *packet) bool {
	return p.Time == last.Time && !p.VP8 && avc.OpensLaterSlice(p.Payload)
}

func (l *layer) decodeFrame(packets []packet, to *speaker, g *grid, report *Report) bool {
	if to.credit[l.Layer] == 0 {
		report.Overflowed += len(packets)
		to.refuse(g.at, media.Video, errFrameRate, report)
		return false
	}
	to.credit[l.Layer]--
	l.payloads = l.payloads[:0]
	key := -1
	for i := range packets {
		p := &packets[i]
		if p.Key && key < 0 {
			key = i
		}
		if len(p.Payload) > 0 {
			l.payloads = append(l.payloads, p.Payload)
		}
	}
	if colourist, ok := l.decoder.(media.Colourist); ok {
		colourist.SetColour(packets[len(packets)-1].Colour.Colour())
	}
	decoded, err := l.decoder.Decode(packets[0].Codec(), l.payloads)
	if err != nil {
		to.refuse(g.at, media.Video, err, report)
		return false
	}
	if decoded == nil {
		return true
	}
	report.Decoded++
	first := &packets[0]
	if key >= 0 {
		if l.keyed = first.placed.Capture; l.Layer != trunk.OnlyLayer {
			size := rtc.FrameSize(first.Codec(), packets[key].Payload)
			l.area = size.X * size.Y
		}
	}
	placed := first.placed
	window := min(g.window, maxDoubt-max(placed.Error, first.Latest().Sub(placed.Capture)))
	if placed.LongPath {
		window = g.window // Its place allows for all of it.
	}
	if placed.Unbounded || placed.Capture < g.at.Add(-g.window) || g.offFrame(placed.Capture) > window {
		report.Late++
	}
	if !placed.Unbounded {
		at := place{l.Stream, l.Layer, first.Seq, placed, first.Capture}
		to.frames = insert(to.frames, videoFrame{place: at, image: decoded, area: l.area, window: window, unmutes: first.Unmutes})
	}
	return true
}

// askForKeyframe asks once a gap has outlasted a whole part, which is longer
// than any retransmission takes, while the speaker still sends and no keyframe is on its way.
// It also asks when the decoder's chain has grown long or old, and again with each part.
// The relay merges the requests, and limits their rate.
func (l *layer) askForKeyframe(stood, waiting bool, at clock.Time, report *Report) {
	stuck := l.blocked && stood && waiting
	l.blocked = waiting
	keeper, keeps := l.decoder.(media.ChainKeeper)
	if long := keeps && !stood && (keeper.WantsKeyframe() || at.Sub(l.keyed) > oldKeyframe); !stuck && !long || l.latest < at.Add(-stale) {
		return
	}
	if !slices.ContainsFunc(l.packets, func(p packet) bool { return p.Key && p.placed.Capture > at }) {
		report.Stuck = append(report.Stuck, l.Source)
	}
}
