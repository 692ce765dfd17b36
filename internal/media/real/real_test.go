package real

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/opus"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

const profile = feed.Standard

var usualLadder = feed.DefaultLadder(profile, false)

var buildCodec func() (string, error)

func TestMain(m *testing.M) {
	dir, _ := os.MkdirTemp("", "kitecodec")
	defer os.RemoveAll(dir)
	buildCodec = sync.OnceValues(func() (string, error) {
		return filepath.Join(dir, "kitecodec"), exec.Command("go", "build", "-o", dir, "../../../cmd/kitecodec").Run()
	})
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ffmpeg(t testing.TB, stdin []byte, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.Command("ffmpeg", slices.Concat([]string{"-v", "error", "-xerror"}, args, []string{"-"})...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg %q: %v\n%s", args, err, &complaints)
	}
	return out
}

// film has x264 encode one of ffmpeg's sources, and returns each frame's RTP payloads.
func film(t testing.TB, source string, frames int) (film [][][]byte) {
	stream := ffmpeg(t, nil, "-f", "lavfi", "-i", source, "-r", "15", "-frames", fmt.Sprint(frames), "-pix_fmt", "yuv420p",
		"-c:v", "libx264", "-profile:v", "baseline", "-b:v", "600k", "-x264-params", "aud=1:keyint=30:scenecut=0", "-f", "h264")
	for _, frame := range bytes.Split(stream, []byte{0, 0, 0, 1, byte(h264.NALUTypeAccessUnitDelimiter)})[1:] {
		film = append(film, new(codecs.H264Payloader).Payload(1200, frame[1:]))
	}
	return film
}

// A show runs some cameras through an engine, a part at a time.
type show struct {
	media.Engine
	encoder    *encoder
	films      [][][][]byte
	codecs     [room.MaxSeats]media.Codec
	speed      int // camera frames in each 15th of a second
	decoders   []media.VideoDecoder
	pictures   []media.Picture
	usage      [room.MaxSeats]media.Usage
	refusals   [room.MaxSeats]error // the last
	excesses   []error
	cast       map[uint64]media.Tile // by camera
	spotlight  int
	sceneState *media.Scene
	thumbnails map[feed.Part][]byte
	next       feed.Part
	inherited  feed.Overdraft // for the next part
	unheard    bool           // of the last part
	feed       []byte         // the best rendition
	lower      [][]byte       // the others
}

func newShow(films ...[][][]byte) *show { return newShowWith(usualLadder, films...) }

func newShowWith(ladder feed.Ladder, films ...[][][]byte) *show {
	s := &show{
		Engine: must(NewEngine(profile, ladder, must(buildCodec()))), films: films, speed: 1, cast: map[uint64]media.Tile{}, spotlight: -1,
	}
	for i, opening := range media.Openings(s.Engine) {
		if i > 0 {
			s.lower = append(s.lower, slices.Clone(opening.Section))
		}
	}
	s.encoder, s.feed, s.pictures = s.NewEncoder().(*encoder), slices.Clone(s.Init()), make([]media.Picture, len(films))
	for seat := range films {
		s.codecs[seat] = media.H264
		s.decoders = append(s.decoders, s.NewVideoDecoder())
	}
	return s
}

func (s *show) run(parts int, spans ...media.Span) {
	for ; parts > 0; parts, s.next = parts-1, s.next+1 {
		c := media.Composition{Part: s.next, Spans: spans, Scene: s.sceneState}
		rate := s.encoder.FrameRate()
		sent := func(n uint64) int { return (int(n)*s.speed*profile.FrameRate() + rate - 1) / rate } // before frame n
		for n := profile.Ticks(s.next, rate); n < profile.Ticks(s.next+1, rate); n++ {
			var tiles []media.Tile
			for seat, film := range s.films {
				for i := sent(n); i < sent(n+1); i++ {
					s.receive(seat, film[i%len(film)])
				}
				if s.pictures[seat] != nil {
					tiles = append(tiles, media.Tile{Seat: seat, Picture: s.pictures[seat], Spotlit: seat == s.spotlight, Usage: &s.usage[seat]})
					s.cast[cameraOf(tiles[len(tiles)-1]).id] = tiles[len(tiles)-1]
				}
			}
			c.Frames = append(c.Frames, tiles)
		}
		s.encode(&c)
	}
}

func (s *show) encode(c *media.Composition) {
	c.Overdraft, s.inherited = s.inherited, nil
	data := s.encoder.Encode(nil, c)
	s.unheard = c.Unheard
	for _, t := range s.encoder.Tracks() {
		if t.Kind == feed.Rendition {
			*s.rendition(int(t.ID)) = append(*s.rendition(int(t.ID)), data[:t.Ref.Size]...)
		}
		if t.Kind == feed.Thumbnail && s.thumbnails != nil {
			s.thumbnails[c.Part] = data[:t.Ref.Size]
		}
		data = data[t.Ref.Size:]
	}
}

func (s *show) rendition(id int) *[]byte {
	if id == 0 {
		return &s.feed
	}
	return &s.lower[id-1]
}

func (s *show) receive(seat int, frame [][]byte) {
	p, err := s.decoders[seat].Decode(s.codecs[seat], frame)
	if p != nil {
		s.pictures[seat] = p
	}
	if err == nil {
		return
	}
	if s.refusals[seat] = err; errors.Is(err, media.ErrOverLimit) {
		s.excesses = append(s.excesses, err)
	}
}

// colours has ffmpeg decode the feed, and names the colours in the middle row of
// each frame, at a quarter and at three quarters of its width.
func (s *show) colours(t *testing.T) []string { return s.coloursIn(t, 0) }

func (s *show) coloursIn(t *testing.T, rung int) (frames []string) {
	pixels := ffmpeg(t, *s.rendition(rung), "-i", "-", "-fps_mode", "passthrough",
		"-vf", "crop=iw:8,scale=16:2", "-pix_fmt", "rgb24", "-f", "rawvideo")
	for frame := range slices.Chunk(pixels, 16*2*3) {
		frames = append(frames, colourName(frame[3*4:][:3])+colourName(frame[3*12:][:3]))
	}
	if want := int(profile.Ticks(s.next, s.encoder.rungs[rung].FrameRate)); len(frames) != want {
		t.Fatalf("the feed has %d frames, not %d", len(frames), want)
	}
	return frames
}

func colourName(rgb []byte) string {
	if slices.Max(rgb) < 100 {
		return "-"
	}
	return string("RGB"[slices.Index(rgb, slices.Max(rgb))])
}

func expectRuns(t *testing.T, frames []string, want ...string) {
	t.Helper()
	if got := slices.Compact(slices.Clone(frames)); !slices.Equal(got, want) {
		t.Errorf("the feed shows %q, not %q", got, want)
	}
}

func redAndBlue(t *testing.T) *show {
	return newShow(film(t, "color=red:640x360", 30), film(t, "color=blue:360x640", 30))
}

func TestARoomFromBeforeTheLadderIsComposedAsAskedAndItsSoundIsExact(t *testing.T) {
	s := newShowWith(nil, redAndBlue(t).films...)
	sound := media.Sound{PCM: []int16{1, -2, 30000}}
	s.run(1, media.Span{Sound: sound, Len: 3}, media.Span{Sound: sound, From: 2, Len: 1, Offset: 2})
	s.spotlight = 0
	s.run(2)
	s.encoder = s.NewEncoder().(*encoder) // another mixer, in mid-segment
	s.films = s.films[:1]
	s.run(1)
	s.films = nil
	s.run(2)
	expectRuns(t, s.colours(t), "RB", "RR", "--")

	want := make([]int16, 3*sampleRate)
	copy(want, []int16{1, -2, math.MaxInt16})
	if got := ffmpeg(t, s.feed, "-i", "-", "-f", "s16le"); !bytes.Equal(got, must(binary.Append(nil, binary.LittleEndian, want))) {
		t.Errorf("the feed has %d samples, and opens with %x", len(got)/2, got[:8])
	}
}

func TestACodecThatDiesOrHangsCostsNoFrame(t *testing.T) {
	s := redAndBlue(t)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGSEGV} {
		s.run(1)
		_ = s.encoder.codec.cmd.Process.Signal(signal)
	}
	s.run(1)
	expectRuns(t, s.colours(t), "RB")
}

// crashAt passes a codec's replies on until it names a camera, which is what a
// crash in that camera's frame looks like.
func crashAt(replies io.Reader, camera uint64) io.Reader {
	r, w := io.Pipe()
	go func() {
		defer w.Close()
		for reply := (job.Reply{}); reply.Decoding != camera; _ = reply.Write(w) {
			reply, _ = job.ReadReply(replies, maxPartOutput)
		}
	}()
	return r
}

func TestACameraThatBringsTheCodecDownIsShutOutForAWhile(t *testing.T) {
	s := redAndBlue(t)
	s.run(2)
	blue := s.pictures[1].(*picture).camera
	s.encoder.codec.replies = crashAt(s.encoder.codec.replies, blue.id)
	s.run(1)
	s.usage[0].Unshown, s.usage[1].Unshown = false, false
	s.run(firstBan + 1)
	expectRuns(t, s.colours(t), "RB", "R-", "RB")
	if s.usage[0].Unshown || !s.usage[1].Unshown {
		t.Errorf("the mixer is not told whose video to save: %+v", s.usage[:2])
	}
}

func TestWithNoCodecAtAllTheFeedGoesOn(t *testing.T) {
	s := redAndBlue(t)
	s.run(1)
	program := s.encoder.program
	s.encoder.codec.stop()
	s.encoder.program = "false"
	s.run(2)
	if !s.unheard {
		t.Error("the mixer is not told to save the audio")
	}
	s.encoder.program = program
	if s.run(1); s.unheard || len(listen(t, s.feed)) < 2*sampleRate {
		t.Error("the audio does not go on")
	}
	expectRuns(t, s.colours(t), "RB", "--", "RB")
}

func TestHostileFramesSpoilOnlyTheirOwnTile(t *testing.T) {
	hostile, random := film(t, "testsrc2=640x360", 90), rand.New(rand.NewPCG(1, 2))
	for _, payloads := range hostile[1:] {
		p := payloads[random.IntN(len(payloads))]
		p[random.IntN(len(p))] ^= byte(random.Uint32())
	}
	s := newShow(film(t, "color=red:640x360", 30), hostile, film(t, "color=blue:4096x2304", 1))
	s.run(12)
	if frames := s.colours(t); s.pictures[2] != nil || slices.ContainsFunc(frames, func(f string) bool { return f[0] != 'R' }) {
		t.Errorf("the feed shows %q", frames)
	}
}

func TestBothSoundCodecsComeOutAtTheFeedsRate(t *testing.T) {
	tone := func(rate, n int) (pcm []byte) {
		return ffmpeg(t, nil, "-f", "lavfi", "-i", fmt.Sprintf("sine=440:r=%d", rate), "-t", "1", "-f", [...]string{"mulaw", "s16le"}[n])
	}
	packets, encoder := map[bool][][]byte{false: slices.Collect(slices.Chunk(tone(8000, 0), 160))}, must(opus.NewEncoder())
	for pcm := range slices.Chunk(tone(48000, 1), 2*960) {
		packet := make([]byte, 1200)
		packets[true] = append(packets[true], packet[:must(encoder.Encode(pcm, packet))])
	}
	for isOpus, packets := range packets {
		var m microphone
		var pcm []int16
		for _, packet := range packets {
			pcm = append(pcm, must(m.Decode(packet, isOpus)).PCM...)
		}
		cycles := 0
		for i := sampleRate / 2; i < len(pcm); i++ {
			if pcm[i-1] < 0 && pcm[i] >= 0 {
				cycles++
			}
		}
		if len(pcm) != sampleRate || cycles < 219 || cycles > 221 {
			t.Errorf("opus %v: %d samples, the second half with %d cycles", isOpus, len(pcm), cycles)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{0x67, 0x42, 0xC0, 0x1F, 0xDA, 0x02, 0x80, 0xF6, 0x80}, []byte{0x65, 0x88})
	f.Add([]byte{0xFC, 0xFF, 0xFE}, []byte{0x7C, 0x85, 0x01})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		_, _ = newCamera().Decode(media.H264, [][]byte{first, second})
		_, _ = newCamera().Decode(media.VP8, [][]byte{first, second})
		var m microphone
		for _, packet := range [][]byte{first, second} {
			if sound, _ := m.Decode(packet, len(first)%2 == 1); len(sound.PCM) > longestPacket {
				t.Errorf("a packet gave %d samples", len(sound.PCM))
			}
			_, _ = m.Conceal(1+len(second)*40%longestPacket, first)
		}
	})
}

// BenchmarkSixCameras reports the cores that the video of one room takes.
func BenchmarkSixCameras(b *testing.B) {
	s := newShow(slices.Repeat([][][][]byte{film(b, "testsrc2=640x360", 150)}, 6)...)
	before := CPUTime()
	for b.Loop() {
		s.feed = s.feed[:0]
		s.run(feed.PartsPerSegment)
	}
	b.ReportMetric((CPUTime()-before).Seconds()/float64(b.N), "cores/room")
	b.ReportMetric(float64(len(s.feed))*8/1000, "kbit/s")
}
