package align

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// deafMove has a browser that dates no packet move at these times. Its downlink is dead for 5 s from just before the last.
// It returns how much audio that costs the feed, and the speaker.
func deafMove(t *testing.T, seed uint64, moves ...time.Duration) (unmixed time.Duration, _ *guest) {
	random, last := rand.New(rand.NewPCG(seed, 11)), moves[len(moves)-1]
	s := &sender{client: browser, answers: true, offset: time.Hour, delay: upTo(random, 40*ms), moves: moves}
	s.down = episodes{{from: last - 400*ms, to: last + 5*second, depth: time.Hour}}
	s.rig = newRig(t, feed.Standard, &s.guest).keepTracks()
	s.rig.random = random
	var conns []*connection
	from := time.Duration(0)
	for _, to := range append(moves, showLength) {
		conns, from = append(conns, s.connect(from, to)), to
	}
	s.link = func(p *sending, _ *rand.Rand) { s.carry(p, conns) }
	s.rig.runTo(last - 500*ms)
	before, _ := s.missed()
	s.rig.runTo(showLength)
	after, _ := s.missed()
	return time.Duration(after-before) * 20 * ms, &s.guest
}

func TestABrowserThatMovesWithNoDownlinkIsRecorded(t *testing.T) {
	forFirstSeeds(t, *seeds/5, func(t *testing.T, seed uint64) {
		if lost, g := deafMove(t, seed, 12*second); lost > 20*ms || g.worst > 40*ms {
			t.Errorf("%v of audio is left out, and the rest is mixed up to %v from its capture", lost, g.worst)
		}
	})
}

func TestABrowserThatMovesWithNoDownlinkLosesNoPacket(t *testing.T) {
	for seed := range uint64(20) {
		wantAllAudioKept(t, seed, 12*second)
	}
}

func TestABrowserThatMovesAgainWithNoDownlinkIsRecorded(t *testing.T) {
	for seed := range uint64(5) {
		wantAllAudioKept(t, seed, 10*second, 12*second)
	}
}

func wantAllAudioKept(t *testing.T, seed uint64, moves ...time.Duration) {
	t.Helper()
	_, g := deafMove(t, seed, moves...)
	if lost, worst := g.lost(media.Audio); lost > 0 || worst > maxShift || g.last[media.Audio].At < showLength-second {
		t.Errorf("seed %d: %d packets up to %v are lost, and the rest are up to %v from their capture", seed, lost, g.lastMixed, worst)
	}
}
