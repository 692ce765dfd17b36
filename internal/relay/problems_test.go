package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

func TestWhatARelayDropsIsReportedUntilItEnds(t *testing.T) {
	send := func(g *guest, ssrc uint32, payloadType uint8) {
		h := rtc.Header{SSRC: ssrc, Seq: rtc.Seq(g.cell.now.Sub(epoch) / ms), Type: payloadType}
		g.active.send(g.active.cipher.SealRTP(nil, h, []byte{nalDelta, 0}, 0))
	}
	for want, trouble := range map[string]func(*guest){
		"2 video policed":     func(g *guest) { g.sendFrame(rtc.Video, nalDelta, 10_000) },
		"2  unsupported":      func(g *guest) { send(g, 77, 55) },
		"2 video unsupported": func(g *guest) { send(g, 77, rtc.SpeakerFormats.Media[rtc.Video]) },
		"0 video shed":        func(g *guest) { g.cell.relays[primary].punctual = 0 },
		"0 audio shed":        func(g *guest) { g.cell.relays[primary].core.shedder.overflows++ },
	} {
		c, guests := start(t, clean, clean)
		expect := func(want string) {
			t.Helper()
			got := ""
			for _, p := range c.relays[primary].core.reportPresence().Problems {
				got += fmt.Sprintf("%d %s %s", p.Speaker, p.Media, p.Reason)
			}
			if got != want {
				t.Errorf("the relay reports %q, want %q", got, want)
			}
		}
		expect("")
		for range 100 {
			trouble(guests[1])
			c.run(20 * ms)
		}
		expect(want)
		c.relays[primary].punctual = -1
		c.run(4 * time.Second)
		expect("")
	}
}
