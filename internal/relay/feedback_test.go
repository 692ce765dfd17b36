package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// withoutRTCP returns a cell and its second guest, who only answers ICE checks.
func withoutRTCP(t *testing.T, encoder bool, link wire, setups ...func(*cell)) (*cell, *guest) {
	c := newCell(t)
	for _, setUp := range setups {
		setUp(c)
	}
	if c.join(clean); encoder {
		formats := c.offer().Formats
		c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: formats} }
	}
	g := c.join(link)
	g.noRTCP = true
	return c, g
}

func TestASenderWithoutRTCPIsPlacedSoonAfterAJoinAndAMove(t *testing.T) {
	for _, encoder := range []bool{false, true} {
		c, g := withoutRTCP(t, encoder, clean)
		for relay := range c.relays {
			testSubscriber, arrived := c.relays[relay].testSubscriber(trunk.Local, c.now), c.now
			c.after(clean.delay, func() { g.move(relay) })
			c.run(10 * time.Second)
			for _, p := range testSubscriber.got {
				if p.Speaker == g.id && p.Captured.Sub(arrived) > 340*ms && (p.unsure || p.capture.Sub(p.Captured).Abs() > 20*ms) {
					t.Fatalf("encoder %v: %v after it came to the %s, a packet is stamped %+v", encoder, p.Captured.Sub(arrived), relayNames[relay], p)
				}
			}
		}
	}
}

func TestAStandingQueueMisplacesNothingOfAnEncodersAndLetsNoMutedSpeechOut(t *testing.T) {
	t.Parallel()
	for _, from := range []time.Duration{0, 5 * time.Second} {
		for _, queue := range []time.Duration{500 * ms, 1500 * ms, 4 * time.Second} {
			c, g := withoutRTCP(t, true, clean)
			testSubscriber := c.relays[primary].testSubscriber(trunk.Local, c.now)
			c.run(from)
			g.up.delay += queue
			c.run(15 * time.Second)
			c.change(room.Mute, g.id)
			muted := c.now
			c.run(5 * time.Second)
			c.change(room.Unmute, g.id)
			unmuted := c.now
			c.run(6 * time.Second)
			for _, p := range testSubscriber.got {
				misplaced := !p.unsure && p.capture.Sub(p.Captured).Abs() > 280*ms
				if p.Speaker == g.id && (misplaced || p.Captured > muted && p.Captured < unmuted) {
					t.Errorf("behind %v from %v, a packet of %v is passed on, stamped %v late",
						queue, from, p.Captured.Sub(epoch), p.capture.Sub(p.Captured))
					break
				}
			}
		}
	}
}

// lostOnWaking suspends a browser, whose next regular report is far off, and returns for how long after that its audio is misplaced.
func lostOnWaking(t *testing.T, sleep time.Duration) (lost time.Duration) {
	c, g := withoutRTCP(t, false, clean)
	e, testSubscriber := g.ends[primary], c.relays[primary].testSubscriber(trunk.Local, c.now)
	g.onReportRequest = func() {
		e.send(e.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime()})))
	}
	c.run(5 * time.Second)
	g.active, g.noRTCP, g.up.loss = nil, false, 1
	c.run(sleep)
	g.active, g.noRTCP, g.up.loss, g.slept = e, true, 0, sleep
	woke := c.now
	c.run(6 * time.Second)
	for _, p := range testSubscriber.got {
		if p.Speaker == g.id && !p.Video && p.Captured > woke && (p.unsure || p.capture.Sub(p.Captured).Abs() > 20*ms) {
			lost = p.Captured.Sub(woke)
		}
	}
	last := testSubscriber.got[len(testSubscriber.got)-10:]
	if !slices.ContainsFunc(last, func(p receivedPacket) bool { return p.Speaker == g.id && !p.Video }) {
		t.Errorf("after a sleep of %v, the audio is not passed on", sleep)
	}
	return lost
}

func TestABrowsersAudioIsPlacedSoonAfterItWakes(t *testing.T) {
	for _, sleep := range []time.Duration{400 * ms, 2 * time.Second, 7 * time.Second} {
		if lost := lostOnWaking(t, sleep); lost > 400*ms { // as for a move
			t.Errorf("after a sleep of %v, %v of audio is misplaced", sleep, lost)
		}
	}
}
