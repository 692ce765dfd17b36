package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// framesTouched counts the frames that a speaker captured in a span, and of which the guest has any packet.
func (g *guest) framesTouched(from *guest, since, until clock.Time) (n int) {
	for id := range g.parts {
		if at := from.captured[id]; id.speaker == from.id && at > since && at < until {
			n++
		}
	}
	return n
}

func TestABacklogAtAnotherRelayGivesANewListenerNothingOfBackstagesPast(t *testing.T) {
	t.Parallel()
	for _, op := range []room.Op{room.Promote, room.HandOver, room.Backstage} {
		for _, listensAt := range []int{primary, standby} {
			c, guests := start(t, clean, clean, clean)
			listener, speaker := guests[1], guests[2]
			listener.move(listensAt)
			c.change(room.Backstage, speaker.id)
			moved := c.now
			c.run(time.Second)
			speaker.stall(2100 * ms)
			c.run(500 * ms)
			speaker.move(standby)
			c.run(1400 * ms)
			c.change(op, listener.id)
			letIn := c.now
			c.run(4 * time.Second)
			if n := listener.framesTouched(speaker, moved, letIn.Add(-clean.delay)); n > 0 {
				t.Errorf("%v at the %s: the listener got %d frames from before it", op, relayNames[listensAt], n)
			}
			for video, wait := range map[bool]time.Duration{false: 500 * ms, true: 2 * time.Second} {
				if got := listener.share(speaker, video, letIn.Add(wait), c.now.Add(-time.Second), 400*ms); got < 1 {
					t.Errorf("%v at the %s: the listener got %.2f of what followed (video: %v)", op, relayNames[listensAt], got, video)
				}
			}
		}
	}
}

func TestASpeakersFirstBacklogGivesANewListenerNothingOfBackstagesPast(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	listener, speaker := guests[1], c.join(clean)
	for _, op := range []room.Op{room.Leave, room.Backstage, room.Join} {
		c.change(op, speaker.id)
	}
	speaker.connect(primary)
	speaker.connect(standby)
	stalled := c.now
	speaker.stall(2100 * ms)
	c.run(1900 * ms)
	c.change(room.Promote, listener.id)
	promoted := c.now
	c.run(4 * time.Second)
	if n := listener.framesTouched(speaker, stalled, promoted.Add(-clean.delay)); n > 0 {
		t.Errorf("the moderator got %d frames of the stall from before their promotion", n)
	}
	c.expectAll(promoted.Add(2*time.Second), 400*ms, listener, speaker)
}

func TestANewListenerMissesNothingOfABackstageSpeakersMove(t *testing.T) {
	t.Parallel()
	c, speaker := withoutRTCP(t, false, wire{delay: 20 * ms})
	listener := c.join(wire{delay: 20 * ms})
	speaker.keyEvery = 0
	c.change(room.Backstage, speaker.id)
	c.run(3 * time.Second)
	c.change(room.Promote, listener.id)
	c.run(1200 * ms)
	since := c.now.Add(-500 * ms)
	speaker.move(standby)
	c.run(3 * time.Second)
	c.expectAll(since, 400*ms, listener, speaker)
}
