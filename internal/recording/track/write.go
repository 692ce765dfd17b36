package track

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"kiteline.dev/kiteline/internal/media"
)

const (
	// Audio follows the packet before it without a click, while that is no more than
	// audioEarly before its time of capture, nor audioLate after it.
	audioEarly, audioLate = 20 * time.Millisecond, 60 * time.Millisecond
	// videoDrift is how far a frame's RTP time may take it from its time of capture. B-frames do so by a few frames.
	videoDrift = 300 * time.Millisecond
	// interleave is how far the silence in a gap stays behind the video, so as to leave room for the audio that ends the gap.
	interleave = 500 * time.Millisecond
)

// Write writes a file as Matroska, in one pass. Its time 0 is the feed's, unless it is of a skip. Its audio starts then
// and has silence in every gap, so that it stays in step even in a tool that pays no heed to timestamps.
// Its video starts then too, with a grey picture if need be.
func (r *Recording) Write(ctx context.Context, w io.Writer, f File) error {
	stops, err := r.stops(ctx, f)
	if err != nil {
		return err
	}
	l := timeline{audio: media.Opus}
	if codec, ok := f.Codec(media.Audio); ok {
		l.audio = codec
	}
	streams := []trackEntry{audioEntry(l.audio)}
	var video opening
	if codec, ok := f.Codec(media.Video); ok {
		if video, err = r.opening(ctx, stops, f, codec); err != nil {
			return err
		}
		streams = append(streams, videoEntry(codec, video.key))
	}
	if l.out = newMatroska(w, f, streams); video.key != nil && video.at > audioLate {
		l.out.add(blank(video.key), filler)
	}
	zero, latest := f.first, f.first // of a skip's file
	var seen written
	for packets, err := range r.frames(ctx, stops, f.Codecs) {
		if err != nil {
			return err
		}
		first := &packets[0]
		at, in := r.locate(first.Capture)
		wanted := in == f.skip && !seen.has(packets)
		if wanted && f.Skipped() {
			zero, latest = zero.Add(max(0, first.Capture.Sub(latest)-longestPause)), max(latest, first.Capture)
			at = max(0, first.Capture.Sub(zero))
		}
		switch frame := (Frame{first.Codec, at, first.Key, join(packets)}); {
		case l.out.err != nil:
			return l.out.err
		case len(frame.Data) == 0:
		case !wanted:
			l.pass(frame, first)
		case frame.Codec.Kind() == media.Audio:
			seen.add(packets)
			l.play(frame)
		default:
			seen.add(packets)
			l.show(frame, first)
		}
	}
	l.fill(max(l.shownAt, audioEarly)) // Players refuse a file with no block.
	return l.out.flush()
}

// An opening is how a file's video begins.
type opening struct {
	key []Packet      // the first whole keyframe, which describes the video, or nil if there is none
	at  time.Duration // the place of the first picture
}

func (r *Recording) opening(ctx context.Context, stops []stop, f File, codec media.Codec) (o opening, _ error) {
	placed := false
	for packets, err := range r.frames(ctx, stops, []media.Codec{codec}) {
		if err != nil {
			return o, err
		}
		if o.key == nil && packets[0].Key && join(packets) != nil {
			o.key = packets
		}
		if at, in := r.locate(packets[0].Capture); !placed && in == f.skip && join(packets) != nil {
			if o.at, placed = at, true; f.Skipped() {
				o.at = packets[0].Capture.Sub(f.first)
			}
		}
		if placed && o.key != nil {
			break
		}
	}
	return o, nil
}

// A timeline lays frames at their times of capture, as far as their order allows. It leaves none out.
type timeline struct {
	out   *matroska
	audio media.Codec

	playedAt, playedTo time.Duration // where the last audio begins and ends

	shown   Packet // opens the video frame that lies furthest on, at shownAt
	shownAt time.Duration

	decoded      Packet  // opens the last video frame in the file
	preroll      []spare // the pictures on which the next one may depend
	prerollBytes int
}

// A spare is a picture that the file does not show, since it belongs in another file or has been shown already.
type spare struct {
	Frame
	flow Flow
	seq  int64 // of its first packet
}

// pass takes a frame that is not to be played. Past maxQueued, the next picture shows damage until a keyframe.
func (l *timeline) pass(f Frame, first *Packet) {
	if f.Codec.Kind() != media.Video {
		return
	}
	if f.Key {
		l.preroll, l.prerollBytes = nil, 0
	}
	if l.prerollBytes += len(f.Data); l.prerollBytes <= maxQueued {
		l.preroll = append(l.preroll, spare{f, first.Flow, first.Seq})
	}
}

func (l *timeline) play(f Frame) {
	if f.At-l.playedTo > audioEarly {
		l.fill(f.At)
	}
	// Audio that has fallen further behind has no room before it. Its blocks overlap until it is in step again, for a player to catch up by.
	if l.playedTo-f.At <= audioLate {
		f.At = l.playedTo
	}
	f.At = max(f.At, min(l.playedTo, l.playedAt+time.Millisecond))
	l.sound(f, spoken)
}

func (l *timeline) sound(f Frame, role role) {
	f.Key = true
	l.out.add(f, role)
	l.playedAt, l.playedTo = f.At, f.At+f.Duration()
}

// Duration returns the length of a frame of audio, or 0 for video.
func (f Frame) Duration() time.Duration {
	switch f.Codec {
	case media.Opus:
		return time.Duration(f.Codec.Time(opus.PacketDuration2(f.Data)))
	case media.PCMU:
		return time.Duration(f.Codec.Time(int64(len(f.Data))))
	default:
		return 0
	}
}

// silences has each codec's silent packets of 120, 20 and 2.5 ms.
// Those of Opus are CELT frames with the silence flag (RFC 6716, section 4.3).
var silences = [media.Codecs][][]byte{
	media.Opus: {append([]byte{0xFB, 6}, bytes.Repeat([]byte{0xFF, 0xFE}, 6)...), {0xF8, 0xFF, 0xFE}, {0xE0, 0xFF, 0xFE}},
	media.PCMU: {bytes.Repeat([]byte{0xFF}, 960), bytes.Repeat([]byte{0xFF}, 160), bytes.Repeat([]byte{0xFF}, 20)},
}

// fill adds silence up to a time.
func (l *timeline) fill(to time.Duration) {
	for _, data := range silences[l.audio] {
		for f := (Frame{Codec: l.audio, Data: data}); l.playedTo+f.Duration() <= to && l.out.err == nil; {
			f.At = l.playedTo
			l.sound(f, filler)
		}
	}
}

// show spaces the frames after a keyframe by their RTP times, which also puts B-frames in their order.
func (l *timeline) show(f Frame, first *Packet) {
	l.fill(f.At - interleave)
	byRTP := l.shownAt + time.Duration(f.Codec.Time(first.Time-l.shown.Time))
	if !f.Key && first.Flow == l.shown.Flow && (byRTP-f.At).Abs() < videoDrift {
		f.At = max(0, byRTP)
	} else {
		f.At = max(f.At, l.shownAt+time.Millisecond)
	}
	needed := slices.DeleteFunc(l.preroll, func(s spare) bool { return f.Key || !l.lacks(s, first) })
	for i, before := range needed {
		before.At = min(f.At, max(l.shownAt, f.At-time.Duration(len(needed)-i)*time.Millisecond))
		l.out.add(before.Frame, preroll)
	}
	l.decoded, l.preroll, l.prerollBytes = *first, nil, 0
	if f.At > l.shownAt {
		l.shown, l.shownAt = *first, f.At
	}
	l.out.add(f, spoken)
}

// lacks reports whether a decoder must be given a spare picture ahead of the frame that a packet opens.
func (l *timeline) lacks(s spare, next *Packet) bool {
	onItsWay := l.decoded.Flow == next.Flow && l.decoded.Seq < next.Seq
	return s.flow == next.Flow && s.seq < next.Seq && (!onItsWay || s.seq > l.decoded.Seq)
}
