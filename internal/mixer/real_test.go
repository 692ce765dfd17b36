package mixer

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A realShow is a real room, with the test in the place of the relay and of the publisher. The host has an
// honest camera of 30 frames/s, with a keyframe every 2 s, whose grey changes in every frame. The guest sends nothing.
type realShow struct {
	t      *testing.T
	now    clock.Time
	room   *Room
	seats  room.Seats
	film   [][][]byte
	frames int64
	seq    int64

	turn    uint64
	pending []publish.Part
	head    feed.Head
	feed    []byte
	excess  []string
}

func runFFmpeg(t *testing.T, stdin []byte, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.Command("ffmpeg", slices.Concat([]string{"-v", "error"}, args, []string{"-"})...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("ffmpeg %q: %v\n%s", args, err, &complaints)
	}
	return out
}

func realEngine(t testing.TB, ladder feed.Ladder) media.Engine {
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "../../cmd/kitecodec").CombinedOutput(); err != nil {
		t.Fatalf("build the codec: %v\n%s", err, out)
	}
	engine, err := real.NewEngine(feed.Standard, ladder, filepath.Join(dir, "kitecodec"))
	if err != nil {
		t.Fatal(err)
	}
	return engine
}

func newRealShow(t *testing.T, size string) *realShow {
	engine := realEngine(t, usualRoom.Ladder)
	s := &realShow{t: t, now: opening, room: NewRoom("show", feed.Standard,
		engine), head: feed.Head{Profile: feed.Standard}, feed: slices.Clone(engine.Init())}
	stream := runFFmpeg(t, nil, "-f", "lavfi", "-i",
		"color=gray:16x16:r=30,geq=lum='100+mod(N*11,120)':cb=128:cr=128,scale="+size, "-frames", "60",
		"-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "ultrafast", "-profile:v",
		"baseline", "-x264-params", "aud=1:keyint=60:scenecut=0", "-f", "h264")
	for _, frame := range bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:] {
		s.film = append(s.film, new(codecs.H264Payloader).Payload(1200, frame[1:]))
	}
	s.change(room.Join, 1)
	s.change(room.Invite, 0)
	s.change(room.Join, 2)
	s.refuse()
	return s
}

func (s *realShow) change(op room.Op, who room.Speaker) {
	var err error
	if s.seats, _, err = s.seats.Apply(room.Change{Op: op, Speaker: who, By: room.Host}); err != nil {
		s.t.Fatal(err)
	}
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

// refuse drops the uncommitted parts, as the publisher does when someone has gone off the air.
func (s *realShow) refuse() {
	s.turn, s.pending = s.turn+1, nil
	s.room.Hear(s.now, publish.Outcome{Kind: publish.Resume, Head: s.head, Turn: s.turn, SeatsRev: int64(s.seats.Version)})
}

// run lets time pass, with the camera running and every part cut when it is due.
func (s *realShow) run(d time.Duration, commit bool) {
	for end := s.now.Add(d); s.now < end; {
		s.now = s.now.Add(100 * time.Millisecond)
		for at := opening.Add(time.Duration(s.frames) * time.Second / 30); at < s.now; at = opening.Add(
			time.Duration(s.frames) * time.Second / 30) {
			run, payloads := trunk.Run{Speaker: room.Host, Stream: trunk.NewStream(s.seats.Seat[0].Since, 1)}, s.film[s.frames%60]
			for i, payload := range payloads {
				s.seq++
				p := trunk.Packet{Video: true, Seq: s.seq, Time: s.frames * 3000, Bounds: capture.Bounds{Capture: at}, Payload: payload}
				p.Key, p.Marker = s.frames%60 == 0 && i == 0, i == len(payloads)-1
				run.Records = p.Append(run.Records)
			}
			s.room.Receive(run)
			s.frames++
		}
		if s.cut(); commit {
			s.commit()
		}
	}
}

func (s *realShow) cut() {
	for due, ok := s.room.Due(s.now); ok && due <= s.now; due, ok = s.room.Due(s.now) {
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
		for _, e := range s.room.Problems() {
			s.excess = slices.Compact(append(s.excess, e.Message))
		}
	}
}

func (s *realShow) commit() {
	for _, p := range s.pending {
		if p.Anchor != 0 {
			s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: p.Number.Segment(), At: p.Anchor})
		}
		s.head.Next, s.head.Cursors, s.feed = p.Number+1, p.Cursors, append(s.feed, p.Mix()...)
	}
	if len(s.pending) > 0 {
		s.room.Hear(s.now, publish.Outcome{Kind: publish.Committed, Head: s.head})
	}
	s.pending = nil
}

// expectMotion has ffmpeg decode the feed, and fails if the host's picture, once it has come, is frozen or missing for 500 ms.
func (s *realShow) expectMotion() {
	s.t.Helper()
	greys := runFFmpeg(s.t, s.feed, "-i", "-", "-fps_mode", "passthrough", "-vf", "crop=16:16,scale=1:1", "-pix_fmt", "gray", "-f", "rawvideo")
	first := slices.IndexFunc(greys, func(g byte) bool { return g > 80 })
	if first < 0 {
		s.t.Fatal("the host is never seen")
	}
	still, longest, missing := 0, 0, 0
	for i := first + 1; i < len(greys); i++ {
		if greys[i] < 80 {
			missing++
		}
		if still++; greys[i] > 80 && max(greys[i], greys[i-1])-min(greys[i], greys[i-1]) > 4 {
			still = 0
		}
		longest = max(longest, still)
	}
	summary := fmt.Sprintf("in a feed of %.1f s the host's picture is frozen or missing for %.1f s at a stretch, "+
		"and missing for %.1f s in all; the mixer says %v",
		float64(len(greys))/30, float64(longest)/30, float64(missing)/30, s.excess)
	if longest >= 15 {
		s.t.Error(summary)
	} else {
		s.t.Log(summary)
	}
}

// Control is down for 20 s, and then a guest's mute that has no position refuses the whole backlog.
func TestARefusedBacklogKeepsTheOtherCamerasOfARealRoom(t *testing.T) {
	s := newRealShow(t, "1280x720")
	s.run(3*time.Second, true)
	s.run(20*time.Second, false)
	s.change(room.Mute, 2)
	s.refuse()
	s.run(3*time.Second, true)
	s.expectMotion()
}
