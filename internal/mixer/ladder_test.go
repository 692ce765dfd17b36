package mixer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A solo is a real room whose host sends what a test has prepared, over a perfect link. Each part is committed at once.
type solo struct {
	t       *testing.T
	engine  media.Engine
	room    *Room
	seats   room.Seats
	head    feed.Head
	began   clock.Time // the feed, and the packets
	packets []sent
	next    int

	renditions [][]byte
	saved      int // bytes of the host's own track
}

func newSolo(t *testing.T, packets []sent) *solo {
	small := feed.Ladder{{Width: 320, Height: 180, FrameRate: 30, BitRate: 200_000}, {Width: 160, Height: 90, FrameRate: 15, BitRate: 50_000}}
	s := &solo{t: t, engine: realEngine(t, small), packets: packets, began: opening.Add(time.Second)}
	s.head = feed.Head{Profile: feed.Standard, Anchors: []feed.Anchor{{At: s.began}}}
	s.seats, _, _ = s.seats.Apply(room.Change{Op: room.Join, Speaker: room.Host, By: room.Host})
	for _, o := range media.Openings(s.engine) {
		s.renditions = append(s.renditions, slices.Clone(o.Section))
	}
	s.takeOver()
	return s
}

// takeOver has a new mixer go on from the head, with what a relay would replay.
func (s *solo) takeOver() {
	s.room = NewRoom("solo", feed.Standard, s.engine)
	now := s.began.Add(s.room.phase() + feed.Standard.Start(s.head.Next))
	s.room.Seat(opening, s.seats, 1)
	s.room.Hear(now, publish.Outcome{Kind: publish.Resume, Head: s.head, Turn: 1, SeatsRev: 1})
	s.next = slices.IndexFunc(s.packets, func(p sent) bool { return s.began.Add(p.at) >= s.room.Since(now) })
}

func (s *solo) run(parts int) {
	const source = 1
	for range parts {
		due, _ := s.room.Due(s.room.start(s.head.Next))
		for ; s.next < len(s.packets) && s.began.Add(s.packets[s.next].at) < due; s.next++ {
			p := s.packets[s.next]
			p.Capture = s.began.Add(p.at)
			s.room.Watermark(source, p.Capture)
			s.room.Receive(trunk.Run{Source: source, Speaker: room.Host, Stream: trunk.NewStream(s.seats.Seat[0].Since, 1), Records: p.Append(nil)})
		}
		s.room.Watermark(source, due)
		p := s.room.Cut(due).Encode(nil)
		for _, track := range p.Table {
			switch track.Kind {
			case feed.Rendition:
				s.renditions[track.ID] = append(s.renditions[track.ID], p.Data[:track.Ref.Size]...)
			case feed.SpeakerMedia:
				s.saved += int(track.Ref.Size)
			}
			p.Data = p.Data[track.Ref.Size:]
		}
		s.head.Next, s.head.Cursors, s.head.Offsets, s.head.Settled = p.Number+1, p.Cursors, p.Offsets, p.Settled
		s.head.Overdraft = p.Overdraft
		s.room.Hear(due, publish.Outcome{Kind: publish.Committed, Head: s.head})
	}
}

func (s *solo) listen(rendition int) []int16 {
	raw := runFFmpeg(s.t, s.renditions[rendition], "-i", "-", "-ac", "1", "-f", "s16le")
	pcm := make([]int16, len(raw)/2)
	_, _ = binary.Decode(raw, binary.LittleEndian, pcm)
	return pcm
}

// opusOf has libopus encode a signal as a browser does.
func opusOf(t *testing.T, signal string) (packets []sent) {
	ogg := runFFmpeg(t, nil, "-f", "lavfi", "-i", "aevalsrc='"+signal+"':s=48000:d=10",
		"-c:a", "libopus", "-b:a", "32k", "-page_duration", "1", "-f", "ogg")
	r, _, _ := oggreader.NewWith(bytes.NewReader(ogg))
	_, _, _ = r.ParseNextPage() // the tags
	for page, _, err := r.ParseNextPage(); err == nil; page, _, err = r.ParseNextPage() {
		n := int64(len(packets))
		packets = append(packets, sent{trunk.Packet{Opus: true, Seq: n, Time: 960 * n, Payload: page}, time.Duration(n) * 20 * time.Millisecond})
	}
	return packets
}

func TestASuccessorsSoundGoesOnWithNoGapOrClick(t *testing.T) {
	const parts, amplitude = 16, math.MaxInt16 / 5
	voice := opusOf(t, "0.2*sin(2*PI*233*t)+0.2*sin(2*PI*610*t)")
	calm, stormy := newSolo(t, voice), newSolo(t, voice)
	calm.run(parts)
	for range parts {
		stormy.run(1)
		stormy.takeOver()
	}
	for id := range calm.renditions {
		want, got, worst := calm.listen(id), stormy.listen(id), 0.0
		if len(got) != len(want) || slices.Max(want) < amplitude*3/2 {
			t.Fatalf("rendition %d has %d samples, and %d up to %d with one mixer", id, len(got), len(want), slices.Max(want))
		}
		for i := range got {
			worst = max(worst, math.Abs(float64(got[i])-float64(want[i])))
		}
		if t.Logf("rendition %d differs from that of one mixer by at most %.0f", id, worst); worst > amplitude/100 {
			t.Error("that can be heard")
		}
	}
}

// flashes returns 10 s of a camera that turns white with every 29th frame from the 30th, each a little early or late.
func flashes(t *testing.T, interval, phase time.Duration) (packets []sent, at []time.Duration) {
	stream := runFFmpeg(t, nil, "-f", "lavfi", "-i",
		"color=gray:160x90:r=30,noise=alls=20:allf=t,drawbox=c=white:t=fill:enable='gt(n,29)*lt(mod(n-1,29),4)'",
		"-frames", "300", "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset",
		"ultrafast", "-x264-params", "aud=1:keyint=60:scenecut=0", "-f", "h264")
	random := rand.New(rand.NewPCG(1, 2))
	for n, frame := range bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:] {
		captured := phase + time.Duration(n)*interval + time.Duration(random.IntN(8))*time.Millisecond
		if n > 29 && (n-1)%29 == 0 {
			at = append(at, captured)
		}
		payloads := new(codecs.H264Payloader).Payload(1200, frame[1:])
		for i, payload := range payloads {
			p := trunk.Packet{Video: true, Seq: int64(len(packets)), Time: int64(captured * 90_000 / time.Second), Payload: payload}
			p.Key, p.Marker = n%60 == 0 && i == 0, i == len(payloads)-1
			packets = append(packets, sent{p, captured})
		}
	}
	return packets, at
}

func TestAnOrdinaryCameraIsInStepWithItsSoundAndIsNotSavedTwice(t *testing.T) {
	const parts = 18
	for _, camera := range []struct{ interval, phase time.Duration }{
		{time.Second / 30, 0}, {time.Second / 30, 13 * time.Millisecond},
		{time.Second * 1001 / 30_000, 20 * time.Millisecond}, {33_200 * time.Microsecond, 0},
	} {
		video, flashed := flashes(t, camera.interval, camera.phase)
		beeps, videoBytes := "0", 0
		for _, at := range flashed {
			beeps += "+between(t-" + at.String()[:len(at.String())-1] + ",0,0.1)"
		}
		for _, p := range video {
			videoBytes += len(p.Payload)
		}
		s := newSolo(t, inOrder(slices.Concat(video, opusOf(t, "0.3*sin(2*PI*800*t)*("+beeps+")"))))
		s.run(parts)
		greys := runFFmpeg(t, s.renditions[0], "-i", "-", "-fps_mode", "passthrough",
			"-vf", "crop=16:16,scale=1:1", "-pix_fmt", "gray", "-f", "rawvideo")
		sound, worst := s.listen(0), time.Duration(0)
		for _, at := range flashed[:8] {
			frame, sample := int(at*30/time.Second)-6, int(at*48_000/time.Second)-9600
			seen := time.Duration(frame+slices.IndexFunc(greys[frame:], func(g byte) bool { return g > 200 })) * time.Second / 30
			heard := time.Duration(sample+slices.IndexFunc(sound[sample:], func(v int16) bool { return v > 4000 })) * time.Second / 48_000
			worst = max(worst, (seen - heard).Abs())
		}
		t.Logf("%+v: at most %v apart, and %d%% of the video is saved", camera, worst, 100*s.saved/videoBytes)
		if worst > 45*time.Millisecond || s.saved > videoBytes/100 {
			t.Error("that is not as it should be")
		}
	}
}

func TestWhatNoCodecWouldEncodeIsSavedInTheSpeakersTrack(t *testing.T) {
	voice := opusOf(t, "0.2*sin(2*PI*233*t)")
	s := newSolo(t, voice)
	s.run(4)
	before := s.saved
	programs, _ := filepath.Glob(filepath.Join(t.TempDir(), "../*/kitecodec"))
	if err := os.Remove(programs[0]); err != nil {
		t.Fatal(err)
	}
	s.takeOver()
	s.run(5) // A part's loss is made good in the next.
	said := 0
	for _, p := range voice[100:200] {
		said += len(p.Payload)
	}
	if silence := s.listen(0)[2*48_000+2048:]; slices.Max(silence) > 0 || s.saved-before < said {
		t.Errorf("the mix goes up to %d, and %d bytes are saved of 2 s that took %d", slices.Max(silence), s.saved-before, said)
	}
	t.Logf("%d bytes were saved before, and %d for the %d that were said", before, s.saved-before, said)
}

// A watchedEngine notes the overdraft that each part is given, and gives each part its number as one.
type watchedEngine struct {
	media.Engine
	given *[]feed.Overdraft
}

type watchedEncoder struct {
	media.Encoder
	given *[]feed.Overdraft
}

func (e watchedEngine) NewEncoder() media.Encoder {
	return watchedEncoder{e.Engine.NewEncoder(), e.given}
}

func (e watchedEncoder) Encode(dst []byte, c *media.Composition) []byte {
	*e.given, c.Overdraft = append(*e.given, c.Overdraft), feed.Overdraft{uint32(c.Part), 70_000}
	return e.Encoder.Encode(dst, c)
}

func TestOnlyASuccessorsFirstPartIsGivenTheOverdraftOfTheHead(t *testing.T) {
	var given []feed.Overdraft
	s := newSolo(t, []sent{{at: time.Hour}})
	s.engine = watchedEngine{synthetic.NewEngine(feed.Standard), &given}
	for range 2 {
		s.takeOver()
		s.run(3)
	}
	if got := fmt.Sprint(given); got != "[[] [] [] [2 70000] [] []]" {
		t.Errorf("the parts were given the overdrafts %s", got)
	}
}
