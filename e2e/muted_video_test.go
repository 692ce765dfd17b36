package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"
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
