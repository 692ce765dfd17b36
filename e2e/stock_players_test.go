package e2e

import (
	"fmt"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// expectShakaToPlay has Shaka Player, with its default settings, play five seconds of a live feed in one piece.
func (c *cell) expectShakaToPlay(id room.ID) {
	c.t.Helper()
	b := openBrowser(c.t, c.Edges[0]+"/static/cell.json")
	b.load("shaka-player/dist/shaka-player.compiled.js")
	eval[any](b, `
		window.video = document.body.appendChild(Object.assign(document.createElement("video"), {autoplay: true}));
		window.player = new shaka.Player();
		await player.attach(video);
		await player.load(%q);`, c.file(id, "index.m3u8"))
	b.until(`video.getVideoPlaybackQuality().totalVideoFrames > 20 &&
		[...Array(video.played.length).keys()].some((i) => video.played.end(i) - video.played.start(i) > 5)`)
	eval[any](b, "await player.destroy()")
}

//e2e:cores 3
func TestShakaPlaysSyntheticAndRealRoomsLive(t *testing.T) {
	c := startCell(t)
	id := c.createRoom(api.NewRoom{Speakers: 1}).ID
	c.startEncoder(id, "--height=180")
	c.letRun(id, 8)
	c.expectShakaToPlay(c.demo)
	c.expectShakaToPlay(id)
}

//e2e:shared 2
func TestShakaPlaysALiveFeedThatFormat5Began(t *testing.T) {
	c, old := reviveOldCell(t, "testdata/format-5.tar.gz")
	c.letRun(old.Live, 6)
	c.expectShakaToPlay(old.Live)
	c.checkRecording(old.Live, c.end(old.Live))
}

//e2e:shared 3
func TestBrowsersKnowTheLengthOfARecordingAndSeekInIt(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	page := fmt.Sprintf("%s/watch/%s/?replay", c.Edges[0], id)
	browsers := []*browser{openBrowser(t, page), openFirefox(t, page, nil)}
	c.letRun(id, 8)
	expectLength := func(least, most int) {
		t.Helper()
		for _, b := range browsers {
			length := eval[float64](b, `
				window.file = Object.assign(document.createElement("video"), {src: "%s?%d"});
				await new Promise((onloadedmetadata, onerror) => Object.assign(file, {onloadedmetadata, onerror}));
				return file.duration;`, c.file(id, "recording.mp4"), most)
			if length < float64(least) || length > float64(most) {
				t.Errorf("the length is %.2f s, want from %d to %d", length, least, most)
			}
			b.until("feed.readyState > 1")
			for _, video := range []string{"file", "feed"} {
				at := eval[float64](b, `
					%[1]s.pause();
					await new Promise((onseeked, onerror) => Object.assign(%[1]s, {onseeked, onerror, currentTime: 6.75}));
					return %[1]s.currentTime;`, video)
				if at != 6.75 {
					t.Errorf("a seek to 6.75 s in the %s lands at %.2f s", video, at)
				}
			}
		}
	}
	expectLength(8, 600)
	segments := c.end(id)
	expectLength(segments, segments)
}
