package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/wire/api"
)

// noisyCamera makes the page's `media` a 360p camera whose two layers use all the bits that they are allowed.
const noisyCamera = `
	const canvas = Object.assign(document.createElement("canvas"), {width: 640, height: 360}), pen = canvas.getContext("2d");
	setInterval(() => {
		for (let i = 0; i < 12; i++) {
			pen.fillStyle = "hsl(" + 360 * Math.random() + " 60%% 50%%)";
			pen.fillRect(600 * Math.random(), 320 * Math.random(), 40, 40);
			pen.fillStyle = "white";
			pen.fillText(Math.random(), 600 * Math.random(), 360 * Math.random());
		}
	}, 33);
	window.media = await navigator.mediaDevices.getUserMedia({audio: true});
	media.addTrack(canvas.captureStream().getVideoTracks()[0]);`

//e2e:cores 6
func TestBrowsersGetTheLayerThatTheirDownlinkCarries(t *testing.T) {
	t.Parallel()
	capDownlinks(t, `window.media = await navigator.mediaDevices.getUserMedia({audio: `+
		`true, video: {width: 640, height: 360}});`, 330)
}

// The camera fills its layers.
//
//e2e:cores 4
func TestBrowsersGetTheLayerOfABusyCameraThatTheirDownlinkCarries(t *testing.T) {
	bug := knownbug.Expect(t, "A busy camera's picture can be slow to follow a listener's link")
	for _, took := range capDownlinks(t, noisyCamera, 420) {
		bug.Measure("the seconds until both listeners had 30 frames of the right layer", took.Seconds(), 6, 60)
	}
}

// capDownlinks caps two listeners' links for a while, with room for the audio and a camera's lower layer.
// Chromium reports on every packet, and Firefox on video alone. Each must follow within a minute.
// It returns how long both took to follow the start, the cap and its end.
func capDownlinks(t *testing.T, camera string, kbps float64) (took []time.Duration) {
	c := startCell(t)
	r := c.createRoom(api.NewRoom{})
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html>") }))
	t.Cleanup(page.Close)
	blank, client := page.URL, c.Edges[0]+"/static/client/kiteline.js"
	sender := openBrowser(t, blank)
	eval[any](sender, camera+`
		const {Control, Speaker} = await import(%q);
		await new Speaker(new Control(%s, %q), media).join();`, client, must(json.Marshal(c.API)), r.HostToken)

	listeners := map[*browser]*network{}
	for _, b := range []*browser{openBrowser(t, blank), openFirefox(t, blank, nil)} {
		listeners[b] = c.newNetwork(scenario.Link{Delay: 20 * time.Millisecond}, 1)
		eval[any](c.reroute(b, listeners[b], false), `
			const {Control, Speaker} = await import(%q);
			const speaker = new Speaker(new Control(%s, %q), await navigator.mediaDevices.getUserMedia({audio: true}));
			const video = document.body.appendChild(Object.assign(document.createElement("video"), {autoplay: true}));
			speaker.addEventListener("change", () => {
				const stream = speaker.seats.find(({seat}) => seat === 0)?.stream ?? null;
				if (video.srcObject !== stream) video.srcObject = stream;
			});
			window.shown = {height: 0, frames: 0}; // in a row at that height
			setInterval(async () => {
				const s = (await speaker.stats()).find((s) => s.type === "inbound-rtp" && s.framesDecoded);
				if (s && s.frameHeight !== shown.height) Object.assign(shown, {height: s.frameHeight, first: s.framesDecoded});
				if (s) shown.frames = s.framesDecoded - shown.first;
			}, 200);
			await speaker.join();`, client, must(json.Marshal(c.API)), must(c.operator.Invite(t.Context(), r.ID)).Token)
	}
	for _, step := range []struct {
		kbps   float64
		height int
	}{{0, 360}, {kbps, 180}, {0, 360}} {
		began := time.Now()
		for _, n := range listeners {
			n.mu.Lock()
			n.link.Down.SetKbps(step.kbps)
			n.mu.Unlock()
		}
		for b := range listeners {
			for since := time.Now(); !eval[bool](b, `return shown.height === %d && shown.frames > 30`,
				step.height); time.Sleep(100 * time.Millisecond) {
				if time.Since(since) > time.Minute {
					t.Fatalf("with a cap of %v kbit/s, a listener had no 30 frames of %d lines in a minute", step.kbps, step.height)
				}
			}
		}
		t.Logf("with a cap of %v kbit/s, both had 30 frames of %d lines after %v", step.kbps, step.height, time.Since(began))
		took = append(took, time.Since(began))
	}
	return took
}
