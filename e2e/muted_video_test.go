package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

// Firefox would keep a frame from under the mute, and send it when the video next starts.
//
//e2e:shared 1
func TestAMutedSpeakersSenderIsGivenNoVideo(t *testing.T) {
	files := httptest.NewServer(http.FileServer(http.Dir("../web/static")))
	t.Cleanup(files.Close)
	tracks := eval[[3]int](openBrowser(t, files.URL+"/style.css"), `
		const {Devices} = await import("/client/devices.js");
		const devices = new Devices();
		devices.set("camera", (await navigator.mediaDevices.getUserMedia({video: true})).getTracks()[0]);
		return [false, true, false].map((muted) => devices.update(muted) ? devices.stream.getVideoTracks().length : -1);`)
	if tracks != [3]int{1, 0, 1} {
		t.Errorf("before, under and after a mute, the new streams had %v video tracks", tracks)
	}
}

// A mute takes the video track away, and the unmute brings one whose first frame is slow. The receiver is a peer in the same page.
//
//e2e:shared 2
func TestFirefoxOpensItsNextVideoWithNoEarlierPicture(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "After an unmute, Firefox can send the last picture from before it heard of the mute")
	files := httptest.NewServer(http.FileServer(http.Dir("../web/static")))
	t.Cleanup(files.Close)
	b := openFirefox(t, files.URL+"/style.css", nil)
	eval[any](b, paint+`
		const [{Connection}, {Platform}] = await Promise.all([import("/client/connection.js"), import("/client/platform.js")]);
		await navigator.mediaDevices.getUserMedia({audio: true}); // Firefox hides its addresses until then.
		const relay = new RTCPeerConnection();
		window.video = document.body.appendChild(document.createElement("video"));
		window.connection = new Connection({node: "the page"}, {guard() {}}, new Platform());
		connection.offerWithin(0);
		connection.keep(async (sdp) => {
			await relay.setRemoteDescription({type: "offer", sdp});
			await relay.setLocalDescription();
			while (relay.iceGatheringState !== "complete") await new Promise((done) => setTimeout(done, 20));
			video.srcObject = new MediaStream([relay.getReceivers()[1].track]);
			video.play();
			return relay.localDescription;
		}, {}, () => {});
		window.decoded = async () => [...(await relay.getReceivers()[1].getStats()).values()].find((s) => s.framesDecoded)?.framesDecoded ?? 0;`)
	b.until(`connection.ready`)
	eval[any](b, `connection.send(paint("red"))`)
	b.until(`await decoded() > 5`)
	stale := eval[float64](b, `
		const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
		connection.send(new MediaStream());
		await sleep(1500);
		const before = await decoded(), undrawn = document.createElement("canvas");
		undrawn.getContext("2d");
		connection.send(undrawn.captureStream(0));
		await sleep(1500);
		return await decoded() - before;`)
	bug.Measure("pictures that were sent before the new source had one", stale, 0, 10)
}
