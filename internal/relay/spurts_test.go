package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// The spurt is the first sound on its connection, and too short to show its pace. It is captured under the mute, and sent after the unmute.
func TestVideoDatesNoShortSpurtFromUnderAMuteAsOnAir(t *testing.T) {
	t.Parallel()
	for _, held := range []time.Duration{400 * ms, 1500 * ms, 4 * time.Second} {
		for _, videoToo := range []bool{false, true} {
			t.Run(fmt.Sprint(held, videoToo), func(t *testing.T) {
				c, g := senders["a client"](t)
				mixer := c.bothSources()
				for i := range time.Duration(60) {
					c.after(i*500*ms+100*ms, func() {
						g.reportAudio(g.audioTime())
						reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: uint32(rtc.H264.Ticks(c.now))}
						g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.VideoSSRC, reading)))
					})
				}
				c.run(4 * time.Second)
				c.change(room.Mute, g.id)
				muted := c.now
				c.run(3 * time.Second)
				g.silent = true
				g.move(standby)
				e := g.ends[standby]
				e.withheld = func(key rtc.Header) bool {
					waits := videoToo || key.SSRC == rtc.AudioSSRC
					if waits {
						c.after(held, func() { e.send(e.sent[key]) })
					}
					return waits
				}
				c.run(6 * time.Second)
				g.silent = false
				c.run(180 * ms)
				g.silent = true
				c.run(20 * ms)
				unmuted := c.now
				c.change(room.Unmute, g.id)
				c.run(10 * time.Second)
				mixer.expectNoneOnAir(g, muted.Add(ms), unmuted)
			})
		}
	}
}
