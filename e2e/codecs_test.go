package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"
	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
)

var (
	onlyVP8  = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8, ClockRate: 90000}
	onlyHigh = webrtc.RTPCodecCapability{
		MimeType: webrtc.MimeTypeH264, ClockRate: 90000, SDPFmtpLine: "packetization-mode=1;profile-level-id=64001f",
	}
)

// encodeColour has libvpx or x264 encode a second of one colour, in 720p at 30 frames/s.
func encodeColour(t *testing.T, codec webrtc.RTPCodecCapability, colour string, more ...string) (frames [][]byte) {
	args := []string{"-f", "lavfi", "-i", "color=" + colour + ":1280x720:r=30:d=1", "-pix_fmt", "yuv420p"}
	if codec.MimeType == webrtc.MimeTypeH264 {
		args = append(args, "-c:v", "libx264", "-preset", "veryfast", "-profile:v", "high", "-bf", "0", "-aud", "1", "-f", "h264")
		delimiter := []byte{0, 0, 0, 1, 9}
		for _, frame := range bytes.Split(ffmpegFrom(t, nil, append(args, more...)...), delimiter)[1:] {
			frames = append(frames, slices.Concat(delimiter, frame))
		}
		return frames
	}
	r, _, _ := ivfreader.NewWith(bytes.NewReader(ffmpegFrom(t, nil, append(args, "-c:v", "libvpx", "-deadline", "realtime", "-f", "ivf")...)))
	for frame, _, err := r.ParseNextFrame(); err == nil; frame, _, err = r.ParseNextFrame() {
		frames = append(frames, frame)
	}
	return frames
}

// A stockCamera is a seated PeerConnection. seesHost says that its first slot has had video.
type stockCamera struct {
	id       room.Speaker
	seesHost atomic.Bool
}

// seatCamera seats a stock PeerConnection that knows one video codec, has so many video slots, and sends frames in a loop.
func (c *cell) seatCamera(id room.ID, codec webrtc.RTPCodecCapability, slots int, frames [][]byte) *stockCamera {
	ctx := c.t.Context()
	guest := must(c.operator.Invite(ctx, id))
	must(c.operator.As(guest.Token).Change(ctx, id, room.Join, guest.Speaker))
	var engine webrtc.MediaEngine
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	_ = engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: codec, PayloadType: 100}, webrtc.RTPCodecTypeVideo)
	peer := must(webrtc.NewAPI(webrtc.WithMediaEngine(&engine), webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	context.AfterFunc(ctx, func() { _ = peer.Close() })
	camera := &stockCamera{id: guest.Speaker}
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		camera.seesHost.CompareAndSwap(false, uint32(track.SSRC()) == rtc.SlotSSRC(0, rtc.Video))
	})
	track := must(webrtc.NewTrackLocalStaticSample(codec, "camera", "pion"))
	must(peer.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	for range slots {
		must(peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	}
	if err := peer.SetLocalDescription(must(peer.CreateOffer(nil))); err != nil {
		c.t.Fatal(err)
	}
	answer := must(c.operator.As(guest.Token).Offer(ctx, id, "", peer.LocalDescription().SDP))
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}); err != nil {
		c.t.Fatalf("pion refused the relay's answer: %v\n%s", err, answer.SDP)
	}
	go func() {
		const interval = time.Second / 30
		for n, start := 0, time.Now(); ctx.Err() == nil; n++ {
			time.Sleep(time.Until(start.Add(time.Duration(n) * interval)))
			_ = track.WriteSample(pionmedia.Sample{Data: frames[n%len(frames)], Duration: interval})
		}
	}()
	return camera
}

// expectColours waits for a segment in every frame of which each of some pure colours, 0 for red to 2 for blue, fills a tile.
func (c *cell) expectColours(id room.ID, channels ...int) {
	c.t.Helper()
	const width, height = 64, 36
	eventually(c.t, fmt.Sprint("the colours ", channels, " in the feed"), func() bool {
		n, _ := c.segments(id)
		data := slices.Concat(download(c.t, c.file(id, "init.mp4")), download(c.t, c.file(id, fmt.Sprint(n-1, ".m4s"))))
		for frame := range slices.Chunk(ffmpegFrom(c.t, data, "-i", "-", "-s", "64x36", "-pix_fmt", "rgb24", "-f", "rawvideo"), 3*width*height) {
			var area [3]int
			for rgb := range slices.Chunk(frame, 3) {
				if brightest := slices.Max(rgb); brightest > 230 && int(rgb[0])+int(rgb[1])+int(rgb[2]) < 280 {
					area[slices.Index(rgb, brightest)]++
				}
			}
			if slices.ContainsFunc(channels, func(channel int) bool { return area[channel] < width*height/16 }) {
				return false
			}
		}
		return true
	})
}

// expectLog waits until one of the cell's nodes has logged some text.
func (c *cell) expectLog(text string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("%q in a log", text), func() bool {
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(c.dir, "*.log"))), func(path string) bool {
			return strings.Contains(string(must(os.ReadFile(path))), text)
		})
	})
}

//e2e:cores 6
func TestVP8AndHighCamerasShareARoomAndItsFeed(t *testing.T) {
	t.Parallel()
	const red, green, blue = 0, 1, 2
	c := startCell(t)
	r := c.createRoom(api.NewRoom{})
	b := c.join(r.HostToken)
	eval[any](b, `
		const pen = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
		window.colourOf = (seat) => {
			pen.drawImage(document.querySelectorAll("video")[seat], 0, 0, 1, 1);
			return pen.getImageData(0, 0, 1, 1).data.slice(0, 3).findIndex((value) => value > 200);
		};
		window.sending = async () => {
			const stats = await speaker.stats(), sent = stats.find((s) => s.type === "outbound-rtp" && s.framesSent);
			return stats.find((s) => s.id === sent?.codecId)?.mimeType;
		};`)
	b.until(`await sending() === "video/VP8"`)

	// Two encoders that receive nothing: the browser decodes both, and so does the mixer.
	vp8 := c.seatCamera(r.ID, onlyVP8, 0, encodeColour(t, onlyVP8, "red"))
	high := c.seatCamera(r.ID, onlyHigh, 0, encodeColour(t, onlyHigh, "blue"))
	b.until(`colourOf(1) === %d && colourOf(2) === %d`, red, blue)
	c.expectColours(r.ID, red, blue)

	// The browser's slots go on from one VP8 encoder to another, and from H.264 to VP8.
	must(c.operator.Change(t.Context(), r.ID, room.Kick, vp8.id))
	vp8 = c.seatCamera(r.ID, onlyVP8, 0, encodeColour(t, onlyVP8, "lime"))
	must(c.operator.Change(t.Context(), r.ID, room.Kick, high.id))
	c.seatCamera(r.ID, onlyVP8, 0, encodeColour(t, onlyVP8, "red"))
	b.until(`colourOf(1) === %d && colourOf(2) === %d`, green, red)

	// A guest who has only H.264 gets the browser to change to it, and is told whom they cannot see.
	app := c.seatCamera(r.ID, onlyHigh, room.Slots, encodeColour(t, onlyHigh, "blue"))
	b.until(`await sending() === "video/H264" && colourOf(3) === %d`, blue)
	eventually(t, "the browser's video at the guest", app.seesHost.Load)
	eventually(t, "a presence in which only the VP8 encoders are unseen", func() bool {
		choices := must(c.operator.Room(t.Context(), r.ID)).Codecs
		return len(choices) == 3 && choices[0].Equal(room.CodecChoice{Speaker: room.Host, Codec: "H264"}) &&
			choices[1].Equal(room.CodecChoice{Speaker: vp8.id, Codec: "VP8", UnseenBy: []room.Speaker{app.id}})
	})
	c.expectLog("no video codec in common")
	c.expectColours(r.ID, red, green, blue)

	// Firefox has only VP8, so the browser changes back for it once the guest has gone. An encoder cannot, and Firefox is told.
	must(c.operator.Change(t.Context(), r.ID, room.Kick, app.id))
	c.seatCamera(r.ID, onlyHigh, 0, encodeColour(t, onlyHigh, "blue", "-bf", "2"))
	firefox := openFirefox(t, c.API[0]+"/studio#token="+must(c.operator.Invite(t.Context(), r.ID)).Token, nil)
	firefox.until(`window.preview?.videoWidth > 0`)
	eval[any](firefox, `document.getElementById("name").value = "Fox"`)
	firefox.press("", "Take a seat")
	firefox.until(`[...tiles.children].sort((a, b) => a.style.order - b.style.order).map((tile) =>
		tile.innerText.includes("no codec in common") ? "told" :
			tile.classList.contains("dark") ? "dark" : "shown").join() === "shown,shown,shown,told,shown"`)
	b.until(`await sending() === "video/VP8"`)
	c.expectColours(r.ID, red, green, blue)
}
