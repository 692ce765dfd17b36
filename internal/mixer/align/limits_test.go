package align

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// playAlone runs a show of one sender, who has at most one move.
func (s *sender) playAlone(t *testing.T, seed uint64) { s.playAloneIn(t, feed.Standard, seed) }

func (s *sender) playAloneIn(t *testing.T, profile feed.Profile, seed uint64) {
	if s.overrun > 0 {
		s.up = append(s.up, episode{from: 200 * ms, to: 2 * showLength, depth: s.overrun})
	}
	if s.farUp+s.farDown > 0 {
		s.up, s.down = append(s.up, standing(s.farUp)...), append(s.down, standing(s.farDown)...)
	}
	s.rig = newRig(t, profile, &s.guest)
	s.rig.random = rand.New(rand.NewPCG(seed, 9))
	var conns []*connection
	from := time.Duration(0)
	for _, to := range append(s.moves, showLength) {
		conns, from = append(conns, s.connect(from, to)), to
	}
	s.link = func(p *sending, _ *rand.Rand) { s.carry(p, conns) }
	if s.takeOverAt > 0 {
		s.rig.runTo(s.takeOverAt)
		s.rig.takeOver()
	}
	s.rig.runTo(showLength)
}

// worstMove returns the most audio that a move costs a sender without sender reports.
func worstMove(t *testing.T, answers bool) (lost time.Duration) {
	for seed := range uint64(20) {
		stays := &sender{client: receiverReportsOnly, answers: answers, delay: 20 * ms}
		moves := &sender{client: receiverReportsOnly, answers: answers, delay: 20 * ms, moves: []time.Duration{12 * second}}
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

// The path has become longer since the handshake.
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

// The first has a quick way up, so all that it sends is in time. Only the handshake tells it from the second, which has a queue.
func TestASpeakerOnAVeryLongPathIsInTheFeed(t *testing.T) {
	inTime, late := &sender{client: app, farDown: 700 * ms}, &sender{client: app, up: standing(700 * ms)}
	if late.playAlone(t, 1); late.worst > maxShift {
		t.Errorf("a late speaker was mixed %v from their capture", late.worst)
	}
	if inTime.playAlone(t, 1); inTime.lastMixed < showLength-second || inTime.worst > maxShift {
		t.Errorf("what was captured up to %v was mixed, up to %v from its capture", inTime.lastMixed, inTime.worst)
	}
}

// farSender draws a sender whose round trip, jitter included, is from 200 ms to 1 s.
func farSender(random *rand.Rand) *sender {
	s := &sender{client: client(random.IntN(int(whip) + 1)), answers: true, delay: 100*ms + upTo(random, 380*ms)}
	s.offset, s.ppm, s.phase = upTo(random, time.Hour), 400*random.Float64()-200, upTo(random, 200*ms)
	return s
}

func TestAPathOfUpToASecondIsMixedWholeAndOnTime(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s, profile := farSender(rand.New(rand.NewPCG(seed, 11))), []feed.Profile{feed.Standard, feed.Thin}[seed%2]
		s.playAloneIn(t, profile, seed)
		audio, video := time.Duration(s.mixed[media.Audio])*20*ms, profile.FrameTime(uint64(s.mixed[media.Video]))
		if s.worst > maxShift || min(audio, video) < showLength-2*second {
			t.Errorf("at %v each way, client %d had %v of audio and %v of video mixed, up to %v off", s.delay, s.client, audio, video, s.worst)
		}
	})
}

// The rig fails the test if a frame repeats or runs backward.
func TestNoQueueOrMoveOnALongPathMisplacesAFrame(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 12))
		s := farSender(random)
		s.stall, s.up, s.down = drawEpisodes(random, 0), drawEpisodes(random, 0), drawEpisodes(random, 0)
		for at := 2*second + upTo(random, 8*second); s.client != whip && at < showLength-8*second; at += 340*ms + upTo(random, 4*second) {
			s.moves = append(s.moves, at)
		}
		s.excuse()
		if s.playAloneIn(t, []feed.Profile{feed.Standard, feed.Thin}[seed%2], seed); s.worst > maxShift {
			t.Errorf("at %v each way, client %d was mixed %v from its capture", s.delay, s.client, s.worst)
		}
	})
}

func TestASpeakerWhoIsOverASecondAwayIsLate(t *testing.T) {
	for client := range whip + 1 {
		s := &sender{client: client, answers: true, delay: 520 * ms}
		if s.playAlone(t, 1); s.lastMixed != 0 || len(s.rig.late()) != 1 {
			t.Errorf("client %d was mixed up to %v, and the late speakers are %v", client, s.lastMixed, s.rig.late())
		}
	}
}

func TestASpeakerWithNoVideoIsFoundLateToo(t *testing.T) {
	r := newRig(t, feed.Standard, &guest{link: func(s *sending, _ *rand.Rand) {
		if s.arrives += second; s.Video {
			s.copies = 0
		}
	}})
	if r.runTo(8 * second); len(r.late()) != 1 {
		t.Error("nobody is late")
	}
}

func TestASpeakerOnALongPathIsInTheFeedFromTheStart(t *testing.T) {
	s := &sender{client: app, delay: 150 * ms}
	if s.playAlone(t, 1); s.firstMixed > second {
		t.Errorf("nothing captured before %v was mixed", s.firstMixed)
	}
}

func TestAVideoOfAnyPhaseOnALongPathIsInTheFeed(t *testing.T) {
	for phase := time.Duration(0); phase < feed.Standard.FrameTime(1); phase += 11 * ms {
		s := &sender{client: whip, answers: true, delay: 258 * ms}
		s.phase = phase
		if s.playAlone(t, 1); feed.Standard.FrameTime(uint64(s.mixed[media.Video])) < time.Duration(s.mixed[media.Audio])*20*ms/2 {
			t.Errorf("at a phase of %v, %d frames were mixed with %d packets of audio", phase, s.mixed[media.Video], s.mixed[media.Audio])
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

// The relay sees the same of this speaker as of one whose way down is the slow one.
func TestAPathThatIsLongOnlyOnTheWayUpIsMixedNearItsCapture(t *testing.T) {
	bug := knownbug.Expect(t, "A slow video encoder behind a long uplink is mixed over 300 ms late")
	s := &sender{client: app, farUp: 700 * ms}
	if s.playAlone(t, 1); s.worst > maxShift {
		bug.Errorf("it was mixed %v from its capture", s.worst)
	}
}

// With no losses and no earlier packets, a queue of 200 ms passes for such a path. The error is bounded all the same.
func TestAQueueThatPassesForALongPathIsMixedLittleLater(t *testing.T) {
	s := &sender{client: app, answers: true, farUp: 580 * ms, farDown: 380 * ms}
	if s.playAlone(t, 1); s.worst > 350*ms {
		t.Errorf("it was mixed %v from its capture", s.worst)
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
	bug := knownbug.Expect(t, "A sender that completes no round trip is mixed late by a standing queue")
	if worst := queued(t, false); worst > maxShift {
		bug.Errorf("without RTCP, it was mixed %v from its capture", worst)
	}
}

func TestASenderThatIgnoresChecksLosesLittleAtAMove(t *testing.T) {
	if lost := worstMove(t, false); lost > 400*ms {
		t.Errorf("without sender reports, a move costs %v of audio", lost)
	}
}

func TestASenderThatIgnoresChecksLosesLittleVideoAtAMove(t *testing.T) {
	forFirstSeeds(t, *seeds/5, func(t *testing.T, seed uint64) {
		profile := []feed.Profile{feed.Standard, feed.Thin}[seed%2]
		stays := &sender{client: receiverReportsOnly, delay: 20 * ms}
		moves := &sender{client: receiverReportsOnly, delay: 20 * ms, moves: []time.Duration{12 * second}}
		stays.playAloneIn(t, profile, seed)
		moves.playAloneIn(t, profile, seed)
		pause := func(s *sender) time.Duration { return s.longestPause[media.Video] }
		if pause(moves) > pause(stays)+400*ms || moves.worst > maxShift {
			t.Errorf("the picture stands for %v, and for %v without the move; frames are up to %v off", pause(moves), pause(stays), moves.worst)
		}
	})
}

// overrunning draws a far sender whose uplink has a standing queue, and who moves to a connection that was made behind it.
func overrunning(random *rand.Rand) *sender {
	s := &sender{
		client: client(random.IntN(int(whip))), answers: true, offset: time.Hour, moves: []time.Duration{6*second + upTo(random, 8*second)},
	}
	s.farDown = 50*ms + upTo(random, 400*ms)
	s.farUp, s.overrun = s.farDown, 100*ms+upTo(random, second-2*s.farDown-100*ms)
	return s
}

// A new mixer may know nothing of the first connection, so only the losses show the queue.
func TestAFullUplinkOnALongPathIsMixedNearItsCapture(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := overrunning(rand.New(rand.NewPCG(seed, 13)))
		if seed == 0 {
			s.client, s.farUp, s.farDown, s.overrun = app, 380*ms, 380*ms, 200*ms
		}
		s.dropEvery, s.takeOverAt = 10, s.moves[0]+time.Duration(seed%8)*second
		if s.playAloneIn(t, []feed.Profile{feed.Standard, feed.Thin}[seed%2], seed); s.worst > maxShift {
			t.Errorf("at %v each way and behind %v, client %d was mixed %v from its capture", s.farUp, s.overrun, s.client, s.worst)
		}
	})
}

// A deep buffer drops nothing for a long time, so only the speaker's first packets show the queue.
func TestAQueueThatDropsNothingOnALongPathMisplacesNothing(t *testing.T) {
	forFirstSeeds(t, *seeds/2, func(t *testing.T, seed uint64) {
		s := overrunning(rand.New(rand.NewPCG(seed, 14)))
		s.client = app
		if s.playAlone(t, seed); s.worst > maxShift {
			t.Errorf("at %v each way and behind %v, it was mixed %v from its capture", s.farUp, s.overrun, s.worst)
		}
	})
}

func TestALongPathThatLosesLittleIsMixedThroughAMove(t *testing.T) {
	forFirstSeeds(t, *seeds/5, func(t *testing.T, seed uint64) {
		s := &sender{
			client: client(seed % 2), answers: true, farUp: 450 * ms, farDown: 450 * ms, dropEvery: 50, moves: []time.Duration{12 * second},
		}
		if s.playAlone(t, seed); s.worst > maxShift || s.longestPause[media.Audio] > 1500*ms || s.lastMixed < showLength-second {
			t.Errorf("client %d was mixed up to %v off, with a pause of %v, until %v", s.client, s.worst, s.longestPause[media.Audio], s.lastMixed)
		}
	})
}

func TestALongPathThatLooksLikeAQueueIsMixed(t *testing.T) {
	t.Parallel()
	grows := episodes{{from: 5 * second, to: 2 * showLength, depth: 400 * ms}}
	for name, s := range map[string]*sender{
		"it loses 10%": {
			answers: true, farUp: 350 * ms, farDown: 350 * ms, dropEvery: 10, moves: []time.Duration{6 * second}, takeOverAt: 14 * second,
		},
		"it grows": {answers: true, delay: 40 * ms, up: grows, down: grows},
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "A long path that looks like a queue keeps its speaker out of the feed")
			if s.playAlone(t, 1); s.worst > maxShift {
				t.Errorf("it was mixed %v from its capture", s.worst)
			}
			if share := 100 * s.mixed[media.Audio] / s.sent[media.Audio]; share < 50 {
				t.Errorf("the feed has only %d%% of the audio", share)
			} else if share < 90 {
				bug.Errorf("the feed has %d%% of the audio", share)
			}
		})
	}
}
