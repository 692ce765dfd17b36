package synthetic

import (
	"encoding/binary"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// partShares is the percentage of a segment's bytes that each part is padded to.
// The first has the keyframe. Fixed shares keep a segment at its profile's rate
// even when two mixers wrote it.
var partShares = [feed.PartsPerSegment]int{72, 28}

func leastSize(p feed.Profile, part feed.Part) int {
	return ratesOf(p).feedBits / 8 * partShares[part.Index()] / 100
}

type encoder struct {
	profile feed.Profile
	painter painter
	started bool

	// These are scratch space.
	frame        Frame
	note         note
	slice        []byte
	video, audio []media.Sample
}

func newEncoder(p feed.Profile) *encoder {
	return &encoder{profile: p, painter: painter{canvas: &ratesOf(p).feed, frameRate: p.FrameRate()}}
}

func (e *encoder) Encode(dst []byte, c *media.Composition) []byte {
	first := e.profile.FirstFrame(c.Part)
	dst = media.AppendMessages(dst, first, e.profile.FrameRate(), c.Messages)
	start := len(dst)
	// The caller's buffers go round, so each is made fit for a segment's larger part.
	dst = slices.Grow(dst, leastSize(e.profile, 0)*9/8)
	dst = append(dst, make([]byte, media.FragmentHeaderSize(2, 2*len(c.Frames)))...)
	full := len(dst) + leastSize(e.profile, c.Part)

	var samples [longestPart]int16
	sound := mixer{out: samples[:]}
	for _, s := range c.Spans {
		sound.add(s.Sound.PCM[s.From:s.From+s.Len], s.Offset)
	}
	dst, e.audio = appendSound(dst, e.audio[:0], e.profile, c.Part, samples[:])

	e.video = e.video[:0]
	ticks := uint32(media.VideoClockRate / e.profile.FrameRate())
	for i := range c.Frames {
		before, padTo := len(dst), 0
		if i == len(c.Frames)-1 {
			padTo = full
		}
		dst = e.appendFrame(dst, c, i, padTo)
		e.video = append(e.video, media.Sample{Ticks: ticks, Size: uint32(len(dst) - before), Key: e.frame.Key})
	}

	media.AppendFragmentHeader(dst[:start], uint32(c.Part)+1,
		media.Run{Track: media.AudioTrack, Start: firstSample(e.profile, first), Samples: e.audio},
		media.Run{Track: media.VideoTrack, Start: first * uint64(ticks), Samples: e.video})
	return dst
}

// appendFrame appends the part's i-th frame: a note, then a slice. If padTo is
// not 0, the note is padded to make dst that long.
func (e *encoder) appendFrame(dst []byte, c *media.Composition, i, padTo int) []byte {
	first := e.profile.FirstFrame(c.Part)
	f := &e.frame
	f.Number = first + uint64(i)
	f.At = c.At.Add(e.profile.FrameTime(f.Number) - e.profile.FrameTime(first))
	f.Inputs = f.Inputs[:0]
	for _, tile := range c.Frames[i] {
		p := tile.Picture.(*picture)
		f.Inputs = append(f.Inputs, Input{Seat: tile.Seat, FrameTag: p.FrameTag, Held: tile.Held, depth: p.depth, work: p.work})
	}
	moved := e.painter.compose(f.frameTags(make([]FrameTag, 0, room.MaxSeats)))
	f.Key = !e.started || !moved || i == 0 && c.Part.Index() == 0
	f.work = encodeWork(f)
	e.started = true

	e.note = e.note[:0].addFrame(f)
	if i == 0 {
		e.note = e.note.addPart(e.profile, c)
	}
	if padTo == 0 {
		dst = appendSized(dst, func(b []byte) []byte { return e.note.appendSEI(b, 0) })
		return appendSized(dst, func(b []byte) []byte { return e.painter.paint(b, f.Key, f.Number) })
	}
	e.slice = e.painter.paint(e.slice[:0], f.Key, f.Number)
	dst = appendSized(dst, func(b []byte) []byte { return e.note.appendSEI(b, padTo-len(b)-4-len(e.slice)) })
	return appendSized(dst, func(b []byte) []byte { return append(b, e.slice...) })
}

// appendSized appends a NAL unit the way MP4 has them, after its length.
func appendSized(dst []byte, appendNAL func([]byte) []byte) []byte {
	start := len(dst)
	dst = appendNAL(append(dst, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// A mixer adds sounds to out, which starts silent, in their order, clipping as it goes.
type mixer struct {
	out        []int16
	silentFrom int
}

func (m *mixer) add(in []int16, offset int) {
	const loudest = math.MaxInt16 &^ (1<<wastedBits - 1)
	sum := m.out[offset:][:len(in)]
	if offset >= m.silentFrom { // Mostly, one person talks at a time.
		m.silentFrom = offset + copy(sum, in)
		return
	}
	m.silentFrom = max(m.silentFrom, offset+len(in))
	for ; len(in) >= 4 && len(sum) >= 4; in, sum = in[4:], sum[4:] { // Four at a time, until any would clip.
		const signs = 0x8000_8000_8000_8000
		a, b := pack((*[4]int16)(sum)), pack((*[4]int16)(in))
		total := (a&^signs + b&^signs) ^ (a^b)&signs
		if (a^total)&(b^total)&signs != 0 {
			break
		}
		sum[0], sum[1], sum[2], sum[3] = int16(total), int16(total>>16), int16(total>>32), int16(total>>48)
	}
	for i, v := range in {
		sum[i] = int16(max(math.MinInt16, min(loudest, int32(sum[i])+int32(v))))
	}
}

func pack(s *[4]int16) uint64 {
	return uint64(uint16(s[0])) | uint64(uint16(s[1]))<<16 | uint64(uint16(s[2]))<<32 | uint64(uint16(s[3]))<<48
}

// appendSound appends a part's samples as FLAC, one frame beside each picture,
// and describes the frames in run.
func appendSound(dst []byte, run []media.Sample, p feed.Profile, part feed.Part, samples []int16) ([]byte, []media.Sample) {
	for frame := p.FirstFrame(part); frame < p.FirstFrame(part+1); frame++ {
		first, before := firstSample(p, frame), len(dst)
		n := firstSample(p, frame+1) - first
		dst = appendFLAC(dst, first, samples[:n])
		run = append(run, media.Sample{Ticks: uint32(n), Size: uint32(len(dst) - before), Key: true})
		samples = samples[n:]
	}
	return dst, run
}

func firstSample(p feed.Profile, frame uint64) uint64 { return media.FirstSample(p, SampleRate, frame) }

// profiles numbers the profiles in a note.
var profiles = []feed.Profile{feed.Standard, feed.Thin}

// addFrame names a frame's inputs. noteReader.frame reads it.
func (n note) addFrame(f *Frame) note {
	n = n.add(f.Number, uint64(f.At), f.work, uint64(len(f.Inputs)))
	for _, in := range f.Inputs {
		n = n.add(uint64(in.Seat)).addTag(in.FrameTag).add(bit(in.Held), uint64(in.depth), in.work)
	}
	return n
}

// addPart names a part's sound, after its first frame's inputs. noteReader.part reads it.
func (n note) addPart(p feed.Profile, c *media.Composition) note {
	n = n.add(uint64(slices.Index(profiles, p)), uint64(c.Part), uint64(len(c.Spans)))
	for _, s := range c.Spans {
		n = n.add(uint64(s.Seat)).addTag(*s.Sound.Origin.(*FrameTag)).add(uint64(s.Offset), uint64(s.From), uint64(s.Len))
	}
	return n
}
