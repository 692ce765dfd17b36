package speaker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const leastDelay = 40 * ms

// A lossyLink delays by leastDelay and up to 20 ms more, and admits to as much of that as it is told to.
type lossyLink struct {
	perfect
	up, down lossyPath
	admitted time.Duration
}

type lossyPath struct{ *rand.Rand }

func (l lossyLink) Paths() (up, down Path)    { return l.up, l.down }
func (l lossyLink) LeastDelay() time.Duration { return l.admitted }

func (p lossyPath) Pass(time.Time, int) (delays [2]time.Duration, n int) {
	return [2]time.Duration{leastDelay + time.Duration(p.Int64N(int64(20*ms)))}, min(1, p.IntN(12))
}

// A transcript has all that a speaker tells its observer or sends to its relay, with the times.
type transcript struct {
	Unobserved
	observed, sent []string
	visits         int
}

func (t *transcript) note(what ...any)                          { t.observed = append(t.observed, fmt.Sprintln(what...)) }
func (t *transcript) Played(f Frame, at time.Time)              { t.note("played", f, at) }
func (t *transcript) Undecodable(f Frame, at time.Time)         { t.note("undecodable", f, at) }
func (t *transcript) Discarded(f Frame, _ string, at time.Time) { t.note("discarded", f, at) }
func (t *transcript) AskedForKeyframe(at time.Time)             { t.note("asked for a keyframe", at) }
func (t *transcript) Counted(up, down Traffic, at time.Time)    { t.note("counted", up, down, at) }

// transcribe runs a speaker for 10 s. Its relay sends it two cameras, NACKs what it has sent or is about to, and asks for keyframes.
func transcribe(t *testing.T, stock bool, admitted time.Duration) *transcript {
	l := &loop{wakes: []clock.Time{never}, now: epoch, wall: epoch.UTC(), turned: int64(epoch) / int64(tick)}
	got, draw := new(transcript), rand.New(rand.NewPCG(1, 0))
	s := newSpeaker(t.Context(), nil, l, Config{
		Control: []string{"unused"}, Speaker: room.Host, Profile: feed.Standard, Stubborn: true, Stock: stock, Talking: 0.5, Observer: got,
		Link: lossyLink{up: lossyPath{rand.New(rand.NewPCG(1, 1))}, down: lossyPath{rand.New(rand.NewPCG(1, 2))}, admitted: admitted},
	})
	l.inbox = make(chan func(), 1)
	s.start(l.now)
	s.place(l.now, api.Relays{Primary: room.Assignment{Node: "a"}})
	c := s.conns[0]
	var relay *rtc.Cipher
	c.cipher, relay = rtc.NewCiphers(rtc.Secret{})
	c.bound, c.heard, c.rtt, c.checkAt = true, l.now, 100*ms, never
	l.wake(s)

	cameras := []*synthetic.Camera{synthetic.NewCamera(feed.Standard, s.sources+2), synthetic.NewCamera(feed.Standard, s.sources+3)}
	seqs, due := [2]rtc.Seq{}, [2]time.Duration{0, 20 * ms}
	for age := time.Duration(0); age < 10*time.Second; age += tick {
		l.setClock(epoch.Add(age))
		if age == 7*time.Second {
			s.post(func() { s.gone = []room.Speaker{3} })
			(<-l.inbox)()
		}
		for slot, camera := range cameras {
			if age < due[slot] || age > 9*time.Second {
				continue
			}
			due[slot] += time.Second / 15
			shot, payloads := camera.Capture(0)
			for i, payload := range payloads {
				h := rtc.Header{
					Seq: seqs[slot], Time: 6000 * shot.Index, SSRC: rtc.SlotSSRC(slot, rtc.Video), Marker: i == len(payloads)-1,
					Type: s.client.formats.Media[rtc.Video], TransportID: s.client.formats.SlotTransportCC[rtc.Video],
					TransportSeq: uint16(seqs[0] + seqs[1]),
				}
				seqs[slot]++
				l.take(c, relay.SealRTP(nil, h, payload, 0))
			}
		}
		if age%(130*ms) == 0 && age < 9*time.Second {
			seq := c.uplink.streams[rtc.Video].next + rtc.Seq(draw.IntN(6)-3)
			l.take(c, relay.SealRTCP(nil, rtc.AppendNack(nil, 1, rtc.VideoSSRC, []rtc.Seq{seq})))
		} else if age%(1700*ms) == tick {
			l.take(c, relay.SealRTCP(nil, rtc.AppendPLI(nil, 1, rtc.VideoSSRC)))
		}
		l.turned = int64(l.now) / int64(tick)
		for _, p := range l.wheel[l.turned%wheelSize] {
			got.sent = append(got.sent, fmt.Sprintf("%v %x", age, p.data))
		}
		if l.wheel[l.turned%wheelSize] = nil; l.wakes[0] <= l.now {
			l.wakes[0], got.visits = s.visit(), got.visits+1
		}
	}
	return got
}

func TestASpeakerThatLooksAheadDoesAllTheSameAtTheSameTimes(t *testing.T) {
	for _, stock := range []bool{false, true} {
		prompt, lazy := transcribe(t, stock, 0), transcribe(t, stock, leastDelay)
		if diff := cmp.Diff(prompt.observed, lazy.observed) + cmp.Diff(prompt.sent, lazy.sent); diff != "" {
			t.Errorf("with stock %v, they differ:\n%.2000s", stock, diff)
		}
		if len(lazy.observed) < 200 || len(lazy.sent) < 500 || lazy.visits > prompt.visits*2/3 {
			t.Errorf("with stock %v, it noted %d things and sent %d in %d visits, against %d",
				stock, len(lazy.observed), len(lazy.sent), lazy.visits, prompt.visits)
		}
	}
}
