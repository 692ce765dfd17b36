package real

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// smallLadder is for tests of sound, whose pictures should cost nothing.
var smallLadder = feed.Ladder{{Width: 160, Height: 90, FrameRate: 15, BitRate: 50_000}}

// chord returns some seconds of steady tones, in which any gap or click stands out.
func chord(seconds int, amplitude float64, hertz ...float64) []int16 {
	pcm := make([]int16, seconds*sampleRate)
	for i := range pcm {
		for _, f := range hertz {
			pcm[i] += int16(amplitude * math.Sin(2*math.Pi*f*float64(i)/sampleRate))
		}
	}
	return pcm
}

// play runs a part in which some voices are heard. Each lasts from the feed's start.
func (s *show) play(voices ...[]int16) {
	from, to := int(s.encoder.firstSample(s.next)), int(s.encoder.firstSample(s.next+1))+lookahead
	var spans []media.Span
	for _, pcm := range voices {
		spans = append(spans, media.Span{Sound: media.Sound{PCM: pcm}, From: from, Len: min(to, len(pcm)) - from})
	}
	s.run(1, spans...)
}

// listen has ffmpeg decode a rendition's sound, which must be the same in both channels.
func listen(t *testing.T, rendition []byte) []float64 {
	t.Helper()
	var pcm []float64
	for pair := range slices.Chunk(ffmpeg(t, rendition, "-i", "-", "-f", "f32le"), 8) {
		if !bytes.Equal(pair[:4], pair[4:]) {
			t.Fatalf("the channels differ at sample %d", len(pcm))
		}
		pcm = append(pcm, float64(math.Float32frombits(binary.LittleEndian.Uint32(pair)))*(1<<15))
	}
	return pcm
}

// worstError returns the largest difference between two sounds, after the block with which a feed fades in.
func worstError(got []float64, want []int16) (worst float64) {
	for i := 1024; i < len(got); i++ {
		worst = max(worst, math.Abs(got[i]-float64(want[i])))
	}
	return worst
}

func TestAFailoverLeavesNoGapOrClickInAAC(t *testing.T) {
	const parts, amplitude = 16, 4000 // In 8 s the parts end at every place in a block at which they can.
	voice := chord(9, amplitude, 220, 587, 1245)
	var worst [2]float64
	for failovers := range worst {
		s := newShowWith(smallLadder)
		for range parts {
			if s.play(voice); failovers == 1 {
				s.encoder.codec.stop()
				s.encoder = s.NewEncoder().(*encoder)
			}
		}
		got := listen(t, s.feed)
		if len(got) != 8*sampleRate {
			t.Fatalf("8 s have %d samples", len(got))
		}
		worst[failovers] = worstError(got, voice)
	}
	t.Logf("the worst sample is off by %.0f with one encoder, and by %.0f with a new one for each part", worst[0], worst[1])
	if worst[1] > 1.5*worst[0] || worst[1] > amplitude/8 {
		t.Error("that can be heard")
	}
}

// Words with pauses between them overdraw the sound's bit rate. No bound on a segment's size may muffle them for that.
func TestAHighVoiceStaysInTheFeedThoughItOverdrawsItsBitRate(t *testing.T) {
	const seconds, word = 5, sampleRate * 3 / 10
	for _, stagger := range []int{0, word / 7, word / 3, word / 2} {
		var voices [][]int16
		for n, hertz := range []float64{5800, 4300, 2050, 550} {
			voice := chord(seconds+1, 6500, hertz)
			for i := range voice {
				swell := math.Sin(math.Pi * min(1, float64((i+n*stagger)%(2*word))/word))
				voice[i] = int16(float64(voice[i]) * swell * swell)
			}
			voices = append(voices, voice)
		}
		s := newShowWith(smallLadder)
		for range 2 * seconds {
			s.play(voices...)
		}
		got := listen(t, s.feed)
		for from := 0; from+word <= len(got); from += 2 * word {
			var kept, said float64
			for i, v := range voices[0][from : from+word] {
				kept, said = kept+got[from+i]*float64(v), said+float64(v)*float64(v)
			}
			if kept < 0.9*said {
				t.Errorf("with voices %d samples apart, word %d of the highest is at %.2f of its level", stagger, from/(2*word), kept/said)
			}
		}
	}
}

func TestWhoeverHasLeftIsInNoLaterPartOfAnyRendition(t *testing.T) {
	s, voice := redAndBlue(t), chord(3, 12000, 440)
	s.play(voice)
	s.play(voice)
	s.play(voice) // The encoder has looked ahead into the next part, and heard them there.
	for id, opening := range media.Openings(s.Engine) {
		*s.rendition(id) = slices.Clone(opening.Section)
	}
	s.films = s.films[:1]
	s.play()
	for id, opening := range media.Openings(s.Engine) {
		if pcm := listen(t, *s.rendition(id)); len(pcm) < sampleRate/3 || slices.Max(pcm) > 0 {
			t.Errorf("rendition %d has %d samples, up to %.0f", id, len(pcm), slices.Max(pcm))
		}
		if opening.AudioOnly() {
			continue
		}
		for pixel := range slices.Chunk(ffmpeg(t, *s.rendition(id), "-i", "-", "-vf", "scale=64:36", "-pix_fmt", "rgb24", "-f", "rawvideo"), 3) {
			if colourName(pixel) == "B" {
				t.Fatalf("rendition %d still has their picture", id)
			}
		}
	}
}

func TestTheLimiterKeepsALoudRoomFromClipping(t *testing.T) {
	s, quiet, loud := newShowWith(smallLadder), chord(4, 8000, 300), chord(4, 30000, 300)
	clear(loud[:sampleRate*3/4])
	clear(loud[sampleRate*3/2:])
	for range 6 {
		s.play(quiet, loud, loud)
	}
	got := listen(t, s.feed)
	if peak := max(slices.Max(got), -slices.Min(got)); peak > math.MaxInt16 {
		t.Errorf("the sound reaches %.0f", peak)
	}
	// A tone that was clipped would be nearly square, and so have far more power for its peak.
	steady, power := got[sampleRate:sampleRate*5/4], 0.0
	for _, v := range steady {
		power += v * v / float64(len(steady))
	}
	if rms := math.Sqrt(power); math.Abs(rms*math.Sqrt2/ceiling-1) > 0.03 {
		t.Errorf("the loud tone has an RMS of %.0f", rms)
	}
	if off := worstError(got[2*sampleRate:], quiet[2*sampleRate:]); off > 400 {
		t.Errorf("half a second later the quiet tone is off by %.0f", off)
	}
}

func TestEachRenditionIsAsItsOpeningSays(t *testing.T) {
	for name, ladder := range map[string]feed.Ladder{
		"usual": usualLadder, "portrait": feed.DefaultLadder(profile, true),
		"largest": {
			{Width: 1920, Height: 1080, FrameRate: 30, BitRate: 4e6}, {Width: 854, Height: 480, FrameRate: 30, BitRate: 9e5},
			{Width: 426, Height: 240, FrameRate: 15, BitRate: 2e5}, {Width: 160, Height: 90, FrameRate: 15, BitRate: 5e4},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShowWith(ladder, film(t, "color=red:640x360", 15))
			s.play(chord(1, 4000, 440))
			s.encoder = s.NewEncoder().(*encoder)
			s.run(2)
			openings := media.Openings(s.Engine)
			if len(openings) != len(ladder)+1 || !openings[len(ladder)].AudioOnly() || openings[len(ladder)].Codecs != "mp4a.40.2" {
				t.Fatalf("the renditions are %+v", openings)
			}
			sound := listen(t, *s.rendition(len(ladder)))
			for id, rung := range ladder {
				var init fmp4.Init
				var sps h264.SPS
				_ = init.Unmarshal(bytes.NewReader(openings[id].Section))
				_ = sps.Unmarshal(init.Tracks[0].Codec.(*codecs.H264).SPS)
				o := openings[id]
				if sps.Width() != rung.Width || sps.Height() != rung.Height || o.Width != rung.Width || o.FrameRate != rung.FrameRate {
					t.Errorf("rung %+v is %dx%d, and is described as %+v", rung, sps.Width(), sps.Height(), o.Variant)
				}
				expectRuns(t, s.coloursIn(t, id), "RR")
				if !slices.Equal(listen(t, *s.rendition(id)), sound) {
					t.Errorf("rung %+v has other sound than the rendition with no video", rung)
				}
			}
		})
	}
}

func TestNoSegmentsExceedTheirRenditionsPeak(t *testing.T) {
	// A still room bursts into noise and motion in mid-segment, calms down, and does so again.
	const source = "testsrc2=640x360:r=30,noise=alls=12:allf=t,drawbox=c=gray:t=fill:enable='lt(mod(n,100),40)'"
	s := newShowOf(record(t, source, "baseline", "-frames", "100"))
	openings := media.Openings(s.Engine)
	sizes := make([][]int, len(openings))
	for range 8 {
		for id := range sizes {
			sizes[id] = append(sizes[id], len(*s.rendition(id)))
		}
		s.play(chord(9, 3000, 220, 587, 1245))
		s.play(chord(9, 3000, 220, 587, 1245))
	}
	for id, opening := range openings {
		var rates []int
		for i := 2; i < len(sizes[id]); i++ {
			rates = append(rates, 8*(sizes[id][i]-sizes[id][i-2])/2)
		}
		if t.Log(opening.Peak, rates); slices.Max(rates) > opening.Peak || !opening.AudioOnly() && slices.Max(rates) < opening.Average*3/4 {
			t.Errorf("rendition %d takes %v bits a second, and is declared as %+v", id, rates, opening.Variant)
		}
		for i := 1; i < len(sizes[id]); i++ {
			if percent := 800 * (sizes[id][i] - sizes[id][i-1]) / opening.Peak; percent > 100 {
				t.Errorf("a segment of rendition %d takes %d%% of its peak", id, percent)
			}
		}
	}
}

func TestNoSuddenChangeOverdrawsASegmentOrHoldsItsPicture(t *testing.T) {
	const seconds, pattern = 4, "testsrc2=640x360:r=30"
	for name, source := range map[string]string{
		"a pattern":                  pattern,
		"noise late in a segment":    pattern + ",noise=alls=12:allf=t,drawbox=c=gray:t=fill:enable='lt(n,57)'",
		"heavy noise after a while":  pattern + ",noise=alls=60:allf=t:enable='gte(n,40)'",
		"heavy noise from the start": pattern + ",noise=alls=60:allf=t",
		"flashes of noise":           pattern + ",noise=alls=100:allf=t,drawbox=c=gray:t=fill:enable='lt(mod(n,14),12)'",
	} {
		s := newShowOf(record(t, source, "baseline", "-frames", fmt.Sprint(30*seconds), "-b:v", "6000k"))
		hiss, random := make([]int16, (seconds+1)*sampleRate), rand.New(rand.NewPCG(1, 1))
		for i := range hiss {
			hiss[i] = int16(random.IntN(20_000)-10_000) * int16(i/3000%2)
		}
		openings := media.Openings(s.Engine)
		largest := make([]int, len(openings))
		for range seconds {
			var before []int
			for id := range openings {
				before = append(before, len(*s.rendition(id)))
			}
			s.play(hiss)
			s.play(hiss)
			for id, opening := range openings {
				largest[id] = max(largest[id], 800*(len(*s.rendition(id))-before[id])/opening.Peak)
			}
		}
		if t.Log(name, largest); slices.Max(largest) >= 100 {
			t.Errorf("with %s, the renditions' largest segments take %v per cent of their peaks", name, largest)
		}
		for id := range 2 {
			greys := ffmpeg(t, *s.rendition(id), "-i", "-", "-an", "-s", "160x90", "-pix_fmt", "gray", "-f", "rawvideo")
			frames := slices.Collect(slices.Chunk(greys, 160*90))
			held, longest := 0, 0
			for i := 2*30 + 1; i < len(frames) && name != "flashes of noise"; i++ {
				if held++; !bytes.Equal(frames[i], frames[i-1]) {
					held = 0
				}
				longest = max(longest, held)
			}
			// Even the coarsest frames of heavy noise do not all fit.
			if len(frames) != 30*seconds || longest > 15 || longest > 0 && !strings.HasPrefix(name, "heavy") {
				t.Errorf("with %s, rendition %d has %d frames, and repeats one %d times", name, id, len(frames), longest)
			}
		}
	}
}

func TestASegmentThatTwoCodecsShareStaysWithinItsPeak(t *testing.T) {
	changes := map[string]func(*show){
		"the mixer changes": func(s *show) { s.inherited, s.encoder = s.encoder.overdraft, s.NewEncoder().(*encoder) },
		"the codec crashes": func(s *show) { s.encoder.codec = nil },
	}
	// Noise begins in the segment's first half, and takes most of its budget.
	for _, noise := range []string{"12", "60", "100"} {
		source := "testsrc2=640x360:r=30,noise=allf=t:alls=" + noise + ",drawbox=c=gray:t=fill:enable='lt(n,61)'"
		film := record(t, source, "baseline", "-frames", "90")
		for name, change := range changes {
			s := newShowOf(film)
			s.run(4)
			before := []int{len(*s.rendition(0)), len(*s.rendition(1))}
			s.run(1)
			s.encoder.codec.stop()
			change(s)
			s.run(1)
			for id := range before {
				percent := 800 * (len(*s.rendition(id)) - before[id]) / media.Openings(s.Engine)[id].Peak
				if t.Log(noise, name, id, percent); percent >= 100 {
					t.Errorf("with noise of %s, as %s, rendition %d takes %d%% of its peak", noise, name, id, percent)
				}
			}
		}
	}
}
