package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
	pionmedia "github.com/pion/webrtc/v4/pkg/media"

	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// greyFilm has x264 encode one GOP of so many frames of a moving test pattern, at 30 frames/s and 2 Mbit/s.
// The middle of each frame is one grey, over 100, and unlike that of the two frames before.
func greyFilm(t *testing.T, size string, gop int) (frames [][]byte) {
	delimiter := []byte{0, 0, 0, 1, 9}
	scene := "color=gray:16x16:r=30,geq=lum='110+mod(N*11,120)':cb=128:cr=128,scale=160x160[middle];" +
		"testsrc2=" + size + ":r=30[pattern];[pattern][middle]overlay=(W-w)/2:(H-h)/2"
	stream := ffmpegFrom(t, nil, "-f", "lavfi", "-i", scene, "-frames", strconv.Itoa(gop), "-pix_fmt", "yuv420p",
		"-c:v", "libx264", "-preset", "superfast", "-tune", "zerolatency",
		"-profile:v", "baseline", "-b:v", "2M", "-maxrate", "2M", "-bufsize", "1M",
		"-threads", "1", "-x264-params", "aud=1:keyint=infinite:scenecut=0", "-f", "h264")
	for _, frame := range bytes.Split(stream, delimiter)[1:] {
		frames = append(frames, slices.Concat(delimiter, frame))
	}
	return frames
}

// openRealRoom opens a real room, and waits for its feed.
func openRealRoom(c *manualCell, r api.NewRoom) (created api.CreatedRoom) {
	c.t.Helper()
	r.Engine = room.Real
	eventually(c.t, "a real room to be admitted", func() bool {
		var err error
		created, err = c.operator.CreateRoom(c.t.Context(), r)
		return succeeded(err)
	})
	eventually(c.t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(created.ID, "0.m4s")); return ok })
	return created
}

// seatListener seats a guest who sends nothing.
func seatListener(c *manualCell, id room.ID) api.Invitation {
	guest := must(c.operator.Invite(c.t.Context(), id))
	must(c.operator.As(guest.Token).Change(c.t.Context(), id, room.Join, guest.Speaker))
	return guest
}

// A filmCamera is a stock PeerConnection that sends a film in a loop, and begins it anew when it is asked for a keyframe.
type filmCamera struct {
	api.Invitation
	requests atomic.Int32
	still    atomic.Bool // while this is set it sends no video, unless it is asked for a keyframe
}

// startFilmCamera seats a camera, which also sends silence.
func startFilmCamera(c *manualCell, id room.ID, film [][]byte) *filmCamera {
	c.t.Helper()
	ctx, camera := c.t.Context(), &filmCamera{Invitation: seatListener(c, id)}
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	peer := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	context.AfterFunc(ctx, func() { _ = peer.Close() })
	audio := must(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}, "microphone", "pion"))
	video := must(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "camera", "pion"))
	sendOnly := webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}
	must(peer.AddTransceiverFromTrack(audio, sendOnly))
	sender := must(peer.AddTransceiverFromTrack(video, sendOnly)).Sender()
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	answer := must(c.operator.As(camera.Token).Offer(ctx, id, "", peer.LocalDescription().SDP))
	check(peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}))

	var asked atomic.Bool
	go func() {
		for packets, _, err := sender.ReadRTCP(); err == nil; packets, _, err = sender.ReadRTCP() {
			for _, p := range packets {
				switch p.(type) {
				case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
					asked.Store(true)
				}
			}
		}
	}()
	every := func(interval time.Duration, send func()) {
		for n, start := 0, time.Now(); ctx.Err() == nil; n++ {
			time.Sleep(time.Until(start.Add(time.Duration(n) * interval)))
			send()
		}
	}
	go every(20*time.Millisecond, func() {
		_ = audio.WriteSample(pionmedia.Sample{Data: []byte{0xF8, 0xFF, 0xFE}, Duration: 20 * time.Millisecond})
	})
	next := 0
	go every(time.Second/30, func() {
		sample := pionmedia.Sample{Duration: time.Second / 30} // With no data, it only moves the timestamp on.
		key := asked.Swap(false)
		if key {
			next = 0
			camera.requests.Add(1)
		}
		if key || !camera.still.Load() {
			sample.Data, next = film[next], (next+1)%len(film)
		}
		_ = video.WriteSample(sample)
	})
	return camera
}

// awaitMotion waits until a room's one camera moves throughout a segment.
func awaitMotion(c *manualCell, id room.ID) {
	c.t.Helper()
	eventually(c.t, "the camera in the feed", func() bool {
		n, _ := c.segments(id)
		frozen, _ := stillness(middleGreys(c, id, n-1, n))
		return frozen < 300*time.Millisecond
	})
}

// middleGreys returns the grey in the middle of each frame of some segments. An empty stage is under 60.
func middleGreys(c *manualCell, id room.ID, from, to int) []byte {
	c.t.Helper()
	data := download(c.t, c.file(id, "init.mp4"))
	for n := from; n < to; n++ {
		data = append(data, download(c.t, c.file(id, fmt.Sprint(n, ".m4s")))...)
	}
	return ffmpegFrom(c.t, data, "-i", "-", "-an", "-fps_mode", "passthrough",
		"-vf", "crop=16:16,scale=1:1", "-pix_fmt", "gray", "-f", "rawvideo")
}

// stillness returns the longest time for which the one camera of a standard room is frozen or missing,
// and for how long in all it is missing.
func stillness(greys []byte) (longest, missing time.Duration) {
	const frame = time.Second / 30
	var still time.Duration
	for i, grey := range greys {
		if grey < 60 {
			missing += frame
		}
		if still += frame; i > 0 && grey >= 60 && max(grey, greys[i-1])-min(grey, greys[i-1]) > 4 {
			still = 0
		}
		longest = max(longest, still)
	}
	return longest.Round(10 * time.Millisecond), missing.Round(10 * time.Millisecond)
}

var programDate = regexp.MustCompile(`#EXT-X-PROGRAM-DATE-TIME:(.*)`)

// watchPlaylist follows a live playlist until stop is called. That returns the longest time for which it
// stood still, and the most by which the end of its last listed segment was behind the present.
func watchPlaylist(c *manualCell, id room.ID) (stop func() (hold, behind time.Duration)) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var hold, behind time.Duration
	done := make(chan struct{})
	go func() {
		defer close(done)
		var last []byte
		for changed := time.Now(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			// The replay has the edge read the head. A reload for an old part is then answered at once, where a new viewer might be held back.
			_, _ = tryDownload(c.file(id, "replay.m3u8"))
			playlist, ok := tryDownload(c.file(id, "index.m3u8?_HLS_msn=0&_HLS_part=0"))
			if hold = max(hold, time.Since(changed)); !ok {
				continue
			}
			if !bytes.Equal(playlist, last) {
				last, changed = playlist, time.Now()
			}
			dates := programDate.FindAllSubmatch(playlist, -1)
			behind = max(behind, time.Since(must(time.Parse(time.RFC3339, string(dates[len(dates)-1][1]))).Add(time.Second)))
		}
	}()
	return func() (time.Duration, time.Duration) {
		cancel()
		<-done
		return hold.Round(10 * time.Millisecond), behind.Round(10 * time.Millisecond)
	}
}

// skippedTime returns how much time a recording leaves out.
func skippedTime(c *manualCell, id room.ID) (skipped time.Duration) {
	var next time.Time
	for line := range strings.Lines(string(download(c.t, c.file(id, "replay.m3u8")))) {
		if date := programDate.FindStringSubmatch(line); date != nil {
			at := must(time.Parse(time.RFC3339, date[1]))
			if !next.IsZero() {
				skipped += at.Sub(next)
			}
			next = at
		} else if strings.HasPrefix(line, "#EXTINF") {
			next = next.Add(time.Second)
		}
	}
	return skipped
}

// fourCores returns the cores that this process may use.
func fourCores(t *testing.T) (cores []string) {
	list := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
	for span := range strings.SplitSeq(string(list), ",") {
		first, last, isRange := strings.Cut(span, "-")
		if !isRange {
			last = first
		}
		for core := must(strconv.Atoi(first)); core <= must(strconv.Atoi(last)); core++ {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if len(cores) < 4 {
		t.Skip("this needs four cores")
	}
	return cores
}

// hogCore keeps so many processes spinning on one core, until stop is called.
func hogCore(t *testing.T, core string, processes int) (stop func()) {
	var hogs []*exec.Cmd
	for range processes {
		hog := exec.Command("taskset", "-c", core, "sh", "-c", "while :; do :; done")
		hog.SysProcAttr = up.ChildAttributes()
		check(hog.Start())
		hogs = append(hogs, hog)
	}
	stop = func() {
		for _, hog := range hogs {
			_ = hog.Process.Kill()
			_ = hog.Wait()
		}
		hogs = nil
	}
	t.Cleanup(stop)
	return stop
}

// linesOfLog returns the lines of a node's log that hold some text.
func linesOfLog(n *manualNode, text string) (lines []string) {
	for line := range strings.Lines(string(must(os.ReadFile(n.logFile())))) {
		if strings.Contains(line, text) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines
}
