package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A new stream's stamps move while its bounds narrow, and its packets overtake each other. Whenever a
// mixer takes the room over, its replay must hold the whole of the keyframe that its first frame needs.
func TestAReplayHoldsAllOfANewStreamsKeyframe(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		c := newCell(t)
		c.random = rand.New(rand.NewPCG(seed, 3))
		g := c.join(wire{delay: 10 * ms, jitter: 60 * ms, loss: 0.05})
		g.obeys = true
		all := c.relays[primary].testSubscriber(trunk.Local, c.now)
		type takeover struct {
			*testSubscriber
			since clock.Time
		}
		var mixers []takeover
		for range 40 {
			c.run(40 * ms)
			for _, back := range []time.Duration{20 * ms, 500 * ms} {
				mixers = append(mixers, takeover{c.relays[primary].testSubscriber(trunk.Local, c.now.Add(-back)), c.now.Add(-back)})
			}
		}
		c.run(time.Second)
		for _, mixer := range mixers {
			var opening frameTag // the last keyframe before the replay's start, or else the first
			for _, p := range all.got {
				if p.NAL == nalKey && (opening.Parts == 0 || p.Captured <= mixer.since && p.Frame > opening.Frame) {
					opening = p.frameTag
				}
			}
			for _, p := range all.got {
				if p.Video && p.Frame >= opening.Frame &&
					!slices.ContainsFunc(mixer.got, func(q receivedPacket) bool { return q.frameTag == p.frameTag }) {
					t.Fatalf("seed %d: a replay from %v after the keyframe lacks %+v", seed, mixer.since.Sub(opening.Captured), p.frameTag)
				}
			}
		}
	}
}
