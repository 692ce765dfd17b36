package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// lastMoves waits for a room's feed to end, and reads all of its recording. It returns the capture
// time of each seat's last new picture, and fails if the recording skips time or a seat stands still.
func (c *cell) lastMoves(id room.ID) map[int]time.Time {
	c.t.Helper()
	return c.lastMovesSince(id, map[int]time.Time{})
}

// lastMovesSince is lastMoves for a room in which some seats were rightly still until the times in moved.
func (c *cell) lastMovesSince(id room.ID, moved map[int]time.Time) map[int]time.Time {
	c.t.Helper()
	var playlist string
	eventually(c.t, "the feed's end", func() bool {
		body, _ := tryDownload(c.file(id, "replay.m3u8"))
		playlist = string(body)
		return strings.Contains(playlist, "#EXT-X-ENDLIST")
	})
	if dates := strings.Count(playlist, "#EXT-X-PROGRAM-DATE-TIME"); dates != 1 {
		c.t.Errorf("the recording skips time %d times", dates-1)
	}
	c.eachFrame(id, playlist, func(at clock.Time, inputs []synthetic.Input) { c.noteMoves(moved, at, inputs) })
	return moved
}

// eachFrame visits the frames of a synthetic feed, given its replay's playlist.
func (c *cell) eachFrame(id room.ID, playlist string, visit func(at clock.Time, inputs []synthetic.Input)) {
	var reader synthetic.Reader
	for n := range strings.Count(playlist, "#EXTINF") {
		for _, data := range synthetic.Split(download(c.t, c.file(id, fmt.Sprint(n, ".m4s")))) {
			for _, frame := range must(reader.Read(data)).Frames {
				visit(frame.At, frame.Inputs)
			}
		}
	}
}

func (c *cell) noteMoves(moved map[int]time.Time, at clock.Time, inputs []synthetic.Input) {
	for _, input := range inputs {
		if input.Held || at.UTC().Before(moved[input.Seat]) {
			continue
		}
		if last, seen := moved[input.Seat]; seen && at.UTC().Sub(last) > 3*time.Second {
			c.t.Errorf("seat %d is missing from the recording for %v", input.Seat, at.UTC().Sub(last))
		}
		moved[input.Seat] = at.UTC()
	}
}

// The lab excuses what a speaker said in an outage before their kick or the room's end. We keep it all the same.
//
//e2e:shared 8
func TestAnOutageLosesNothingFromBeforeAKickOrAnEnding(t *testing.T) {
	t.Parallel()
	c := startManualCell(t)
	const slack = 3 * time.Second // for the last parts, which a seat check had not reached
	expectUntil := func(what string, last, changed time.Time) {
		t.Helper()
		if missing := changed.Sub(last); missing > slack || missing < -time.Second {
			t.Errorf("%s ends %v before the change", what, missing)
		}
	}
	first, second := c.openShow(2), c.openShow(2)
	c.expectSpeakers(first, 2)
	c.expectSpeakers(second, 2)

	stores := c.ofRole(ledger.Store)[:2]
	killNodes(stores...)
	time.Sleep(6 * time.Second)
	kicked := time.Now()
	repeatKick := c.kickUnconfirmed(first, room.Host+1)
	time.Sleep(time.Until(kicked.Add(4 * time.Second)))
	ended := time.Now()
	repeatEnd := c.wantUnconfirmed(first, http.MethodDelete, "", "", func() bool {
		_, err := c.operator.Room(t.Context(), first)
		return api.CodeOf(err) == api.Ended
	})
	startNodes(stores...)
	repeatKick()
	repeatEnd()
	moved := c.lastMoves(first)
	expectUntil("the kicked guest's picture", moved[1], kicked)
	expectUntil("the host's picture", moved[0], ended)

	// This ending is asked for while control is down, and so races with the mixer when it is back.
	control := c.ofRole(ledger.Control)[:2]
	killNodes(control...)
	time.AfterFunc(8*time.Second, func() { startNodes(control...) })
	// A try that is answered `unavailable` may end the room, seconds before the client's next. So the first news of the end counts.
	news := make(chan time.Time, 2)
	go func() {
		show := singleTry{method: http.MethodGet, url: c.API[2] + "/v1/rooms/" + string(second), token: c.AdminToken}
		within(time.Minute, func() bool { return show.send().Code == api.Ended })
		news <- time.Now()
	}()
	eventually(t, "the second room's end", func() bool {
		_, err := c.operator.EndRoom(t.Context(), second)
		return succeeded(err)
	})
	news <- time.Now()
	expectUntil("the second room", c.lastMoves(second)[0], <-news)
}

//e2e:cores 4
func TestTheWatchPageJumpsToLiveAfterAnOutage(t *testing.T) {
	t.Parallel()
	c := startManualCell(t)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s", c.Edges[0], c.openShow(2)))
	b.until(`behind.textContent.endsWith("s behind") && feed.getVideoPlaybackQuality().totalVideoFrames > 30`)

	// A player that never jumps stays 8 s behind for good after an outage of this length.
	stores := c.ofRole(ledger.Store)[:2]
	killNodes(stores...)
	time.Sleep(7 * time.Second)
	eval[any](b, `
		window.jumps = 0;
		feed.addEventListener("seeking", () => jumps++);
		window.heldAt = feed.currentTime;`)
	startNodes(stores...)
	b.until(`feed.currentTime > heldAt + 7 && parseFloat(behind.textContent) < 4`)
	if played := eval[float64](b, `return [...Array(feed.played.length).keys()].reduce(
		(sum, i) => sum + Math.max(0, feed.played.end(i) - Math.max(heldAt, feed.played.start(i))), 0)`); played > 12 {
		t.Errorf("the page played %.1f s before it was live again", played)
	}
	if eval[int](b, "return jumps") == 0 {
		t.Error("the page never jumped")
	}
}
