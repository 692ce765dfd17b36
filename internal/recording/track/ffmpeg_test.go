package track_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// ffmpeg runs with a file as its input, if there is one, and fails the test at any error that it logs.
func ffmpeg(t *testing.T, input []byte, args string) []byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	cmd := exec.Command("ffmpeg", "-v", "error")
	if input != nil {
		path := filepath.Join(t.TempDir(), "input.mkv")
		if err := os.WriteFile(path, input, 0o600); err != nil {
			t.Fatal(err)
		}
		cmd.Args = append(cmd.Args, "-i", path)
	}
	var log bytes.Buffer
	cmd.Args, cmd.Stderr = append(cmd.Args, strings.Fields(args+" -")...), &log
	out, err := cmd.Output()
	if err != nil || log.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v\n%s", args, err, &log)
	}
	return out
}

var encoders = map[string]string{
	"h264": "libx264 -pix_fmt yuv420p -x264-params repeat-headers=1 -g 15 -bf 0", "vp8": "libvpx -g 15 -auto-alt-ref 0 -deadline realtime",
	"opus": "libopus", "pcmu": "pcm_mulaw -ar 8000",
}

// encode returns a file with 2 s from one of FFmpeg's sources.
func encode(t *testing.T, source, encoder string) []byte {
	return ffmpeg(t, nil, fmt.Sprintf("-f lavfi -i %s -t 2 -c %s -f matroska -write_crc32 0", source, encoder))
}

func film(t *testing.T, size, encoder string) []byte {
	return encode(t, "testsrc2=r=15:s="+size, encoder)
}

// send returns a file's frames as a relay would have them.
func send(t *testing.T, file []byte, stream trunk.Stream, layer trunk.Layer, from time.Duration) (packets []sent) {
	var at time.Duration
	for _, f := range parse(t, file) {
		payloads, length, rtpTime := [][]byte{f.Data}, f.Duration(), f.Codec.Ticks(opening.Add(at))
		if f.Codec == media.VP8 {
			payloads = new(codecs.VP8Payloader).Payload(1200, f.Data)
		} else if units := (h264.AVCC{}); f.Codec == media.H264 && units.Unmarshal(f.Data) == nil {
			annexB, _ := h264.AnnexB(units).Marshal()
			payloads = new(codecs.H264Payloader).Payload(1200, annexB)
		}
		video := f.Codec.Kind() == media.Video
		if video {
			length, rtpTime = time.Second/15, f.Codec.Ticks(opening.Add(f.At))
		}
		for i, payload := range payloads {
			p := trunk.Packet{Video: video, VP8: f.Codec == media.VP8, Opus: f.Codec == media.Opus, Layer: layer, Seq: int64(len(packets))}
			p.Key, p.Marker = video && f.Key && i == 0, video && i == len(payloads)-1
			p.Time, p.Capture, p.Payload = rtpTime, opening.Add(from+at), payload
			packets = append(packets, sent{stream, p})
		}
		at += length
	}
	return packets
}

// heard returns the times at which sound begins and ends in a file, counting only its samples.
func heard(t *testing.T, file []byte) (edges []time.Duration) {
	const step = 100 * time.Millisecond
	var at time.Duration
	for samples := range slices.Chunk(append(ffmpeg(t, file, "-vn -ac 1 -ar 8000 -f s16le"), make([]byte, 3200)...), 1600) {
		loud := 0
		for sample := range slices.Chunk(samples, 2) {
			if v := int16(binary.LittleEndian.Uint16(sample)); max(v, -v) > 300 {
				loud++
			}
		}
		if (loud > 400) != (len(edges)%2 == 1) {
			edges = append(edges, at)
		}
		at += step
	}
	return edges
}

type picture struct {
	at  time.Duration
	sum string
}

// seen returns a file's decoded pictures, as if it began at a time.
func seen(t *testing.T, file []byte, from time.Duration) (pictures []picture) {
	for line := range strings.Lines(string(ffmpeg(t, file, "-an -noautoscale -fps_mode passthrough -enc_time_base 1:1000 -f framecrc"))) {
		var stream, dts, pts, length, size int
		var sum string
		if n, _ := fmt.Sscanf(line, "%d, %d, %d, %d, %d, %s", &stream, &dts, &pts, &length, &size, &sum); n == 6 {
			pictures = append(pictures, picture{from + time.Duration(pts)*time.Millisecond, sum})
		}
	}
	return pictures
}

func samePicture(a, b picture) bool { return a.sum == b.sum && (a.at-b.at).Abs() < 5*time.Millisecond }

// wantPictures wants a file's video to open with a grey picture at time 0, and then to have the given pictures.
func wantPictures(t *testing.T, file []byte, want []picture) {
	t.Helper()
	got, first := seen(t, file, 0), ffmpeg(t, file, "-an -frames:v 1 -pix_fmt yuv420p -f rawvideo")
	if len(got) == 0 || got[0].at != 0 || len(first) == 0 || slices.Min(first) < 124 || slices.Max(first) > 132 {
		t.Fatalf("the video does not open with a grey picture: %v", got)
	}
	if got = got[1:]; len(want) == 0 || !slices.EqualFunc(got, want, samePicture) {
		t.Errorf("FFmpeg shows\n%v\nwant\n%v", got, want)
	}
}

func TestFFmpegPlaysATrackInStepThroughGapsAndChangesOfSizeAndConnection(t *testing.T) {
	for _, pair := range [][2]string{{"opus", "h264"}, {"pcmu", "vp8"}} {
		t.Run(pair[0]+"+"+pair[1], func(t *testing.T) {
			t.Parallel()
			tone, small, large := encode(t, "sine", encoders[pair[0]]), film(t, "160x96", encoders[pair[1]]), film(t, "320x180", encoders[pair[1]])
			const first, second = 70 * time.Second, 100 * time.Second
			s := newShow(t)
			s.addPart(chunksOf(3, slices.Concat(send(t, tone, 2, 0, second), send(t, large, 2, 0, second))))
			s.addPart(chunksOf(3, slices.Concat(send(t, tone, 1, 0, first), send(t, small, 1, 0, first))))
			file := s.download("3-" + pair[0] + "-" + pair[1] + ".mkv")
			if got, want := heard(t, file), []time.Duration{first, first + 2*time.Second, second, second + 2*time.Second}; !slices.Equal(got, want) {
				t.Errorf("the sound begins and ends at %v, want %v", got, want)
			}
			wantPictures(t, file, slices.Concat(seen(t, small, first), seen(t, large, second)))
			if got := heard(t, ffmpeg(t, file, "-c:v mpeg4 -r 15 -c:a flac -f matroska")); !slices.Equal(got, heard(t, file)) {
				t.Errorf("after a conversion of both streams, the sound begins and ends at %v", got)
			}
		})
	}
}

func TestATrackHasWholePicturesThoughEachSliceHasTheMarker(t *testing.T) {
	t.Parallel()
	s, sliced := newShow(t), film(t, "160x96", encoders["h264"]+" -slices 3")
	packets := send(t, sliced, 1, 0, time.Second)
	for i := 1; i < len(packets); i++ {
		packets[i-1].Marker = packets[i-1].Marker || avc.OpensLaterSlice(packets[i].Payload)
	}
	s.addPart(chunksOf(3, packets))
	wantPictures(t, s.download("3-h264.mkv"), seen(t, sliced, time.Second))
}

func TestASpeakerWhoChangesCodecsHasASecondFile(t *testing.T) {
	t.Parallel()
	s, before, after := newShow(t), film(t, "160x96", encoders["vp8"]), film(t, "160x96", encoders["h264"])
	s.addPart(chunksOf(3, send(t, encode(t, "sine", encoders["opus"]), 1, 0, time.Second)))
	s.addPart(chunksOf(3, slices.Concat(send(t, before, 1, 0, time.Second), send(t, after, 2, 0, 4*time.Second))))
	if files := s.files(); len(files) != 2 || files[0].Name() != "3-opus-vp8.mkv" || files[1].Name() != "3-h264.mkv" {
		t.Fatalf("the files are %+v", files)
	}
	wantPictures(t, s.download("3-opus-vp8.mkv"), seen(t, before, time.Second))
	wantPictures(t, s.download("3-h264.mkv"), seen(t, after, 4*time.Second))
	if len(heard(t, s.download("3-opus.mkv"))) != 2 {
		t.Error("the name from before the track had video no longer gives its audio")
	}
}

func TestBFramesAreShownInTheirOrder(t *testing.T) {
	t.Parallel()
	s, source := newShow(t), film(t, "160x96", encoders["h264"]+" -bf 2 -b_strategy 0")
	s.addPart(chunksOf(1, send(t, source, 1, 0, time.Second)))
	wantPictures(t, s.download("1-h264.mkv"), seen(t, source, time.Second))
}

func TestALayerWithNoKeyframeIsNotSplicedIntoAnotherThatHasItsPictures(t *testing.T) {
	t.Parallel()
	s, small, large := newShow(t), film(t, "160x96", encoders["vp8"]), film(t, "320x180", encoders["vp8"])
	stray := slices.DeleteFunc(send(t, small, 1, 1, time.Second), func(p sent) bool {
		return (p.Capture.Sub(opening) - 1400*time.Millisecond).Abs() > 250*time.Millisecond
	})
	s.addPart(chunksOf(1, slices.Concat(stray, send(t, large, 1, 2, time.Second))))
	file := s.download("1-vp8.mkv")
	if wantPictures(t, file, seen(t, large, time.Second)); countPictures(t, file) != countPictures(t, large) {
		t.Errorf("the file has %d pictures, want %d", countPictures(t, file), countPictures(t, large))
	}
}

func countPictures(t *testing.T, file []byte) int {
	return len(slices.DeleteFunc(parse(t, file), func(f track.Frame) bool { return f.Codec.Kind() != media.Video }))
}

func TestOfTwoSimulcastLayersTheLargerIsShownAndTheOtherFillsItsGaps(t *testing.T) {
	t.Parallel()
	s, small, large := newShow(t), film(t, "160x96", encoders["vp8"]), film(t, "320x180", encoders["vp8"])
	stopped := func(p sent) bool { return p.Capture.Sub(opening) > 1990*time.Millisecond }
	s.addPart(chunksOf(1, slices.Concat(send(t, small, 1, 1, time.Second), slices.DeleteFunc(send(t, large, 1, 2, time.Second), stopped))))
	wantPictures(t, s.download("1-vp8.mkv"), slices.Concat(seen(t, large, time.Second)[:15], seen(t, small, time.Second)[15:]))
}

// An editor that is built on FFmpeg's libraries looks for pictures in a file's first 5 s, and takes the first for time 0.
func TestALateGuestsVideoIsKnownFromTheStartOfTheFile(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"h264", "vp8"} {
		for _, size := range []string{"162x94", "1920x1080"} {
			s, source := newShow(t), film(t, size, encoders[codec]+" -frames:v 3")
			s.addPart(chunksOf(2, send(t, source, 1, 0, -time.Minute))) // That is in a file of its own.
			s.addPart(chunksOf(2, send(t, source, 2, 0, 10*time.Second)))
			file := s.download("2-" + codec + ".mkv")
			probe := exec.Command("ffprobe", strings.Fields("-v error -select_streams v -show_entries stream=pix_fmt,start_time -of csv=p=0 -")...)
			probe.Stdin = bytes.NewReader(file)
			if got, err := probe.Output(); err != nil || strings.TrimSpace(string(got)) != "yuv420p,0.000000" {
				t.Errorf("of %s at %s, ffprobe says %q, %v", codec, size, got, err)
			}
			wantPictures(t, file, seen(t, source, 10*time.Second))
		}
	}
}

func TestVideoThatIsThereAtTheStartOpensWithItsOwnPicture(t *testing.T) {
	t.Parallel()
	s, source := newShow(t), film(t, "160x96", encoders["h264"])
	s.addPart(chunksOf(2, send(t, source, 1, 0, 0)))
	if got, want := seen(t, s.download("2-h264.mkv"), 0), seen(t, source, 0); !slices.EqualFunc(got, want, samePicture) {
		t.Errorf("FFmpeg shows\n%v\nwant\n%v", got, want)
	}
}
