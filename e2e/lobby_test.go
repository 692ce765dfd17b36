package e2e

import (
	"fmt"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:shared 2
func TestNobodyWhoWasToldThatTheyWillNotBeSeenIsPutOnAir(t *testing.T) {
	c := startOpenManualCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Rehearsal: true})
	guest := must(c.operator.Invite(t.Context(), r.ID))
	change := func(op room.Op, who room.Speaker) { must(c.operator.Change(t.Context(), r.ID, op, who)) }
	b := c.openStudio(guest.Token)
	b.says("The show is not live yet")
	change(room.GoLive, room.Nobody)
	b.says("You will now be on air")
	change(room.Backstage, guest.Speaker)
	b.says("You start backstage")

	// A hidden page does not look at the room, so the press is the first to learn of the change.
	b.until(`preview.videoWidth > 0`)
	eval[any](b, `Object.defineProperty(document, "hidden", {value: true, configurable: true})`)
	change(room.OnStage, guest.Speaker)
	b.press("", "Take a seat")
	b.until(`prospect.innerText.includes("You will now be on air") && !go.disabled`)
	if seats := c.seatsOf(r.ID); seats.Find(guest.Speaker) >= 0 {
		t.Error("a guest who read that they start backstage is on stage")
	}

	eval[any](b, `delete document.hidden`)
	must(c.operator.EndRoom(t.Context(), r.ID))
	b.until(`why.innerText === "The show has ended." && lobby.hidden`)
}

//e2e:shared 2
func TestAGuestKeepsTheirNameAndSwitchesAndCanUseANewLink(t *testing.T) {
	c := startOpenManualCell(t)
	r, host := c.emptyRoom()
	guest := must(host.Invite(t.Context(), r.ID))
	b := c.openStudio(guest.Token)
	b.enter("Bob")
	must(host.Change(t.Context(), r.ID, room.Promote, guest.Speaker))
	b.says("You are now a moderator")
	b.press("Your controls", "Turn microphone off")
	b.press("Your controls", "Turn camera off")
	b.until(`(await (await import("/static/studio/session.js")).session.control.show()).state.seats
		.some((s) => s.mic_off && s.video === "off")`)

	const bothOff = `!window.old && !lobby.hidden && lobby.querySelectorAll("[data-source].off").length === 2 &&
		((kept) => kept.cameraOff && kept.microphoneOff)((await import("/static/studio/session.js")).kept)`
	other := c.openStudio(guest.Token) // Only the seat can tell this one.
	other.until(bothOff)

	b.press("", "Leave")
	b.says("You have left")
	eval[any](b, "window.old = true")
	b.reload()
	b.until(`!window.old && document.querySelector("#name").value === "Bob"`)
	b.until(`!(await (await import("/static/studio/session.js")).session.control.show()).state.seats.some((s) => s.speaker)`)
	eval[any](b, "window.old = true; sessionStorage.clear()") // as in a new tab
	b.reload()
	b.until(bothOff)

	must(host.Change(t.Context(), r.ID, room.Kick, guest.Speaker))
	b.says("has removed you")
	eval[any](b, `setTimeout(() => (location.hash = %q), 100)`, "token="+must(host.Invite(t.Context(), r.ID)).Token)
	b.until(`window.lobby?.hidden === false`)
}

//e2e:shared 2
func TestADeviceThatIsTurnedOffWhileItOpensStaysOff(t *testing.T) {
	c := startOpenManualCell(t)
	r, _ := c.emptyRoom()
	b := c.openStudio(r.HostToken)
	b.enter("Ann")
	eval[any](b, `
		const [open, slow] = [navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices), Promise.withResolvers()];
		[window.opened, window.letOpen] = [{}, slow.resolve];
		navigator.mediaDevices.getUserMedia = async (wanted) => {
			await slow.promise;
			return opened[wanted.video ? "camera" : "microphone"] = await open(wanted);
		};
		for (const list of [audioinput, videoinput]) list.dispatchEvent(new Event("change"));
		for (const source of ["microphone", "camera"]) document.querySelector("[data-source=" + source + "]").click();
		letOpen();`)
	b.until("opened.microphone && opened.camera")
	if !eval[bool](b, `return !opened.camera.active && lobby.querySelectorAll("[data-source].off").length === 2`) {
		t.Fatal("a device has come on")
	}
	b.until(`(await (await import("/static/studio/session.js")).session.control.show()).state.seats
		.some((s) => s.mic_off && s.video === "off")`)
}

//e2e:shared 2
func TestAHostCanDemoteAModeratorWhoHasNoSeat(t *testing.T) {
	c := startOpenManualCell(t)
	r, host := c.emptyRoom()
	guest := must(host.Invite(t.Context(), r.ID))
	must(host.Change(t.Context(), r.ID, room.Promote, guest.Speaker))
	b := c.openStudio(r.HostToken)
	b.press("", "Manage the show without a seat")
	b.until(`!stage.hidden && !(panel.hidden = false)`)
	b.press("Moderators without a seat", "Demote")
	b.until(`unseated.children.length === 0`)
	if left := c.seatsOf(r.ID).Moderators; len(left) > 0 {
		t.Errorf("the moderators are %v", left)
	}
	eval[any](b, `inviteAs.value = "moderator"; invite.click()`)
	b.until(`unseated.children.length === 1 && inviteAs.value === ""`)

	must(c.operator.As(guest.Token).JoinAs(t.Context(), r.ID, "Bob")) // He never connects.
	b.until(`(await import("/static/studio/session.js")).session.room.occupants[0]?.disconnected`)
	b.press("Bob", "More")
	b.until(`(window.confirm = (text) => !(window.asked = text), [...personActions.children].find((b) => b.innerText === "Make host")?.click(),
		window.asked?.includes("not connected"))`)
}

//e2e:shared 2
func TestAViewerIsToldOfTheEndAndOfADeletionAndStaysOnThePage(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	b := openBrowser(t, fmt.Sprintf("%s/watch/%s#token=%s", c.Edges[0], id, must(c.operator.Token(t.Context(), id, room.Nobody)).Token))
	b.until(`badge.innerText === "LIVE" && ask.checkVisibility() && (asker.value = "Cyd")`)
	b.press("", "Ask for a seat")
	b.says("The host has been asked")
	c.end(id)
	b.until(`document.querySelector("#status").innerText === "The show has ended."`)
	b.until(`feed.ended && getComputedStyle(curtain).backgroundColor !== "rgba(0, 0, 0, 0)"`)

	eventually(t, "the recording is deleted", func() bool { _, err := c.operator.DeleteRecording(t.Context(), id); return succeeded(err) })
	b.until(`(await fetch(new URL("main.m3u8", recording.href), {cache: "no-store"})).status === 404`)
	eval[any](b, "recording.click()")
	b.says("The recording has been deleted.")
	b.reload()
	b.says("There is no such show")
}

//e2e:cores 2
func TestTheStatusPageReportsThatNoEdgeServesTheFeeds(t *testing.T) {
	c := startManualCell(t)
	c.openShow(1)
	b := openBrowser(t, c.API[0]+"/status#token="+c.AdminToken)
	b.says("s behind")
	killNodes(c.ofRole(ledger.Edge)...)
	b.until(`verdict.innerText === "In trouble" && findings.innerText.includes("Every edge is down")`)
}
