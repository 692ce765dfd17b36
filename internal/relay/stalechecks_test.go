package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// salvageAfter stops a relay's loop for a time, and then has it salvage what has waited in its socket.
func (r *testRelay) salvageAfter(pause time.Duration) {
	c := r.cell
	var socket []func()
	r.dead, r.spy = true, func(e *end, b []byte) {
		arrived, d := c.now, rtc.Datagram{Addr: e.addr, Data: slices.Clone(b)}
		socket = append(socket, func() { r.core.salvage(arrived, d) })
	}
	c.run(pause)
	for _, salvage := range socket {
		salvage()
	}
	r.dead, r.spy = false, nil
}

func TestASpeakerWhoChangesAddressWhileTheirRelayStandsStillLosesNoSpeech(t *testing.T) {
	t.Parallel()
	for name, encoder := range map[string]bool{"an encoder": true, "a client": false} {
		t.Run(name, func(t *testing.T) {
			c, g := withoutRTCP(t, encoder, clean)
			g.resend = func(*end, rtc.Header) bool { return true } // No sender keeps its packets for seconds.
			c.run(3 * time.Second)
			mixer, since := c.bothSources(), c.now
			c.run(100 * ms)
			c.after(time.Second, func() { // The check is the first datagram to arrive from the new port.
				g.active.rebind()
				g.active.relay.spy(g.active, g.active.check())
			})
			c.relays[primary].salvageAfter(3 * time.Second)
			mixer.expectSaved(g, false, since, c.now)
		})
	}
}

// A loop that can only just read its socket salvages all that comes, and takes no step.
func TestALoopThatOnlySalvagesKeepsAnEncodersConsentFresh(t *testing.T) {
	t.Parallel()
	for _, encoder := range []bool{false, true} {
		c, g := withoutRTCP(t, encoder, clean)
		c.run(3 * time.Second)
		r := c.relays[primary]
		before := r.trips
		r.core.salvage(c.now, rtc.Datagram{Addr: g.active.addr, Data: g.active.check()})
		if answered := r.trips > before; answered != encoder {
			t.Errorf("the check is an encoder's: %v; it is answered: %v", encoder, answered)
		}
	}
}
