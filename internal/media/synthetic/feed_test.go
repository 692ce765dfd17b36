package synthetic

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A studio composes parts by hand, with no mixer. Its speakers hold, skip frames
// and fall silent at random, so that every kind of motion is encoded.
type studio struct {
	profile  feed.Profile
	engine   media.Engine
	cameras  []*Camera
	decoders []media.VideoDecoder
	random   *rand.Rand
}

func newStudio(p feed.Profile) *studio {
	s := &studio{profile: p, engine: NewEngine(p), random: rand.New(rand.NewPCG(1, 2))}
	for source := range uint32(9) {
		s.cameras = append(s.cameras, NewCamera(p, source+1))
		s.decoders = append(s.decoders, s.engine.NewVideoDecoder())
	}
	return s
}

func (s *studio) compose(t testing.TB, part feed.Part, speakers int) *media.Composition {
	c := &media.Composition{Part: part, At: clock.Time(1.8e18).Add(s.profile.Start(part))}
	c.Frames = make([][]media.Tile, s.profile.FirstFrame(part+1)-s.profile.FirstFrame(part))
	for seat := range speakers {
		var tile media.Tile
		for i := range c.Frames {
			advance := []int{0, 1, 1, 1, 1, 1, 1, 12}[s.random.IntN(8)]
			tile.Seat, tile.Held = seat, i > 0 && advance == 0
			for n := 0; n < advance || tile.Picture == nil; n++ {
				_, payloads := s.cameras[seat].Capture(int64(c.At))
				var err error
				if tile.Picture, err = s.decoders[seat].Decode(media.H264, payloads); err != nil {
					t.Fatal(err)
				}
			}
			c.Frames[i] = append(c.Frames[i], tile)
		}
		if s.random.IntN(4) == 0 {
			c.Spans = append(c.Spans, s.talk(t, seat, part)...)
		}
	}
	return c
}

func (s *studio) talk(t testing.TB, seat int, part feed.Part) (spans []media.Span) {
	first, size := int(firstSample(s.profile, s.profile.FirstFrame(part))), PacketSamples(s.profile)
	for at, end := first, first+samplesIn(s.profile, part); at < end; at += spans[len(spans)-1].Len {
		payload := NewMicrophone(s.profile, uint32(seat+1)).Capture(nil, uint32(at/size), int64(at/size))
		sound, err := s.engine.NewAudioDecoder().Decode(payload, false)
		if err != nil {
			t.Fatal(err)
		}
		spans = append(spans, media.Span{Seat: seat, Sound: sound, From: at % size, Len: min(size-at%size, end-at), Offset: at - first})
	}
	return spans
}

// show encodes a feed that passes through every layout, some changing mid-segment.
func show(t testing.TB, p feed.Profile) (parts [][]byte) {
	s := newStudio(p)
	encoder := s.engine.NewEncoder()
	for part := range feed.Part(30) {
		parts = append(parts, encoder.Encode(nil, s.compose(t, part, int(part)/3)))
	}
	return parts
}

func TestAFeedReadsBackAtItsRate(t *testing.T) {
	for _, p := range profiles {
		var r Reader
		var end Part
		for i, data := range Split(slices.Concat(show(t, p)...)) {
			part, err := r.Read(data)
			if err != nil {
				t.Fatalf("%s: %v", p, err)
			}
			if part.Number != feed.Part(i) || part.Video.Start != end.Video.End || part.Audio.Start != end.Audio.End {
				t.Fatalf("%s: part %d at %v %v follows one at %v %v", p, part.Number, part.Video, part.Audio, end.Video, end.Audio)
			}
			if err := part.Frames[1].VerifyWork(); err != nil {
				t.Error(err)
			}
			end = *part
		}
		if end.Video.End != 15*media.VideoClockRate || end.Audio.End != 15*SampleRate {
			t.Errorf("%s: 15 segments end at %v and %v", p, end.Video, end.Audio)
		}
	}
}

func TestTheReaderCatchesALyingFeed(t *testing.T) {
	loud := func(c *media.Composition) *media.Span { return &c.Spans[0] }
	tests := []struct {
		name string
		lie  func(*media.Composition)
		edit func([]byte) []byte
		want string
	}{
		{name: "a sound that is not the one named", want: "not the mix", lie: func(c *media.Composition) {
			loud(c).Sound.Origin = &FrameTag{Source: 7}
		}},
		{name: "one sample off", want: "not the mix", lie: func(c *media.Composition) { loud(c).Sound.PCM[100] += 4 }},
		{name: "one pixel off", want: "not the picture", edit: func(b []byte) []byte {
			b[len(b)/3]++
			return b
		}},
		{name: "a held picture that was never shown", want: "did not show", lie: func(c *media.Composition) {
			c.Frames[1][0] = media.Tile{Picture: &picture{FrameTag: FrameTag{Source: 1, Index: 999}}, Held: true}
		}},
		{name: "decoding skipped", want: "work of decoding", lie: func(c *media.Composition) {
			c.Frames[0][0].Picture.(*picture).work++
		}},
		{name: "cut short", want: "not an fMP4", edit: func(b []byte) []byte { return b[:len(b)-1] }},
	}
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			s := newStudio(feed.Standard)
			c := s.compose(t, 0, 3)
			c.Spans = s.talk(t, 0, 0)
			if tt.lie != nil {
				tt.lie(c)
			}
			data := s.engine.NewEncoder().Encode(nil, c)
			if tt.edit != nil {
				data = tt.edit(data)
			}
			part, err := new(Reader).Read(data)
			if err == nil {
				err = part.Frames[0].VerifyWork()
			}
			if !strings.Contains(fmt.Sprint(err), tt.want) {
				t.Errorf("got %v, want an error about %q", err, tt.want)
			}
		})
	}
}

func TestSkippedEncodingWorkIsCaught(t *testing.T) {
	part, err := new(Reader).Read(show(t, feed.Thin)[0])
	if err != nil {
		t.Fatal(err)
	}
	part.Frames[1].work = part.Frames[0].work
	if part.Frames[1].VerifyWork() == nil {
		t.Error("one frame's work passed for another's")
	}
}

func TestADeltaFrameNeedsTheFrameBefore(t *testing.T) {
	if _, err := new(Reader).Read(show(t, feed.Thin)[1]); !errors.Is(err, ErrNoKeyframe) {
		t.Errorf("the second half of a segment, read alone: %v", err)
	}
	camera, decoder := NewCamera(feed.Thin, 1), NewEngine(feed.Thin).NewVideoDecoder()
	for i, wantErr := range []bool{false, false, true} {
		if i == 2 {
			camera.Capture(0)
		}
		_, payloads := camera.Capture(0)
		if _, err := decoder.Decode(media.H264, payloads); (err != nil) != wantErr {
			t.Errorf("frame %d: %v", i, err)
		}
	}
}

func TestACameraKeepsToItsProfile(t *testing.T) {
	for p, bits := range map[feed.Profile]int{feed.Standard: 250_000, feed.Thin: 32_000} {
		camera, size := NewCamera(p, 5), 0
		var last Shot
		for i := range 20 * p.FrameRate() {
			shot, payloads := camera.Capture(int64(i) << 50)
			read, ok := ReadShot(payloads[0])
			if !ok || read != shot || !read.Follows(last) || shot.Key != (i%(2*p.FrameRate()) == 0) {
				t.Fatalf("%s: frame %d is %+v, and reads %+v", p, i, shot, read)
			}
			for j, payload := range payloads {
				if _, tagged := ReadShot(payload); len(payload) > 1200 || tagged != (j == 0) {
					t.Fatalf("%s: frame %d: payload %d has %d bytes; tagged: %v", p, i, j, len(payload), tagged)
				}
				size += len(payload)
			}
			last = shot
		}
		if got := size * 8 / 20; got < bits || got > bits+bits/500 {
			t.Errorf("%s: %d bit/s, want %d", p, got, bits)
		}
	}
}

func TestAMicrophoneTagsItsPackets(t *testing.T) {
	for _, p := range profiles {
		want := FrameTag{Source: 1<<32 - 1, Index: 1<<32 - 1, Captured: -5}
		payload := NewMicrophone(p, want.Source).Capture(nil, want.Index, want.Captured)
		if got, ok := ReadSound(payload); !ok || got != want {
			t.Errorf("%s: read %+v", p, got)
		}
	}
	if _, ok := ReadSound(bytes.Repeat([]byte{0xFF}, 160)); ok {
		t.Error("silence has a frame tag")
	}
}

func FuzzDecoders(f *testing.F) {
	_, payloads := NewCamera(feed.Thin, 1).Capture(1)
	f.Add(payloads[0])
	f.Add(NewMicrophone(feed.Thin, 1).Capture(nil, 1, 1))
	engine := NewEngine(feed.Thin)
	f.Fuzz(func(_ *testing.T, payload []byte) {
		c := media.Composition{Frames: make([][]media.Tile, 3)}
		if p, err := engine.NewVideoDecoder().Decode(media.H264, [][]byte{payload}); err == nil {
			c.Frames[0] = []media.Tile{{Picture: p}}
		}
		if s, err := engine.NewAudioDecoder().Decode(payload, false); err == nil {
			c.Spans = []media.Span{{Sound: s, Len: len(s.PCM)}}
		}
		engine.NewEncoder().Encode(nil, &c)
	})
}

func FuzzReader(f *testing.F) {
	f.Add(show(f, feed.Thin)[9])
	f.Fuzz(func(_ *testing.T, data []byte) {
		for _, part := range Split(data) {
			_, _ = new(Reader).Read(part)
		}
	})
}

// BenchmarkEncode encodes a segment of six speakers. BenchmarkWork is its fixed work.
func BenchmarkEncode(b *testing.B) {
	s := newStudio(feed.Standard)
	halves := []*media.Composition{s.compose(b, 0, 6), s.compose(b, 1, 6)}
	encoder := s.engine.NewEncoder()
	var buf []byte
	for b.Loop() {
		buf = encoder.Encode(encoder.Encode(buf[:0], halves[0]), halves[1])
	}
}

func BenchmarkWork(b *testing.B) {
	for b.Loop() {
		Work(1, 15*EncodeUnits)
	}
}
