package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A player is hls.js with its default settings, and a record of what it showed.
type player struct {
	*browser
	began time.Time
}

// A showing is what a player has done since its first picture.
type showing struct {
	Played       float64 // seconds of the feed
	MostBehindMS float64
	LongestHold  float64 // in ms, without a new frame on screen
	HoldEnded    int64   // when that one did, in ms since 1970
	Frames       int
	Height       int
	Seeks        int
	Backward     int
	Errors       []string
}

// load runs a stock player's script in the page.
func (b *browser) load(script string) {
	b.t.Helper()
	source, err := os.ReadFile("../web/node_modules/" + script)
	if err != nil {
		b.t.Fatalf("`npm ci` in web/ installs the stock players: %v", err)
	}
	eval[any](b, `await new Promise((onload, onerror) => document.head.append(Object.assign(document.createElement("script"),
		{src: URL.createObjectURL(new Blob([%s], {type: "text/javascript;charset=utf-8"})), onload, onerror})));`,
		must(json.Marshal(string(source))))
}

func play(t *testing.T, playlist, page string) player {
	t.Helper()
	p := player{openBrowser(t, page), time.Now()}
	p.load("hls.js/dist/hls.min.js")
	eval[any](p.browser, `
		const video = Object.assign(document.createElement("video"), {autoplay: true});
		document.body.replaceChildren(video);
		const hls = new Hls();
		const s = window.showing = {Played: 0, MostBehindMS: 0, LongestHold: 0, Frames: 0, Seeks: 0, Backward: 0, Errors: []};
		hls.on(Hls.Events.ERROR, (_, e) => e.fatal && s.Errors.push(e.details));
		hls.loadSource(%q);
		hls.attachMedia(video);

		await new Promise((resolve) => video.onplaying = resolve);
		video.onseeking = () => s.Seeks++;
		let first, last;
		video.requestVideoFrameCallback(function shown(now, {mediaTime}) {
			first ??= mediaTime;
			if (last && now - last.now > s.LongestHold) Object.assign(s, {LongestHold: now - last.now, HoldEnded: Date.now()});
			if (last && mediaTime < last.mediaTime) s.Backward++;
			last = {now, mediaTime};
			s.Frames++;
			s.Played = mediaTime - first;
			s.MostBehindMS = Math.max(s.MostBehindMS, Date.now() - hls.playingDate);
			video.requestVideoFrameCallback(shown);
		});`, playlist)
	return p
}

// watch plays a room from one edge, on a page of the other, as another site would.
func (c *cell) watch(id room.ID) player {
	return play(c.t, c.file(id, "index.m3u8"), c.Edges[1]+"/static/cell.json")
}

// watchFor lets the player show more of the feed, and fails if it has ever
// sought, gone backward or given up.
func (p player) watchFor(d time.Duration) showing {
	p.t.Helper()
	until := eval[showing](p.browser, "return showing").Played + d.Seconds()
	p.until("showing.Played > %f || showing.Errors.length", until)
	s := eval[showing](p.browser, "return showing")
	p.t.Logf("%+v", s)
	if s.Seeks > 0 || s.Backward > 0 || len(s.Errors) > 0 {
		p.t.Fatalf("the player did not play straight through: %+v", s)
	}
	return s
}

// expectUnderFourSecondsBehind fails if the player has ever been further behind.
func (p player) expectUnderFourSecondsBehind(s showing) {
	p.t.Helper()
	if !inTime(p.t, p.began, time.Now(), millis(s.MostBehindMS), 4*time.Second-time.Nanosecond) {
		p.t.Errorf("it was %.0f ms behind", s.MostBehindMS)
	}
}

// heldTooLong reports whether a picture has held for over 3 s.
func (s showing) heldTooLong(t *testing.T) bool {
	t.Helper()
	hold, ended := millis(s.LongestHold), time.UnixMilli(s.HoldEnded)
	return !inTime(t, ended.Add(-hold), ended, hold, 3*time.Second)
}

func millis(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

//e2e:quick
//e2e:cores 6
func TestAStockPlayerIsUnderFourSecondsBehind(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	p := c.watch(c.demo)
	p.expectUnderFourSecondsBehind(p.watchFor(10 * time.Second))
}

//e2e:cores 6
func TestAStockPlayerPlaysThroughTheDeathOfAMixerAndOfARelay(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	p := c.watch(c.demo)
	p.watchFor(2 * time.Second)

	c.kill(must(c.operator.Room(t.Context(), c.demo)).Mixer)
	p.watchFor(8 * time.Second)
	c.kill(must(c.operator.Room(t.Context(), c.demo)).Relay)
	if s := p.watchFor(8 * time.Second); s.heldTooLong(t) {
		t.Errorf("it held still for %.0f ms", s.LongestHold)
	}
}

//e2e:shared 8
func TestTheWatchPage(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s", c.Edges[0], c.demo))
	b.until(`badge.textContent === "LIVE" && behind.textContent.endsWith("s behind") && feed.getVideoPlaybackQuality().totalVideoFrames > 30`)
	b.screenshot("watch")

	must(c.operator.EndRoom(t.Context(), c.demo))
	b.until(`badge.textContent === "ENDED" && feed.ended`)

	b = openBrowser(t, c.Edges[0]+"/watch/nosuchroom")
	b.until(`document.body.innerText.includes("no such show")`)
}

//e2e:shared 8
func TestTheWatchPageOutlivesItsEdgesOnAMachineWithNoNetwork(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	c.add(ledger.Edge)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	page := fmt.Sprintf("%s/watch/%s", c.Edges[0], c.openShow(2))
	live, replay := openBrowser(t, page), openBrowser(t, page+"?replay")
	for _, b := range []*browser{live, replay} {
		// This is what Chromium reports when loopback is the only interface.
		eval[any](b, `Object.defineProperty(Navigator.prototype, "onLine", {get: () => false})`)
		b.until(`feed.played.length && feed.currentTime > 1`)
	}

	edges := c.ofRole(ledger.Edge)
	killNodes(edges[0])
	live.until("feed.currentTime > %f", eval[float64](live, "return feed.currentTime")+4)

	reached := eval[float64](replay, "return feed.currentTime")
	killNodes(edges[1])
	replay.until(`document.body.innerText.includes("cannot be reached")`)
	buffered := eval[float64](replay, `
		window.earliest = feed.currentTime;
		for (const event of ["timeupdate", "playing"]) feed.addEventListener(event, () => (earliest = Math.min(earliest, feed.currentTime)));
		return feed.buffered.length ? feed.buffered.end(feed.buffered.length - 1) : feed.currentTime;`)
	startNodes(edges[0])
	replay.until("feed.currentTime > %f", max(reached, buffered)+1)
	if resumed := eval[float64](replay, "return earliest"); resumed < reached {
		t.Errorf("the replay had reached %.1f s, and resumed at %.1f s", reached, resumed)
	}
	live.until(`!feed.paused && feed.readyState > 2 && feed.currentTime > %f && parseFloat(behind.textContent) < 4`, reached)
}
