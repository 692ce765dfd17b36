package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A deafMove is a browser that loses its downlink, and moves to the standby because its primary seems silent.
type deafMove struct {
	// returns says that it has sent to the standby before. Its audio's timestamps there have since fallen 800 ms behind.
	returns bool
	// reportAfter is when it sends a sender report for its audio, which no request can now bring forward.
	reportAfter time.Duration
}

// run returns how much of its audio a mixer leaves out in the 5 s after the move, and how far from its capture it places any.
func (m deafMove) run(t *testing.T) (lost, off time.Duration) {
	c, g := withoutRTCP(t, false, clean)
	g.onReportRequest = func() {
		report := rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime()})
		g.active.send(g.active.cipher.SealRTCP(nil, report))
	}
	var estimator capture.Estimator
	moved := never
	mix := func(run trunk.Run) {
		for p := range run.Packets() {
			if run.Speaker != g.id || p.Video {
				continue
			}
			estimator.Observe(rtc.Audio, p.Bounds)
			placed, captured := estimator.Place(p.Bounds, p.Bounds, 280*ms), readFrameTag(p.Payload).Captured
			if captured > moved && placed.Unbounded {
				lost += 20 * ms
			} else if captured > moved {
				off = max(off, (placed.Capture - clock.Time(roomLead)).Sub(captured).Abs())
			}
		}
	}
	for _, r := range c.relays {
		r.testSubscriber(trunk.Local, c.now).deliver = mix
	}
	if c.run(3 * time.Second); m.returns {
		g.move(standby)
		c.run(3 * time.Second)
		g.move(primary)
		c.run(10 * time.Second)
	}
	g.down.loss = 1
	if c.run(400 * ms); m.returns {
		g.slept = 800 * ms
	}
	g.move(standby)
	moved = c.now
	c.after(m.reportAfter, g.onReportRequest)
	c.run(5 * time.Second)
	return lost, off
}

// Chromium makes up for a pause at the rate of its microphone, so at 44.1 kHz its timestamps lose 8% of the pause.
func TestABrowserThatReturnsWithNoDownlinkIsNotMisplaced(t *testing.T) {
	lost, off := deafMove{returns: true, reportAfter: time.Second}.run(t)
	if lost > 1100*ms || off > 40*ms {
		t.Errorf("%v of audio is left out, and the rest is mixed up to %v from its place", lost, off)
	}
}
