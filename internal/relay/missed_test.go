package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// loseTouch has the relays notice a cut from control, whose clocks they have read until then.
func (c *cell) loseTouch() {
	c.clockError = clockMargin
	for _, r := range c.relays {
		r.core.outOfTouch = true
	}
}

func TestARelayThatMissesOnlyAReturnToTheAirSavesWhatFollowedOnceItHears(t *testing.T) {
	t.Parallel()
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage, room.MuteVideo: room.UnmuteVideo} {
		for _, name := range []string{"WHIP", "a client"} {
			c, g := senders[name](t)
			mixer, core := c.bothSources(), c.relays[primary].core
			c.run(time.Second)
			c.change(off, g.id)
			left := c.now.Add(ms)
			c.loseTouch()
			c.run(2 * time.Second)
			returned := c.now
			seats, _, _ := c.seats.Apply(room.Change{Op: on, Speaker: g.id, By: room.Host})
			seats.Date(&c.seats, returned.Add(roomLead-clockMargin)) // Control's clock is as far behind as it may be.
			c.run(10 * time.Second)
			c.seats, core.outOfTouch = seats, false
			c.announce()
			c.run(4 * time.Second)
			for _, video := range []bool{off == room.MuteVideo, true} {
				leaked, _ := mixer.share(g, video, left, returned)
				if got, _ := mixer.share(g, video, returned.Add(300*ms), c.now.Add(-time.Second)); got < 1 || leaked > 0 {
					t.Errorf("%s of %s: the mixer has %.2f from before, and %.2f from after (video: %v)", on, name, leaked, got, video)
				}
			}
			if c.run(consentLife); !core.byAddr[g.active.addr].queue.Empty() {
				t.Errorf("%s of %s: the relay still keeps %d bytes", on, name, core.byAddr[g.active.addr].queue.Bytes())
			}
		}
	}
}

// speechLost returns how much of the audio that a guest captured in a span the subscriber has neither as on air nor for the quarantine.
func (t *testSubscriber) speechLost(g *guest, since, until clock.Time) time.Duration {
	saved := map[uint32]bool{}
	for _, p := range slices.Concat(t.got, t.quarantined) {
		if p.Speaker == g.id && !p.Video && p.Captured >= since && p.Captured < until {
			saved[p.Frame] = true
		}
	}
	all := 0
	for id, at := range g.captured {
		if !id.video && at >= since && at < until {
			all++
		}
	}
	return until.Sub(since) * time.Duration(all-len(saved)) / time.Duration(all)
}

func TestARelayThatIsNotCutOffSavesAllSpeechAfterAnUnmuteThatItHearsOfLate(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A relay that hears of an unmute over 3 s late loses speech")
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage} {
		for name, kept := range map[string]time.Duration{"a client": 3 * time.Second, "WHIP": 30 * time.Second} {
			for _, late := range []time.Duration{kept - 500*ms, kept + time.Second, kept + 7*time.Second} {
				c, g := senders[name](t)
				c.clockError = clockMargin // The relays read control's clock throughout, so they notice no cut.
				mixer := c.bothSources()
				c.run(time.Second)
				c.change(off, g.id)
				left := c.now.Add(ms)
				c.run(2 * time.Second)
				returned := c.now
				seats, _, _ := c.seats.Apply(room.Change{Op: on, Speaker: g.id, By: room.Host})
				seats.Date(&c.seats, returned.Add(roomLead))
				c.run(late)
				c.seats = seats
				c.announce()
				c.run(time.Second)
				until := c.now
				c.run(room.LongestStall + time.Second) // No packet waits for longer.

				what := fmt.Sprintf("seconds of speech that %s loses if news of %s is %v late", name, on, late)
				bug.Measure(what, mixer.speechLost(g, returned, until).Seconds(), 0, max(0, late-kept+100*ms).Seconds())
				if leaked, _ := mixer.share(g, false, left, returned); leaked > 0 {
					t.Errorf("%s of %s, %v late: the mixer has %.2f from off air", on, name, late, leaked)
				}
			}
		}
	}
}
