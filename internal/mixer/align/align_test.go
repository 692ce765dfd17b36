package align

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// shaky is a relay whose estimates of capture time wander by a few milliseconds.
func shaky(s *sending, random *rand.Rand) { s.Capture = s.Capture.Add(upTo(random, 8*ms) - 4*ms) }

// moves sends through another stream, whose estimates are off, while a condition holds.
// Each move opens with a keyframe.
func moves(while func(time.Duration) bool, off time.Duration) func(*sending, *rand.Rand) {
	return func(s *sending, _ *rand.Rand) {
		if s.Video && while(s.truth.At) != while(s.truth.At-feed.Standard.FrameTime(1)) {
			s.truth.Key, s.Key = true, !s.Marker
			s.Payload = s.truth.encode()
		}
		if while(s.truth.At) {
			s.stream += room.MaxSeats
			s.Seq, s.Time, s.Capture = s.Seq-60_000, s.Time+12345, s.Capture.Add(off)
		}
	}
}

// Each case runs for 30 s beside a bystander, who must lose nothing, and again
// with a new mixer taking over after every part, which must make no difference.
func TestAGuestIsMixedAsWellAsTheirTroubleAllows(t *testing.T) {
	const (
		inStep     = 50 * ms
		toKeyframe = 29 // frames, for a decoder that has lost the chain
	)
	during := between(10*second, 14*second)
	tests := []struct {
		name         string
		guest        guest
		audio, video int64 // the most that may be left out
		worst        time.Duration
	}{
		{name: "a camera halfway between the feed's frames", guest: guest{phase: 33333 * time.Microsecond, link: shaky}, worst: inStep + 4*ms},
		{name: "a camera at the edge of the window", guest: guest{phase: 48333 * time.Microsecond, link: shaky}, worst: inStep + 4*ms},
		{name: "a track that starts late", guest: guest{phase: 12345 * ms}, worst: inStep},
		{
			name: "a track whose first packets were held up, and so stamped late", worst: inStep,
			guest: guest{phase: 5310 * ms, link: func(s *sending, _ *rand.Rand) {
				s.Capture = max(s.Capture, origin.Add(5500*ms))
			}},
		},
		{
			name:  "a capture stall with continuous timestamps (bigbluebutton#25259)",
			guest: guest{stalls: during}, video: toKeyframe, worst: inStep,
		},
		{
			name:  "a silence longer than our memory of the stream",
			guest: guest{stalls: between(4*second, 24*second)}, video: toKeyframe, worst: inStep,
		},
		{
			name: "reordering and duplicates", worst: inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) {
				s.arrives, s.copies = s.arrives+upTo(random, 300*ms), 1+random.IntN(3)
			}},
		},
		{
			name: "one frame too late for its part, which the next still needs", video: 8, worst: inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if s.Video && s.truth.Index == 151 {
					s.arrives += 1200 * ms
				}
			}},
		},
		{
			name: "a packet that never comes", audio: 1, video: toKeyframe, worst: inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if s.truth.Index == 152 && !s.Marker {
					s.copies = 0
				}
			}},
		},
		{
			name: "a source that lags for a while (obs-studio#3863)", audio: 200, video: 60 + 8, worst: inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if during(s.truth.At) {
					s.arrives = max(s.arrives+second, 14*second)
				}
			}},
		},
		{
			name: "one time that is hours wrong", audio: 1, video: 1, worst: inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if s.truth.Index == 200 {
					s.Capture = s.Capture.Add(5 * time.Hour)
				}
			}},
		},
		{
			// The relay refuses such reports. If one got through, we would still never run backward,
			// and would lose nothing but what it had mistimed. A misplaced frame counts as lost.
			name: "times 2 s ahead of the media (livekit#1740)", audio: 200, video: 60, worst: 2*second + inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if during(s.truth.At) {
					s.Capture = s.Capture.Add(2 * second)
				}
			}},
		},
		{
			name: "an estimate that steps ahead and back", audio: 12, video: 4, worst: 200*ms + inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if during(s.truth.At) {
					s.Capture = s.Capture.Add(200 * ms)
				}
			}},
		},
		{
			name: "a move by a sender who never reports", worst: inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) { moves(during, 0)(s, random); s.Sender = 0 }},
		},
		{
			name: "a sender's clock that steps back an hour at a move", worst: inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) {
				if moves(during, 0)(s, random); s.truth.At >= 10*second {
					s.Sender -= 3_600_000
				}
			}},
		},
		{name: "a move to a relay that agrees, and back", guest: guest{link: moves(during, 0)}, worst: inStep},
		{
			name: "a move to a relay that guesses early, and back", audio: 15, video: 5, worst: 290*ms + inStep,
			guest: guest{link: moves(during, -290*ms)},
		},
		{
			name: "a move to a relay that guesses late, and back", audio: 15, video: 5, worst: 290*ms + inStep,
			guest: guest{link: moves(during, 290*ms)},
		},
		{
			name: "a move to a relay that is unsure for 3 s, and guesses late", worst: inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) {
				if moves(during, 0)(s, random); between(10*second, 13*second)(s.truth.At) {
					s.Capture, s.Unbounded = s.Capture.Add(150*ms), true
				}
			}},
		},
		{
			name: "the same, by a sender whose clock steps at the move", audio: 150, video: 45, worst: inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) {
				if moves(during, 0)(s, random); between(10*second, 13*second)(s.truth.At) {
					s.Capture, s.Unbounded = s.Capture.Add(150*ms), true
				}
				if s.truth.At >= 10*second {
					s.Sender += 1000
				}
			}},
		},
		{
			name: "a first word that is over before the relay is sure of it", audio: 100, worst: inStep,
			guest: guest{phase: 5010 * ms, link: func(s *sending, _ *rand.Rand) {
				if s.Unbounded = s.truth.At < 5130*ms; !s.Video && between(5130*ms, 7130*ms)(s.truth.At) {
					s.copies = 0
				}
			}},
		},
		{
			// The relay withholds the sender's time then: see capture's TestTimestampsThatJumpBehindAQueueMisplaceNothing.
			name: "a relay that is unsure because the sender's times have jumped", audio: 200, video: 60, worst: inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if during(s.truth.At) {
					s.Capture, s.Sender, s.Unbounded = s.Capture.Add(350*ms), 0, true
				}
			}},
		},
		{name: "a move just after the start, and back", guest: guest{phase: 9810 * ms, link: moves(during, 0)}, worst: inStep},
		{
			name: "talk that begins shortly before a move", audio: 100 + 1, worst: inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) {
				if moves(during, 0)(s, random); !s.Video && between(7900*ms, 9900*ms)(s.truth.At) {
					s.copies = 0
				}
			}},
		},
		{
			name: "talk that begins just before the move back", audio: 200 + 30, video: 3, worst: 150*ms + inStep,
			guest: guest{link: func(s *sending, random *rand.Rand) {
				if moves(during, 150*ms)(s, random); !s.Video && during(s.truth.At+50*ms) {
					s.copies = 0
				}
			}},
		},
		{
			name: "undecodable frames", audio: 200, video: 60 + toKeyframe, worst: inStep,
			guest: guest{link: func(s *sending, _ *rand.Rand) {
				if during(s.truth.At) {
					s.Payload = []byte{1}
				}
			}},
		},
	}
	for _, tt := range tests {
		for _, mode := range []string{"one mixer", "a mixer for each part"} {
			t.Run(tt.name+"/"+mode, func(t *testing.T) {
				bystander, g := new(guest), tt.guest
				r := newRig(t, feed.Standard, bystander, &g)
				for end := 600 * ms; end < 31*second; end += 500 * ms {
					if r.runTo(end); mode != "one mixer" {
						r.takeOver()
					}
				}
				audio, video := g.missed()
				audio, video = audio+g.misplaced[media.Audio], video+g.misplaced[media.Video]
				if audio > tt.audio || video > tt.video || g.worst > tt.worst || g.lastMixed < 30*second {
					t.Errorf("left out %d packets and %d frames, mixed some %v off, and the last at %v", audio, video, g.worst, g.lastMixed)
				}
				if audio, video := bystander.missed(); audio+video > 0 || bystander.lastMixed < 30*second {
					t.Errorf("the bystander lost %d packets and %d frames", audio, video)
				}
			})
		}
	}
}

func TestAClockThatStepsAtAMoveMisplacesNothingBeyondThePromise(t *testing.T) {
	for _, profile := range []feed.Profile{feed.Standard, feed.Thin} {
		for step := -second; step <= second; step += 20 * ms {
			g := guest{phase: 85 * ms, link: func(s *sending, _ *rand.Rand) {
				if s.truth.At >= 4*second {
					s.stream, s.Unbounded, s.Sender = s.stream+room.MaxSeats, true, s.Sender+capture.SenderTime(step/ms)
				}
			}}
			if newRig(t, profile, &g).runTo(7 * second); g.worst > 300*ms {
				t.Errorf("%v: after a step of %v, something is mixed %v off", profile, step, g.worst)
			}
		}
	}
}

// The rig fails on a packet out of order.
func TestAClockThatStepsBackAtAMoveRunsNothingBackward(t *testing.T) {
	for _, back := range []time.Duration{4200 * ms, 4300 * ms, 4400 * ms, 4600 * ms, time.Hour} {
		stepBack(t, between(4100*ms, back))
	}
}

func stepBack(t *testing.T, away func(time.Duration) bool) {
	for step := time.Duration(0); step < 400*ms; step += 7 * ms {
		for _, unsure := range []bool{true, false} {
			newRig(t, feed.Standard, &guest{phase: 85 * ms, link: func(s *sending, random *rand.Rand) {
				if moves(away, -step/2)(s, random); s.truth.At >= 4100*ms {
					s.Unbounded, s.Sender = unsure && away(s.truth.At), s.Sender-capture.SenderTime(step/ms)
				}
			}}).runTo(6 * second)
		}
	}
}

// On saturated links, speakers flap between relays whose estimates are seconds out.
// Little can be mixed well then, but the rig still fails on a frame out of order.
func TestNothingRunsBackwardHoweverWrongTheRelaysAre(t *testing.T) {
	var guests []*guest
	for range room.MaxSeats {
		var until, off time.Duration
		guests = append(guests, &guest{link: func(s *sending, random *rand.Rand) {
			stint := s.truth.At.Truncate(400 * ms)
			if s.Video && stint > until {
				until, off = stint+upTo(random, 2*second), upTo(random, 3*second)-second
			}
			away := (stint/(400*ms)*time.Duration(s.who)/3)%2 == 1
			s.truth.Key, s.Key = s.Video, s.Video && !s.Marker
			s.Payload = s.truth.encode()
			moves(func(time.Duration) bool { return away }, off)(s, random)
		}})
	}
	r := newRig(t, feed.Standard, guests...)
	for end := second; end < time.Minute; end += 1500 * ms {
		r.runTo(end)
		r.takeOver()
	}
	for seat, g := range guests {
		if g.lastMixed < 50*second {
			t.Errorf("seat %d was last mixed at %v", seat, g.lastMixed)
		}
	}
}

// A clock that is 500 ppm fast makes 27 frames an hour more than the feed has
// room for, and 1.8 s more audio. Those frames are all that may be lost.
func TestSoundAndPictureStayTogetherForAnHour(t *testing.T) {
	fast, slow := &guest{ppm: 500, link: shaky}, &guest{ppm: -500, phase: 21 * ms, link: shaky}
	newRig(t, feed.Standard, fast, slow).runTo(time.Hour)
	for g, surplus := range map[*guest]int64{fast: 27, slow: 0} {
		audio, video := g.missed()
		t.Logf("%+v ppm: left out %d packets and %d frames; at worst %v from capture", g.ppm, audio, video, g.worst)
		if audio > 0 || video > surplus+1 || g.worst > 53*ms || g.lastMixed < time.Hour-second {
			t.Fail()
		}
	}
}

func TestNoPhaseLosesAFrame(t *testing.T) {
	for _, p := range []feed.Profile{feed.Standard, feed.Thin} {
		var guests []*guest
		for i := range uint64(room.MaxSeats) {
			guests = append(guests, &guest{phase: p.FrameTime(i) / room.MaxSeats, link: shaky})
		}
		newRig(t, p, guests...).runTo(20 * second)
		for _, g := range guests {
			if audio, video := g.missed(); audio+video > 0 {
				t.Errorf("%s, at phase %v: left out %d packets and %d frames", p, g.phase, audio, video)
			}
		}
	}
}

// membrane_core#1034 ignored an input for good after a mute.
func TestAMutedSpeakerIsOutAndComesBack(t *testing.T) {
	g := new(guest)
	r := newRig(t, feed.Standard, new(guest), g)
	r.runTo(3 * second)
	r.change(room.Mute, 1)
	r.runTo(40 * second) // The rig fails if the guest, who keeps sending, is mixed.
	r.change(room.Unmute, 1)
	asked := r.now
	g.firstMixed = 0
	r.runTo(43 * second)
	if g.firstMixed < asked || g.firstMixed > asked+200*ms || !g.showing {
		t.Errorf("unmuted at %v, and mixed from %v", asked, g.firstMixed)
	}
}

func TestVideoThatIsTurnedOffIsNotHeldByAnyMixer(t *testing.T) {
	off := between(2500*ms, 5*second)
	g := &guest{link: func(s *sending, _ *rand.Rand) {
		if s.Video && off(s.truth.At) {
			s.copies = 0
		}
	}}
	r := newRig(t, feed.Standard, g)
	r.runTo(2 * second)
	r.change(room.VideoOff, 0)
	for _, end := range []time.Duration{3 * second, 4 * second} {
		if r.runTo(end); g.showing || g.lastMixed < end-100*ms {
			t.Fatalf("at %v, the tile is shown: %v, and audio was last mixed at %v", end, g.showing, g.lastMixed)
		}
		r.takeOver()
	}
	r.change(room.CameraOn, 0)
	if r.runTo(5 * second); g.showing {
		t.Error("the frame from before is back")
	}
	if r.runTo(7 * second); !g.showing {
		t.Error("the camera is not back")
	}
}

func TestAnEncodersStillPictureStaysForAsLongAsItsSoundDoes(t *testing.T) {
	// Each guest's video stops being shown at second 5, and their sound stops at second 20.
	sender := func(encoder bool, video func(*sending)) *guest {
		return &guest{link: func(s *sending, _ *rand.Rand) {
			if s.encoder = encoder; s.truth.At >= 20*second {
				s.copies = 0
			} else if s.Video && s.truth.At >= 5*second {
				video(s)
			}
		}}
	}
	stop, damage := func(s *sending) { s.copies = 0 }, func(s *sending) { s.Payload = s.Payload[:1] }
	still, broken, browser := sender(true, stop), sender(true, damage), sender(false, stop)
	r := newRig(t, feed.Standard, still, broken, browser)
	if r.runTo(19 * second); !still.showing || broken.showing || browser.showing {
		t.Errorf("the feed shows the still picture: %v, the broken one: %v, the browser's: %v", still.showing, broken.showing, browser.showing)
	}
	if r.runTo(24 * second); still.showing {
		t.Error("the picture is shown 4 s after its encoder vanished")
	}
}

// An RTMP encoder's first sound after a long pause is dated at the pause's start, until its edge has moved it up.
func TestAVeryLatePacketOfOneTrackCostsTheOtherNothing(t *testing.T) {
	for _, lateKind := range []bool{false, true} {
		g := &guest{link: func(s *sending, _ *rand.Rand) {
			switch {
			case s.Video != lateKind || s.truth.At < 2*second:
			case s.truth.At < 2200*ms:
				s.arrives = 22*second + deadline // It is the last to come before a part is composed.
			default:
				s.copies = 0
			}
			if s.Video != lateKind && s.arrives == 22*second+deadline {
				s.arrives -= ms
			}
		}}
		r := newRig(t, feed.Standard, g)
		r.runTo(26 * second)
		if audio, video := g.missed(); !lateKind && video > 0 || lateKind && audio > 0 {
			t.Errorf("with late video %v, the feed lacks %d packets and %d frames", lateKind, audio, video)
		}
	}
}

func TestAStillScreenStaysForAsLongAsItsSpeakerDoes(t *testing.T) {
	g := &guest{stalls: between(10*second, time.Hour), link: func(s *sending, _ *rand.Rand) {
		if s.Video && s.truth.At > second {
			s.copies = 0
		}
	}}
	r := newRig(t, feed.Standard, g)
	r.change(room.ScreenOn, 0)
	if r.runTo(10 * second); !g.showing {
		t.Error("the screen is gone")
	}
	if r.runTo(14 * second); g.showing {
		t.Error("the screen is shown 4 s after its speaker vanished")
	}
}

func TestASuccessorDoesNotMixTheMutedGapOfAnIntervalThatItNeverSaw(t *testing.T) {
	g := new(guest)
	r := newRig(t, feed.Standard, new(guest), g)
	r.runTo(3 * second)
	r.advance(3500 * ms)
	r.change(room.Mute, 1)
	r.advance(4500 * ms)
	r.change(room.Unmute, 1)
	r.takeOver()
	g.firstMixed = 0
	r.runTo(6 * second)
	if g.firstMixed < 4500*ms {
		t.Errorf("mixed from %v, though muted from 3.5 s to 4.5 s", g.firstMixed)
	}
}

// Kurento's bugtracker#421 froze its output when two left at once.
func TestTwoLeavingAtOnceStopNobodyElse(t *testing.T) {
	stays := new(guest)
	r := newRig(t, feed.Standard, stays, new(guest), new(guest))
	r.runTo(3 * second)
	r.change(room.Leave, 1)
	r.change(room.Kick, 2)
	r.runTo(6 * second)
	if audio, video := stays.missed(); audio+video > 0 || stays.lastMixed < 5900*ms {
		t.Errorf("the host lost %d packets and %d frames, and was last mixed at %v", audio, video, stays.lastMixed)
	}
}

func TestARefusedPartIsComposedAgainWithoutAReplay(t *testing.T) {
	g := &guest{phase: 7 * ms}
	r := newRig(t, feed.Standard, g, new(guest))
	r.runTo(3 * second)
	committed := r.aligner.Cursors()
	r.advance(5 * second)
	for part := r.next; part < r.next+3; part++ {
		r.aligner.Compose(origin.Add(r.now), part, origin.Add(r.profile.Start(part)))
	}
	r.change(room.Kick, 1)
	r.aligner.Rewind(committed)
	r.runTo(8 * second)
	if audio, video := g.missed(); audio+video > 0 {
		t.Errorf("left out %d packets and %d frames", audio, video)
	}
}

func TestCursorsOfAnotherFormatRunNothingBackward(t *testing.T) {
	g := &guest{phase: 7 * ms}
	r := newRig(t, feed.Standard, g)
	r.runTo(3 * second)
	r.takeOver()
	r.aligner.Rewind(binary.AppendVarint(nil, int64(origin)))
	if r.runTo(6 * second); g.lastMixed < 5900*ms {
		t.Errorf("last mixed at %v", g.lastMixed)
	}
}

func TestAGuestWhoIsAlwaysLateIsNamedUntilOnTime(t *testing.T) {
	g := &guest{link: func(s *sending, _ *rand.Rand) {
		if s.truth.At < 10*second {
			s.arrives += second
		}
	}}
	r := newRig(t, feed.Standard, new(guest), g)
	for _, step := range []struct {
		at   time.Duration
		late []room.Speaker
	}{{3 * second, nil}, {9 * second, []room.Speaker{2}}, {17 * second, nil}} {
		if r.runTo(step.at); !slices.Equal(r.late(), step.late) {
			t.Errorf("at %v, %v are late; want %v", step.at, r.late(), step.late)
		}
	}
	if g.firstMixed > 11*second || r.keyframes > 0 {
		t.Errorf("on time from 10 s, and mixed from %v, after %d keyframe requests", g.firstMixed, r.keyframes)
	}
}

// A browser sends a keyframe only when it is asked.
func TestAHoleThatIsNeverFilledCostsOneKeyframeRequest(t *testing.T) {
	g := new(guest)
	g.link = func(s *sending, _ *rand.Rand) {
		if s.Video && s.truth.Index == 50 {
			s.copies = 0
		}
		if s.truth.Index%30 == 1 && s.truth.Index > 1 {
			s.truth.Key, s.Key = false, false
			s.Payload = s.truth.encode()
		}
	}
	r := newRig(t, feed.Standard, g)
	r.runTo(20 * second)
	if _, video := g.missed(); r.keyframes != 1 || video > 25 || g.last[media.Video].At < 19*second {
		t.Errorf("%d requests, and %d frames left out", r.keyframes, video)
	}
}

func TestAFloodCostsOnlyItsSender(t *testing.T) {
	bystander := new(guest)
	r := newRig(t, feed.Standard, bystander, &guest{stalls: func(time.Duration) bool { return true }})
	for seq := range int64(50_000) {
		at := time.Duration(seq) * 100 * time.Microsecond
		r.runTo(at - deadline)
		p := trunk.Packet{
			Video: true, Key: true, Marker: true, Seq: seq, Time: seq, Bounds: capture.Bounds{Capture: origin.Add(at)}, Payload: []byte{1},
		}
		r.deliver(sending{Packet: p, who: 2, stream: trunk.Stream(1 + seq/10_000*room.MaxSeats)})
	}
	flooder := r.aligner.speaker(2)
	if audio, video := bystander.missed(); audio+video > 0 || r.overflowed < 40_000 || len(flooder.streams) > maxStreams {
		t.Errorf("the bystander lost %d and %d; %d packets overflowed, of %d streams", audio, video, r.overflowed, len(flooder.streams))
	}
}

func TestAudioIsDecodedAtNoMoreThanTwiceRealTime(t *testing.T) {
	const seconds, speed = 10, 10
	bystander := new(guest)
	r := newRig(t, feed.Standard, bystander, &guest{stalls: func(time.Duration) bool { return true }})
	for seq := range int64(seconds * 50 * speed) {
		at := time.Duration(seq) * 20 * ms / speed
		r.runTo(at - deadline)
		p := trunk.Packet{Seq: seq, Time: seq, Bounds: capture.Bounds{Capture: origin.Add(at)}, Payload: truth{seq, at, false}.encode()}
		r.deliver(sending{Packet: p, who: 2, stream: 1})
	}
	if audio, video := bystander.missed(); audio+video > 0 || r.overLimit < seconds*50*speed*6/10 || r.excesses != 1 {
		t.Errorf("the bystander lost %d and %d; %d packets were refused, and reported %d times", audio, video, r.overLimit, r.excesses)
	}
}

func FuzzReceive(f *testing.F) {
	p := trunk.Packet{Key: true, Marker: true, Bounds: capture.Bounds{Capture: origin}, Payload: truth{Key: true}.encode()}
	f.Add(p.Append(nil), []byte{cursorFormat, 2, 2, 1})
	f.Fuzz(func(t *testing.T, records, cursors []byte) {
		r := newRig(t, feed.Standard, new(guest))
		r.aligner.Rewind(cursors)
		r.aligner.Receive(leftover.Copy{Run: trunk.Run{Speaker: room.Host, Records: records}})
		for _, s := range r.aligner.Compose(origin.Add(r.now), 0, origin).Spans {
			if s.From < 0 || s.From+s.Len > len(s.Sound.PCM) || s.Offset < 0 || s.Offset+s.Len > 4266 {
				t.Errorf("a span out of bounds: %d samples from %d, at %d", s.Len, s.From, s.Offset)
			}
		}
	})
}

func TestAFrozenPictureLeavesTheFeedUntilTheNextComes(t *testing.T) {
	g := &guest{stalls: between(2*second, 8*second)}
	r := newRig(t, feed.Standard, g)
	for _, step := range []struct {
		to      time.Duration
		showing bool
	}{{4 * second, true}, {6 * second, false}, {7 * second, false}, {9 * second, true}} {
		if r.runTo(step.to); g.showing != step.showing {
			t.Errorf("at %v, showing is %v", step.to, g.showing)
		}
	}
}
