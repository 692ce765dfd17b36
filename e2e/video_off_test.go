package e2e

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

//e2e:shared 3
func TestChromiumsVideoIsRecordedThoughItCannotTellControl(t *testing.T) { turnVideoOnUntold(t, false) }

//e2e:shared 3
func TestFirefoxsVideoIsRecordedThoughItCannotTellControl(t *testing.T) { turnVideoOnUntold(t, true) }

// turnVideoOnUntold has a guest turn their video off, though the camera runs on, and change relays.
// They turn it on when no change of theirs gets through.
func turnVideoOnUntold(t *testing.T, firefox bool) {
	c := startOpenManualCell(t, ledger.Relay)
	id := c.openShow(1)
	b := c.joinWith(c.openChromiumOr(firefox), must(c.operator.Invite(t.Context(), id)).Token)
	c.letRun(id, 1)
	c.expectSpeakers(id, 2)
	video := func() room.VideoSource { return must(c.operator.Room(t.Context(), id)).State.Seat[1].Video }
	eval[any](b, `speaker.setTrack("camera", null)`)
	eventually(t, "the video to be off", func() bool { return video() == room.NoVideo })
	off := time.Now()
	c.letRun(id, 3)
	relay := eval[string](b, `return speaker.relay`)
	killNodes(c.node(relay))
	b.until(`speaker.relay && speaker.relay !== %q`, relay)
	c.letRun(id, 2)

	on := time.Now()
	eval[any](b, `
		const send = fetch;
		window.fetch = (url, request) => (String(url).endsWith("/changes") ? Promise.reject(new TypeError("cut off")) : send(url, request));
		speaker.setTrack("camera",
			(await navigator.mediaDevices.getUserMedia({video: {width: 320, height: 180, frameRate: 15}})).getTracks()[0]);`)
	c.expectSpeakers(id, 2)
	if video() != room.NoVideo {
		t.Error("control was told")
	}
	c.end(id)
	c.eachFrame(id, string(download(t, c.file(id, "replay.m3u8"))), func(at clock.Time, inputs []synthetic.Input) {
		shown := slices.ContainsFunc(inputs, func(input synthetic.Input) bool { return input.Seat == 1 })
		if shown && at.UTC().Sub(off) > time.Second && on.Sub(at.UTC()) > time.Second {
			t.Fatalf("the feed shows the guest %v after their video was off", at.UTC().Sub(off))
		}
	})
}
