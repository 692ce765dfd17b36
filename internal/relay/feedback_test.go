package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

// withoutRTCP returns a cell and its second guest, who only answers ICE checks.
func withoutRTCP(t *testing.T, encoder bool, link wire) (*cell, *guest) {
	c := newCell(t)
	if c.join(clean); encoder {
		c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats} }
	}
	g := c.join(link)
	g.noRTCP = true
	return c, g
}

func TestASenderWithoutRTCPIsPlacedSoonAfterAJoinAndAMove(t *testing.T) {
	for _, encoder := range []bool{false, true} {
		c, g := withoutRTCP(t, encoder, clean)
		for relay := range c.relays {
			tap, arrived := c.relays[relay].tap(trunk.Local, c.now), c.now
			c.after(clean.delay, func() { g.move(relay) })
			c.run(10 * time.Second)
			for _, p := range tap.got {
				if p.Speaker == g.id && p.Captured.Sub(arrived) > 340*ms && (p.unsure || p.capture.Sub(p.Captured).Abs() > 20*ms) {
					t.Fatalf("encoder %v: %v after it came to the %s, a packet is stamped %+v", encoder, p.Captured.Sub(arrived), relayNames[relay], p)
				}
			}
		}
	}
}

func TestAStandingQueueMisplacesNothingOfAnEncodersAndLetsNoMutedSpeechOut(t *testing.T) {
	for _, from := range []time.Duration{0, 5 * time.Second} {
		for _, queue := range []time.Duration{500 * ms, 1500 * ms, 4 * time.Second} {
			c, g := withoutRTCP(t, true, clean)
			tap := c.relays[primary].tap(trunk.Local, c.now)
			c.run(from)
			g.up.delay += queue
			c.run(15 * time.Second)
			c.change(room.Mute, g.id)
			muted := c.now
			c.run(5 * time.Second)
			c.change(room.Unmute, g.id)
			unmuted := c.now
			c.run(6 * time.Second)
			for _, p := range tap.got {
				misplaced := !p.unsure && p.capture.Sub(p.Captured).Abs() > 280*ms
				if p.Speaker == g.id && (misplaced || p.Captured > muted && p.Captured < unmuted) {
					t.Errorf("behind %v from %v, a packet of %v is passed on, stamped %v late", queue, from, p.Captured.Sub(epoch), p.capture.Sub(p.Captured))
					break
				}
			}
		}
	}
}
