package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// The new connection has had no RTP, so the one that it replaces is still in use.
func TestAKickJustAfterAFreshOfferLosesNothingThatWaitsOnTheEarlierConnection(t *testing.T) {
	t.Parallel()
	c, g, mixer := unmuteWithNoDownlink(t)
	g.nameClient("a page")
	since := c.now
	c.run(2 * time.Second)
	g.port = 100
	g.connect(standby)
	c.run(100 * ms)
	c.change(room.Kick, g.id)
	kicked := c.now
	mixer.expectSaved(g, false, since, kicked)
	mixer.expectNoneOnAir(g, kicked.Add(ms), c.now)
}

// forget has a relay hear no more of the room, until the next announce gives it the room back.
func (r *testRelay) forget(spec roomSpec) {
	spec.room = testRoom
	r.core.carry(r.cell.now, spec)
	r.epoch++
}

var unheardSpecs = map[string]roomSpec{"leaves the mirror": {unknown: true}, "is let go": {logOnly: true}}

func TestARelayThatGetsARoomBackHasAllThatAStalledLinkThenDelivers(t *testing.T) {
	t.Parallel()
	for how, spec := range unheardSpecs {
		for _, sender := range []string{"a client", "WHIP"} {
			t.Run(fmt.Sprint(sender, ", and the room ", how), func(t *testing.T) {
				t.Parallel()
				c, g := senders[sender](t)
				c.run(2 * time.Second)
				mixer, since := c.bothSources(), c.now
				g.stall(20 * time.Second)
				c.run(2 * time.Second)
				c.relays[primary].forget(spec)
				c.run(5 * time.Second)
				c.announce()
				c.run(12 * time.Second)
				until := c.now
				c.run(8 * time.Second)
				for _, video := range []bool{false, true} {
					if got, _ := mixer.share(g, video, since, until); got < 1 {
						t.Errorf("the mixer has %.2f as on air (video: %v)", got, video)
					}
				}
			})
		}
	}
}

// The relay cannot tell when the mute came, since the ledger's date is by another clock.
func TestARelayThatGetsARoomBackAirsNothingFromAMuteThatItMissed(t *testing.T) {
	t.Parallel()
	for how, spec := range unheardSpecs {
		for _, sender := range []string{"a client", "WHIP"} {
			t.Run(fmt.Sprint(sender, ", and the room ", how), func(t *testing.T) {
				t.Parallel()
				c, g := senders[sender](t)
				c.clockError = clockMargin
				c.run(2 * time.Second)
				mixer, since := c.bothSources(), c.now
				c.relays[primary].forget(spec)
				c.run(2 * time.Second)
				muted := c.now
				c.seats = c.writeUnheard(room.Change{Op: room.Mute, Speaker: g.id, By: room.Host}, muted)
				c.run(2 * time.Second)
				unmuted := c.now
				c.seats = c.writeUnheard(room.Change{Op: room.Unmute, Speaker: g.id, By: room.Host}, unmuted)
				c.run(2 * time.Second)
				c.announce()
				mixer.expectSaved(g, false, unmuted, c.now)
				mixer.expectSaved(g, false, since, muted)
				mixer.expectNoneOnAir(g, muted, unmuted)
			})
		}
	}
}

// Control dates the unmute, and its write then takes 6 s, in which every read of the ledger shows the mute.
func TestNoUnmuteCountsFromBeforeAReadThatShowedTheMute(t *testing.T) {
	t.Parallel()
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage, room.MuteVideo: room.UnmuteVideo} {
		c, g := senders["a client"](t)
		c.clockError = clockMargin
		mixer := c.bothSources()
		c.change(off, g.id)
		c.run(time.Second)
		dated := c.now
		c.run(6 * time.Second)
		written, proved := c.now, c.relays[primary].core.roomsByID[testRoom].reading.asked
		c.seats = c.writeUnheard(room.Change{Op: on, Speaker: g.id, By: room.Host}, dated)
		c.announce()
		c.run(time.Second)
		mixer.expectSaved(g, off == room.MuteVideo, written, c.now)
		if leaked, _ := mixer.share(g, off == room.MuteVideo, dated, proved); leaked > 0 || written.Sub(proved) > 1250*ms {
			t.Errorf("%s: the mixer has %.2f from before the last read, %v before the write", on, leaked, written.Sub(proved))
		}
	}
}

// The sender's timestamps jump ahead behind a short stall, so its packets seem to be from a time of which the relay has proof.
func TestNoSendersClockGetsSpeechAfterAnUnheardUnmuteDropped(t *testing.T) {
	t.Parallel()
	c, g := senders["a client"](t)
	c.clockError = clockMargin
	mixer := c.bothSources()
	c.change(room.Mute, g.id)
	c.run(20 * time.Second)
	unmuted := c.now
	c.writeUnheard(room.Change{Op: room.Unmute, Speaker: g.id, By: room.Host}, unmuted)
	c.run(time.Second)
	g.stall(400 * ms)
	c.run(time.Second)
	g.slept = -8 * time.Second
	c.run(5 * time.Second)
	c.relays[primary].core.flushLogs(c.now)
	c.run(time.Second)
	if lost := mixer.speechLost(g, unmuted, c.now.Add(-2*time.Second)); lost > 0 {
		t.Errorf("%v of speech is lost", lost)
	}
}

// The host hears the guest as backstage media until the news comes, and the relay then releases the same packets as on air.
func TestAListenerHearsNothingTwiceWhenItsRelayHearsLateOfAGuestOnStage(t *testing.T) {
	t.Parallel()
	for relay, name := range relayNames {
		c, guests := start(t, clean, clean)
		c.clockError = clockMargin
		host, g := guests[0], guests[1]
		host.move(relay)
		c.change(room.Backstage, g.id)
		c.run(2 * time.Second)
		staged := c.now
		seats := c.writeUnheard(room.Change{Op: room.OnStage, Speaker: g.id, By: room.Host}, staged)
		c.run(2 * time.Second)
		c.seats = seats
		c.announce()
		c.run(time.Second)
		heard, twice := map[uint32]bool{}, 0
		for _, slot := range host.ends[relay].got {
			for _, p := range slot {
				if tag := readFrameTag(p.Payload); tag.Speaker == g.id && !tag.Video {
					if heard[tag.Frame] {
						twice++
					}
					heard[tag.Frame] = true
				}
			}
		}
		if share := host.share(g, false, staged, c.now.Add(-200*ms), 400*ms); twice > 0 || share < 1 {
			t.Errorf("at the %s, the host hears %.3f of the speech, and %d packets twice", name, share, twice)
		}
	}
}
