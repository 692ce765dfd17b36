package e2e

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// paint defines a function in the page, which returns a stream of one colour with a moving spot.
const paint = `window.paint = (colour) => {
	const canvas = Object.assign(document.createElement("canvas"), {width: 640, height: 360}), pen = canvas.getContext("2d");
	setInterval(() => {
		pen.fillStyle = colour, pen.fillRect(0, 0, 640, 360);
		pen.fillStyle = "white", pen.fillRect(290 + 200 * Math.sin(Date.now() / 300), 150, 60, 60);
	}, 66);
	return canvas.captureStream();
};`

// hears waits until the studio has decoded somebody's voice, or with heard false until it has had a second without.
func (b *browser) hears(p person, heard bool) {
	b.t.Helper()
	b.until(`await (async () => {
		for (let i = 0; i < 20; i++) {
			if (tiles.querySelector('.talking[aria-label="%s"]')) return true;
			await new Promise((done) => setTimeout(done, 50));
		}
		return false;
	})() === %t`, p.name, heard)
}

// sees waits until somebody's tile in the studio shows moving video, with a corner of one colour.
func (b *browser) sees(name, colour string) {
	b.t.Helper()
	b.until(`await (async () => {
		const video = tiles.querySelector('[aria-label="%s"] video'), pen = new OffscreenCanvas(2, 1).getContext("2d");
		if (!video?.checkVisibility({visibilityProperty: true})) return false;
		for (let i = 0; i < 5; i++) await new Promise((done, fail) => (video.requestVideoFrameCallback(done), setTimeout(fail, 1000)));
		pen.fillStyle = %q, pen.fillRect(0, 0, 1, 1);
		pen.drawImage(video, 8, 8, 1, 1, 1, 0, 1, 1);
		const pixels = pen.getImageData(0, 0, 2, 1).data;
		return [0, 1, 2].every((i) => Math.abs(pixels[i] - pixels[4 + i]) < 60);
	})().catch(() => false)`, name, colour)
}

// readsOf waits for the words under somebody's tile, and for its video to be shown or hidden.
func (b *browser) readsOf(name, words string, shown bool) {
	b.t.Helper()
	b.until(`[tiles.querySelector('[aria-label="%s"]')].some((tile) =>
		tile?.innerText.includes(%q) && tile.querySelector("video").checkVisibility({visibilityProperty: true}) === %t)`, name, words, shown)
}

// expectSighting waits for a segment of the feed with exactly these people in it. Unlike expectFeed,
// it takes the newest segment at once, so it must differ from what was there before.
func (c *cell) expectSighting(id room.ID, want sighting) {
	c.t.Helper()
	var got sighting
	defer func() { c.t.Logf("the feed: %+v", got) }()
	eventually(c.t, "the feed to show "+want.seen+" and play "+want.heard, func() bool {
		n, _ := c.segments(id)
		got = c.look(id, n-1)
		return got.seen == want.seen && got.heard == want.heard && (want.largest == "" || got.largest == want.largest)
	})
}

// Ann has Chromium, and Bob has Firefox. The screen that they share is of Cyd's colour.
//
//e2e:cores 6
func TestChromiumAndFirefoxTalkAndSwitchTheirDevicesThroughFailures(t *testing.T) {
	t.Parallel()
	c := startOpenCell(t)
	host := ann.open(t, c.API[0]+"/studio#token="+c.AdminToken)
	host.enter(ann.name)
	id := room.ID(eval[string](host, `return watch.href.split("/").pop()`))
	eval[any](host, paint+`navigator.mediaDevices.getDisplayMedia = async () => paint("blue")`)

	// Firefox's fake camera has no one colour, so it is replaced. Bob joins without it.
	guest := openFirefox(t, host.link("Invite a guest"), prefs{"media.navigator.audio.fake_frequency": bob.hertz})
	guest.until(`window.preview?.videoWidth > 0`)
	eval[any](guest, paint+`
		const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
		navigator.mediaDevices.getUserMedia = async (wanted) => wanted.video ? paint("lime") : open(wanted);
		document.getElementById("name").value = %q`, bob.name)
	guest.press("", "Turn camera off")
	guest.press("", "Take a seat")
	host.readsOf(bob.name, "camera off", false)
	c.expectSighting(id, sighting{seen: "Ann", heard: "AnnBob"})

	guest.press("", "Turn camera on")
	host.sees(bob.name, bob.colour)
	guest.sees(ann.name, ann.colour)
	host.hears(bob, true)
	guest.hears(ann, true)
	c.expectSighting(id, sighting{seen: "AnnBob", heard: "AnnBob"})
	guest.screenshot("firefox")

	host.press("", "Turn microphone off")
	host.press("", "Share screen")
	guest.readsOf(ann.name, "microphone off, sharing a screen", true)
	guest.hears(ann, false)
	shared := sighting{seen: "BobCyd", heard: "Bob", largest: "Cyd"}
	c.expectSighting(id, shared)
	guest.screenshot("screen")

	placed := must(c.operator.Room(t.Context(), id))
	c.kill(placed.Relay)
	c.letRun(id, 2)
	c.expectSighting(id, shared)
	host.sees(bob.name, bob.colour)
	guest.sees(ann.name, "blue")
	host.hears(bob, true)

	// Neither the mixer nor its successor may hold a face that is gone, as they would a late one for 3 s.
	host.press("", "Stop sharing")
	host.press("", "Turn microphone on")
	guest.press("", "Turn camera off")
	host.readsOf(bob.name, "camera off", false)
	gone := c.firstSegmentAfter(id, time.Now())
	c.kill(placed.Mixer)
	host.screenshot("camera-off")
	guest.sees(ann.name, ann.colour)
	guest.hears(ann, true)
	eventually(t, "two more segments", func() bool { n, _ := c.segments(id); return n >= gone+2 })
	for n := gone; n < gone+2; n++ {
		if s := c.look(id, n); s.seen != "Ann" && s.seen != "AnnCyd" {
			t.Errorf("segment %d began after Bob turned his camera off, and has %+v", n, s)
		}
	}
	c.expectSighting(id, sighting{seen: "Ann", heard: "AnnBob"})
}
