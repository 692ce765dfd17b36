package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// fitsTheScreen waits until the page needs no scrolling, and each of some buttons is on the screen and covered by nothing.
func (b *browser) fitsTheScreen(buttons ...string) {
	b.t.Helper()
	b.until(`document.documentElement.scrollWidth <= innerWidth && document.documentElement.scrollHeight <= innerHeight`)
	for _, words := range buttons {
		b.until(`[...document.querySelectorAll("button")].some((button) => {
			const {x, y, width, height} = button.getBoundingClientRect();
			return button.innerText === %q && document.elementFromPoint(x + width / 2, y + height / 2) === button;
		})`, words)
	}
}

// saves does something in a Chromium, and returns the file that the browser then downloads.
func (b *browser) saves(pattern string, act func()) []byte {
	b.t.Helper()
	dir := b.t.TempDir()
	must(chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir}))
	act()
	var files []string
	eventually(b.t, "the download of "+pattern, func() bool { files = must(filepath.Glob(dir + "/" + pattern)); return len(files) > 0 })
	return must(os.ReadFile(files[0]))
}

//e2e:shared 2
func TestAHostRunsAFullRoomFromAPhoneAndEndsItAfterLeaving(t *testing.T) {
	c := planCell(t)
	c.flagControl("--admission=off", "--seat-timeout=0") // The guests never connect.
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, WholeTracks: true})
	host, longName := c.operator.As(r.HostToken), "<img src=x>"+strings.Repeat("W", 28)
	for i := range room.Slots {
		must(c.operator.As(must(host.Invite(t.Context(), r.ID)).Token).JoinAs(t.Context(), r.ID, fmt.Sprint(longName, i)))
	}
	for i := range 3 {
		must(host.Ask(t.Context(), r.ID, fmt.Sprint(i, longName)))
	}

	phone := c.openStudio(r.HostToken)
	check(chromedp.Do(phone.ctx, chromedp.EmulateViewport(360, 720)))
	phone.until(`preview.videoWidth > 0 && (document.querySelector("#name").value = "  ")`)
	phone.press("", "Take a seat")
	phone.says("A name needs more than spaces")
	eval[any](phone, `const name = document.querySelector("#name"); name.value = ""; name.focus()`)
	phone.enter("Ann")
	phone.until(`tiles.children.length === 9 && tiles.innerText.includes(%q) && !document.querySelector("img")`, longName)
	phone.says("All eight guest seats are taken")
	for _, size := range [][2]int64{{720, 360}, {360, 720}} {
		check(chromedp.Do(phone.ctx, chromedp.EmulateViewport(size[0], size[1])))
		phone.until("innerWidth === %d", size[0])
		phone.fitsTheScreen("Accept", "Invite", "End the show", "Turn microphone off", "Leave")
		phone.screenshot(fmt.Sprint("full-room-", size[0]))
	}

	phone.press("", "Settings")
	eval[any](phone, "look.open = true")
	phone.press("", "Side by side")
	eventually(t, "the layout", func() bool { return c.seatsOf(r.ID).Layout.Kind == "side_by_side" })
	eventually(t, "the host's track", func() bool { tracks, _ := host.Tracks(t.Context(), r.ID); return len(tracks) > 0 })

	phone.press("", "Leave")
	phone.says("The show goes on without you")
	phone.press("", "End the show")
	phone.says("The show has ended")
	phone.reload()
	phone.says("The show has ended")
	phone.until(`aboutTracks.innerText.startsWith("Each speaker's own media")`)
	if track := phone.saves("*.mkv", func() { phone.press("", "Download") }); !bytes.Contains(track, []byte("matroska")) {
		t.Errorf("the track's %d bytes are not Matroska", len(track))
	}
	phone.until(`recording.checkVisibility() && (await fetch(recording.href)).ok`)
}

//e2e:shared 2
func TestAViewerRewindsReturnsToLiveAndDownloads(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s", c.Edges[0], id))
	b.until(`badge.innerText === "LIVE" && feed.currentTime > 11`)
	b.press("", "Back 10 seconds")
	b.until(`badge.innerText === "REPLAY" && !feed.seeking`)
	from := eval[float64](b, `feed.onseeking = () => (window.jumped = true); return feed.currentTime`)
	b.until("feed.currentTime > %f", from+2)
	if eval[bool](b, `return Boolean(window.jumped) || feed.playbackRate !== 1`) {
		t.Error("after a rewind the player makes for the live end by itself")
	}
	for _, size := range [][2]int64{{844, 390}, {667, 375}, {320, 568}} {
		check(chromedp.Do(b.ctx, chromedp.EmulateViewport(size[0], size[1])))
		if !eval[bool](b, `
			const place = (hidden) => ((toLive.hidden = hidden), JSON.stringify(rewind.getBoundingClientRect()));
			return place(true) === place(false)`) {
			t.Errorf(`at %v, "Back 10 seconds" moves away from under a second tap`, size)
		}
	}
	check(chromedp.Do(b.ctx, chromedp.EmulateReset()))
	b.press("", "Back to live")
	if eval[bool](b, `return document.activeElement.matches("button")`) {
		t.Error(`a second Enter on "Back to live" would press another button`)
	}
	b.until(`badge.innerText === "LIVE" && parseFloat(behind.innerText) < 4`)

	// Without MediaSource the browser plays the feed by itself, and cannot seek in it while it is live.
	native := openBrowser(t, c.Edges[0]+"/healthz")
	must(chromedp.Call(native.ctx, page.AddScriptToEvaluateOnNewDocument,
		page.AddScriptToEvaluateOnNewDocumentParams{Source: "delete window.MediaSource"}))
	check(chromedp.Do(native.ctx, chromedp.Navigate(fmt.Sprintf("%s/watch/%s", c.Edges[0], id))))
	native.until(`badge.innerText === "LIVE" && feed.src.endsWith("main.m3u8") && toStart.checkVisibility() && !rewind.checkVisibility()`)
	eval[any](native, `feed.onloadstart = () => ((window.restarted = true), (feed.playbackRate = 1)); feed.playbackRate = 0`)
	native.until(`window.restarted && badge.innerText === "LIVE"`)

	c.end(id)
	b.until("feed.ended")
	eval[any](b, "feed.play()")
	b.until("feed.currentTime > 0.5 && feed.currentTime < 10 && !feed.paused")
	if eval[bool](b, `recording.dispatchEvent(new MouseEvent("click", {detail: 2, cancelable: true}));
		return Boolean(document.querySelector("#status").textContent)`) {
		t.Error("the second click of a double click downloads again")
	}
	got := b.saves("*.mp4", func() {
		if !eval[bool](b, `recording.click(); return document.querySelector("#status").textContent.startsWith("Looking")`) {
			t.Error("the page does not say that it is looking for the recording")
		}
	})
	if want := download(t, c.file(id, "recording.mp4")); !bytes.Equal(got, want) {
		t.Errorf("the page downloads %d bytes, and the recording has %d", len(got), len(want))
	}

	native.reload()
	native.until(`feed.src.endsWith("main-replay.m3u8") && rewind.checkVisibility()`)
	eval[any](native, `feed.pause(); feed.currentTime = 11; feed.onseeking = () => (window.soughtTo = feed.currentTime)`)
	native.until("!feed.seeking && feed.currentTime > 10")
	native.press("", "Back 10 seconds")
	native.until("window.soughtTo < 2")
}

//e2e:shared 2
func TestTheStatusPageGivesAVerdictAndKeepsTheFocus(t *testing.T) {
	c := startOpenManualCell(t)
	c.openShow(1)
	status := openBrowser(t, c.API[0]+"/status#token="+c.AdminToken)
	status.until(`rooms.querySelector("a") && /All is well|needs attention/.test(verdict.innerText)`) // The machine may be short of disk.
	eval[any](status, `(window.focused = rooms.querySelector("a")).focus()`)
	killNodes(c.ofRole(ledger.Mixer)...)
	status.until(`verdict.innerText === "In trouble" && /Every mixer.*Down: mixer-0.*1 feed of the 1 listed/s.test(findings.innerText)`)
	if !eval[bool](status, "return document.activeElement === focused") {
		t.Error("a room's link has lost the focus, as its row was redrawn")
	}
}
