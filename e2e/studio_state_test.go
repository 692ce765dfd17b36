package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// takeSeatAs goes through the studio's lobby by a button, and waits for the stage.
func (b *browser) takeSeatAs(name, button string) {
	b.t.Helper()
	b.until(`!lobby.hidden && (document.querySelector("#name").value = %q)`, name)
	b.press("", button)
	b.until("!stage.hidden")
}

// openInNewTab loads a link with nothing of what the last tab had kept for itself.
func (b *browser) openInNewTab(link string) {
	eval[any](b, "sessionStorage.clear(); Storage.prototype.setItem = () => {}")
	b.visit(link)
}

//e2e:shared 2
func TestAPictureThatWasTurnedOffStaysOffUntilVideoRunsAgain(t *testing.T) {
	c := startOpenManualCell(t).cell
	r, host := c.emptyRoom()
	sender := openBrowser(t, c.API[0]+"/openapi.json")
	eval[any](sender, `
		const replace = RTCRtpSender.prototype.replaceTrack;
		RTCRtpSender.prototype.replaceTrack = function (track) {
			if (track?.kind === "video") [window.camera, window.send] = [track, (track) => replace.call(this, track)];
			return replace.call(this, track);
		};`)
	c.joinWith(sender, must(host.Invite(t.Context(), r.ID)).Token)
	listener := c.openStudio(r.HostToken)
	listener.takeSeatAs("Ann", "Take a seat")
	listener.readsOf("Guest 1", "Guest 1", true)

	eval[any](sender, `speaker.setTrack("camera", null)`)
	listener.readsOf("Guest 1", "camera off", false)
	eval[any](listener, `
		const tile = tiles.querySelector('[aria-label="Guest 1"]');
		new MutationObserver(() => (window.cameBack ||= !tile.classList.contains("dark"))).observe(tile, {attributes: true})`)
	// A relay repeats the last frames in a burst whenever a listener asks for a keyframe. These bursts come at surer times.
	eval[any](sender, `
		const pause = (ms) => new Promise((done) => setTimeout(done, ms));
		for (let i = 0; i < 2; i++) await pause(2200), await send(camera), await pause(300), await send(null);
		await pause(1000)`)
	if eval[bool](listener, "return Boolean(window.cameBack)") {
		t.Error("a burst of frames has brought back a picture that was turned off")
	}

	// Steady video is shown, though the room has not been told of it.
	eval[any](sender, "await send(camera)")
	listener.until(`tiles.querySelector('[aria-label="Guest 1"]:not(.dark)')?.innerText.includes("camera off") === false`)
}

// noDevices is a computer with no camera and no microphone, whose owner cancels the list of screens. Its link can be cut.
const noDevices = `
	navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotFoundError"));
	navigator.mediaDevices.getDisplayMedia = () => Promise.reject(new DOMException("Permission denied", "NotAllowedError"));
	const reach = fetch;
	window.fetch = (...request) => (window.cut ? Promise.reject(new TypeError("the link is cut")) : reach(...request));`

//e2e:shared 2
func TestAHostWithNoDevicesReturnsToTheirShowAndManagesItsGuests(t *testing.T) {
	c, ctx := planCell(t), t.Context()
	c.flagControl("--admission=off", "--seat-timeout=0") // The guests never connect.
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	operatorsLink := c.API[0] + "/studio#token=" + c.AdminToken
	b := openPrepared(t, noDevices)
	b.visit(operatorsLink)
	b.says("You can still join, to watch and listen")
	eval[any](b, "rehearse.checked = true") // Nothing need be mixed.
	b.takeSeatAs("Ann", "Start the show")
	id := must(c.operator.Rooms(ctx))[0].ID
	b.press("", "Share screen")
	b.until(`document.querySelector("#status:not(.trouble)")?.innerText.startsWith("No screen was shared")`)

	b.openInNewTab(operatorsLink)
	b.says("Your show is still live")
	b.screenshot("studio-return")
	b.press("", "Return to your show")
	b.press("", "Manage the show without a seat")

	// All of these come and go before the page looks.
	invite := func(r api.InvitationRequest) (room.Speaker, *api.Client) {
		invitation := must(c.operator.InviteAs(ctx, id, r))
		return invitation.Speaker, c.operator.As(invitation.Token)
	}
	bob, asBob := invite(api.InvitationRequest{})
	mo, asMo := invite(api.InvitationRequest{Moderator: true})
	troll, asTroll := invite(api.InvitationRequest{User: room.User{ID: "u7"}})
	_, asEncoder := invite(api.InvitationRequest{})
	_, asCyd := invite(api.InvitationRequest{Backstage: true})
	for name, guest := range map[string]*api.Client{"<i>Bob": asBob, "Mo": asMo, "Troll": asTroll, "Cyd": asCyd} {
		must(guest.JoinAs(ctx, id, name))
	}
	must(asEncoder.ChangeSeat(ctx, id, api.SeatChange{Op: room.Join, Name: "Studio B", Client: api.EncoderClient + "1"}))
	must(asBob.Change(ctx, id, room.Leave, bob))
	must(asMo.Change(ctx, id, room.Leave, mo))
	must(asMo.Change(ctx, id, room.BanUser, troll))
	b.reload()
	b.press("", "Manage the show without a seat")
	b.until(`unseated.innerText.includes("Mo\n") && invited.children.length === 1 && invited.innerText.includes("<i>Bob")`)
	b.screenshot("studio-invitations")

	b.press("Open invitations", "Withdraw")
	b.until("invited.children.length === 0")
	if _, err := asBob.Change(ctx, id, room.Join, bob); api.CodeOf(err) != api.NotInvited {
		t.Errorf("a guest whose invitation was withdrawn joins, with %v", err)
	}
	b.link("Invite a guest")
	b.until(`invited.innerText.includes("Guest 6") && sharedFor.innerText.includes("Guest 6")`)
	b.press("Open invitations", "Withdraw")
	b.until("shared.hidden")

	b.press("Studio B", "More")
	b.until(`personFacts.innerText.includes("An encoder") && /Kick/.test(personActions.innerText) && !/Make/.test(personActions.innerText)`)
	b.press("", "Close")
	b.press("Cyd", "More")
	b.until(`/Make moderator\s+Make host/.test(personActions.innerText)`)
	b.press("", "Close")

	eval[any](b, "banning.open = true")
	b.until(`/Troll\s+User u7/.test(bans.innerText)`)
	eval[any](b, `
		const [logo, chosen] = [document.querySelector("[data-image=logo]"), new DataTransfer()];
		chosen.items.add(new File(["<svg/>"], "logo.png"));
		logo.files = chosen.files;
		logo.dispatchEvent(new Event("change"))`)
	b.until(`/it is no PNG.* to one of those\.$/.test(document.querySelector("#status").innerText)`)

	eval[any](b, "window.cut = true; inviting.open = true")
	b.press("", "Invite a guest")
	b.says("The service cannot be reached")
	eval[any](b, "window.cut = false")
	b.until(`!document.body.innerText.includes("cannot be reached")`)

	check(chromedp.Do(b.ctx, chromedp.EmulateViewport(320, 640)))
	b.until("innerWidth === 320")
	b.screenshot("studio-invitations-320")
	b.press("", "Settings")
	b.until(`((box) => panel.hidden && box.right <= backstage.getBoundingClientRect().right)(
		backstage.querySelector("[aria-haspopup]").getBoundingClientRect())`)
	b.screenshot("studio-backstage-320")
}

//e2e:shared 2
func TestAGuestIsToldWhoMutedThemAndAsTheNewHostGetsTheFeedAndItsTracks(t *testing.T) {
	c, ctx := startOpenManualCell(t), t.Context()
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true, WholeTracks: true})
	must(c.operator.As(r.HostToken).JoinAs(ctx, r.ID, "Ann"))
	guest, moderator := must(c.operator.Invite(ctx, r.ID)), must(c.operator.InviteAs(ctx, r.ID, api.InvitationRequest{Moderator: true}))
	b := c.openStudio(guest.Token)
	b.takeSeatAs("Bob", "Take a seat")
	b.until("!onAir.hidden")
	eventually(t, "the guest's track", func() bool { tracks, _ := c.operator.Tracks(ctx, r.ID); return len(tracks) > 0 })

	must(c.operator.As(moderator.Token).Change(ctx, r.ID, room.Mute, guest.Speaker))
	b.says("A moderator has muted you")
	b.readsOf("Bob", "muted by a moderator", false)

	b.reload()
	b.takeSeatAs("Ann", "Take a seat")
	b.says("That name belongs to the host")
	b.says("The host or a moderator has muted you")

	b.until("watch.hidden")
	must(c.operator.Change(ctx, r.ID, room.HandOver, guest.Speaker))
	b.until(`watch.checkVisibility() && watch.href.includes("#viewer=")`)

	b.press("", "End the show")
	b.says("The show has ended")
	b.openInNewTab(fmt.Sprintf("%s/studio#token=%s", c.Edges[0], guest.Token))
	b.until(`savedTracks.innerText.startsWith("Bob") && watch.innerText === "Watch the recording"`)
	eventually(t, "the recording's deletion", func() bool { _, err := c.operator.DeleteRecording(ctx, r.ID); return succeeded(err) })
	b.until("watch.hidden")
}

// Proxies hold the request until its page has gone, as a slow link does.
//
//e2e:shared 2
func TestALeaveFreesTheSeatThoughItsPageIsClosedAtOnce(t *testing.T) {
	c := planCell(t)
	c.flagControl("--admission=off", "--seat-timeout=0")
	var holding atomic.Bool
	for _, n := range c.ofRole(ledger.Control) {
		n.putBehindProxy(func(r *http.Request) bool {
			body, _ := io.ReadAll(r.Body) // Only then does a server notice that its client hangs up.
			r.Body = io.NopCloser(bytes.NewReader(body))
			return within(time.Minute, func() bool { return r.Method != http.MethodPost || !holding.Load() })
		})
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r, _ := c.emptyRoom()
	b := c.openStudio(r.HostToken)
	b.takeSeatAs("Ann", "Take a seat")
	b.until("!onAir.hidden")
	holding.Store(true)
	b.press("", "Leave")
	b.reload()
	b.until("!lobby.hidden")
	holding.Store(false)
	eventually(t, "the seat to be free", func() bool { return new(c.seatsOf(r.ID)).Taken() == 0 })
}
