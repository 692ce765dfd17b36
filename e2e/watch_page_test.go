package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// holdEnter presses Enter, and has it repeat a few times before it is let go.
func (b *browser) holdEnter() {
	for i := range 4 {
		must(chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{
			Type: "keyDown", Key: "Enter", Code: "Enter", Text: "\r", WindowsVirtualKeyCode: 13, AutoRepeat: new(i > 0),
		}))
	}
	must(chromedp.Call(b.ctx, input.DispatchKeyEvent, input.DispatchKeyEventParams{Type: "keyUp", Key: "Enter", Code: "Enter"}))
}

//e2e:shared 2
func TestTheWatchPageTellsTheTruthAndWorksByKeyboard(t *testing.T) {
	c := startOpenManualCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true})
	linkFor := func(user string) string {
		return must(c.operator.AdmitViewer(t.Context(), r.ID, api.ViewerRequest{User: room.User{ID: user}})).Watch
	}
	banned := linkFor("troll")
	must(c.operator.ChangeUser(t.Context(), r.ID, room.BanUser, "troll"))

	b := openPrepared(t, wrongClock+directoryFailsOnce)
	b.visit(linkFor("fan") + "&token=" + r.AudienceToken)
	b.until(`badge.innerText === "LIVE" && parseFloat(behind.innerText) > 0 && parseFloat(behind.innerText) < 10`)
	b.until(`!document.querySelector("#status").innerText && unmute.checkVisibility()`)

	check(chromedp.Do(b.ctx, chromedp.KeyEvent(kb.Tab)))
	b.until("document.activeElement === unmute")
	check(chromedp.Do(b.ctx, chromedp.KeyEvent(kb.Tab)))
	b.until(`feed.matches(":focus-visible") && ((ring) => parseFloat(ring.outlineOffset) + parseFloat(ring.outlineWidth) <= 0)(
		getComputedStyle(feed))`)
	b.screenshot("watch-focus")

	b.until(`ask.checkVisibility() && (asker.value = "Cyd")`)
	b.press("", "Ask for a seat")
	b.says("The host has been asked")
	b.until("feed.currentTime > 6")
	b.saves("*.mp4", func() { eval[any](b, "recording.click()") })
	b.says("The host has been asked")

	pauseAtStart := func() {
		eval[any](b, "feed.pause(); feed.currentTime = 0")
		b.until("toLive.checkVisibility() && (toLive.focus(), document.activeElement === toLive)")
	}
	pauseAtStart()
	eval[any](b, `rewind.addEventListener("click", () => (window.rewound = true))`)
	b.holdEnter()
	if eval[bool](b, "return Boolean(window.rewound)") {
		t.Error(`holding Enter on "Back to live" rewinds`)
	}
	b.until(`badge.innerText === "LIVE" && toLive.hidden`)

	pauseAtStart()
	must(c.operator.EndRoom(t.Context(), r.ID))
	b.says("The show has ended. This is its recording.")
	b.until("document.activeElement === feed")
	check(chromedp.Do(b.ctx, chromedp.EmulateViewport(320, 640)))
	b.until("innerWidth === 320")
	b.fitsTheScreen("From the start")
	b.screenshot("watch-ended")

	eventually(t, "the edge to hear of the ban", func() bool {
		_, token, _ := strings.Cut(banned, "#viewer=")
		_, served := tryDownload(api.FeedURL(c.Edges[0], token, r.ID) + "main.m3u8")
		return !served
	})
	b.visit(banned)
	b.until(`curtain.innerText === "You have been banned from this show."`)
}

//e2e:shared 2
func TestADownloadFindsAnEdgeOrSaysWhyNotAndThePageStays(t *testing.T) {
	c := startOpenManualCell(t, ledger.Edge)
	id, _ := c.recordShow(2)
	want := download(t, c.file(id, "recording.mp4"))
	link := fmt.Sprintf("%s/watch/%s", c.API[0], id) // The feed is on another origin than this page.
	b := openBrowser(t, link)
	b.until("feed.ended")

	inUse, other := c.node("edge-0"), c.node("edge-1")
	if strings.HasPrefix(eval[string](b, "return recording.href"), other.url()) {
		inUse, other = other, inUse
	}
	killNodes(inUse)
	if got := b.saves("*.mp4", func() { eval[any](b, "recording.click()") }); !bytes.Equal(got, want) {
		t.Errorf("the page downloads %d bytes, and the recording has %d", len(got), len(want))
	}

	// The other edge has the file's index by now, so only a read of its media shows that the stores are gone.
	killNodes(c.ofRole(ledger.Store)...)
	eval[any](b, "recording.click()")
	b.until(`location.href === %q && document.body.innerText.includes("The recording cannot be reached just now")`, link)
}
