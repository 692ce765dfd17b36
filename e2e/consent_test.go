package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// openStudio opens the lobby with a camera that costs little to encode.
func (c *cell) openStudio(token string) *browser {
	return openBrowser(c.t, c.Edges[0]+"/studio#token="+token, chromedp.Flag("use-fake-device-for-media-stream", "fps=3"))
}

func (c *cell) emptyRoom() (api.CreatedRoom, *api.Client) {
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
	return r, c.operator.As(r.HostToken)
}

func (c *cell) seatsOf(id room.ID) room.Seats { return must(c.operator.Room(c.t.Context(), id)).State }

func (b *browser) reload() { check(chromedp.Do(b.ctx, chromedp.Reload())) }

// spyOnSenders gives the page `sending()`, the kinds of the enabled tracks that its connections send.
func (b *browser) spyOnSenders() {
	eval[any](b, `
		const senders = new Set(), replace = RTCRtpSender.prototype.replaceTrack;
		RTCRtpSender.prototype.replaceTrack = function (track) { senders.add(this); return replace.call(this, track) };
		window.sending = () => [...senders].filter(({track}) => track?.enabled).map(({track}) => track.kind).sort().join();`)
}

// clickTwice clicks twice where an element is now, and in between waits for the page to have changed.
// The second click has the given count: 2 in a double click, and 1 if the browser takes it for a click of its own.
func (b *browser) clickTwice(selector, changed string, count int) {
	b.until(`document.querySelector(%q)`, selector)
	time.Sleep(time.Second) // The page ignores a click on a card that has just moved.
	at := eval[struct{ X, Y float64 }](b, `
		const button = document.querySelector(%q);
		button.scrollIntoView({block: "center"});
		const {x, y, width, height} = button.getBoundingClientRect();
		return window.aim = {x: x + width / 2, y: y + height / 2};`, selector)
	if count == 1 { // This click must follow the change at once, however busy the machine is, so the page makes it.
		eval[any](b, `new MutationObserver((_, observer) => {
			if (!(%s)) return;
			observer.disconnect();
			document.elementFromPoint(aim.x, aim.y).dispatchEvent(new MouseEvent("click", {detail: 1, bubbles: true}));
		}).observe(stage, {childList: true, subtree: true})`, changed)
	}
	check(chromedp.Do(b.ctx, chromedp.MouseClickXY(at.X, at.Y)))
	b.until("%s", changed)
	if count == 2 {
		check(chromedp.Do(b.ctx, chromedp.MouseClickXY(at.X, at.Y, chromedp.ClickCount(2))))
	}
	time.Sleep(time.Second) // for a change that the second click should not have made
}

//e2e:cores 2
func TestNobodyPutsAGuestOnAirAgainstTheirWill(t *testing.T) {
	c := startManualCell(t)
	r, host := c.emptyRoom()
	invited := must(host.Invite(t.Context(), r.ID))
	guest := c.openStudio(invited.Token)
	guest.spyOnSenders()
	guest.enter("Bob")
	guest.until(`sending() === "audio,video"`)
	change := func(by *api.Client, op room.Op, refused bool) room.Event {
		t.Helper()
		e, err := by.Change(t.Context(), r.ID, op, invited.Speaker)
		if refused != (err != nil) || refused && api.AsRefusal(err).Code != api.Forbidden {
			t.Fatalf("%s gives %+v, %v", op, e, err)
		}
		return e
	}

	// Going off air needs no control node, and the room hears of it when one is back.
	signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Control)...)
	guest.press("", "Go off air")
	guest.until(`sending() === "" && onAir.hidden && notice.innerText.includes("does not answer")`)
	guest.screenshot("off-air-in-an-outage")
	signalNodes(syscall.SIGCONT, c.ofRole(ledger.Control)...)
	eventually(t, "the guest's own mute", func() bool {
		now, err := c.operator.Room(t.Context(), r.ID)
		return succeeded(err) && now.State.Seat[1].Mutes.Self
	})

	change(host, room.Unmute, true)
	change(host, room.Mute, false)
	change(host, room.Unmute, false)
	if e := change(c.operator, room.Mute, false); !e.Operator || e.Mutes != (room.Mutes{Self: true, Operator: true}) {
		t.Errorf("the operator's mute is told as %+v", e)
	}
	change(host, room.Unmute, true)
	guest.until(`notice.innerText.includes("The operator has muted you") && mute.disabled`)
	guest.screenshot("muted-by-the-operator")
	change(c.operator, room.Unmute, false)
	guest.until(`!mute.disabled && sending() === "" && notOnAir.innerText === "OFF AIR"`)
	guest.press("", "Go on air")
	guest.until(`sending() === "audio,video" && !onAir.hidden`)

	signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Relay)...)
	if !within(5*time.Second, func() bool { return eval[bool](guest, `return onAir.hidden && notOnAir.innerText === "NOT CONNECTED"`) }) {
		t.Error("with every relay paused, the studio says that it is on air")
	}
	guest.screenshot("no-relay")
	signalNodes(syscall.SIGCONT, c.ofRole(ledger.Relay)...)
	guest.until(`!onAir.hidden`)

	guest.press("", "Turn camera off")
	guest.press("", "Turn microphone off")
	guest.reload()
	guest.press("", "Take a seat")
	guest.until(`!onAir.hidden && controls.innerText.includes("Turn camera on") && controls.innerText.includes("Turn microphone on")`)
	eventually(t, "devices that are off", func() bool {
		return c.seatsOf(r.ID).Seat[1].Devices == room.Devices{MicOff: true, Video: room.NoVideo}
	})
}

//e2e:shared 2
func TestASecondClickActsOnNobodyElse(t *testing.T) {
	c := startManualCell(t)
	r, host := c.emptyRoom()
	for i := range 4 {
		must(c.operator.As(must(host.Invite(t.Context(), r.ID)).Token).JoinAs(t.Context(), r.ID, fmt.Sprint("Guest ", i)))
		must(host.Ask(t.Context(), r.ID, fmt.Sprint("Viewer ", i)))
	}
	studio := c.openStudio(r.HostToken)
	studio.enter("Ann")
	for i, count := range []int{2, 1} {
		studio.clickTwice(`#asking .main`, fmt.Sprint("asking.children.length < ", 4-i), count)
		studio.clickTwice(`#tiles [data-op=kick]:not([hidden])`, fmt.Sprint("tiles.children.length < ", 5-i), count)
		if seats := c.seatsOf(r.ID); len(seats.Asking) != 3-i || seats.Taken() != 4-i {
			t.Fatalf("after second clicks with the count %d, %d viewers ask and %d seats are taken", count, len(seats.Asking), seats.Taken())
		}
	}
	studio.clickTwice("#mute", "onAir.hidden", 2)
	studio.until(`notOnAir.innerText === "OFF AIR"`)
	studio.screenshot("after-double-clicks")
}

//e2e:shared 2
func TestAViewerWhoReloadsIsLetInAndASecondPersonOnTheirLinkIsWarned(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	viewer := openBrowser(t, fmt.Sprintf("%s/watch/%s#token=%s", c.Edges[0], id, must(c.operator.Token(t.Context(), id, room.Nobody)).Token),
		chromedp.Flag("use-fake-device-for-media-stream", "fps=3"))
	viewer.until(`!ask.hidden && (asker.value = "Bob")`)
	viewer.press("", "Ask for a seat")
	const waiting = `asked.innerText.includes("The host has been asked")`
	viewer.until(waiting)
	viewer.reload()
	viewer.until(waiting + " && askButton.disabled")
	guest := c.seatsOf(id).Asking[0].Speaker
	must(c.operator.Change(t.Context(), id, room.Accept, guest))
	eventually(t, "the studio", func() bool { // A script fails if the page changes under it.
		there, _ := chromedp.Run(viewer.ctx, chromedp.Evaluate[bool](`location.pathname === "/studio"`))
		return there
	})

	// The seat is still free when the second person's lobby opens.
	second := c.openStudio(must(c.operator.Token(t.Context(), id, guest)).Token)
	second.until(`preview.videoWidth > 0 && occupied.hidden`)
	viewer.enter("")
	eval[any](second, `document.querySelector("#name").value = "Cyd"`)
	second.press("", "Take a seat")
	second.until(`occupied.innerText.startsWith("Bob is already") && stage.hidden && !go.disabled`)
	second.screenshot("seat-occupied")
	viewer.until(`!onAir.hidden`)
	second.press("", "Take over the seat")
	viewer.until(`why.innerText.includes("another device")`)
	second.until(`tiles.innerText.includes("Cyd (you)")`)
}

//e2e:shared 2
func TestAMuteLeavesThePagesTracksAlone(t *testing.T) {
	c := startManualCell(t)
	muted, host := c.emptyRoom()
	other, _ := c.emptyRoom()
	b := openBrowser(t, c.API[0]+"/openapi.json")
	b.spyOnSenders()
	eval[any](b, `
		const {Control, Speaker} = await import("/static/client/kiteline.js");
		window.media = await navigator.mediaDevices.getUserMedia({audio: true, video: {width: 320, height: 180, frameRate: 15}});
		window.controls = [%q, %q].map((token) => new Control([location.origin], token));
		window.speakers = controls.map((control) => new Speaker(control, media));
		await Promise.all(speakers.map((speaker) => speaker.join()));`, muted.HostToken, other.HostToken)
	const toBoth, toOne = `sending() === "audio,audio,video,video"`, `sending() === "audio,video" && media.getTracks().every((t) => t.enabled)`
	b.until(toBoth)
	must(host.Change(t.Context(), muted.ID, room.Mute, room.Host))
	b.until(toOne)
	must(host.Change(t.Context(), muted.ID, room.Unmute, room.Host))
	b.until(toBoth)

	// A program that asks for its own mute through Control stops at once too.
	signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Control)...)
	defer signalNodes(syscall.SIGCONT, c.ofRole(ledger.Control)...)
	eval[any](b, `controls[0].change("mute")`)
	b.until(toOne)
}
