package align

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A trip is a speaker who begins to send, soon moves to the other relay, and may come back.
type trip struct {
	start, first, away time.Duration
	transit            time.Duration
	takeOvers          bool
	backward           func(time.Duration) // see guest
}

func trips(transits ...time.Duration) (all []trip) {
	for start := second; start < 1500*ms; start += 70 * ms {
		for _, first := range []time.Duration{30 * ms, 90 * ms, 170 * ms, 215 * ms, 260 * ms, 310 * ms, 560 * ms} {
			for _, away := range []time.Duration{340 * ms, 410 * ms, 490 * ms, 700 * ms, time.Hour} {
				for _, transit := range transits {
					all = append(all, trip{start, first, away, transit, len(all)%3 == 0, nil})
				}
			}
		}
	}
	return all
}

func (tr trip) String() string {
	return fmt.Sprintf("from %v, moving after %v for %v, with packets that take %v", tr.start, tr.first, tr.away, tr.transit)
}

// run has the other relay guess wrong by off, and lets the test alter what is sent.
func (tr trip) run(t *testing.T, off time.Duration, alter func(s *sending, moved, away bool)) *guest {
	left := tr.start + tr.first
	away := between(left, left+tr.away)
	g := &guest{phase: tr.start, backward: tr.backward, link: func(s *sending, random *rand.Rand) {
		s.arrives = s.truth.At + tr.transit
		moves(away, off)(s, random)
		alter(s, s.truth.At >= left, away(s.truth.At))
	}}
	r := newRig(t, feed.Standard, g)
	for end := 600 * ms; end < 4*second; end += 500 * ms {
		if r.runTo(end); tr.takeOvers {
			r.takeOver()
		}
	}
	return g
}

func TestAMoveJustAfterTheStartLosesNothing(t *testing.T) {
	for _, tr := range trips(10*ms, 60*ms, 100*ms) {
		g := tr.run(t, 0, func(*sending, bool, bool) {})
		if audio, video := g.missed(); audio+video > 0 || g.lastMixed < 3*second {
			t.Errorf("%v: left out %d packets and %d frames", tr, audio, video)
		}
	}
}

// The rig fails on a packet out of order. Audio that comes in short words, and a speaker
// without a camera, make short stays that are no moves.
func TestAClockThatStepsOnAShortTripRunsNothingBackward(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, tr := range trips(40*ms, 250*ms) {
		for range 12 {
			step := (upTo(random, 800*ms) - 400*ms).Truncate(ms)
			off := []time.Duration{0, step / 2, max(-190*ms, min(step, 190*ms))}[random.IntN(3)]
			unsure, camera, word := random.IntN(2) == 0, random.IntN(4) > 0, []time.Duration{70 * ms, 300 * ms, time.Hour}[random.IntN(3)]
			tr.run(t, off, func(s *sending, moved, away bool) {
				if moved {
					s.Unbounded, s.Sender = unsure && away, s.Sender+capture.SenderTime(step/ms)
				}
				if s.Video && !camera || !s.Video && s.truth.At/word%2 == 1 {
					s.copies = 0
				}
			})
		}
	}
}

// A speaker who joins just as the relays change places has left the first before its first echo.
func TestAMoveFromARelayThatWasNeverSureLosesNothingAfterIt(t *testing.T) {
	for _, tr := range trips(10*ms, 60*ms) {
		if tr.first > 215*ms || tr.away < time.Hour {
			continue
		}
		g := tr.run(t, 0, func(s *sending, moved, _ bool) {
			if !moved {
				s.Unbounded, s.Capture = true, s.Capture.Add(tr.transit)
			}
		})
		audio, video := g.missed()
		if lost := max(time.Duration(audio)*20*ms, feed.Standard.FrameTime(uint64(video))); lost > tr.first+feed.Standard.FrameTime(1) {
			t.Errorf("%v: left out %d packets and %d frames", tr, audio, video)
		}
	}
}

func TestAReturnToARelayThatWasNeverSureIsPlacedByTheOther(t *testing.T) {
	for _, tr := range trips(10*ms, 60*ms) {
		if tr.first > 215*ms || tr.away != 700*ms || tr.takeOvers {
			continue
		}
		g := tr.run(t, 0, func(s *sending, _, away bool) { s.Unbounded = !away })
		if audio, _ := g.missed(); time.Duration(audio)*20*ms > tr.first+60*ms || g.lastMixed < 3*second {
			t.Errorf("%v: left out %d packets, and all after %v", tr, audio, g.lastMixed)
		}
	}
}

// Either relay may be the one that is never sure. Its guess is late by the way up, or as wrong as the step.
func TestARelayThatIsNeverSureRunsNothingBackward(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for _, tr := range trips(40*ms, 250*ms) {
		for range 8 {
			step := (upTo(random, 800*ms) - 400*ms).Truncate(ms)
			guess := []time.Duration{0, tr.transit, max(-60*ms, min(step, 190*ms))}[random.IntN(3)]
			doubter, camera, word := random.IntN(2) == 0, random.IntN(4) > 0, []time.Duration{70 * ms, 300 * ms, time.Hour}[random.IntN(3)]
			tr.run(t, 0, func(s *sending, moved, away bool) {
				if moved {
					s.Sender += capture.SenderTime(step / ms)
				}
				if away == doubter {
					s.Unbounded, s.Capture = true, s.Capture.Add(guess)
				}
				if s.Video && !camera || !s.Video && s.truth.At/word%2 == 1 {
					s.copies = 0
				}
			})
		}
	}
}

// Each connection is a stream, as each unmute is, and a replay brings them all before the first is mixed.
func TestAFeedThatIsBehindHasAllOfASpeakerWithManyStreams(t *testing.T) {
	t.Parallel()
	g := &guest{link: func(s *sending, _ *rand.Rand) {
		s.truth.Key, s.Key = true, s.Video && !s.Marker
		s.Payload = s.truth.encode()
		s.stream += trunk.Stream(s.truth.At/(800*ms)) * room.MaxSeats
	}}
	r := newRig(t, feed.Standard, g)
	r.advance(10 * second)
	r.runTo(12 * second)
	if audio, video := g.missed(); audio+video > 0 || g.lastMixed < 11*second {
		t.Errorf("it left out %d packets and %d frames, and all after %v", audio, video, g.lastMixed)
	}
	if streams := len(r.aligner.speaker(room.Host).streams); streams > maxStreams {
		t.Errorf("it holds %d streams once it has caught up", streams)
	}
}

// tripWithAStep sets the sender's clock back as they move, and has the other relay's dates be early too.
func tripWithAStep(t *testing.T, tr trip, step, early time.Duration) *guest {
	return tr.run(t, -early, func(s *sending, moved, _ bool) {
		if moved {
			s.Sender -= capture.SenderTime(step / ms)
		}
	})
}

func TestAClockThatStepsBackBeforeAQuickReturnRunsNothingBackward(t *testing.T) {
	t.Parallel()
	for away := 60 * ms; away <= 500*ms; away += 55 * ms {
		for step := 31 * ms; step < 400*ms; step += 22 * ms {
			tripWithAStep(t, trip{start: second, first: second, away: away, transit: 40 * ms}, step, 0)
		}
	}
}

func TestASenderAndARelayWhoseClocksAreBothBehindRunNothingBackward(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A speaker can run backward if two clocks are wrong alike at a brief change of relay")
	const wrong = 285 * ms
	tr := trip{start: 1275 * ms, first: 211 * ms, away: 656 * ms, transit: 145 * ms}
	tr.backward = func(by time.Duration) {
		if by > wrong {
			t.Errorf("the speaker goes back by %v", by)
		}
		bug.Errorf("the speaker goes back by %v", by)
	}
	tripWithAStep(t, tr, wrong, wrong)
}
