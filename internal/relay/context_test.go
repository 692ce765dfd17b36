package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// The head ends just after a keyframe, and its offset just before. The successor may have to save those last frames in the track.
func TestAReplayHasTheKeyframeOfVideoThatIsUnsavedThoughTheNextPartNeedsOnlyALaterOne(t *testing.T) {
	for relay, name := range relayNames {
		c, guests := withStores(t, 1<<30)
		g := guests[0]
		mixer := c.relays[relay].mixer(1, c.now)
		c.keepUp(time.Second, 0, mixer)
		keyframe := func(n uint32) clock.Time { return g.captured[frameID{g.id, true, n * g.keyEvery}] }
		for keyframe(3) == 0 {
			c.run(100 * ms)
			mixer.progress(c.now, c.now.Add(-time.Second))
		}
		end := keyframe(3).Add(200 * ms)
		c.run(500 * ms)
		mixer.commit(end, end, keyframe(3).Add(-300*ms))
		c.run(300 * ms)
		successor := c.relays[relay].mixer(2, end)
		if c.run(100 * ms); successor.missed(g, true, keyframe(2), end) > 0 {
			t.Errorf("the %s's replay lacks %d frames since that keyframe", name, successor.missed(g, true, keyframe(2), end))
		}
	}
}
