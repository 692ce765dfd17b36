package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// choose picks an action in the studio's dialog about a speaker.
func (b *browser) choose(name, action string) {
	b.t.Helper()
	b.until(`document.querySelector('[aria-label=%q]')`, name)
	b.press(name, "More")
	b.until(`[...personActions.children].some((button) => button.innerText === %q && !button.click())`, action)
}

//e2e:shared 4
func TestThePagesRunAPrivateShowFromItsRehearsalToAHandOver(t *testing.T) {
	c := startOpenManualCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true, Rehearsal: true})
	host := c.openStudio(r.HostToken)
	sit := func(b *browser, name, badge string) {
		b.until(`preview.videoWidth > 0 && (document.querySelector("#name").value = %q)`, name)
		b.press("", "Take a seat")
		b.until(`notOnAir.innerText === %q && onAir.hidden`, badge)
	}
	sit(host, "Ann", "REHEARSAL")

	eval[any](host, `inviteAs.value = "backstage"`)
	guest := openBrowser(t, host.link("Invite a guest"), chromedp.Flag("use-fake-device-for-media-stream", "fps=3"))
	guest.says("You start backstage")
	sit(guest, "Bob", "BACKSTAGE")
	host.until(`backstage.querySelector('[aria-label="Bob"]:not(.dark) .bars').title.includes("kbit/s")`)

	viewer := openBrowser(t, fmt.Sprintf("%s/watch/%s", c.Edges[0], r.ID))
	visit := func(url string) {
		check(chromedp.Do(viewer.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
	}
	viewer.says("This show is private")
	visit(host.link("Share with viewers"))
	viewer.says("has not started yet")
	host.press("", "Go live")
	host.until(`!onAir.hidden && goLive.hidden`)
	viewer.until(`badge.innerText === "LIVE" && feed.getVideoPlaybackQuality().totalVideoFrames > 10`)

	host.press("Bob", "Bring on stage")
	guest.until(`!onAir.hidden`)
	host.choose("Bob", "Hide their video")
	guest.says("has hidden your video")
	host.readsOf("Bob", "video hidden", false)
	host.choose("Bob", "Allow their video")
	host.readsOf("Bob", "Bob", true)
	for _, b := range []*browser{host, viewer} {
		b.until(`viewers.checkVisibility() && viewers.innerText === "1"`)
	}

	host.choose("Bob", "Make moderator")
	asker := must(c.operator.UserToken(t.Context(), r.ID, room.User{ID: "<i>u7", Name: "Cyd"})).Token
	visit(eval[string](host, "return watch.href") + "&token=" + asker)
	viewer.until(`asker.value === "Cyd" && asker.readOnly`)
	viewer.press("", "Ask for a seat")
	guest.press("Viewers who ask for a seat", "Ban")
	viewer.until(`!askButton.disabled`)
	viewer.press("", "Ask for a seat")
	viewer.says("banned")
	eval[any](host, "banning.open = true")
	host.says("<i>u7")
	host.press("", "Unban")
	host.says("Nobody is banned")

	host.choose("Bob", "Make host")
	host.until(`end.hidden && !invite.checkVisibility()`)
	// The room that the page has built from events is the one that the service has.
	host.until(`await (async () => {
		const [{session}, {Room}] = [await import("/static/studio/session.js"), await import("/static/client/kiteline.js")];
		const fresh = Object.assign(new Room(), {presence: session.room.presence, viewers: session.room.viewers});
		fresh.hear({seats: (await session.control.show()).state});
		const text = (room) => JSON.stringify({...room, seats: room.occupants});
		return text(fresh) === text(session.room);
	})()`)
	// This room has a track only if something came too late for the feed, so the page is told of one.
	eval[any](guest, `const {Control} = await import("/static/client/kiteline.js");
		Control.prototype.tracks = async () => [{name: "1.mkv", speaker: 1, from_s: 0, to_s: 9, bytes: 80}]`)
	guest.press("", "End the show")
	host.says("The show has ended")
	guest.until(`aboutTracks.innerText.startsWith("These hold only what the recording left out")`)
	guest.until(`recording.checkVisibility() && (await fetch(recording.href)).ok`)
}

//e2e:shared 2
func TestAPlayerOutlivesItsViewersTokens(t *testing.T) {
	c := startOpenManualCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true})
	c.talkAs(r.ID, c.seatNewGuest(r.ID))
	b := openBrowser(t, c.API[0]+"/")
	eval[any](b, `
		const {Control, Directory, Player} = await import("/static/client/kiteline.js");
		const directory = await Directory.load(location.origin), host = new Control(directory, %q);
		window.video = document.body.appendChild(document.createElement("video"));
		window.given = [];
		const token = async () => (given.push(await host.viewerToken({ttl_s: 4})), given.at(-1).token);
		window.player = new Player(video, directory.edges, host.room, {token});
		window.playing = player.play();`, r.HostToken)
	b.until(`(await fetch(given[0].feed)).status === 401`)
	b.until("video.currentTime > %f", eval[float64](b, "return video.currentTime")+5)
	eval[any](b, "player.stop(); await playing")
}

//e2e:shared 3
func TestAHostWithoutASeatBringsInAnEncoderAndRestreams(t *testing.T) {
	film, c := broadcastFilm(t), planOpenCell(t)
	c.ofRole(ledger.Edge)[0].flags = []string{"--restream-allow=127.0.0.1/32"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	host, server := c.openStudio(c.createRoom(cheapRealRoom).HostToken), startPlatform(c)
	host.press("", "Manage the show without a seat")

	host.until(`(encoding.open = true) && (encoderName.value = "Studio B")`)
	host.press("", "Make a stream key")
	host.until("encoderKey.value")
	startBroadcaster(t, film, eval[string](host, `return encoderURL.value + "/" + encoderKey.value`))
	host.until(`tiles.innerText.includes("Studio B")`)

	eval[any](host, `[restreaming.open, restreamURL.value, restreamKey.value] = [true, %q, %q]`, server.url, platformKey)
	host.press("", "Add destination")
	host.until(`restreams.querySelector("p").innerText === "live" && !restreamKey.value`)
	server.awaitFrame(0, "its first")
	host.press("Destinations", "Remove")
	host.until("restreams.children.length === 0")
}
