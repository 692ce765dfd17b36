package align

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	ms, second = time.Millisecond, time.Second

	origin        = clock.Time(1_800_000_000e9)
	deadline      = 340 * ms // mixer.Deadline
	packetSamples = 160
)

// A truth is a frame's number and when it was really captured, which the aligner
// never sees. It is all that our codec carries, so an hour takes no time.
type truth struct {
	Index int64
	At    time.Duration
	Key   bool
}

type codec struct{ last int64 }

var silence = make([]int16, packetSamples)

func (*codec) Init() []byte                        { return nil }
func (*codec) SampleRate() int                     { return 8000 }
func (*codec) NewVideoDecoder() media.VideoDecoder { return new(codec) }
func (*codec) NewAudioDecoder() media.AudioDecoder { return audioDecoder{} }
func (*codec) NewEncoder() media.Encoder           { return nil }

func (t truth) encode() []byte {
	b := binary.LittleEndian.AppendUint64(make([]byte, 0, 17), uint64(t.Index))
	b = binary.LittleEndian.AppendUint64(b, uint64(t.At))
	if t.Key {
		b = append(b, 1)
	}
	return b
}

func decodeTruth(b []byte) truth {
	return truth{int64(binary.LittleEndian.Uint64(b)), time.Duration(binary.LittleEndian.Uint64(b[8:])), len(b) > 16}
}

func (c *codec) Decode(_ media.Codec, payloads [][]byte) (media.Picture, error) {
	if len(payloads) != 2 || len(payloads[0]) < 16 {
		return nil, errors.New("not a whole frame")
	}
	t := decodeTruth(payloads[0])
	if !t.Key && t.Index != c.last+1 {
		return nil, errors.New("a delta frame without the one before")
	}
	c.last = t.Index
	return t, nil
}

type audioDecoder struct{}

func (audioDecoder) Decode(payload []byte, _ bool) (media.Sound, error) {
	if len(payload) < 16 {
		return media.Sound{}, errors.New("not a packet")
	}
	return media.Sound{PCM: silence, Origin: decodeTruth(payload)}, nil
}

// A sending is one packet on its way, which a test may alter.
type sending struct {
	trunk.Packet
	truth   truth
	who     room.Speaker
	stream  trunk.Stream
	arrives time.Duration
	copies  int
	encoder bool
	// relay, if set, is called on arrival, and reports whether there is a packet to pass on.
	relay func(*sending) bool
}

// A guest sends all the time, on a clean link, unless the test says otherwise.
type guest struct {
	ppm   float64
	phase time.Duration
	// stalls reports whether nothing is captured at a time.
	stalls func(at time.Duration) bool
	// link is called for each packet.
	link func(s *sending, random *rand.Rand)
	// backward, if set, is told by how much the guest runs backward in the feed. Otherwise that fails the test.
	backward func(by time.Duration)

	made, packets, sent, mixed [media.Kinds]int64
	last                       [media.Kinds]truth
	misplaced                  [media.Kinds]int64 // of those mixed, the ones over a second from their capture
	heardTo                    int
	showing, wantsKey          bool
	worst                      time.Duration                        // the furthest from its capture that anything was mixed
	earliest, latest           time.Duration                        // the range of that, for audio
	kept                       [media.Kinds]map[int64]time.Duration // how far from its capture each frame is, in the feed or else in the track
	firstMixed, lastMixed      time.Duration
	longestPause               [media.Kinds]time.Duration // between the captures of two frames that were mixed in a row, after the first 5 s
}

// A rig plays guests to an aligner in virtual time, and fails the test as soon
// as a part breaks what the package guarantees.
type rig struct {
	t       *testing.T
	profile feed.Profile
	aligner *Aligner
	keeper  *leftover.Keeper // nil unless the test reads the speakers' tracks
	random  *rand.Rand
	seats   room.Seats
	guests  []*guest

	now        time.Duration
	next       feed.Part
	onTheWay   []sending
	history    []sending // what a relay would replay
	keyframes  int
	overflowed int
	overLimit  int
	excesses   int
}

func newRig(t *testing.T, p feed.Profile, guests ...*guest) *rig {
	r := &rig{t: t, profile: p, aligner: New(p, new(codec)), random: rand.New(rand.NewPCG(1, 1)), guests: guests, now: -second}
	for i := range guests {
		if i > 0 {
			r.change(room.Invite, 0)
		}
		r.change(room.Join, i)
	}
	return r
}

func (r *rig) change(op room.Op, seat int) {
	var err error
	if r.seats, _, err = r.seats.Apply(room.Change{Op: op, Speaker: room.Speaker(seat + 1), By: room.Host}); err != nil {
		r.t.Fatal(err)
	}
	r.aligner.Seat(origin.Add(r.now), &r.seats)
}

// runTo composes and commits every part that ends by a time.
func (r *rig) runTo(end time.Duration) {
	r.t.Helper()
	for ; r.profile.Start(r.next+1) <= end; r.next++ {
		r.advance(r.profile.Start(r.next+1) + deadline)
		r.check(r.aligner.Compose(origin.Add(r.now), r.next, origin.Add(r.profile.Start(r.next))))
		r.saveTracks()
		r.aligner.Forget(origin.Add(r.profile.Start(r.next + 1)))
		report := r.aligner.Report()
		r.overflowed += report.Overflowed
		r.overLimit, r.excesses = r.overLimit+report.OverLimit, max(r.excesses, len(r.having(problem.OverLimit)))
		for _, source := range report.Stuck {
			r.guests[uint32(source.Stream)%room.MaxSeats].wantsKey = true
			r.keyframes++
		}
	}
}

// takeOver replaces the aligner by one that has only its cursors and a replay.
func (r *rig) takeOver() {
	cursors := r.aligner.Cursors()
	r.aligner = New(r.profile, new(codec))
	r.aligner.Seat(origin.Add(r.now), &r.seats)
	r.aligner.Rewind(cursors)
	for _, s := range r.history {
		r.deliver(s)
	}
}

func (r *rig) advance(to time.Duration) {
	for seat, g := range r.guests {
		for kind, period := range [...]time.Duration{20 * ms, r.profile.FrameTime(1)} {
			for {
				at := g.phase + time.Duration(float64(time.Duration(g.made[kind])*period)*(1-g.ppm/1e6))
				if at > to {
					break
				}
				if g.made[kind]++; g.stalls == nil || !g.stalls(at) {
					r.send(seat, media.Kind(kind), at)
				}
			}
		}
	}
	r.now = to
	slices.SortStableFunc(r.onTheWay, func(a, b sending) int { return cmp.Compare(a.arrives, b.arrives) })
	for ; len(r.onTheWay) > 0 && r.onTheWay[0].arrives <= to; r.onTheWay = r.onTheWay[1:] {
		if s := &r.onTheWay[0]; s.relay == nil || s.relay(s) {
			r.deliver(*s)
			r.history = append(r.history, *s)
		}
	}
	for len(r.history) > 0 && r.history[0].arrives < to-4*second {
		r.history = r.history[1:]
	}
}

// schedule adds to what is on the way, while that is being delivered.
func (r *rig) schedule(s sending) {
	i := sort.Search(len(r.onTheWay), func(i int) bool { return r.onTheWay[i].arrives > s.arrives })
	r.onTheWay = slices.Insert(r.onTheWay, i, s)
}

// send numbers what is sent without gaps, even across a stall, and starts just
// short of where RTP's numbers wrap.
func (r *rig) send(seat int, kind media.Kind, at time.Duration) {
	g, video := r.guests[seat], kind == media.Video
	t, ticks := truth{Index: g.sent[kind] + 1, At: at}, int64(packetSamples)
	if video {
		ticks = int64(media.VideoClockRate / r.profile.FrameRate())
		t.Key, g.wantsKey = g.wantsKey || g.sent[kind]%int64(2*r.profile.FrameRate()) == 0, false
	}
	for i := range int(kind) + 1 {
		s := sending{
			truth: t, who: room.Speaker(seat + 1), stream: trunk.NewStream(r.seats.Seat[seat].Since, uint64(seat)), arrives: at + 40*ms, copies: 1,
		}
		s.Packet = trunk.Packet{
			Video: video, Key: t.Key && i == 0, Marker: i == 1, Payload: t.encode(),
			Bounds: capture.Bounds{Capture: origin.Add(at), Error: 40 * ms, Sender: capture.SenderTime((at - 11*second).Milliseconds()) | 1},
			Seq:    1<<16 - 50 + g.packets[kind], Time: 1<<32 - 8000 + g.sent[kind]*ticks,
		}
		if video {
			s.Unmutes = r.seats.VideoUnmutes[seat]
		}
		if g.link != nil {
			g.link(&s, r.random)
		}
		for range s.copies {
			r.onTheWay = append(r.onTheWay, s)
		}
		g.packets[kind]++
	}
	g.sent[kind]++
}

func (r *rig) deliver(s sending) {
	run := trunk.Run{Speaker: s.who, Stream: s.stream, Encoder: s.encoder, Records: s.Append(nil)}
	if r.keeper != nil {
		r.aligner.Receive(r.keeper.Receive(run))
	} else {
		r.aligner.Receive(leftover.Copy{Run: run})
	}
}

func (r *rig) check(c *media.Composition) {
	r.t.Helper()
	for i, tiles := range c.Frames {
		var showing [room.MaxSeats]bool
		for _, tile := range tiles {
			g, t := r.guests[tile.Seat], tile.Picture.(truth)
			if showing[tile.Seat] = true; !tile.Held {
				r.count(tile.Seat, media.Video, t, c.At.Sub(origin)+r.profile.FrameTime(uint64(i)))
			} else if !g.showing || t != g.last[media.Video] {
				r.t.Fatalf("part %d holds frame %d of seat %d, which was not the last shown", c.Part, t.Index, tile.Seat)
			}
		}
		for seat, g := range r.guests {
			g.showing = showing[seat]
		}
	}
	var end [room.MaxSeats]int
	for _, s := range c.Spans {
		g, t := r.guests[s.Seat], s.Sound.Origin.(truth)
		if s.Offset < end[s.Seat] {
			r.t.Fatalf("part %d plays two packets of seat %d at once", c.Part, s.Seat)
		}
		if t != g.last[media.Audio] || s.From != g.heardTo {
			r.count(s.Seat, media.Audio, t, c.At.Sub(origin)+time.Duration(s.Offset-s.From)*second/8000)
		}
		end[s.Seat], g.heardTo = s.Offset+s.Len, s.From+s.Len
	}
}

func (r *rig) count(seat int, kind media.Kind, t truth, at time.Duration) {
	r.t.Helper()
	g := r.guests[seat]
	if t.Index < g.last[kind].Index && g.backward != nil {
		g.backward(g.last[kind].At - t.At)
	} else if t.Index <= g.last[kind].Index {
		r.t.Fatalf("at %v, seat %d's %v goes from %d to %d", at, seat, kind, g.last[kind].Index, t.Index)
	}
	if !r.seats.Seat[seat].Live() {
		r.t.Fatalf("at %v, seat %d is mixed though it is off air", at, seat)
	}
	if g.last[kind].At > 5*second {
		g.longestPause[kind] = max(g.longestPause[kind], t.At-g.last[kind].At)
	}
	g.last[kind], g.worst = t, max(g.worst, (at-t.At).Abs())
	if r.keeper != nil {
		g.kept[kind][t.Index] = (at - t.At).Abs()
	}
	if g.mixed[kind]++; kind == media.Audio {
		g.earliest, g.latest = min(g.earliest, at-t.At), max(g.latest, at-t.At)
	}
	if (at - t.At).Abs() > second {
		g.misplaced[kind]++
	}
	g.firstMixed, g.lastMixed = cmp.Or(g.firstMixed, t.At), t.At
}

// missed returns how many frames and packets before the last one mixed were left out.
func (g *guest) missed() (audio, video int64) {
	return g.last[media.Audio].Index - g.mixed[media.Audio], g.last[media.Video].Index - g.mixed[media.Video]
}

func between(from, to time.Duration) func(time.Duration) bool {
	return func(at time.Duration) bool { return at >= from && at < to }
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}
