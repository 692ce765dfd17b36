package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// stripedCamera makes the page's `media` a 720p camera. Its stripes are so fine that halving the picture blurs them to
// grey, so they show only where the top layer is used. Below them a blue square crosses the picture once in 12 s.
//
// `sendLayers(n)` stops all but the lowest n layers, as a browser does when it lacks bandwidth. A busy machine must
// not shrink the layers, so the sender is told to drop frames instead.
const stripedCamera = `
	const canvas = Object.assign(document.createElement("canvas"), {width: 1280, height: 720});
	const pen = canvas.getContext("2d");
	const fill = (colour, ...rectangle) => { pen.fillStyle = colour; pen.fillRect(...rectangle); };
	setInterval(() => {
		fill("black", 0, 0, 1280, 720);
		for (let x = 321; x < 960; x += 4) fill("white", x, 96, 2, 128);
		fill("blue", (performance.now() / 10) %% 1200, 400, 80, 80);
	}, 66);
	window.media = await navigator.mediaDevices.getUserMedia({audio: true});
	media.addTrack(canvas.captureStream().getVideoTracks()[0]);

	const setParameters = RTCRtpSender.prototype.setParameters;
	let layers = 3;
	RTCRtpSender.prototype.setParameters = function (parameters, ...options) {
		if (this.track?.kind === "video") {
			parameters.degradationPreference = "maintain-resolution";
			parameters.encodings.slice(layers).forEach((encoding) => { encoding.active = false; });
		}
		return setParameters.call(this, parameters, ...options);
	};
	window.sendLayers = (n) => { layers = n; }; // The client sets the parameters every 2 s, for a keyframe.`

// watchSquare follows the blue square in the page's first video. It counts the frames that run `backward`
// or are `broken`, and keeps the `height` of the last.
const watchSquare = `
	Object.assign(window, {backward: 0, broken: 0, height: 0});
	const video = document.querySelector("video"), pen = new OffscreenCanvas(320, 180).getContext("2d", {willReadFrequently: true});
	let last = 0;
	video.requestVideoFrameCallback(function shown() {
		video.requestVideoFrameCallback(shown);
		pen.drawImage(video, 0, 0, 320, 180);
		const row = pen.getImageData(0, 110, 320, 1).data;
		if (row[3] === 0) return; // Nothing has been drawn yet: any frame, even a black one, is opaque.
		const blue = [...Array(320).keys()].filter((x) => row[4 * x + 2] > 128);
		if (Math.abs(blue.length - 20) > 3) return broken++;
		if (blue[0] < last - 1 && blue[0] > last - 100) backward++;
		[last, height] = [blue[0], video.videoHeight];
	});`

// A stripedFrame is what one frame of the feed shows of the striped camera.
type stripedFrame struct {
	sharp  bool
	square float64 // how far from the left edge, in pixels; NaN if it is missing
}

func (c *cell) lookForStripes(id room.ID, segment int) (frames []stripedFrame) {
	const width, height, channels = 1280, 720, 3
	data := slices.Concat(download(c.t, c.file(id, "init.mp4")), download(c.t, c.file(id, fmt.Sprint(segment, ".m4s"))))
	// Every eighth row is enough.
	pixels := ffmpegFrom(c.t, data, "-i", "-", "-vf", "scale=1280:90:flags=neighbor", "-pix_fmt", "rgb24", "-f", "rawvideo")
	for frame := range slices.Chunk(pixels, width*height/8*channels) {
		var edges, blue, sum float64
		for i := channels; i < len(frame); i += channels {
			if math.Abs(float64(frame[i])-float64(frame[i-channels])) > 80 {
				edges++
			}
			if int(frame[i+2])-int(frame[i])-int(frame[i+1]) > 128 {
				blue, sum = blue+1, sum+float64(i/channels%width)
			}
		}
		frames = append(frames, stripedFrame{sharp: edges > 1000, square: sum / blue})
	}
	return frames
}

// awaitSharpness waits for a new segment in which the square moves, and the stripes show or do not. It returns its number.
func (c *cell) awaitSharpness(id room.ID, sharp bool) (segment int) {
	c.t.Helper()
	c.letRun(id, 1)
	eventually(c.t, fmt.Sprint("a moving picture in the feed, sharp: ", sharp), func() bool {
		n, _ := c.segments(id)
		segment = n - 1
		frames := c.lookForStripes(id, segment)
		moves := math.Abs(frames[0].square-frames[len(frames)-1].square) > 10
		return moves && !slices.ContainsFunc(frames, func(f stripedFrame) bool { return f.sharp != sharp })
	})
	return segment
}

// startSimulcast opens a room in which a browser sends the striped camera, and a Chromium watches it.
func (c *cell) startSimulcast(sender *browser) (r api.CreatedRoom, listener *browser) {
	r = c.createRoom(api.NewRoom{})
	eval[any](sender, stripedCamera+`
		const {Control, Speaker} = await import(%q);
		window.speaker = new Speaker(new Control(%s, %q), media);
		await speaker.join();`, c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), r.HostToken)
	listener = c.join(must(c.operator.Invite(c.t.Context(), r.ID)).Token)
	eval[any](listener, watchSquare)
	return r, listener
}

func (b *browser) expectNoBadFrames() {
	b.t.Helper()
	if bad := eval[[2]int](b, `return [backward, broken]`); bad != [2]int{} {
		b.t.Errorf("the listener showed %d frames that ran backward, and %d that were broken", bad[0], bad[1])
	}
}

//e2e:cores 6
func TestFirefoxsLayersReachAListener(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	sender := openFirefox(t, c.Edges[0]+"/static/client/kiteline.js", nil)
	_, listener := c.startSimulcast(sender)
	sender.until(`(await speaker.stats()).filter((s) => s.rid).length === 3`)
	listener.until(`height >= 360`) // Firefox may take half a minute to find the bandwidth for the top layer.
	eval[any](sender, `sendLayers(1)`)
	listener.until(`height === 180`)
	listener.expectNoBadFrames()
}

// Firefox may take half a minute to find the bandwidth for its top layer.
//
//e2e:cores 4
func TestFirefoxsTopLayerReachesAListener(t *testing.T) {
	c := startCell(t)
	sender := openFirefox(t, c.Edges[0]+"/static/client/kiteline.js", nil)
	_, listener := c.startSimulcast(sender)
	listener.until(`height === 720`)
	eval[any](sender, `sendLayers(2)`)
	listener.until(`height === 360`)
	listener.expectNoBadFrames()
}

//e2e:cores 6
func TestChromiumsLayersReachAListenerAndTheFeed(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	sender := openBrowser(t, c.API[0]+"/openapi.json")
	r, listener := c.startSimulcast(sender)
	sender.until(`(await speaker.stats()).filter((s) => s.rid && s.framesSent).map((s) => s.frameHeight).sort().join() === "180,360,720"`)
	listener.until(`height === 720`)
	first := c.awaitSharpness(r.ID, false) // Half of the feed's width needs only the middle layer.

	must(c.operator.Change(t.Context(), r.ID, room.Spotlight, room.Host))
	c.awaitSharpness(r.ID, true)

	eval[any](sender, `sendLayers(2)`)
	listener.until(`height === 360`)
	c.awaitSharpness(r.ID, false)

	eval[any](sender, `sendLayers(3)`)
	listener.until(`height === 720`)
	last := c.awaitSharpness(r.ID, true)
	for segment := first; segment <= last; segment++ {
		if frames := c.lookForStripes(r.ID, segment); slices.ContainsFunc(frames, func(f stripedFrame) bool { return math.IsNaN(f.square) }) {
			t.Errorf("the camera is missing from some frames of segment %d: %v", segment, frames)
		}
	}

	placement := must(c.operator.Room(t.Context(), r.ID))
	c.kill(placement.Relay)
	for _, b := range []*browser{sender, listener} {
		b.until(`speaker.relay && speaker.relay !== %q`, placement.Relay)
	}
	eval[any](listener, `height = 0`)
	listener.until(`height === 720`)
	c.awaitSharpness(r.ID, true)

	c.kill(placement.Mixer)
	c.letRun(r.ID, 2)
	c.awaitSharpness(r.ID, true)
	listener.expectNoBadFrames()
}
