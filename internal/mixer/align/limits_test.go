package align

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/media"
)

// playAlone runs a show of one sender, who has at most one move.
func (s *sender) playAlone(t *testing.T, seed uint64) {
	s.rig = newRig(t, feed.Standard, &s.guest)
	s.rig.random = rand.New(rand.NewPCG(seed, 9))
	var conns []*connection
	from := time.Duration(0)
	for _, to := range append(s.moves, showLength) {
		conns, from = append(conns, s.connect(from, to)), to
	}
	s.link = func(p *sending, _ *rand.Rand) { s.carry(p, conns) }
	s.rig.runTo(showLength)
}

// worstMove returns the most audio that a move costs a sender without sender reports.
func worstMove(t *testing.T, answers bool) (lost time.Duration) {
	for seed := range uint64(20) {
		stays := &sender{client: echoOnly, answers: answers, delay: 20 * ms}
		moves := &sender{client: echoOnly, answers: answers, delay: 20 * ms, moves: []time.Duration{12 * second}}
		stays.playAlone(t, seed)
		moves.playAlone(t, seed)
		lost = max(lost, time.Duration(stays.mixed[media.Audio]-moves.mixed[media.Audio])*20*ms)
	}
	return lost
}

func TestASenderWithoutSenderReportsLosesLittleAtAMove(t *testing.T) {
	if lost := worstMove(t, true); lost > 400*ms { // as for a browser
		t.Errorf("the move costs %v of audio", lost)
	}
}

func TestASpeakerOnALongPathIsInTheFeed(t *testing.T) {
	s := &sender{client: app, delay: 250 * ms}
	if s.playAlone(t, 1); s.lastMixed < showLength-second {
		t.Errorf("nothing captured after %v was mixed, though all of it came before the deadline", s.lastMixed)
	}
}

// The RTT is split between the directions in any way, and is too long for some of the seeds.
func TestALongPathIsSeenAndHeardAndNeverMisplaced(t *testing.T) {
	forFirstSeeds(t, *seeds/2, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 10))
		rtt := 300*ms + upTo(random, 400*ms)
		up := []time.Duration{0, rtt, upTo(random, rtt)}[seed%3]
		s := &sender{client: client(random.IntN(int(whip))), up: standing(up), down: standing(rtt - up)}
		s.phase = upTo(random, 200*ms)
		if s.playAlone(t, seed); s.worst > maxShift {
			t.Errorf("with %v of %v on the way up, client %d was mixed %v from its capture", up, rtt, s.client, s.worst)
		}
		audio, video := time.Duration(s.mixed[media.Audio])*20*ms, feed.Standard.FrameTime(uint64(s.mixed[media.Video]))
		if rtt <= 480*ms && min(audio, video) < showLength-10*second {
			t.Errorf("with %v of %v on the way up, client %d had %v of audio and %v of video mixed", up, rtt, s.client, audio, video)
		}
	})
}

// standing returns a queue that lasts for the whole show.
func standing(depth time.Duration) episodes {
	return episodes{{from: -second, to: 2 * showLength, depth: max(1, depth)}}
}

// The first has a quick way up, so all that it sends is in time. The relay sees the same of the second.
func TestASpeakerOnAVeryLongPathIsInTheFeed(t *testing.T) {
	bug := knownbug.Expect(t, "A speaker on a long path is missing from the feed")
	inTime, late := &sender{client: app, down: standing(700 * ms)}, &sender{client: app, up: standing(700 * ms)}
	if late.playAlone(t, 1); late.worst > maxShift {
		t.Errorf("a late speaker was mixed %v from their capture", late.worst)
	}
	if inTime.playAlone(t, 1); inTime.lastMixed < showLength-second {
		bug.Errorf("nothing captured after %v was mixed, though all of it came before the deadline", inTime.lastMixed)
	}
}

func TestASpeakerOnALongPathIsInTheFeedFromTheStart(t *testing.T) {
	bug := knownbug.Expect(t, "A speaker on a long path is missing from the feed")
	s := &sender{client: app, delay: 150 * ms}
	if s.playAlone(t, 1); s.firstMixed > second {
		bug.Errorf("nothing captured before %v was mixed", s.firstMixed)
	}
}

func TestAVideoOfAnyPhaseOnALongPathIsInTheFeed(t *testing.T) {
	bug := knownbug.Expect(t, "A speaker on a long path is missing from the feed")
	for phase := time.Duration(0); phase < feed.Standard.FrameTime(1); phase += 11 * ms {
		s := &sender{client: whip, answers: true, delay: 258 * ms}
		s.phase = phase
		if s.playAlone(t, 1); feed.Standard.FrameTime(uint64(s.mixed[media.Video])) < time.Duration(s.mixed[media.Audio])*20*ms/2 {
			bug.Errorf("at a phase of %v, %d frames were mixed with %d packets of audio", phase, s.mixed[media.Video], s.mixed[media.Audio])
		}
	}
}

func TestASlowEncoderBehindALongUplinkIsMixedNearItsCapture(t *testing.T) {
	bug := knownbug.Expect(t, "A slow video encoder behind a long uplink is mixed over 300 ms late")
	s := &sender{client: whip, answers: true, encoding: 100 * ms, up: standing(450 * ms)}
	if s.playAlone(t, 1); s.worst > maxShift {
		bug.Errorf("it was mixed %v from its capture", s.worst)
	}
}

// queued returns how far from its capture a sender without RTCP is mixed, behind a standing queue.
func queued(t *testing.T, answers bool) time.Duration {
	s := &sender{client: whip, answers: answers, delay: 20 * ms, up: episodes{{from: -second, to: showLength, depth: 500 * ms}}}
	s.playAlone(t, 1)
	return s.worst
}

func TestASenderWithoutRTCPIsMixedNearItsCapture(t *testing.T) {
	if worst := queued(t, true); worst > maxShift {
		t.Errorf("it was mixed %v from its capture", worst)
	}
}

func TestASenderThatIgnoresChecksIsMixedNearItsCapture(t *testing.T) {
	bug := knownbug.Expect(t, "A sender that answers no ICE checks depends on its RTCP")
	if worst := queued(t, false); worst > maxShift {
		bug.Errorf("without RTCP, it was mixed %v from its capture", worst)
	}
}

func TestASenderThatIgnoresChecksLosesLittleAtAMove(t *testing.T) {
	if lost := worstMove(t, false); lost > 400*ms {
		t.Errorf("without sender reports, a move costs %v of audio", lost)
	}
}
