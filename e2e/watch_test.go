package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A viewing is what the watch page has shown, by the capture times that it displays.
type viewing struct {
	Back   []float64 // its jumps backward, in seconds
	Played float64
}

// noteViewing starts to record a viewing.
func (b *browser) noteViewing() {
	b.until(`behind.textContent.endsWith("s behind") && feed.getVideoPlaybackQuality().totalVideoFrames > 30`)
	eval[any](b, `
		const v = window.viewing = {Back: [], Played: 0};
		let last;
		feed.addEventListener("timeupdate", () => {
			const now = Date.now() / 1000, captured = now - parseFloat(behind.textContent);
			if (isNaN(captured) || feed.seeking || feed.paused || feed.readyState < 3) return;
			const step = last ? captured - last : 0;
			if (step < -0.5) v.Back.push(-step);
			else if (step <= 1) v.Played += step;
			last = captured;
		});`)
}

func startViewing(t *testing.T) (*manualCell, room.ID, *browser) {
	c := startManualCell(t)
	id := c.openShow(2)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s", c.Edges[0], id))
	b.noteViewing()
	b.until("viewing.Played > 4")
	return c, id, b
}

// viewThrough has a fault come while two stores are paused, so that the feed stands still.
func viewThrough(t *testing.T, fault func(*manualCell)) {
	c, _, b := startViewing(t)
	stores := c.ofRole(ledger.Store)[:2]
	signalNodes(syscall.SIGSTOP, stores...)
	time.Sleep(3 * time.Second)
	fault(c)
	time.Sleep(8 * time.Second)
	signalNodes(syscall.SIGCONT, stores...)
	b.until("viewing.Played > %f", eval[viewing](b, "return viewing").Played+6)
	if v := eval[viewing](b, "return viewing"); len(v.Back) > 0 {
		t.Errorf("the page went backward, by %.1f s", v.Back)
	}
}

//e2e:shared 3
func TestTheWatchPageDoesNotGoBackwardAfterAnOutageOfControl(t *testing.T) {
	viewThrough(t, func(c *manualCell) {
		signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Control)[:2]...)
		time.Sleep(4 * time.Second)
		signalNodes(syscall.SIGCONT, c.ofRole(ledger.Control)[:2]...)
	})
}

//e2e:shared 3
func TestTheWatchPageDoesNotGoBackwardWhenItsEdgeRestarts(t *testing.T) {
	viewThrough(t, func(c *manualCell) {
		killNodes(c.ofRole(ledger.Edge)...)
		startNodes(c.ofRole(ledger.Edge)...)
	})
}

//e2e:cores 3
func TestTheWatchPageDoesNotReplayAShowThatEndedWhileItsEdgeWasDown(t *testing.T) {
	c, id, b := startViewing(t)
	b.until("viewing.Played > 12")
	// From here on it counts the seconds that are played, of which at most 4 have been captured and not yet shown.
	eval[any](b, `
		window.since = 0;
		let last = feed.currentTime;
		feed.addEventListener("timeupdate", () => {
			const step = feed.currentTime - last;
			if (step > 0 && step < 1) since += step;
			last = feed.currentTime;
		});`)
	killNodes(c.ofRole(ledger.Edge)...)
	must(c.operator.EndRoom(t.Context(), id))
	time.Sleep(2 * time.Second)
	startNodes(c.ofRole(ledger.Edge)...)
	b.until(`badge.textContent === "ENDED" && feed.ended`)
	if played := eval[float64](b, "return since"); played > 6 {
		t.Errorf("the page played %.1f s more, though it was under 4 s from the show's end", played)
	}
}

//e2e:shared 3
func TestTheWatchPageOfAControlNodePlaysTheFeed(t *testing.T) {
	c := startManualCell(t)
	openBrowser(t, fmt.Sprintf("%s/watch/%s", c.API[0], c.openShow(1))).noteViewing()

	page := must(http.Get(c.API[0] + "/static/studio.html"))
	defer page.Body.Close()
	if !strings.Contains(page.Header.Get("Content-Security-Policy"), "frame-ancestors") {
		t.Error("the studio can be framed under its file's name")
	}
}

// openReplayInAnOutage opens a show's replay while no segment can be read, and wants it played from its start afterwards.
func openReplayInAnOutage(t *testing.T, ended bool) {
	c := startManualCell(t)
	id := c.openShow(1)
	c.letRun(id, 14)
	if ended {
		c.end(id)
	}
	killNodes(c.ofRole(ledger.Store)...)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s?replay", c.Edges[0], id))
	eval[any](b, `feed.addEventListener("playing", () => (window.began ??= feed.currentTime));`)
	b.until(`document.body.innerText.includes("cannot be reached")`)
	time.Sleep(4 * time.Second)
	startNodes(c.ofRole(ledger.Store)...)
	awaitReady(c.ofRole(ledger.Store)...)
	if !within(20*time.Second, func() bool { return eval[bool](b, "return window.began !== undefined") }) {
		t.Fatalf("the replay has not begun 20 s after the outage; the page says %q", eval[string](b, "return document.body.innerText"))
	}
	if began := eval[float64](b, "return began"); began > 1 {
		t.Errorf("the replay began at %.1f s", began)
	}
}

//e2e:shared 3
func TestALiveShowsReplayThatIsOpenedInAnOutageStarts(t *testing.T) { openReplayInAnOutage(t, false) }

//e2e:shared 3
func TestAnEndedShowsReplayThatIsOpenedInAnOutageStarts(t *testing.T) { openReplayInAnOutage(t, true) }

// The edge comes back with an empty cache while the stores are down, so it lists segments that it cannot read yet.
//
//e2e:shared 3
func TestAReplayLeavesNothingOutAfterItsSegmentsFailed(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	c.letRun(id, 3)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s?replay", c.Edges[0], id))
	b.until("feed.currentTime > 1")
	killNodes(c.ofRole(ledger.Edge)...)
	time.Sleep(10 * time.Second)
	killNodes(c.ofRole(ledger.Store)...)
	startNodes(c.ofRole(ledger.Edge)...)
	time.Sleep(8 * time.Second)
	startNodes(c.ofRole(ledger.Store)...)
	went := within(25*time.Second, func() bool { return eval[bool](b, "return feed.currentTime > 22") })
	held := eval[[][2]float64](b,
		"return Array.from({length: feed.buffered.length}, (_, i) => [feed.buffered.start(i), feed.buffered.end(i)])")
	if !went || len(held) > 1 {
		t.Errorf("the replay is at %.1f s, and has loaded %v", eval[float64](b, "return feed.currentTime"), held)
	}
}
