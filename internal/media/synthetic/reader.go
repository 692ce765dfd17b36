package synthetic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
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

	initErrors map[feed.Profile]error // why the feed's initialization section can't decode a part of each profile
}

// scratches are shared by all readers, so the one that is taken is likely to be in the cache.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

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
	p.Video, p.Audio = video.interval(), audio.interval()
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	err = errors.Join(r.initErrors[p.Profile], verifySound(p, audio, scratch),
		r.verifyPictures(p, pictures, scratch), verifyRate(p, video, audio))
	if err != nil {
		return p, fmt.Errorf("part %d.%d: %w", p.Number.Segment(), p.Number.Index(), err)
	}
	return p, nil
}

// readNames returns what the frames' notes say, and each frame's slice.
func readNames(video fragmentTrack) (p *Part, pictures [][]byte, err error) {
	p, pictures = &Part{Frames: make([]Frame, 0, len(video))}, make([][]byte, 0, len(video))
	for i, sample := range video {
		var units h264.AVCC
		if err := units.Unmarshal(sample.Data); err != nil || len(units) != 2 {
			return nil, nil, fmt.Errorf("the part's frame %d is not one note and one slice", i)
		}
		note := openNote(units[0])
		f := note.frame()
		f.Key = !mp4.DecodeSampleFlags(sample.Flags).SampleIsNonSync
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
			Seat: r.upTo(room.MaxSeats - 1), FrameTag: r.frameTag(), Held: r.upTo(1) == 1,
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
		s := Span{Seat: r.upTo(room.MaxSeats - 1), FrameTag: r.frameTag(), Offset: r.upTo(samples)}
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

func verifySound(p *Part, audio fragmentTrack, scratch *[]byte) error {
	var space [longestPart]int16
	samples, known := p.mixInto(space[:])
	if !known {
		return nil
	}
	var run []media.Sample
	*scratch, run = appendSound((*scratch)[:0], make([]media.Sample, 0, len(audio)), p.Profile, p.Number, samples)
	want := *scratch
	same := slices.EqualFunc(run, audio, func(s media.Sample, got mp4.FullSample) bool {
		frame := want[:s.Size]
		want = want[s.Size:]
		return s.Ticks == got.Dur && bytes.Equal(frame, got.Data)
	})
	if !same {
		return errors.New("its sound is not the mix of the inputs that it names")
	}
	return nil
}

func (r *Reader) verifyPictures(p *Part, pictures [][]byte, scratch *[]byte) (err error) {
	first := p.Profile.FirstFrame(p.Number)
	if uint64(len(p.Frames)) != p.Profile.FirstFrame(p.Number+1)-first {
		err = fmt.Errorf("it has %d frames", len(p.Frames))
	}
	if p.Number.Index() == 0 && !p.Frames[0].Key {
		err = errors.New("it opens a segment without a keyframe")
	}
	r.painter.canvas, r.painter.frameRate = &ratesOf(p.Profile).feed, p.Profile.FrameRate()
	for i := 0; i < len(p.Frames) && err == nil; i++ {
		err = r.verifyPicture(&p.Frames[i], first+uint64(i), pictures[i], scratch)
		r.last = &p.Frames[i]
	}
	if err != nil {
		r.last = nil
	}
	return err
}

func (r *Reader) verifyPicture(f *Frame, number uint64, slice []byte, scratch *[]byte) error {
	follows := r.last != nil && r.last.Number+1 == f.Number
	moved := r.painter.compose(f.frameTags(make([]FrameTag, 0, room.MaxSeats)))
	switch {
	case f.Number != number:
		return fmt.Errorf("frame %d stands where frame %d belongs", f.Number, number)
	case !f.Key && !follows:
		return ErrNoKeyframe
	case !f.Key && !moved:
		return fmt.Errorf("frame %d names other speakers than its keyframe drew", f.Number)
	}
	*scratch = r.painter.paint((*scratch)[:0], f.Key, f.Number)
	if !bytes.Equal(*scratch, slice) {
		return fmt.Errorf("frame %d is not the picture of the inputs that it names", f.Number)
	}
	for _, in := range f.Inputs {
		if follows && in.Held && !slices.ContainsFunc(r.last.Inputs, func(was Input) bool { return was.FrameTag == in.FrameTag }) {
			return fmt.Errorf("frame %d holds a picture of source %d that the frame before did not show", f.Number, in.Source)
		}
	}
	return nil
}

func verifyRate(p *Part, tracks ...fragmentTrack) error {
	size := 0
	for _, t := range tracks {
		for _, s := range t {
			size += len(s.Data)
		}
	}
	if least := leastSize(p.Profile, p.Number); size < least {
		return fmt.Errorf("it has %d bytes of media, and its profile calls for %d", size, least)
	}
	return nil
}
