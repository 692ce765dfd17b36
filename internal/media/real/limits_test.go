package real

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/hostile"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func refusedByRule(err error) bool {
	return errors.Is(err, media.ErrOverLimit) || errors.Is(err, media.ErrUnsupported)
}

func TestAFrameThatIsOverALimitNeverReachesTheCodec(t *testing.T) {
	v, small := hostile.FullHD(), &hostile.Video{Width: 2, Height: 2}
	parameters, _, _ := bytes.Cut(small.Keyframe(), []byte{0, 0, 0, 1, 0x65})
	for want, frame := range map[string][]byte{
		"more than one picture": v.Skips(40),
		"size changes":          slices.Concat(parameters, v.Skips(1)),
		"over 1080p":            (&hostile.Video{Width: 1, Height: 8000}).Keyframe(),
		"16 reference frames":   (&hostile.Video{Width: 120, Height: 68, References: 16}).Keyframe(),
		"Main or High":          bytes.Replace(small.Keyframe(), []byte{0x67, 66}, []byte{0x67, 88}, 1),
		"too many slices":       v.OverlappingSkips(600),
	} {
		c := newCamera()
		must(c.Decode(media.H264, hostile.Payloads(v.Keyframe())))
		if _, err := c.Decode(media.H264, hostile.Payloads(frame)); !refusedByRule(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%v; want an error about %q", err, want)
		}
	}
	subsetSPS := []byte{0, 0, 0, 1, 0x6f, 83, 0, 51}
	if a := must(readH264(hostile.Payloads(slices.Concat(subsetSPS, small.Keyframe())), new(accessUnit))); bytes.Contains(a.data, subsetSPS) {
		t.Error("a unit of SVC was passed on")
	}
}

func TestRealEncodersFitTheLimits(t *testing.T) {
	for _, c := range []struct {
		size, profile string
		loan          float64
	}{{"1280x720", "high", 0}, {"1920x1080", "baseline", 1.25}} {
		stream := ffmpeg(t, nil, "-f", "lavfi", "-i", "testsrc2="+c.size, "-frames", "30", "-pix_fmt", "yuv420p", "-c:v", "libx264",
			"-profile:v", c.profile, "-b:v", "6M", "-x264-params", "aud=1:bframes=0:slices=8:ref=4", "-f", "h264")
		frames := bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:]
		e, cam, usage := new(encoder), newCamera(), &media.Usage{Loan: c.loan}
		for n := range 10 * 30 { // at 30 frames/s
			tile := media.Tile{Picture: must(cam.Decode(media.H264, hostile.Payloads(frames[n%30][1:]))), Usage: usage}
			if n < 2*30 {
				continue // as for a mixer that takes over, and has this much to catch up
			}
			_, shown := e.advance(tile, feed.Part(n/15))
			if shown != tile.Picture {
				t.Fatalf("%v: frame %d was not decoded", c, n)
			}
			e.decoded = map[*camera]*picture{cam: shown}
		}
	}
}

// A sender can save frames up by having them all come too late to be shown.
func TestASavedUpChainCostsOnlyItsOwnTileUntilItsNextKeyframe(t *testing.T) {
	v := hostile.FullHD()
	grey := [][][]byte{hostile.Payloads(v.Keyframe())}
	for range 500 {
		grey = append(grey, hostile.Payloads(v.Skips(1)))
	}
	s := newShow(film(t, "color=red:640x360", 30), [][][]byte{nil})
	for _, frame := range grey {
		s.pictures[1] = must(s.decoders[1].Decode(media.H264, frame))
	}
	s.run(3)
	s.films[1] = film(t, "color=blue:640x360", 30)
	s.run(7)
	expectRuns(t, s.colours(t), "R-", "RB")
}

func TestNoConnectionOrCodecRenewsASpeakersShare(t *testing.T) {
	const parts, perPart = 20, 15
	v, usage, decoded := hostile.FullHD(), &media.Usage{Loan: 1}, 0
	keyframe := hostile.Payloads(v.Keyframe())
	for n := range parts * perPart {
		tile := media.Tile{Picture: must(newCamera().Decode(media.H264, keyframe)), Usage: usage}
		if _, shown := new(encoder).advance(tile, feed.Part(n/perPart)); shown != nil {
			decoded += 3 * maxPicture // with the setting up of two frame buffers
		}
	}
	if most := (parts + burstParts) * share(2); decoded > most || decoded < most*9/10 {
		t.Errorf("%d macroblocks were decoded, of a share of %d", decoded, most)
	}
}

func TestNineOfTheLargestCamerasFitTheSandbox(t *testing.T) {
	v := &hostile.Video{Width: 120, Height: 68, References: 4}
	frames := [][][]byte{hostile.Payloads(v.Keyframe())}
	for range 7 {
		frames = append(frames, hostile.Payloads(v.Skips(1)))
	}
	s := newShow(slices.Repeat([][][][]byte{frames}, room.MaxSeats)...)
	s.run(1)
	if s.encoder.codec == nil || len(s.encoder.decoded) != room.MaxSeats || s.pictures[8].(*picture).camera.trouble.Load() != nil {
		t.Fatal("the codec did not decode them all")
	}
}

// Admission counts what a room costs, but cannot take back the rooms that it has let in.
func TestACameraIsHeldToAboutItsPrice(t *testing.T) {
	price := time.Duration(tariff.Of(&room.Placement{Engine: room.Real}).Decode) * time.Microsecond
	if allowed := time.Duration(share(1)*feed.PartsPerSegment) * nanosPerMB; allowed > 2*price {
		t.Errorf("a camera may take %v a second, and is priced at %v", allowed, price)
	}
}

// endless repeats its bytes for ever.
type endless []byte

func (e endless) Read(p []byte) (int, error) { return copy(p, e), nil }

func TestACodecThatLiesIsReplaced(t *testing.T) {
	wire := func(r job.Reply) []byte {
		var b bytes.Buffer
		_ = r.Write(&b)
		return b.Bytes()
	}
	s := redAndBlue(t)
	for _, lie := range []io.Reader{
		endless(wire(job.Reply{})),
		endless(bytes.Repeat([]byte{0xff}, 64)),
		bytes.NewReader(bytes.Repeat(wire(job.Reply{Frame: job.Frame{Key: true, Data: make([]byte, maxPartOutput/2)}}), 8)),
		bytes.NewReader(bytes.Repeat(wire(job.Reply{Frame: job.Frame{Data: []byte{0, 0, 1, 0x41, 0x80}}}), 8)), // no keyframe
		endless(wire(job.Reply{Track: job.AudioTrack, Frame: job.Frame{Data: []byte{1}}})),
		endless(wire(job.Reply{Track: 2, Frame: job.Frame{Key: true, Data: []byte{1}}})),
	} {
		s.run(2)
		liar := s.encoder.codec
		liar.replies = lie
		if s.run(2); s.encoder.codec == liar {
			t.Error("the codec was believed")
		}
	}
	expectRuns(t, s.colours(t), "RB")

	before := CPUTime()
	boast := func(track job.Track, frames int) []byte {
		return bytes.Repeat(wire(job.Reply{Track: track, Frame: job.Frame{Key: true, Data: []byte{1}}, CPU: time.Hour}), frames)
	}
	liar, blocks := s.encoder.codec, blockAt(s.encoder.firstSample(s.next+1))-blockAt(s.encoder.firstSample(s.next))
	liar.replies = bytes.NewReader(slices.Concat(boast(job.AudioTrack, int(blocks)), boast(0, 16), boast(1, 16)))
	if s.run(1); s.encoder.codec != liar || CPUTime()-before > time.Minute {
		t.Error("the codec's claim to an hour of CPU time was passed on to admission")
	}
}

// BenchmarkHostileCamera reports the cores that a room takes whose one camera is as costly as it can be.
func BenchmarkHostileCamera(b *testing.B) {
	for name, next := range map[string]func(v *hostile.Video, n int) []byte{
		"skips":             func(v *hostile.Video, _ int) []byte { return v.Skips(1) },
		"forty skips":       func(v *hostile.Video, _ int) []byte { return v.Skips(40) },
		"keyframes":         func(v *hostile.Video, _ int) []byte { return v.Keyframe() },
		"overlaps":          func(v *hostile.Video, _ int) []byte { return v.Overlaps(7) },
		"overlapping skips": func(v *hostile.Video, _ int) []byte { return v.OverlappingSkips(48) },
		"new sizes":         func(v *hostile.Video, n int) []byte { v.Height, v.References = 68-n%2, 4; return v.Keyframe() },
	} {
		b.Run(name, func(b *testing.B) {
			v := hostile.FullHD()
			frames := [][][]byte{hostile.Payloads(v.Keyframe())}
			for n := range 29 {
				frames = append(frames, hostile.Payloads(next(v, n)))
			}
			s, before := newShow(frames), CPUTime()
			for b.Loop() {
				s.run(feed.PartsPerSegment)
			}
			b.ReportMetric((CPUTime()-before).Seconds()/float64(b.N), "cores/room")
		})
	}
}
