package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/problem"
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

func TestVideoThatCannotBeCarriedIsReportedWithItsCause(t *testing.T) {
	for want, wrap := range map[string]func(*end, rtc.Header, []byte) (rtc.Header, []byte){
		"marker bit": func(_ *end, h rtc.Header, payload []byte) (rtc.Header, []byte) {
			h.Marker = false
			return h, payload
		},
		"1,500 bytes": func(_ *end, h rtc.Header, payload []byte) (rtc.Header, []byte) {
			if h.SSRC == rtc.VideoSSRC {
				payload = append(payload, make([]byte, rtc.MaxDatagram)...)
			}
			return h, payload
		},
	} {
		c, guests := start(t, clean, clean)
		guests[1].wrap = wrap
		c.run(3 * time.Second)
		got := c.relays[primary].core.reportPresence().Problems
		if len(got) != 1 || got[0].Speaker != guests[1].id || got[0].Media != problem.Video || !strings.Contains(fmt.Sprint(got), want) {
			t.Errorf("the relay reports %v, and nothing of the %s", got, want)
		}
	}
}
