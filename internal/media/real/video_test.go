package real

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/hostile"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A clip is each frame's RTP payloads, in one codec.
type clip struct {
	codec  media.Codec
	frames [][][]byte
}

// record has libvpx or x264 encode a second of one of ffmpeg's sources, at 30 frames/s. format is "vp8" or a profile of H.264.
func record(t testing.TB, source, format string, more ...string) (c clip) {
	args := []string{"-f", "lavfi", "-i", source, "-r", "30", "-frames", "30", "-pix_fmt", "yuv420p", "-b:v", "2500k", "-g", "30"}
	if format == "vp8" {
		ivf := ffmpeg(t, nil, slices.Concat(args, []string{"-c:v", "libvpx", "-deadline", "realtime", "-cpu-used", "8", "-f", "ivf"}, more)...)
		r, _, _ := ivfreader.NewWith(bytes.NewReader(ivf))
		payloader := codecs.VP8Payloader{EnablePictureID: true}
		for frame, _, err := r.ParseNextFrame(); err == nil; frame, _, err = r.ParseNextFrame() {
			c.frames = append(c.frames, payloader.Payload(1200, frame))
		}
		return clip{media.VP8, c.frames}
	}
	args = append(args, "-c:v", "libx264", "-preset", "veryfast", "-profile:v",
		format, "-bf", "0", "-x264-params", "aud=1:scenecut=0", "-f", "h264")
	for _, frame := range bytes.Split(ffmpeg(t, nil, append(args, more...)...), []byte{0, 0, 0, 1, 9})[1:] {
		c.frames = append(c.frames, new(codecs.H264Payloader).Payload(1200, frame[1:]))
	}
	return clip{media.H264, c.frames}
}

// newShowOf returns a show whose cameras send 30 frames/s.
func newShowOf(clips ...clip) *show {
	s := newShow(make([][][][]byte, len(clips))...)
	s.speed = 30 / profile.FrameRate()
	for seat, c := range clips {
		s.cut(seat, c)
	}
	return s
}

func (s *show) cut(seat int, c clip) { s.films[seat], s.codecs[seat] = c.frames, c.codec }

func TestEachCodecAndProfileShowsTheVeryFrameThatWasAskedFor(t *testing.T) {
	// Red turns to blue with the camera's 17th frame of each second. A decoder that held frames back would show that late.
	const source = "color=red:1280x720:r=30,drawbox=c=blue:t=fill:enable='gte(n,16)'"
	for _, format := range []string{"vp8", "baseline", "main", "high"} {
		s := newShowOf(record(t, source, format))
		s.run(2)
		want := slices.Concat(slices.Repeat([]string{"RR"}, 16), slices.Repeat([]string{"BB"}, 14))
		if got := s.colours(t); !slices.Equal(got, want) || s.refusals[0] != nil {
			t.Errorf("%s: the feed shows %q; %v", format, got, s.refusals[0])
		}
	}
}

func TestACameraMayChangeItsCodecAndSizeAtAnyKeyframe(t *testing.T) {
	s := newShowOf(record(t, "color=red:640x360", "vp8"))
	for _, next := range []clip{
		record(t, "color=blue:640x360", "high"), record(t, "color=lime:321x181", "vp8"), record(t, "color=red:1280x720", "vp8"), {},
	} {
		s.run(2)
		s.cut(0, next)
	}
	expectRuns(t, s.colours(t), "RR", "BB", "GG", "RR")
}

func TestVideoThatWeCannotShowIsRefusedWithItsReason(t *testing.T) {
	const source = "testsrc2=320x180"
	huge := record(t, source, "vp8")
	binary.LittleEndian.PutUint32(huge.frames[0][0][bytes.Index(huge.frames[0][0], []byte{0x9d, 1, 0x2a})+3:], 0x3fff3fff)
	for want, c := range map[string]clip{
		"Main or High": record(t, source, "high444", "-pix_fmt", "yuv444p"),
		"4:2:0":        record(t, source, "high", "-pix_fmt", "gray"),
		"over 1080p":   huge,
	} {
		cam, err := newCamera(), error(nil)
		for i := 0; err == nil && i < len(c.frames); i++ {
			_, err = cam.Decode(c.codec, c.frames[i])
		}
		if !refusedByRule(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%v; want an error about %q", err, want)
		}
	}
}

func TestAFullRoomOf720pCamerasIsWithinTheLimits(t *testing.T) {
	clips := []clip{record(t, "testsrc2=1280x720", "vp8"), record(t, "testsrc2=1280x720", "high")}
	s := newShowOf(slices.Repeat(clips, room.MaxSeats)[:room.MaxSeats]...)
	s.run(2 * burstParts)
	if err := errors.Join(s.refusals[:]...); err != nil || len(s.encoder.decoded) != room.MaxSeats {
		t.Errorf("%d cameras are shown: %v", len(s.encoder.decoded), err)
	}
}

func TestDamagedVP8AndHighSpoilOnlyTheirOwnTiles(t *testing.T) {
	red, random := record(t, "color=red:640x360", "vp8"), rand.New(rand.NewPCG(3, 4))
	for _, format := range []string{"vp8", "high"} {
		damaged := record(t, "testsrc2=640x360", format, "-g", "5")
		for _, payloads := range damaged.frames[1:] {
			p := payloads[random.IntN(len(payloads))]
			p[random.IntN(min(len(p), 1<<random.IntN(11)))] ^= byte(random.Uint32())
		}
		s := newShowOf(red, damaged)
		s.run(4)
		if frames := s.colours(t); slices.ContainsFunc(frames, func(f string) bool { return f[0] != 'R' }) {
			t.Errorf("beside damaged %s, the feed shows %q", format, frames)
		}
	}
}

// overlapping returns a clip whose delta frames each cost as much as 48 pictures, and look like one.
func overlapping() clip {
	v := hostile.FullHD()
	c := clip{media.H264, [][][]byte{hostile.Payloads(v.Keyframe())}}
	for range 29 {
		c.frames = append(c.frames, hostile.Payloads(v.OverlappingSkips(48)))
	}
	return c
}

// The rest of the room has no budget, and costs more on a slower host. So a twin without the costly camera takes turns with the room,
// and its CPU time is taken off.
func TestWorkThatHeadersHideIsChargedByItsCPUTime(t *testing.T) {
	const parts = 10
	honest := record(t, "color=red:640x360", "vp8")
	s, twin := newShowOf(honest, overlapping()), newShowOf(honest)
	cpuOfPart := func(s *show) time.Duration {
		before := CPUTime()
		s.run(1)
		return CPUTime() - before
	}
	var took time.Duration
	for range parts {
		took += cpuOfPart(s) - cpuOfPart(twin)
	}
	// The speaker starts with a burst's savings, and earns a share in each part after the first.
	most := time.Duration((burstParts+parts-1)*share(maxShares)) * nanosPerMB
	t.Logf("the costly camera took %v of at most %v", took, most)
	if took > most || len(s.excesses) == 0 || s.refusals[0] != nil {
		t.Errorf("it took too long, or the wrong camera was refused: %v and %v", s.refusals[0], s.excesses)
	}
}

func TestACrashAmongCamerasDecodedTogetherIsTracedToTheCulprit(t *testing.T) {
	s := newShowOf(record(t, "color=red:1280x720", "vp8"), record(t, "color=blue:1280x720", "high"))
	s.run(2)
	// The first crash comes while both are being decoded, so neither can be banned for it.
	var replies bytes.Buffer
	for _, p := range s.pictures {
		_ = job.Reply{Decoding: p.(*picture).camera.id}.Write(&replies)
	}
	if terms := s.encoder.terms(s.cast); terms[s.pictures[1].(*picture).camera.id].Alone {
		t.Fatal("two cameras of 720p are not decoded together")
	}
	s.encoder.codec.replies = &replies
	s.run(2)
	for id, terms := range s.encoder.terms(s.cast) {
		if !terms.Alone {
			t.Errorf("camera %d is still decoded with others", id)
		}
	}
	s.encoder.codec.replies = crashAt(s.encoder.codec.replies, s.pictures[1].(*picture).camera.id)
	s.run(2)
	expectRuns(t, s.colours(t), "RB", "R-")
}

// BenchmarkRoom reports the cores that one room's video takes, and how long a part takes to make.
func BenchmarkRoom(b *testing.B) {
	for _, camera := range []struct{ size, rate string }{{"640x360", "600k"}, {"1280x720", "2500k"}, {"1280x720", "6M"}} {
		for _, format := range []string{"vp8", "high"} {
			// The noise stands in for a sensor's, without which an encoder does not use its bitrate.
			c := record(b, "testsrc2="+camera.size+":r=30,noise=alls=6:allf=t", format,
				"-b:v", camera.rate, "-maxrate", camera.rate, "-bufsize", camera.rate)
			for _, cameras := range []int{1, 6, room.MaxSeats} {
				b.Run(fmt.Sprintf("%s/%s/%s/%d", camera.size, camera.rate, format, cameras), func(b *testing.B) {
					s, before := newShowOf(slices.Repeat([]clip{c}, cameras)...), CPUTime()
					for b.Loop() {
						s.feed = s.feed[:0]
						s.run(feed.PartsPerSegment)
					}
					b.ReportMetric((CPUTime()-before).Seconds()/float64(b.N), "cores/room")
					b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*feed.PartsPerSegment), "ms/part")
					b.ReportMetric(float64(len(s.excesses)), "refused")
				})
			}
		}
	}
}
