package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestWhatWaitedThroughAPauseGoesOnlyToTheFeed(t *testing.T) {
	c, guests := start(t, clean, clean)
	r, paused := c.relays[primary], c.now
	mixer := r.mixer(1, paused)
	c.run(100 * ms)
	type arrival struct {
		at clock.Time
		rtc.Datagram
	}
	var socket []arrival
	r.dead, r.spy = true, func(e *end, b []byte) {
		if rtc.Classify(b) == rtc.RTP {
			socket = append(socket, arrival{c.now, rtc.Datagram{Addr: e.addr, Data: slices.Clone(b)}})
		}
	}
	c.run(1500 * ms)
	r.dead, r.spy = false, nil
	for _, a := range socket {
		r.core.receive(a.at, a.Datagram)
	}
	resumed := c.now
	r.core.skipForListeners(resumed, paused)
	c.run(time.Second)

	mixer.expectAll(paused, resumed, guests...)
	for _, video := range []bool{false, true} {
		if got := guests[0].share(guests[1], video, paused.Add(100*ms), resumed.Add(-100*ms), time.Minute); got > 0 {
			t.Errorf("a listener got %.0f%% of the pause (video: %v)", 100*got, video)
		}
	}
	c.expectAll(resumed.Add(500*ms), 400*ms, guests...)
}

func TestAStandbyVouchesOnlyForWhatItHasOfThePrimary(t *testing.T) {
	for _, cut := range []time.Duration{time.Second, 2 * packetlog.Window} {
		c, guests := start(t, clean, clean)
		mixer := c.relays[standby].subscribe(trunk.Request{Epoch: 1, Scope: trunk.Copies}, c.now)
		c.run(time.Second)
		link, cutAt := c.relays[standby].core.roomsByID[testRoom].link.(*testSubscriber), c.now
		link.stalled = true
		if c.run(cut); mixer.covered > cutAt || cutAt.Sub(mixer.covered) > 2*spareEvery {
			t.Errorf("it vouches up to %v before its link was cut", cutAt.Sub(mixer.covered))
		}
		link.stalled = false
		if c.run(time.Second); mixer.covered > cutAt != (cut < packetlog.Window) {
			t.Errorf("after a cut of %v, it vouches for %v more", cut, mixer.covered.Sub(cutAt))
		}
		guests[0].move(standby)
		link.stalled = true
		if c.run(200 * ms); mixer.mayGoOn() {
			t.Error("it vouches for a speaker who is still on the primary")
		}
		guests[1].move(standby)
		if c.run(200 * ms); mixer.mayGoOn() != (cut < packetlog.Window) {
			t.Errorf("after a cut of %v, and with all speakers at it, it lets the feed go on: %v", cut, mixer.mayGoOn())
		}
	}
}

func TestAStandbyVouchesForAnEndOnlyIfItHadThatOfThePrimary(t *testing.T) {
	for _, cut := range []bool{false, true} {
		c, _ := start(t, clean, clean)
		r := c.relays[standby]
		mixer := r.subscribe(trunk.Request{Epoch: 1, Scope: trunk.Copies}, c.now)
		c.run(time.Second)
		r.core.roomsByID[testRoom].link.(*testSubscriber).stalled = cut
		r.core.roomsByID[testRoom].spec.ended = true
		c.run(room.MoveTime)
		r.core.carry(c.now, roomSpec{room: testRoom, logOnly: true})
		if c.run(3 * time.Second); mixer.mayGoOn() == cut {
			t.Errorf("its link was cut: %v; it vouches for the end: %v", cut, mixer.mayGoOn())
		}
	}
}
