package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// An interim record is written again before the tail drops it. A death must find it at every phase of both.
func TestNoMomentOfALongWaitLeavesAPacketWithoutItsInterimRecord(t *testing.T) {
	t.Parallel()
	for waited := 3900 * ms; waited < 10*time.Second; waited += 1070 * ms {
		c, g, mixer := unmuteWithNoDownlink(t)
		disks, since := c.attachDisks(), c.now.Add(100*ms)
		c.run(waited)
		until := c.now.Add(-beforeDeath)
		saved := c.savedAfterDeath(disks, mixer)
		saved.expectSaved(g, false, since, until)
		saved.expectSaved(g, true, since, until)
	}
}

// No packet comes that would have the queue settled, and the connection may be closing or replaced.
func TestWaitingPacketsOutliveTheirRelayThoughTheLinkHasDiedInMidDrain(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*overtaken){
		"nothing more":     func(*overtaken) {},
		"a kick":           func(o *overtaken) { o.change(room.Kick, o.guest.id) },
		"an unmute":        func(o *overtaken) { o.change(room.Unmute, o.guest.id) },
		"a new connection": func(o *overtaken) { o.guest.connect(primary) },
		"the room's end":   (*overtaken).endRoom,
	} {
		t.Run(name, func(t *testing.T) {
			o := newOvertaken(t, room.Mute)
			o.run(400 * ms)
			for _, r := range o.relays {
				r.spy = func(_ *end, datagram []byte) { clear(datagram) } // The rest of the backlog is lost.
			}
			then(o)
			o.run(7 * time.Second)
			saved := o.savedAfterDeath(o.disks, o.mixer)
			saved.expectSaved(o.guest, false, o.stalled, o.muted)
			saved.expectSaved(o.guest, true, o.stalled, o.muted)
			saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.muted.Add(16*time.Second))
		})
	}
}

func TestInterimRecordsOutliveASecondLossOfPower(t *testing.T) {
	t.Parallel()
	for _, lived := range []time.Duration{0, time.Second, 9 * time.Second} {
		o := newOvertaken(t, room.Mute)
		o.run(800 * ms)
		for i, r := range o.relays {
			o.disks[i].losePower()
			r.restart()
			o.disks[i].attach(0)
			r.dead = false
		}
		o.guest.up.loss = 1
		o.run(lived)
		saved := o.savedAfterDeath(o.disks, &testSubscriber{relay: o.mixer.relay, got: slices.Clone(o.mixer.got)})
		saved.expectSaved(o.guest, false, o.stalled, o.muted)
		saved.expectSaved(o.guest, true, o.stalled, o.muted)
		saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.now)
	}
}
