package synthetic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"image/color"
	"os/exec"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// These tests are what lets a Reader verify a feed by encoding it again: a decoder
// that is not ours finds exactly the pixels and samples that the frame tags stand for.

func ffmpeg(t *testing.T, input []byte, output ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed; install it to check the synthetic media against a real decoder")
	}
	args := []string{
		"-v", "warning", "-xerror", "-err_detect", "crccheck+bitstream+buffer+explode", "-guess_layout_max", "0", "-threads", "1", "-i", "-",
	}
	cmd := exec.CommandContext(t.Context(), "ffmpeg", slices.Concat(args, output, []string{"-"})...)
	var complaints bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg: %v\n%s", err, &complaints)
	}
	return out
}

var rawVideo = []string{"-an", "-fps_mode", "passthrough", "-f", "rawvideo"}

// render returns a frame's planes, drawn without the painter.
func render(s *canvas, frameTags []FrameTag, frameRate int) []byte {
	img := image.NewYCbCr(image.Rect(0, 0, s.width*mbSize, s.height*mbSize), image.YCbCrSubsampleRatio420)
	fill := func(r image.Rectangle, at func(x, y int) colour) {
		for y := r.Min.Y; y < r.Max.Y; y++ {
			for x := r.Min.X; x < r.Max.X; x++ {
				c := at(x, y)
				img.Y[y*img.YStride+x], img.Cb[y/2*img.CStride+x/2], img.Cr[y/2*img.CStride+x/2] = c.y, c.cb, c.cr
			}
		}
	}
	fill(img.Rect, func(int, int) colour { return backdrop })
	for _, f := range s.arrange(nil, frameTags, frameRate) {
		fill(image.Rectangle{f.tile.Min.Mul(mbSize), f.tile.Max.Mul(mbSize)}, func(int, int) colour { return walls[f.look] })
		portrait := f.portrait()
		fill(f.face, func(x, y int) colour {
			c := portrait.At(x-f.face.Min.X+mbSize, y-f.face.Min.Y+mbSize).(color.YCbCr)
			return colour{c.Y, c.Cb, c.Cr}
		})
	}
	return slices.Concat(img.Y, img.Cb, img.Cr)
}

func TestFFmpegDecodesTheFeedExactly(t *testing.T) {
	for _, p := range profiles {
		t.Run(string(p), func(t *testing.T) {
			t.Parallel()
			parts := show(t, p)
			file := slices.Concat(NewEngine(p).Init(), slices.Concat(parts...))
			pixels, sound := ffmpeg(t, file, rawVideo...), ffmpeg(t, file, "-vn", "-f", "s16le")
			var r Reader
			for _, data := range parts {
				part, err := r.Read(data)
				if err != nil {
					t.Fatal(err)
				}
				// A wrong pixel stays until the next keyframe, so a part's last frame speaks for it.
				last := part.Frames[len(part.Frames)-1]
				want := render(&ratesOf(p).feed, last.frameTags(nil), p.FrameRate())
				if !bytes.HasPrefix(pixels[int(last.Number)*len(want):], want) {
					t.Fatalf("frame %d has other pixels than its inputs", last.Number)
				}
				samples, _ := part.Samples()
				want, _ = binary.Append(nil, binary.LittleEndian, samples)
				if !bytes.HasPrefix(sound[2*part.Audio.Start:], want) {
					t.Fatalf("part %d has other samples than its inputs", part.Number)
				}
			}
		})
	}
}

func TestFFmpegDecodesACameraExactly(t *testing.T) {
	for _, p := range profiles {
		camera := NewCamera(p, 3)
		var stream, want []byte
		for i := range 3 * p.FrameRate() {
			if i == 1 {
				camera.RequestKeyframe()
			}
			shot, payloads := camera.Capture(int64(i))
			stream = append(stream, annexB(t, payloads)...)
			want = append(want, render(&ratesOf(p).camera, []FrameTag{shot.FrameTag}, p.FrameRate())...)
		}
		if !bytes.Equal(ffmpeg(t, stream, rawVideo...), want) {
			t.Errorf("%s: ffmpeg finds other pixels than the frame tags stand for", p)
		}
	}
}

func TestFFmpegAgreesOnG711AndOnLoudFLAC(t *testing.T) {
	codes := make([]byte, 256)
	for i := range codes {
		codes[i] = byte(i * 129) // every code, the sign flipping each time
	}
	want, _ := binary.Append(nil, binary.LittleEndian, expand(make([]int16, len(codes)), codes))
	au := slices.Concat([]byte(".snd"), []byte{0, 0, 0, 24, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0x1F, 0x40, 0, 0, 0, 1}, codes)
	if !bytes.Equal(ffmpeg(t, au, "-f", "s16le"), want) {
		t.Error("ffmpeg expands G.711 differently")
	}

	s := newStudio(feed.Standard)
	c := s.compose(t, 1<<21, 0)
	c.Spans = s.talk(t, 0, c.Part)
	c.Spans[1].Sound.PCM = expand(make([]int16, len(codes)), codes)
	c.Spans = append(c.Spans, c.Spans[1]) // Twice full scale, so that it clips.
	samples := make([]int16, samplesIn(feed.Standard, c.Part))
	sound := mixer{out: samples}
	for _, s := range c.Spans {
		sound.add(s.Sound.PCM[s.From:s.From+s.Len], s.Offset)
	}
	want, _ = binary.Append(nil, binary.LittleEndian, samples)
	file := s.engine.NewEncoder().Encode(slices.Clone(s.engine.Init()), c)
	if !bytes.Equal(ffmpeg(t, file, "-vn", "-f", "s16le"), want) {
		t.Error("ffmpeg finds other samples in a loud part, twelve days into a feed")
	}
}

// annexB depacketizes a frame with pion's code, as a stock receiver would.
func annexB(t *testing.T, payloads [][]byte) (stream []byte) {
	var depacketizer codecs.H264Packet
	for _, payload := range payloads {
		units, err := depacketizer.Unmarshal(payload)
		if err != nil {
			t.Fatal(err)
		}
		stream = append(stream, units...)
	}
	return stream
}

func TestFFmpegFindsInAMovieThePacketsOfItsFragments(t *testing.T) {
	for _, p := range profiles {
		parts := show(t, p)
		movie, err := media.NewMovie(NewEngine(p).Init())
		for _, part := range parts {
			err = errors.Join(err, movie.Add(media.AppendSampleTable(nil, part), uint32(len(part))))
		}
		if err != nil {
			t.Fatal(err)
		}
		// This lists each packet's time, duration, checksum, and whether it is a keyframe.
		packets := func(header ...[]byte) string {
			return string(ffmpeg(t, slices.Concat(append(header, parts...)...), "-c:v", "copy", "-f", "framecrc"))
		}
		if got, want := packets(movie.Header()...), packets(NewEngine(p).Init()); got != want {
			t.Errorf("the %s movie has\n%s\nand its fragments have\n%s", p, got, want)
		}
	}
}
