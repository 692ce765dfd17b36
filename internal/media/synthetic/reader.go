package synthetic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
)

// ErrNoKeyframe says that a part opens with a delta frame, and the Reader has not
// read the frame before it.
var ErrNoKeyframe = errors.New("it opens with a delta frame, and the frame before was not read")

// A Reader follows one feed. It draws and mixes what each part names, and compares
// that with the part's bytes, so a part that it passes holds its inputs and no
// trace of any other. The zero Reader is ready to use.
type Reader struct {
	painter painter
	last    *Frame // that decoded
	scratch []byte

	initErrors map[feed.Profile]error // why the feed's initialization section can't decode a part of each profile
}

// Split cuts a segment, or any run of parts, into its parts.
func Split(data []byte) (parts [][]byte) {
	for end := 0; end+8 <= len(data); {
		size, name := int(binary.BigEndian.Uint32(data[end:])), string(data[end+4:end+8])
		if size < 8 || size > len(data)-end {
			break
		}
		if end += size; name == "mdat" {
			parts, data, end = append(parts, data[:end]), data[end:], 0
		}
	}
	if len(data) > 0 {
		parts = append(parts, data)
	}
	return parts
}

// Read parses the feed's next part and verifies it, all but its fixed work. If
// the part can be parsed but is wrong, Read returns both the part and an error.
func (r *Reader) Read(data []byte) (*Part, error) {
	video, audio, err := readTracks(data)
	if err != nil {
		return nil, err
	}
	p, pictures, err := readNames(video)
	if err != nil {
		return nil, err
	}
	p.Video, p.Audio = interval(video), interval(audio)
	err = errors.Join(r.initErrors[p.Profile], r.verifySound(p, audio), r.verifyPictures(p, pictures), verifyRate(p, video, audio))
	if err != nil {
		return p, fmt.Errorf("part %d.%d: %w", p.Number.Segment(), p.Number.Index(), err)
	}
	return p, nil
}

// readTracks leaves the container to a parser that is not ours.
func readTracks(data []byte) (video, audio *fmp4.PartTrack, err error) {
	var parts fmp4.Parts
	if err := parts.Unmarshal(data); err != nil {
		return nil, nil, fmt.Errorf("not an fMP4 fragment: %w", err)
	}
	if len(parts) == 1 && len(parts[0].Tracks) == 2 {
		video, audio = parts[0].Tracks[0], parts[0].Tracks[1]
		if video.ID == media.AudioTrack { // as in the parts that formats 1 to 5 saved
			video, audio = audio, video
		}
		if audio.ID == media.AudioTrack && video.ID == media.VideoTrack && len(video.Samples) > 0 {
			return video, audio, nil
		}
	}
	return nil, nil, errors.New("not one fragment with one audio and one video track")
}

func interval(t *fmp4.PartTrack) Interval {
	i := Interval{t.BaseTime, t.BaseTime}
	for _, s := range t.Samples {
		i.End += uint64(s.Duration)
	}
	return i
}

// readNames returns what the frames' notes say, and each frame's slice.
func readNames(video *fmp4.PartTrack) (p *Part, pictures [][]byte, err error) {
	p = &Part{}
	for i, sample := range video.Samples {
		var units h264.AVCC
		if err := units.Unmarshal(sample.Payload); err != nil || len(units) != 2 {
			return nil, nil, fmt.Errorf("the part's frame %d is not one note and one slice", i)
		}
		note := openNote(units[0])
		f := note.frame()
		f.Key = !sample.IsNonSyncSample
		p.Frames, pictures = append(p.Frames, f), append(pictures, units[1])
		if i == 0 {
			note.part(p)
		}
		if note.bad {
			return nil, nil, fmt.Errorf("the part's frame %d does not name its inputs", i)
		}
	}
	return p, pictures, nil
}

func (r *noteReader) frame() Frame {
	f := Frame{Number: r.number(), At: clock.Time(r.number()), work: r.number()}
	f.Inputs = make([]Input, r.upTo(room.MaxSeats))
	for i := range f.Inputs {
		f.Inputs[i] = Input{
			Seat: r.upTo(room.MaxSeats - 1), Stamp: r.stamp(), Held: r.upTo(1) == 1,
			depth: r.upTo(math.MaxUint16), work: r.number(),
		}
	}
	return f
}

func (r *noteReader) part(p *Part) {
	p.Profile, p.Number = profiles[r.upTo(len(profiles)-1)], feed.Part(r.upTo(math.MaxInt32))
	samples := samplesIn(p.Profile, p.Number)
	p.Spans = make([]Span, r.upTo(len(r.rest)))
	for i := range p.Spans {
		s := Span{Seat: r.upTo(room.MaxSeats - 1), Stamp: r.stamp(), Offset: r.upTo(samples)}
		packet := PacketSamples(p.Profile)
		if s.Source == 0 {
			packet = longestPacket
		}
		s.From = r.upTo(packet)
		s.Len = r.upTo(min(packet-s.From, samples-s.Offset))
		s.At = p.Frames[0].At.Add(time.Duration(s.Offset-s.From) * time.Second / SampleRate)
		p.Spans[i] = s
	}
}

func (r *Reader) verifySound(p *Part, audio *fmp4.PartTrack) error {
	samples, known := p.Samples()
	if !known {
		return nil
	}
	var run []media.Sample
	r.scratch, run = appendSound(r.scratch[:0], nil, p.Profile, p.Number, samples)
	want := r.scratch
	same := slices.EqualFunc(run, audio.Samples, func(s media.Sample, got *fmp4.Sample) bool {
		frame := want[:s.Size]
		want = want[s.Size:]
		return s.Ticks == got.Duration && bytes.Equal(frame, got.Payload)
	})
	if !same {
		return errors.New("its sound is not the mix of the inputs that it names")
	}
	return nil
}

func (r *Reader) verifyPictures(p *Part, pictures [][]byte) (err error) {
	first := p.Profile.FirstFrame(p.Number)
	if uint64(len(p.Frames)) != p.Profile.FirstFrame(p.Number+1)-first {
		err = fmt.Errorf("it has %d frames", len(p.Frames))
	}
	if p.Number.Index() == 0 && !p.Frames[0].Key {
		err = errors.New("it opens a segment without a keyframe")
	}
	r.painter.stage, r.painter.frameRate = &ratesOf(p.Profile).feed, p.Profile.FrameRate()
	for i := 0; i < len(p.Frames) && err == nil; i++ {
		err = r.verifyPicture(&p.Frames[i], first+uint64(i), pictures[i])
		r.last = &p.Frames[i]
	}
	if err != nil {
		r.last = nil
	}
	return err
}

func (r *Reader) verifyPicture(f *Frame, number uint64, slice []byte) error {
	follows := r.last != nil && r.last.Number+1 == f.Number
	moved := r.painter.compose(f.stamps(nil))
	switch {
	case f.Number != number:
		return fmt.Errorf("frame %d stands where frame %d belongs", f.Number, number)
	case !f.Key && !follows:
		return ErrNoKeyframe
	case !f.Key && !moved:
		return fmt.Errorf("frame %d names other speakers than its keyframe drew", f.Number)
	}
	r.scratch = r.painter.paint(r.scratch[:0], f.Key, f.Number)
	if !bytes.Equal(r.scratch, slice) {
		return fmt.Errorf("frame %d is not the picture of the inputs that it names", f.Number)
	}
	for _, in := range f.Inputs {
		if follows && in.Held && !slices.ContainsFunc(r.last.Inputs, func(was Input) bool { return was.Stamp == in.Stamp }) {
			return fmt.Errorf("frame %d holds a picture of source %d that the frame before did not show", f.Number, in.Source)
		}
	}
	return nil
}

func verifyRate(p *Part, tracks ...*fmp4.PartTrack) error {
	size := 0
	for _, t := range tracks {
		for _, s := range t.Samples {
			size += len(s.Payload)
		}
	}
	if least := leastSize(p.Profile, p.Number); size < least {
		return fmt.Errorf("it has %d bytes of media, and its profile calls for %d", size, least)
	}
	return nil
}
