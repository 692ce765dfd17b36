package real

import (
	"bytes"
	"fmt"
	"image"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/hostile"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// These tests print the figures of journal/codec-libraries.md. They run if FOOTAGE names a folder with
// movie-hello.mp4 and VID_20191220_170832.mp4, from Debian's forensics-samples-files.
var libraries = []string{"--openh264", "--x264=ultrafast", "--x264=superfast", "--x264=veryfast"}

const clipFrames = 240

// footage returns ffmpeg's arguments for 8 s at 30 frames/s of a handheld camera, or of a grid of six.
func footage(t *testing.T, grid bool, size string) []string {
	dir := os.Getenv("FOOTAGE")
	if dir == "" {
		t.Skip("FOOTAGE is not set")
	}
	filter := "[0]fps=30,scale=1280:720,split[a][b];[b]reverse[r];[a][r]concat,loop=3:90,setpts=N/30/TB"
	if grid {
		filter += ",split=3[d1][d2][d3];[1]crop=250:140:116:100,scale=426:240,split=2[m1][m2];[m2]hflip,reverse[m3];" +
			"[d1]scale=426:240[e1];[d2]crop=640:360:400:200,scale=426:240,reverse[e2];[d3]crop=900:506,hflip,scale=426:240[e3];[1]scale=426:240[s];" +
			"[e1][m1][e2][m3][e3][s]xstack=inputs=6:layout=0_0|w0_0|w0+w1_0|0_h0|w0_h0|w0+w1_h0,pad=1280:720:0:120,fps=30"
	}
	return []string{"-i", filepath.Join(dir, "VID_20191220_170832.mp4"), "-i", filepath.Join(dir, "movie-hello.mp4"),
		"-filter_complex", filter + ",scale=" + size, "-an", "-frames", fmt.Sprint(clipFrames), "-pix_fmt", "yuv420p"}
}

type clip struct {
	codec  media.Codec
	frames [][]byte
}

func encodeClip(t *testing.T, source []string, profile string, rate ...string) (c clip) {
	if profile == "vp8" {
		r, _, _ := ivfreader.NewWith(bytes.NewReader(ffmpeg(t, nil, slices.Concat(source, rate,
			[]string{"-c:v", "libvpx", "-deadline", "realtime", "-cpu-used", "6", "-lag-in-frames", "0", "-g", "60", "-f", "ivf"})...)))
		for frame, _, err := r.ParseNextFrame(); err == nil; frame, _, err = r.ParseNextFrame() {
			c.frames = append(c.frames, frame)
		}
		return clip{media.VP8, c.frames}
	}
	stream := ffmpeg(t, nil, slices.Concat(source, rate,
		[]string{"-c:v", "libx264", "-preset", "veryfast", "-profile:v", profile, "-x264-params", "aud=1:bframes=0:keyint=60", "-f", "h264"})...)
	var g geometry
	for _, frame := range bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:] {
		a := must(inspect(frame[1:], g))
		g, c.frames = a.geometry, append(c.frames, a.data)
	}
	return clip{media.H264, c.frames}
}

type tally struct {
	feed                   []byte
	cpu, decoding, slowest time.Duration
	refused, crashes       int
}

// play shows a clip in each of some tiles, half a second to a job.
func play(library string, f job.Format, c clip, places ...image.Rectangle) (t tally) {
	p := must(startCodec(must(buildCodec()), library))
	_, _, _ = p.run(job.Job{Format: f, Scenes: []job.Scene{{Key: true}}})
	before, step := CPUTime(), 30/f.FrameRate
	for n := 0; n+step <= len(c.frames); {
		j := job.Job{Format: f, Budgets: map[uint64]time.Duration{}}
		for ; len(j.Scenes) < (f.FrameRate+1)/2 && n+step <= len(c.frames); n += step {
			scene := job.Scene{Key: n%30 == 0}
			for i, place := range places {
				id := uint64(i + 1)
				j.Budgets[id] = time.Hour
				scene.Tiles = append(scene.Tiles, job.Tile{Camera: id, Codec: c.codec, Frames: c.frames[n : n+step], Place: place})
			}
			j.Scenes = append(j.Scenes, scene)
		}
		began := time.Now()
		frames, outcome, err := p.run(j)
		if t.slowest, t.refused = max(t.slowest, time.Since(began)), t.refused+len(outcome.refused); err != nil {
			t.crashes, p = t.crashes+1, must(startCodec(must(buildCodec()), library))
		}
		for _, frame := range frames {
			t.feed = append(t.feed, frame.Data...)
		}
		for i := range places {
			t.decoding += outcome.decoding[uint64(i+1)]
		}
	}
	p.stop()
	t.cpu = CPUTime() - before
	return t
}

var whole = image.Rect(0, 0, 1280, 720)

func quality(t *testing.T, feed []byte, source clip) string {
	got, want := filepath.Join(t.TempDir(), "got.h264"), filepath.Join(t.TempDir(), "want.h264")
	_, _ = os.WriteFile(got, feed, 0o600), os.WriteFile(want, slices.Concat(source.frames...), 0o600)
	out, _ := exec.Command("ffmpeg", "-r", "30", "-i", got, "-r", "30", "-i", want, "-filter_complex", "[0][1]psnr;[0][1]ssim", "-f", "null", "-").CombinedOutput()
	return fmt.Sprintf("%s %s", regexp.MustCompile(`PSNR y:\S+`).Find(out), regexp.MustCompile(`SSIM Y:\S+`).Find(out))
}

func TestCompareEncoders(t *testing.T) {
	for _, grid := range []bool{true, false} {
		source := encodeClip(t, footage(t, grid, "1280:720"), "baseline", "-crf", "12")
		for _, library := range libraries {
			for _, rate := range []int{450_000, 900_000, 1_800_000} {
				r := play(library, job.Format{Width: 1280, Height: 720, FrameRate: 30, BitRate: rate}, source, whole)
				t.Logf("grid %v %s asked %d got %d kbit/s, %s, %.3f cores without decoding", grid, library, rate/1000,
					len(r.feed)/1000, quality(t, r.feed, source), (r.cpu-r.decoding).Seconds()/8)
			}
		}
	}
}

func TestCompareDecoders(t *testing.T) {
	for _, c := range [][2]string{{"1280:720", "2500k"}, {"1280:720", "6M"}, {"640:360", "600k"}} {
		for _, profile := range []string{"vp8", "baseline", "main", "high"} {
			source := encodeClip(t, footage(t, false, c[0]), profile, "-b:v", c[1])
			for _, library := range libraries[:3] {
				for _, fps := range []int{15, 30} {
					f := job.Format{Width: 1280, Height: 720, FrameRate: fps, BitRate: 1_800_000}
					r := play(library, f, source, layout(f, 6, -1)...)
					t.Logf("six %s %s (%d kbit/s) %s %d fps: %.3f cores, %.4f a camera, slowest part %v, refused %d, crashes %d", profile, c[0],
						len(slices.Concat(source.frames...))/1000, library, fps, r.cpu.Seconds()/8, r.decoding.Seconds()/8/6, r.slowest.Round(time.Millisecond), r.refused, r.crashes)
				}
			}
			if profile != "vp8" && c[1] == "2500k" {
				for _, library := range libraries[:2] { // A decoder that holds frames back scores badly here.
					r := play(library, job.Format{Width: 1280, Height: 720, FrameRate: 30, BitRate: 20_000_000}, source, whole)
					t.Logf("fidelity %s %s: %s", profile, library, quality(t, r.feed, source))
				}
			}
		}
	}
}

func TestCompareHostile(t *testing.T) {
	source, f := footage(t, false, "640:360"), job.Format{Width: 64, Height: 64, FrameRate: 30, BitRate: 100_000}
	clips := map[string]clip{}
	for name, next := range map[string]func(*hostile.Video) []byte{
		"skips": func(v *hostile.Video) []byte { return v.Skips(1) }, "keyframes": (*hostile.Video).Keyframe,
		"7 overlapping IDRs":   func(v *hostile.Video) []byte { return v.Overlaps(7) },
		"48 overlapping skips": func(v *hostile.Video) []byte { return v.OverlappingSkips(48) },
	} {
		v := hostile.FullHD()
		frames := [][]byte{v.Keyframe()}
		for range 29 {
			frames = append(frames, next(v))
		}
		clips[name] = clip{media.H264, frames}
	}
	random := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
	for _, profile := range []string{"vp8", "baseline", "high"} {
		good := encodeClip(t, source, profile, "-b:v", "600k")
		damaged := clip{codec: good.codec}
		for n := range 20_000 { // Each run of six frames opens with a keyframe.
			frame := slices.Clone(good.frames[n/6%4*60+n%6])
			for range random.IntN(4) {
				frame[10+random.IntN(min(len(frame)-10, 1<<random.IntN(14)))] ^= byte(random.Uint32())
			}
			if _, err := inspect(frame, geometry{media.H264, 40, 23, 1}); good.codec == media.VP8 || err == nil {
				damaged.frames = append(damaged.frames, frame)
			}
		}
		clips["damaged "+profile] = damaged
	}
	for name, c := range clips {
		for _, library := range libraries[:2] {
			r := play(library, f, c, image.Rect(0, 0, 64, 64))
			t.Logf("%s, %s: %d frames, %v each, slowest part %v, crashes %d", name, library, len(c.frames), r.decoding/time.Duration(len(c.frames)), r.slowest, r.crashes)
		}
	}
}

func TestCompareStart(t *testing.T) {
	footage(t, false, "")
	for _, library := range slices.Repeat(libraries[:3], 3) {
		program, began := must(buildCodec()), time.Now()
		p := must(startCodec(program, library))
		_, _, err := p.run(job.Job{Format: formatOf(profile), Scenes: []job.Scene{{Key: true}}})
		took, memory := time.Since(began), must(os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid)))
		t.Logf("%s: first frame after %v, %q, %d files, %v", library, took, regexp.MustCompile(`Rss(Anon|File):.*`).FindAll(memory, -1),
			len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid)))), err)
		p.stop()
	}
}
