package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// What an RTMP encoder's edge sends just after an unmute was said before it.
func TestMuxedAudioGoesOnAirAnEncodingTimeAfterAnUnmute(t *testing.T) {
	c, talker := withoutRTCP(t, true, wire{delay: 10 * ms})
	conn := c.relays[primary].core.byAddr[talker.ends[primary].addr]
	conn.encoding, conn.muxed = 2*time.Second, true
	mixer := c.relays[primary].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	muted := c.now
	c.run(3 * time.Second)
	c.change(room.Unmute, talker.id)
	due := c.now.Add(conn.encoding)
	c.run(6 * time.Second)
	leaked, _ := mixer.share(talker, false, muted, due)
	heard, _ := mixer.share(talker, false, due.Add(200*ms), c.now.Add(-time.Second))
	if leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the audio that may be muted, and %.2f of the rest", leaked, heard)
	}
}
