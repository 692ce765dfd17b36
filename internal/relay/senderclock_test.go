package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// nameClient makes it as if the guest's offers had named a client.
func (g *guest) nameClient(name string) {
	g.client = name
	for _, e := range g.ends {
		if conn := e.relay.core.byAddr[e.addr]; name != "" {
			conn.client, conn.clock = name, newSenderClock(name)
		}
	}
}

// collidingName returns another client's name, which a stream's id does not tell from the given one.
func collidingName(name string) string {
	for i := 0; ; i++ {
		if other := fmt.Sprint(name, i); trunk.NewStream(0, trunk.SerialOf(name, 0)).SameClient(trunk.NewStream(0, trunk.SerialOf(other, 0))) {
			return other
		}
	}
}

// The first device is muted before a round trip has dated it. The second's clock is ahead.
func TestAnotherDevicesClockBackdatesNoMutedSpeech(t *testing.T) {
	t.Parallel()
	for first, second := range map[string]string{"": "", "a page": collidingName("a page")} {
		for _, how := range []string{"takes over", "rejoins", "rejoins and leaves"} {
			if leaked := leakedByASecondDevice(t, first, second, how); leaked > 0 {
				t.Errorf("if %q %s after %q, the mixer has %.2f of the mute", second, how, first, leaked)
			}
		}
	}
}

// One guest stands for both devices, with one clock on each connection.
func TestNamelessDevicesOnOneRelayEachBackdateNoMutedSpeech(t *testing.T) {
	t.Parallel()
	if leaked := leakedByASecondDevice(t, "", "", "was there first"); leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute", leaked)
	}
}

// leakedByASecondDevice returns the share that the mixer has of the 0.4 s for which the first device sends under a mute.
func leakedByASecondDevice(t *testing.T, first, second, how string) float64 {
	c, g := withoutRTCP(t, false, clean)
	g.nameClient(first)
	mixer := c.bothSources()
	c.run(3 * time.Second)
	g.down.loss = 1
	g.move(standby)
	c.run(2 * time.Second)
	g.stall(900 * ms)
	c.run(500 * ms)
	c.change(room.Mute, g.id)
	muted := c.now.Add(ms)
	c.run(400 * ms)
	g.reportAudio(g.audioTime())
	hungUp := c.now
	g.active = nil
	if c.run(100 * ms); strings.HasPrefix(how, "rejoins") {
		c.changeBy(g.id, room.Leave, g.id)
		c.change(room.Join, g.id)
	}
	c.change(room.Unmute, g.id)
	g.client, g.port, g.down.loss = second, 100, 0
	delete(c.relays[standby].ends, g.ends[standby].addr)
	if how != "was there first" {
		g.connect(primary)
	}
	g.move(primary)
	for i := range 20 {
		c.run(200 * ms)
		reading := rtc.Reading{NTP: rtc.NTPAt(c.now.Add(time.Second)), Time: g.audioTime()}
		g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		if i == 7 && how == "rejoins and leaves" {
			g.stall(time.Second)
		} else if i == 10 && how == "rejoins and leaves" {
			c.changeBy(g.id, room.Leave, g.id)
		}
	}
	c.run(3 * time.Second)
	leaked, _ := mixer.share(g, false, muted, hungUp)
	return leaked
}
