package e2e

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
)

// hasAudio reports whether a segment of a synthetic room has anybody's audio.
func (c *cell) hasAudio(id room.ID, segment int) (has bool) {
	var reader synthetic.Reader
	for _, data := range synthetic.Split(download(c.t, c.file(id, fmt.Sprint(segment, ".m4s")))) {
		has = has || len(must(reader.Read(data)).Spans) > 0
	}
	return has
}

// The browser moves to the standby, which can neither ask it for a sender report nor complete a round trip.
//
//e2e:cores 3
func TestChromiumIsRecordedWhileItsDownlinkIsDead(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay).cell
	id := c.openRoomOfThree(room.Synthetic).ID
	var out atomic.Bool
	link := c.newNetwork(scenario.Link{Delay: 20 * time.Millisecond}, 1)
	link.downlink = func([]byte) func() bool { return func() bool { return !out.Load() } }
	b := c.joinWith(c.reroute(ann.open(t, c.API[0]+"/openapi.json"), link, false), must(c.operator.Invite(t.Context(), id)).Token)
	b.until("speaker.relay")
	time.Sleep(4 * time.Second) // for the standby's connection, and the primary's bounds

	cut := time.Now()
	out.Store(true)
	first := c.firstSegmentAfter(id, cut)
	eventually(t, "the feed", func() bool { n, _ := c.segments(id); return n >= first+3 })
	for n := first; n < first+3; n++ {
		if !c.hasAudio(id, n) {
			t.Errorf("second %d of the cut is silent in the feed, after %d moves", n-first, eval[int](b, "return speaker.moves"))
		}
	}
}

// The cell has one relay, so the browser stays on a connection on which the relay has been limiting its video.
//
//e2e:cores 2
func TestChromiumSendsItsVideoWhileItsDownlinkIsDead(t *testing.T) {
	camera := filepath.Join(t.TempDir(), "camera.y4m")
	ffmpegFrom(t, nil, "-f", "lavfi", "-i", "testsrc2=320x180:r=15,noise=alls=25:allf=t",
		"-t", "2", "-pix_fmt", "yuv420p", camera, "-t", "0", "-f", "null")
	c := startOpenManualCell(t).cell
	id := c.openRoomOfThree(room.Synthetic).ID
	var out atomic.Bool
	link := c.newNetwork(scenario.Link{Delay: 20 * time.Millisecond}, 1)
	link.downlink = func([]byte) func() bool { return func() bool { return !out.Load() } }
	b := openBrowser(t, c.API[0]+"/openapi.json", chromedp.Flag("use-file-for-fake-video-capture", camera))
	c.joinWith(c.reroute(b, link, false), must(c.operator.Invite(t.Context(), id)).Token).until("speaker.relay")
	time.Sleep(time.Second)

	const frames = `return (await speaker.stats()).reduce((sum, s) => sum + (s.type === "outbound-rtp" && s.framesSent || 0), 0)`
	count := func() int {
		before := eval[int](b, frames)
		time.Sleep(2 * time.Second)
		return eval[int](b, frames) - before
	}
	usual := count()
	out.Store(true)
	time.Sleep(1500 * time.Millisecond)
	sent := count()
	if t.Logf("it sent %d frames in 2 s of the cut, and %d before it", sent, usual); sent < 8 { // It sends about 15.
		t.Error("that is too few")
	}
}
