package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

func TestTrialsOfVideoCostAListenerWithoutTransportCCNoAudio(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A listener without transport-cc loses speech on a narrow link")
	for kbps, least := range map[int]float64{130: 0.7, 150: 0.6, 200: 0.92, 300: 0.98} {
		c, guests := start(t, clean, clean)
		listener, talker := guests[0], guests[1]
		listener.down.kbps = kbps
		c.run(5 * time.Second)
		since := c.now
		c.run(91 * time.Second)
		switch got := listener.share(talker, false, since, c.now.Add(-time.Second), 400*ms); {
		case got < least:
			t.Errorf("at %d kbit/s, only %.1f%% of the audio came within 400 ms", kbps, 100*got)
		case got < 1:
			bug.Errorf("at %d kbit/s, %.1f%% of the audio came within 400 ms", kbps, 100*got)
		}
	}
}

func TestVideoReturnsToALossyListenerWhoseLinkWidens(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 0.15} {
		c, guests := start(t, wire{delay: 40 * ms, jitter: 60 * ms, loss: loss}, clean)
		listener, talker := guests[0], guests[1]
		listener.down.kbps = 200
		c.run(20 * time.Second)
		listener.down.kbps = 0
		c.run(40 * time.Second)
		since := c.now
		c.run(21 * time.Second)
		if got := listener.share(talker, true, since, c.now.Add(-time.Second), time.Second); got < 0.9 {
			t.Errorf("at a loss of %v, %.1f%% of the video came", loss, 100*got)
		}
	}
}
