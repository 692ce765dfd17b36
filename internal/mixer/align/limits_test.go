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

func TestASenderWithoutSenderReportsLosesLittleAtAMove(t *testing.T) {
	bug := knownbug.Expect(t, "A sender without sender reports is missing from the feed for a moment after each move")
	for seed := range uint64(20) {
		stays, moves := &sender{client: echoOnly, delay: 20 * ms}, &sender{client: echoOnly, delay: 20 * ms, moves: []time.Duration{12 * second}}
		stays.playAlone(t, seed)
		moves.playAlone(t, seed)
		if lost := time.Duration(stays.mixed[media.Audio]-moves.mixed[media.Audio]) * 20 * ms; lost > 400*ms { // as for a browser
			bug.Errorf("the move costs %v of audio", lost)
			return
		}
	}
}

func TestASpeakerOnALongPathIsInTheFeed(t *testing.T) {
	bug := knownbug.Expect(t, "A speaker with a round trip of over 360 ms is left out of the feed")
	s := &sender{client: app, delay: 250 * ms}
	if s.playAlone(t, 1); s.lastMixed < showLength-second {
		bug.Errorf("nothing captured after %v was mixed, though all of it came before the deadline", s.lastMixed)
	}
}

func TestASenderWithoutRTCPIsMixedNearItsCapture(t *testing.T) {
	bug := knownbug.Expect(t, "A sender without RTCP is mixed late by a standing queue")
	s := &sender{client: whip, delay: 20 * ms, up: episodes{{from: -second, to: showLength, depth: 500 * ms}}}
	if s.playAlone(t, 1); s.worst > maxShift {
		bug.Errorf("it was mixed %v from its capture", s.worst)
	}
}
