package e2e

import (
	"bufio"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// stockPlayers has, for each player, its script, and the body of a function that has it play url in video with its defaults.
// That tells fail of an error that ends playback, and may return a way to get the date of the picture.
var stockPlayers = map[string]struct{ script, start string }{
	"hls.js": {"hls.js/dist/hls.min.js", `
		const hls = new Hls();
		hls.on(Hls.Events.ERROR, (_, e) => e.fatal && fail(e.details));
		hls.loadSource(url);
		hls.attachMedia(video);
		return () => hls.playingDate;`},
	"Shaka": {"shaka-player/dist/shaka-player.compiled.js", `
		const player = new shaka.Player();
		player.addEventListener("error", ({detail}) => detail.severity === shaka.util.Error.Severity.CRITICAL && fail(detail.code));
		await player.attach(video);
		await player.load(url);
		return () => player.getPlayheadTimeAsDate();`},
	"video.js": {"video.js/dist/video.min.js", `
		const player = videojs(video, {sources: [{src: url, type: "application/x-mpegURL"}]});
		player.on("error", () => fail(player.error().message));`},
}

// startStockPlayer adds a player to the page. Once it has played for a second, showings[name] records it.
func (b *browser) startStockPlayer(name, url string) {
	b.load(stockPlayers[name].script)
	eval[any](b, `
		const [name, url] = [%q, %q];
		const video = Object.assign(document.createElement("video"), {autoplay: true, width: 320});
		document.body.prepend(video);
		const s = {Played: 0, MostBehindMS: 0, LongestHold: 0, Frames: 0, Seeks: 0, Backward: 0, Errors: []};
		(window.showings ??= {})[name] = s;
		const fail = (why) => s.Errors.push(String(why));
		const date = await (async () => { %s })();
		let first, last;
		video.addEventListener("seeking", () => last && s.Seeks++);
		video.requestVideoFrameCallback(function shown(now, {mediaTime, height}) {
			video.requestVideoFrameCallback(shown);
			if (!video.played.length || video.played.end(video.played.length - 1) - video.played.start(video.played.length - 1) < 1) return;
			first ??= mediaTime;
			if (last && now - last.now > s.LongestHold) Object.assign(s, {LongestHold: now - last.now, HoldEnded: Date.now()});
			if (last && mediaTime < last.mediaTime) s.Backward++;
			last = {now, mediaTime};
			s.Frames++;
			s.Height = height;
			s.Played = mediaTime - first;
			if (date) s.MostBehindMS = Math.max(s.MostBehindMS, Date.now() - date());
		});`, name, url, stockPlayers[name].start)
}

// followWithFFmpeg decodes a live feed until the test ends, and returns how many whole seconds of it have been.
// That stops growing at a gap in the video's timestamps, or a step back.
func followWithFFmpeg(t *testing.T, url string) (seconds func() int64) {
	cmd := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-i", url, "-an", "-fps_mode", "passthrough", "-f", "framecrc", "-")
	cmd.Stderr = t.Output()
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	check(cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var frames atomic.Int64
	go func() {
		for first := int64(-1); lines.Scan(); {
			// A line is: stream, DTS, PTS, duration, size, checksum. The unit is one frame.
			// The last may be cut short by the test's end.
			if fields := strings.Split(lines.Text(), ","); len(fields) > 3 && !strings.HasPrefix(lines.Text(), "#") {
				pts, _ := strconv.ParseInt(strings.TrimSpace(fields[2]), 10, 64)
				if first < 0 {
					first = pts
				}
				if pts != first+frames.Load() {
					return
				}
				frames.Add(1)
			}
		}
	}()
	return func() int64 { return frames.Load() / 30 }
}

//e2e:cores 6
func TestStockPlayersPlayALadderThroughTheDeathOfItsMixerAndOfTheirEdge(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Mixer)
	c.add(ledger.Edge)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, api.NewRoom{}).ID
	c.startEncoder(id, "--height=180")
	c.letRun(id, 6)

	url := c.file(id, "main.m3u8")
	b := openBrowser(t, c.API[0]+"/static/cell.json")
	// With loopback as its only interface, Chromium says that it is offline, and hls.js then waits for the network.
	eval[any](b, `Object.defineProperty(Navigator.prototype, "onLine", {get: () => true})`)
	for name := range stockPlayers {
		b.startStockPlayer(name, url)
	}
	decoded := followWithFFmpeg(t, url)
	playOn := func(through string, seconds float64, names ...string) {
		t.Helper()
		before := eval[map[string]showing](b, "return showings")
		for _, name := range names {
			b.until("showings[%[1]q].Played > %f || showings[%[1]q].Errors.length", name, before[name].Played+seconds)
			s := eval[showing](b, "return showings[%q]", name)
			t.Logf("%s, through %s: %+v", name, through, s)
			if len(s.Errors) > 0 || s.Backward > 0 || s.heldTooLong(t) {
				t.Errorf("%s did not play on through %s", name, through)
			}
		}
	}
	playOn("its start", 4, "hls.js", "Shaka", "video.js")

	eventually(t, "FFmpeg to begin", func() bool { return decoded() > 0 })
	before := decoded()
	killNodes(c.node(must(c.operator.Room(t.Context(), id)).Mixer))
	playOn("the mixer's death", 8, "hls.js", "Shaka", "video.js")
	eventually(t, fmt.Sprint("FFmpeg to decode on from ", before, " s"), func() bool { return decoded() > before+6 })

	b.until(`showings["hls.js"].Height === 720`)
	killNodes(c.node("edge-0"))
	playOn("the edge's death", 8, "hls.js")
}
