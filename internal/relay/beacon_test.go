package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// This speaker talks only now and then, and sends nothing but beacons in between.
func TestASpeakerWhoSendsOnlyBeaconsHearsAtEitherRelay(t *testing.T) {
	c := newCell(t)
	talker, g := c.join(clean), c.join(clean)
	c.run(time.Second)
	for _, relay := range []int{standby, primary} {
		e := g.ends[relay]
		g.active = nil
		c.run(3 * time.Second)
		heard := len(e.got[0])
		for range 10 {
			e.fecSeq++
			e.send(e.cipher.SealRTP(nil, rtc.Header{Type: rtc.SpeakerFormats.FEC, Seq: e.fecSeq, SSRC: rtc.FECSSRC, CSRC: rtc.VideoSSRC}, nil, 0))
			c.run(100 * ms)
		}
		if heard = len(e.got[0]) - heard; heard < 40 {
			t.Errorf("at relay %d it gets %d of speaker %d's 50 packets of audio", relay, heard, talker.id)
		}
		g.move(relay)
		c.run(time.Second)
	}
}
