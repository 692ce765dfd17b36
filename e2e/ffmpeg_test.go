package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// ffmpeg returns what ffmpeg makes of a playlist, and fails on its least complaint.
func ffmpeg(t *testing.T, playlist string, output ...string) []byte {
	t.Helper()
	return ffmpegFrom(t, nil, append([]string{"-err_detect", "crccheck+bitstream+buffer+explode", "-i", playlist}, output...)...)
}

func ffmpegFrom(t *testing.T, input []byte, args ...string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "ffmpeg", slices.Concat([]string{"-v", "error", "-xerror"}, args, []string{"-"})...)
	cmd.Stdin = bytes.NewReader(input)
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg %q: %v\n%s", args, err, &complaints)
	}
	return out
}

// segments returns how many whole segments a room's recording has, and whether it has ended.
func (c *cell) segments(id room.ID) (count int, ended bool) {
	replay := download(c.t, c.file(id, "replay.m3u8"))
	return bytes.Count(replay, []byte("#EXTINF:1.000,")), bytes.HasSuffix(replay, []byte("#EXT-X-ENDLIST\n"))
}

func (c *cell) letRun(id room.ID, seconds int) {
	from, _ := c.segments(id)
	eventually(c.t, "the feed to go on", func() bool { n, _ := c.segments(id); return n >= from+seconds })
}

func (c *cell) end(id room.ID) (segments int) {
	must(c.operator.EndRoom(c.t.Context(), id))
	eventually(c.t, "the playlist to end", func() (ended bool) { segments, ended = c.segments(id); return ended })
	return segments
}

//e2e:quick
//e2e:shared 8
func TestFFmpegDecodesEveryFrameAndTheExactSamples(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.letRun(c.demo, 3)
	must(c.operator.Change(t.Context(), c.demo, room.Kick, 2))
	c.kill(must(c.operator.Room(t.Context(), c.demo)).Mixer)
	c.letRun(c.demo, 6)
	segments := c.end(c.demo)

	// What the speakers hummed follows from their frame tags, without the feed's own samples.
	var want []int16
	var reader synthetic.Reader
	for n := range segments {
		for _, data := range synthetic.Split(download(t, c.file(c.demo, fmt.Sprint(n, ".m4s")))) {
			samples, _ := must(reader.Read(data)).Samples()
			want = append(want, samples...)
		}
	}
	if len(want) != segments*synthetic.SampleRate || slices.Max(want) == 0 {
		t.Fatalf("%d segments name %d samples, the loudest %d", segments, len(want), slices.Max(want))
	}

	replay := c.file(c.demo, "replay.m3u8")
	if got := ffmpeg(t, replay, "-vn", "-f", "s16le"); !bytes.Equal(got, must(binary.Append(nil, binary.LittleEndian, want))) {
		t.Errorf("ffmpeg's %d samples are not the %d that the speakers sent", len(got)/2, len(want))
	}
	frames := bytes.Count(ffmpeg(t, replay, "-an", "-fps_mode", "passthrough", "-f", "framecrc"), []byte("\n0,"))
	if frames != segments*feed.Standard.FrameRate() {
		t.Errorf("ffmpeg found %d frames in %d segments", frames, segments)
	}
}
