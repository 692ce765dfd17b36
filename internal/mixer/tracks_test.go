package mixer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A taping is a standard room with one speaker. The test stands for the publisher, and for a relay
// that lets go of all that the committed offset has passed, and that never hears of a change of seats.
type taping struct {
	t     *testing.T
	now   clock.Time
	whole bool
	room  *Room
	seats room.Seats
	// delay returns how long a packet takes to reach the relay. If that is negative, it is lost.
	delay func(p *trunk.Packet, at time.Duration) time.Duration
	// cutoff is that of the next revocation.
	cutoff room.Cutoff

	stream          trunk.Stream
	camera          *synthetic.Camera
	frames, packets int64
	onTheWay, log   []logged

	turn    uint64
	pending []publish.Part
	head    feed.Head
	reader  synthetic.Reader

	mixed                map[frameName]bool
	heard                map[frameName]int // samples
	saved                map[packetName]int
	quarantined          map[packetName]bool
	mixBytes, trackBytes int
	bundled              []feed.Part
}

type logged struct {
	trunk.Packet
	stream  trunk.Stream
	arrived clock.Time
}

type frameName struct {
	video    bool
	captured clock.Time
}

type packetName struct {
	video bool
	seq   int64
}

func promptly(*trunk.Packet, time.Duration) time.Duration { return 30 * time.Millisecond }

func newTaping(t *testing.T, whole bool) *taping {
	s := &taping{t: t, now: opening, whole: whole, delay: promptly, head: feed.Head{Profile: feed.Standard}}
	s.camera, s.mixed, s.saved = synthetic.NewCamera(feed.Standard, 1), map[frameName]bool{}, map[packetName]int{}
	s.heard, s.quarantined = map[frameName]int{}, map[packetName]bool{}
	s.takeOver()
	s.change(room.Join)
	return s
}

func (s *taping) change(op room.Op) {
	before := s.seats
	var err error
	if s.seats, _, err = s.seats.Apply(room.Change{Op: op, Speaker: room.Host, By: room.Host}); err != nil {
		s.t.Fatal(err)
	}
	s.seats.SetCutoff(before.Version, s.cutoff)
	switch s.seats.PlaceRevocations(before.Version, room.Position{Relayed: s.now}); op {
	case room.Join, room.Unmute:
		s.stream = trunk.NewStream(s.seats.Seat[0].Since, 1)
		s.camera.RequestKeyframe()
	case room.VideoOff:
		s.seats.VideoOffAt[0] = s.now
	case room.CameraOn:
		s.seats.VideoPauses = []room.VideoPause{{Version: s.seats.Version, Speaker: room.Host, From: before.VideoOffAt[0], To: s.now}}
		s.seats.VideoPauses[0].Unmutes = s.seats.VideoUnmutes[0]
	default:
	}
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

func (s *taping) takeOver() {
	if s.room = NewRoom("show", feed.Standard, synthetic.NewEngine(feed.Standard)); s.whole {
		s.room.KeepWholeTracks()
	}
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.refuse()
	s.replay()
}

func (s *taping) refuse() {
	s.turn, s.pending = s.turn+1, nil
	if s.room.Hear(s.now, publish.Outcome{Kind: publish.Resume, Head: s.head, Turn: s.turn}) {
		s.replay()
	}
}

// replay sends what is past the offset, and the video that leads to it from a keyframe.
func (s *taping) replay() {
	offset, oldest, key := s.head.Offsets.Of(1), s.packets, int64(0)
	for _, p := range s.log {
		if p.Video && (p.arrived >= offset || p.Capture >= s.head.End().Add(-200*time.Millisecond)) {
			oldest = min(oldest, p.Seq)
		}
	}
	for _, p := range s.log {
		if p.Key && p.Seq <= oldest {
			key = max(key, p.Seq)
		}
	}
	for _, p := range s.log {
		if p.arrived >= offset || p.Video && p.Seq >= key {
			s.deliver(p)
		}
	}
}

const tapingSlack = 50 // ms

func (s *taping) deliver(p logged) {
	run := trunk.Run{Speaker: room.Host, Stream: p.stream, Source: 1, Arrived: p.arrived, Records: p.Append(nil)}
	if !p.Straggler {
		run.Slack = tapingSlack
	}
	s.room.Receive(run)
}

func (s *taping) send(p trunk.Packet, captured clock.Time) {
	p.Bounds = capture.Bounds{Capture: captured, Error: 15 * time.Millisecond}
	if delay := s.delay(&p, captured.Sub(opening)); delay >= 0 {
		s.onTheWay = append(s.onTheWay, logged{p, s.stream, s.now.Add(delay)})
	}
}

// step lets 20 ms pass, and cuts what is due.
func (s *taping) step() {
	index := int64(s.now.Sub(opening) / (20 * time.Millisecond))
	sound := synthetic.NewMicrophone(feed.Standard, 1).Capture(nil, uint32(index), int64(s.now))
	s.send(trunk.Packet{Seq: index, Time: 160 * index, Payload: sound}, s.now)
	if at := opening.Add(feed.Standard.FrameTime(uint64(s.frames))); at <= s.now {
		shot, payloads := s.camera.Capture(int64(at))
		for i, payload := range payloads {
			p := trunk.Packet{Video: true, Key: shot.Key && i == 0, Marker: i == len(payloads)-1, Seq: s.packets, Time: 6000 * s.frames}
			p.Unmutes = s.seats.VideoUnmutes[0]
			p.Payload, s.packets = slices.Clone(payload), s.packets+1
			s.send(p, at)
		}
		s.frames++
	}
	s.now = s.now.Add(20 * time.Millisecond)
	slices.SortStableFunc(s.onTheWay, func(a, b logged) int { return cmp.Compare(a.arrived, b.arrived) })
	for ; len(s.onTheWay) > 0 && s.onTheWay[0].arrived < s.now; s.onTheWay = s.onTheWay[1:] {
		s.log = append(s.log, s.onTheWay[0])
		s.deliver(s.onTheWay[0])
	}
	s.room.Watermark(1, s.now)
	for due, ok := s.room.Due(s.now); ok && due <= s.now; due, ok = s.room.Due(s.now) {
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
	}
}

func (s *taping) run(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.commit() {
		s.step()
	}
}

func (s *taping) commit() {
	for _, p := range s.pending {
		if s.head.Offsets, s.head.Ended = p.Offsets, p.Last; p.Last {
			s.readTracks(p)
			break
		}
		if p.Anchor != 0 {
			s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: p.Number.Segment(), At: p.Anchor})
		}
		s.head.Next, s.head.Cursors, s.head.Settled = p.Number+1, p.Cursors, p.Settled
		s.readMix(p.Mix())
		if p.Table != nil {
			s.bundled = append(s.bundled, p.Number)
		}
		s.readTracks(p)
	}
	s.pending = nil
	s.room.Hear(s.now, publish.Outcome{Kind: publish.Committed, Head: s.head})
}

func (s *taping) readTracks(p publish.Part) {
	for _, row := range p.Table {
		if row.Kind == feed.SpeakerMedia || row.Kind == feed.Quarantine {
			s.readChunk(row.Kind, p.Data[:row.Ref.Size])
		}
		p.Data = p.Data[row.Ref.Size:]
	}
}

func (s *taping) readMix(data []byte) {
	part, err := s.reader.Read(data)
	if s.mixBytes += len(data); err != nil {
		s.t.Fatal(err)
	}
	for _, frame := range part.Frames {
		for _, in := range frame.Inputs {
			s.mixed[frameName{true, clock.Time(in.Captured)}] = true
		}
	}
	for _, span := range part.Spans {
		name := frameName{false, clock.Time(span.Captured)}
		s.heard[name] += span.Len
		s.mixed[name] = s.heard[name] == synthetic.PacketSamples(feed.Standard)
	}
}

func (s *taping) readChunk(kind feed.TrackKind, data []byte) {
	packets, err := track.Decode(data)
	if s.trackBytes += len(data); err != nil {
		s.t.Fatal(err)
	}
	for _, p := range packets {
		if name := (packetName{p.Codec.Kind() == media.Video, p.Seq}); kind == feed.Quarantine {
			s.quarantined[name] = true
		} else {
			s.saved[name]++
		}
	}
}

func (s *taping) isSaved(p logged) bool { return s.saved[packetName{p.Video, p.Seq}] > 0 }

// wantAllKept stops the speaker, and checks that each packet that reached the relay is mixed or saved, unless it is excused.
func (s *taping) wantAllKept(excused func(logged) bool) {
	s.t.Helper()
	s.delay = func(*trunk.Packet, time.Duration) time.Duration { return -1 }
	s.run(15 * time.Second)
	for _, p := range s.log {
		kept := s.isSaved(p) || !s.whole && s.mixed[frameName{p.Video, p.Capture}]
		if !kept && (excused == nil || !excused(p)) {
			s.t.Fatalf("packet %d of the %v, captured at %v, is lost", p.Seq, p.Codec(), p.Capture.Sub(opening))
		}
	}
	if last := s.log[len(s.log)-1]; s.head.Offsets.Of(1) <= last.arrived {
		s.t.Errorf("the offset stays %v before the last packet, so the relay never lets go", last.arrived.Sub(s.head.Offsets.Of(1)))
	}
}

func TestEveryPacketIsMixedOrSavedThroughBadLinksRefusalsOutagesAndTakeovers(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newTaping(t, seed%4 == 0), rand.New(rand.NewPCG(seed, 0))
			for range 30 {
				queue, loss := time.Duration(random.IntN(2)*random.IntN(3000))*time.Millisecond, random.IntN(2)*random.IntN(20)
				s.delay = func(*trunk.Packet, time.Duration) time.Duration {
					if random.IntN(100) < loss {
						return time.Duration(random.IntN(1500)-500) * time.Millisecond
					}
					return queue
				}
				s.run(time.Duration(random.IntN(3000)) * time.Millisecond)
				uncommitted := random.IntN(75)
				if random.IntN(30) == 0 {
					uncommitted = 3500 // That is more than the room may cut, or keep the input of.
				}
				for range uncommitted {
					s.step()
				}
				[]func(){s.commit, s.refuse, s.takeOver}[random.IntN(3)]()
			}
			s.wantAllKept(nil)
		})
	}
}

func TestAPunctualSpeakerHasNothingSavedEvenAtATakeover(t *testing.T) {
	s := newTaping(t, false)
	s.run(3 * time.Second)
	s.bundled = nil
	for _, upset := range []func(){s.takeOver, s.refuse, s.takeOver, s.takeOver} {
		for range 40 {
			s.step()
		}
		upset()
		s.run(1700 * time.Millisecond)
	}
	if len(s.bundled) > 0 {
		t.Errorf("parts %v have tracks", s.bundled)
	}
	s.wantAllKept(nil)
}

func TestWholeTracksHoldEachPacketOnce(t *testing.T) {
	s := newTaping(t, true)
	s.run(5 * time.Second)
	s.takeOver()
	s.run(5 * time.Second)
	s.wantAllKept(nil)
	for p, times := range s.saved {
		if times > 1 {
			t.Fatalf("%+v is saved %d times", p, times)
		}
	}
}

func TestALateFrameIsSavedWithThoseBackToItsKeyframeAndNoOthers(t *testing.T) {
	s := newTaping(t, false)
	s.run(3 * time.Second)
	clear(s.saved)
	s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
		if p.Video && p.Time == 6000*89 { // the last before a keyframe
			return time.Second
		}
		return 0
	}
	s.run(7 * time.Second)
	for _, p := range s.log {
		if want := p.Video && 6000*60 <= p.Time && p.Time <= 6000*89; s.isSaved(p) != want {
			t.Fatalf("the %v of %v is saved: %v", p.Codec(), p.Capture.Sub(opening), !want)
		}
	}
}

func TestNothingIsSavedFromOffAirThoughTheRelaySendsItLate(t *testing.T) {
	for _, ops := range [][2]room.Op{{room.Mute, room.Unmute}, {room.Leave, room.Join}, {room.VideoOff, room.CameraOn}} {
		for _, whole := range []bool{false, true} {
			t.Run(fmt.Sprint(ops[0], whole), func(t *testing.T) {
				s := newTaping(t, whole)
				s.delay = func(*trunk.Packet, time.Duration) time.Duration { return 3 * time.Second }
				s.run(5 * time.Second)
				off := s.now
				s.change(ops[0])
				s.run(4 * time.Second)
				on := s.now
				s.change(ops[1])
				s.run(5 * time.Second)
				affected := func(p logged) bool { return p.Capture < on && (p.Video || ops[0] != room.VideoOff) }
				s.wantAllKept(func(p logged) bool { return affected(p) && p.Capture > off.Add(-350*time.Millisecond) })
				for _, p := range s.log {
					if affected(p) && p.Capture >= off && s.isSaved(p) {
						t.Fatalf("the %v from %v after the change is saved", p.Codec(), p.Capture.Sub(off))
					}
				}
			})
		}
	}
}

func TestAnOrdinaryEndLeavesTheRelayNothingToHandIn(t *testing.T) {
	for wait := range 10 {
		s := newTaping(t, false)
		s.run(3*time.Second + time.Duration(wait)*100*time.Millisecond)
		ended := s.now
		s.cutoff = room.Cutoff{At: ended.Add(room.NoticeTime), Sources: [2]uint64{1}}
		s.change(room.End)
		if s.run(3 * time.Second); !s.head.Ended || s.head.Offsets.Of(1) < ended {
			t.Errorf("the feed has ended: %v, with its offset %v before the end", s.head.Ended, ended.Sub(s.head.Offsets.Of(1)))
		}
	}
}

func TestAFeedEndsWithAllThatCameBeforeTheCutoffMixedOrSaved(t *testing.T) {
	t.Parallel()
	for wait := range 20 {
		s := newTaping(t, wait%3 == 0)
		s.run(3*time.Second + time.Duration(wait)*60*time.Millisecond)
		s.cutoff = room.Cutoff{At: s.now.Add(room.NoticeTime), Sources: [2]uint64{1}}
		if s.change(room.End); wait%2 == 0 {
			for !slices.ContainsFunc(s.pending, func(p publish.Part) bool { return p.Last }) {
				s.step()
			}
			[]func(){s.refuse, s.takeOver}[wait/2%2]()
		}
		s.run(3 * time.Second)
		for _, p := range s.log {
			kept := s.isSaved(p) || !s.whole && s.mixed[frameName{p.Video, p.Capture}]
			if kept != (p.arrived <= s.cutoff.At) {
				t.Fatalf("%v that came %v after the cutoff is kept: %v", p.Codec(), p.arrived.Sub(s.cutoff.At), kept)
			}
		}
	}
}

// revocationBehindAQueue has a speaker go off air whose every packet is delayed, so that no stamp can show it to be older than its arrival.
func revocationBehindAQueue(t *testing.T, op room.Op, delay time.Duration, source uint64) *taping {
	s := newTaping(t, false)
	s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
		p.Bounds = capture.Bounds{Capture: p.Capture.Add(delay / 2), Error: delay / 2, Doubt: capture.Doubt{Unbounded: true}}
		return delay
	}
	s.run(8 * time.Second)
	s.cutoff = room.Cutoff{At: s.now.Add(room.NoticeTime), Sources: [2]uint64{source}}
	s.change(op)
	s.run(5 * time.Second)
	return s
}

func TestAllThatARelayTookBeforeARevocationsCutoffIsSavedAndNoMore(t *testing.T) {
	for _, op := range []room.Op{room.Mute, room.Leave} {
		s := revocationBehindAQueue(t, op, 3*time.Second, 1)
		for _, p := range s.log {
			if want := p.arrived <= s.cutoff.At; s.isSaved(p) != want {
				t.Fatalf("a packet that came %v after the cutoff of a %s is saved: %v", p.arrived.Sub(s.cutoff.At), op, !want)
			}
		}
	}
}

func TestACutoffCoversNoRelayThatItsRevocationDidNotWaitFor(t *testing.T) {
	s := revocationBehindAQueue(t, room.Mute, 3*time.Second, 2)
	for _, p := range s.log {
		if after := p.arrived.Sub(s.cutoff.At.Add(-room.NoticeTime)); after >= 0 && s.isSaved(p) {
			t.Fatalf("a packet that came %v after the mute is saved", after)
		}
	}
}

func TestAnEndLeavesWhatMayBeOldToBeHandedIn(t *testing.T) {
	s := revocationBehindAQueue(t, room.End, 3*time.Second, 1)
	for _, p := range s.log {
		if p.arrived <= s.cutoff.At && p.arrived < s.head.Offsets.Of(1) && !s.isSaved(p) {
			t.Fatalf("the relay lets go of a packet from %v before the cutoff", s.cutoff.At.Sub(p.Capture))
		}
	}
}

func TestABacklogFromTheLastSecondBeforeARoomsEndIsSavedWithItsVideo(t *testing.T) {
	t.Parallel()
	for _, proved := range []bool{false, true} {
		for _, before := range []time.Duration{20 * time.Millisecond, 900 * time.Millisecond} {
			s := newTaping(t, false)
			s.run(3500 * time.Millisecond)
			drained := s.now.Add(6 * time.Second)
			s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
				if p.Straggler = proved; !proved {
					p.Bounds = capture.Bounds{Capture: drained, Doubt: capture.Doubt{Unbounded: true}}
				}
				return drained.Sub(s.now)
			}
			s.run(drained.Sub(s.now))
			s.delay = promptly
			s.run(before)
			s.cutoff = room.Cutoff{At: s.now.Add(room.NoticeTime), Sources: [2]uint64{1}}
			s.change(room.End)
			s.run(3 * time.Second)
			for _, p := range s.log {
				if p.arrived <= s.cutoff.At && !s.isSaved(p) && !s.mixed[frameName{p.Video, p.Capture}] {
					t.Fatalf("packet %d of the %v is lost, of a backlog from %v before the end", p.Seq, p.Codec(), before)
				}
			}
		}
	}
}

func TestAPictureThatMayPrecedeTheCamerasReturnIsNeitherMixedNorSaved(t *testing.T) {
	s := newTaping(t, false)
	s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
		p.Error = 90 * time.Millisecond
		return 100 * time.Millisecond
	}
	s.run(3 * time.Second)
	s.change(room.VideoOff)
	s.run(3 * time.Second)
	on := s.now
	s.change(room.CameraOn)
	s.run(3 * time.Second)
	for _, p := range s.log {
		if p.Video && p.Earliest() < on && p.Capture >= on && (s.isSaved(p) || s.mixed[frameName{true, p.Capture}]) {
			t.Fatalf("a picture is kept that may be from %v before", on.Sub(p.Earliest()))
		}
	}
}

func TestStalledVideoFromJustAfterAPauseIsSavedUnlessItsRelayMissedThePause(t *testing.T) {
	t.Parallel()
	for _, missed := range []bool{false, true} {
		s := newTaping(t, false)
		s.run(3 * time.Second)
		s.delay = func(*trunk.Packet, time.Duration) time.Duration { return -1 }
		s.change(room.VideoOff)
		s.run(2 * time.Second)
		s.change(room.CameraOn)
		s.run(200 * time.Millisecond)
		s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
			if p.Straggler = true; missed {
				p.Unmutes = 0
			}
			return 5 * time.Second
		}
		s.run(10 * time.Second)
		for _, p := range s.log {
			if settled := s.now.Sub(p.arrived) > time.Second; p.Video && p.Straggler && settled && s.isSaved(p) == missed {
				t.Fatalf("the picture of %v is saved: %v", p.Capture.Sub(opening), missed)
			}
		}
	}
}

// replaySaved has the relay send packets again that the offset has passed.
func (s *taping) replaySaved(packets []logged) {
	for _, p := range packets {
		s.room.Receive(trunk.Run{Speaker: room.Host, Stream: p.stream, Source: 1, Saved: true, Records: p.Append(nil)})
	}
}

// proveAgain has the relay log a packet once more, as a straggler that was captured at a time.
func (s *taping) proveAgain(p logged, captured clock.Time) {
	p.Bounds, p.Straggler, p.arrived = capture.Bounds{Capture: captured}, true, s.now
	s.deliver(p)
}

func TestABacklogThatMissedTheCutoffIsSavedOnceItsRelayProvesItsAge(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{-1, 0, 2 * time.Second} { // since a replay, if there is one
		s := newTaping(t, false)
		s.run(2 * time.Second)
		from, drained, captured := len(s.log), s.now.Add(5*time.Second), map[packetName]clock.Time{}
		s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
			captured[packetName{p.Video, p.Seq}], p.Bounds = p.Capture, capture.Bounds{Capture: drained, Doubt: capture.Doubt{Unbounded: true}}
			return drained.Sub(s.now)
		}
		s.run(3 * time.Second)
		s.delay = func(*trunk.Packet, time.Duration) time.Duration { return -1 }
		s.run(time.Second)
		s.change(room.Mute)
		s.run(3 * time.Second)
		backlog := slices.DeleteFunc(slices.Clone(s.log[from:]), func(p logged) bool { return !p.Unbounded })
		if wait >= 0 {
			s.replaySaved(backlog)
			s.run(wait)
		}
		for _, p := range backlog {
			s.proveAgain(p, captured[packetName{p.Video, p.Seq}])
		}
		s.run(2 * time.Second)
		if lost := slices.DeleteFunc(backlog, s.isSaved); len(lost) > 0 {
			t.Errorf("after %v, %d packets are lost, the first of the %v", wait, len(lost), lost[0].Codec())
		}
	}
}

func TestAStragglerIsSavedWithTheFramesBeforeItThoughASuccessorHasDroppedSomeOfThose(t *testing.T) {
	t.Parallel()
	s := newTaping(t, false)
	s.run(3500 * time.Millisecond)
	s.delay = func(*trunk.Packet, time.Duration) time.Duration { return time.Hour }
	s.run(3 * time.Second)
	chain := slices.DeleteFunc(slices.Concat(s.log, s.onTheWay), func(p logged) bool { return !p.Video || p.Time/6000/30 != 1 })
	s.takeOverUnserved()
	s.replaySaved(chain[len(chain)/3 : len(chain)/2]) // The relay had only these left of a stream that has ended.
	s.run(2 * time.Second)
	for _, p := range chain {
		s.proveAgain(p, p.Capture)
	}
	s.run(2 * time.Second)
	if all, lost := len(chain), slices.DeleteFunc(chain, s.isSaved); len(lost) > 0 {
		t.Errorf("the track lacks %d of the %d packets since the keyframe", len(lost), all)
	}
}
