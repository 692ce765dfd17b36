package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

// The encoder keeps each frame for a second. It starts blue and silent, and has sent its first reports by the time of its cue.
//
//e2e:cores 3
func TestAnEncoderWithLookaheadIsSeenWhenItIsHeard(t *testing.T) {
	c := startCell(t)
	id := c.createRoom(api.NewRoom{Speakers: 1}).ID
	encoder := c.startEncoder(id, "--cued", "--height=180", "--x264=speed-preset=veryfast bframes=0 threads=1 rc-lookahead=30")
	c.letRun(id, 9)
	check(encoder.Process.Signal(syscall.SIGUSR1))
	c.letRun(id, 4)
	c.end(id)
	recording := download(t, c.file(id, "recording.mp4"))
	pixels := ffmpegFrom(t, recording, "-i", "-", "-vf", "fps=50,scale=1:1:flags=area", "-pix_fmt", "rgb24", "-f", "rawvideo")
	red := func(rgb []byte) bool { return int(rgb[0])-int(rgb[1]) > 100 }
	seen, heard := slices.IndexFunc(slices.Collect(slices.Chunk(pixels, 3)), red), slices.Index(loudSteps(t, recording), true)
	if apart := time.Duration(seen-heard) * 20 * time.Millisecond; min(seen, heard) < 0 || apart.Abs() > 300*time.Millisecond {
		t.Errorf("in steps of 20 ms, the cue is seen at %d and heard at %d", seen, heard)
	}
}
