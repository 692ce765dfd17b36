package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

const platformKey = "sekrit-stream-key"

// cheapRealRoom costs a mixer little.
var cheapRealRoom = api.NewRoom{Speakers: 2, Ladder: feed.Ladder{{Width: 320, Height: 180, FrameRate: 15, BitRate: 200_000}}}

// A platform is FFmpeg as an RTMP server. It takes one connection after another, and saves each as it comes, with no timestamp mended.
type platform struct {
	t        *testing.T
	url, dir string
	process  atomic.Pointer[os.Process]
}

func startPlatform(c *manualCell) *platform {
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(c.port+portsPerNode*len(c.nodes)))
	p := &platform{t: c.t, url: "rtmp://" + address + "/app", dir: c.t.TempDir()}
	ctx, stop := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	c.t.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			server := exec.CommandContext(ctx, "ffmpeg", "-v", "quiet", "-listen",
				"1", "-probesize", "32", "-f", "data", "-i", p.url+"/"+platformKey,
				"-map", "0", "-c", "copy", "-flush_packets", "1", "-f", "data", filepath.Join(p.dir, fmt.Sprintf("%04d.flv", n)))
			server.SysProcAttr = up.ChildAttributes()
			if server.Start() == nil {
				p.process.Store(server.Process)
				_ = server.Wait() // A connection that is cut is an error to it.
			}
		}
	})
	return p
}

// A publication is what one connection has brought: the timestamps of its frames, in milliseconds.
type publication struct {
	file              string
	all, video, audio []int
}

// publications returns those that have a picture, oldest first.
func (p *platform) publications() (list []publication) {
	for _, file := range must(filepath.Glob(filepath.Join(p.dir, "*.flv"))) {
		// It fails for a file that has no frame yet.
		lines, _ := exec.Command("ffprobe", "-v", "quiet", "-show_entries", "packet=codec_type,dts", "-of", "csv=p=0", file).Output()
		got := publication{file: file}
		for _, m := range regexp.MustCompile(`(video|audio),(\d+)`).FindAllStringSubmatch(string(lines), -1) {
			dts := must(strconv.Atoi(m[2]))
			if got.all = append(got.all, dts); m[1] == "video" {
				got.video = append(got.video, dts)
			} else {
				got.audio = append(got.audio, dts)
			}
		}
		if len(got.video) > 0 {
			list = append(list, got)
		}
	}
	return list
}

// awaitMedia waits for a frame that was captured a second from now, in a feed that began at some time.
func (p *platform) awaitMedia(began time.Time, after string) {
	p.t.Helper()
	p.awaitFrame(int((time.Since(began) + time.Second).Milliseconds()), "from after "+after)
}

func (p *platform) awaitFrame(wanted int, which string) {
	p.t.Helper()
	reached := -1
	if !within(time.Minute, func() bool {
		time.Sleep(400 * time.Millisecond) // Each look starts an ffprobe for each connection.
		if list := p.publications(); len(list) > 0 {
			reached = slices.Max(list[len(list)-1].video)
		}
		return reached >= wanted
	}) {
		p.t.Fatalf("the stream got to %d ms, and never had the frame at %d ms, which is %s", reached, wanted, which)
	}
}

// feedBegan returns when the first frame of a room's feed was captured.
func feedBegan(c *manualCell, id room.ID) time.Time {
	date := regexp.MustCompile(`PROGRAM-DATE-TIME:(\S+)`).FindSubmatch(download(c.t, c.file(id, "replay.m3u8")))
	return must(time.Parse(time.RFC3339Nano, string(date[1])))
}

// awaitRestream returns a room's restream once it satisfies a condition.
func awaitRestream(c *manualCell, id room.ID, number uint64, what string, is func(api.Restream) bool) (found api.Restream) {
	c.t.Helper()
	defer func() { c.t.Logf("waited for a restream to be %s: %+v, %+v", what, found, found.Error) }()
	eventually(c.t, "a restream to be "+what, func() bool {
		list, _ := c.operator.Restreams(c.t.Context(), id)
		return slices.ContainsFunc(list, func(r api.Restream) bool {
			if r.ID == number {
				found = r
			}
			return r.ID == number && is(r)
		})
	})
	return found
}

func restreamIsLive(r api.Restream) bool { return r.State == api.RestreamLive }

func placementOf(c *manualCell, id room.ID) api.RoomDetail {
	return await(c.t, "the room", func() (api.RoomDetail, error) { return c.operator.Room(c.t.Context(), id) })
}

func expectNoNodeLogged(c *manualCell, secret string) {
	for _, n := range c.nodes {
		if bytes.Contains(must(os.ReadFile(n.logFile())), []byte(secret)) {
			c.t.Errorf("%s has logged a stream key", n.name)
		}
	}
}

//e2e:cores 3
func TestARestreamOutlivesANodeOfEachRoleAndObeysAKick(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), greyFilm(t, "320x180", 30), planCell(t)
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer, ledger.Edge, ledger.Edge} {
		c.add(role)
	}
	for _, edge := range c.ofRole(ledger.Edge) {
		edge.flags = []string{"--restream-allow=127.0.0.1/32"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	terms := cheapRealRoom
	terms.Private, terms.Rehearsal = true, true
	id, server := c.createRoom(terms).ID, startPlatform(c)
	restream := must(c.operator.AddRestream(ctx, id, api.NewRestream{URL: server.url, Key: platformKey})).ID
	awaitRestream(c, id, restream, "waiting at an edge", func(r api.Restream) bool { return r.State == api.RestreamWaiting && r.Edge != "" })
	must(c.operator.Change(ctx, id, room.GoLive, room.Nobody))

	viewer := must(c.operator.AdmitViewer(ctx, id, api.ViewerRequest{})).Token
	watchAtALiveEdge := func() {
		edges := c.ofRole(ledger.Edge)
		c.Edges = []string{edges[slices.IndexFunc(edges, (*manualNode).running)].url() + "/t/" + viewer}
	}
	watchAtALiveEdge()
	eventually(t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(id, "0.m4s")); return ok })
	began, guest := feedBegan(c, id), startFilmCamera(c, id, film)
	awaitMotion(c, id)

	inside := must(c.operator.AddRestream(ctx, id, api.NewRestream{
		URL: strings.Replace(server.url, "127.0.0.1", "127.0.0.2", 1), Key: platformKey,
	}))
	awaitRestream(c, id, inside.ID, "forbidden", func(r api.Restream) bool { return r.Error != nil && r.Error.Code == "forbidden_address" })
	awaitRestream(c, id, restream, "live", restreamIsLive)
	server.awaitMedia(began, "its start")

	must(c.operator.Change(ctx, id, room.Kick, guest.Speaker))
	goneFrom := 1000 * int(time.Since(began)/time.Second+1) // the first segment that starts after the acknowledgement
	server.awaitMedia(began, "a kick")

	sender := func() *manualNode { return c.node(awaitRestream(c, id, restream, "live", restreamIsLive).Edge) }
	drained := sender()
	must(c.operator.DrainUntilConfirmed(ctx, drained.name))
	drained.awaitStop()
	server.awaitMedia(began, "the drain of its edge")

	for _, choose := range []func() *manualNode{
		sender,
		func() *manualNode { return c.node(placementOf(c, id).Mixer) },
		func() *manualNode { return c.node(placementOf(c, id).Relay) },
		c.leader,
		func() *manualNode { return c.node("store-0") },
	} {
		victim := choose()
		killNodes(victim)
		server.awaitMedia(began, "the death of "+victim.name)
	}

	must(c.operator.EndRoom(ctx, id))
	watchAtALiveEdge()
	var lastFrame int
	eventually(t, "the feed to end", func() bool {
		replay, _ := tryDownload(c.file(id, "replay.m3u8"))
		lastFrame = 1000*bytes.Count(replay, []byte("#EXTINF:")) - 67
		return bytes.Contains(replay, []byte("#EXT-X-ENDLIST"))
	})
	server.awaitFrame(lastFrame, "the feed's last")

	last, seen := -1, 0
	for _, got := range server.publications() {
		t.Logf("a connection brought %d ms to %d ms", got.video[0], slices.Max(got.video))
		if !slices.IsSorted(got.all) || got.all[0] <= last || got.video[0]%1000 != 0 {
			t.Errorf("after %d ms a connection steps back, or opens within a segment: %v", last, got.all)
		}
		last = slices.Max(got.all)
		expectSteps(t, "video", got.video, 66)
		expectSteps(t, "audio", got.audio, 21)
		greys := ffmpegFrom(t, nil, "-i", got.file, "-vn", "-f", "null", os.DevNull,
			"-an", "-vf", "crop=2:2,scale=1:1", "-fps_mode", "passthrough", "-pix_fmt", "gray", "-f", "rawvideo")
		if len(greys) != len(got.video) {
			t.Fatalf("FFmpeg decodes %d of a connection's %d frames", len(greys), len(got.video))
		}
		for i, grey := range greys {
			if grey > 100 && got.video[i] >= goneFrom {
				t.Errorf("the frame at %d ms shows the guest, who was to be gone from %d ms", got.video[i], goneFrom)
			} else if grey > 100 {
				seen++
			}
		}
	}
	if seen == 0 {
		t.Error("the stream never showed the guest")
	}
	expectNoNodeLogged(c, platformKey)
}

// expectSteps checks that no frame is missing or repeated: each is so many milliseconds after the last, or one more.
func expectSteps(t *testing.T, kind string, timestamps []int, step int) {
	t.Helper()
	for i := 1; i < len(timestamps); i++ {
		if gap := timestamps[i] - timestamps[i-1]; gap != step && gap != step+1 {
			t.Errorf("the %s goes from %d ms to %d ms", kind, timestamps[i-1], timestamps[i])
		}
	}
}

//e2e:cores 2
func TestASignalledEdgeHandsItsRestreamOverWithoutLosingAFrame(t *testing.T) {
	t.Parallel()
	testHandOverAtASignal(t, 0)
}

//e2e:cores 2
func TestASignalledEdgeWaitsForADestinationThatIsBehind(t *testing.T) {
	t.Parallel()
	testHandOverAtASignal(t, 4*time.Second)
}

// testHandOverAtASignal has the destination pause from the signal on.
func testHandOverAtASignal(t *testing.T, pause time.Duration) {
	c := planCell(t)
	c.add(ledger.Edge)
	for _, edge := range c.ofRole(ledger.Edge) {
		edge.flags = []string{"--restream-allow=127.0.0.1/32"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id, server := openRealRoom(c, cheapRealRoom).ID, startPlatform(c)
	began, restream := feedBegan(c, id), must(c.operator.AddRestream(t.Context(), id, api.NewRestream{URL: server.url, Key: platformKey})).ID
	server.awaitMedia(began, "its start")
	sender := c.node(awaitRestream(c, id, restream, "live", restreamIsLive).Edge)
	if destination := server.process.Load(); pause > 0 {
		check(destination.Signal(syscall.SIGSTOP))
		time.AfterFunc(pause, func() { _ = destination.Signal(syscall.SIGCONT) })
	}
	signalled := time.Now()
	check(sender.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(pause / 4)
	_, served := tryDownload(fmt.Sprint("http://", sender.at(1), "/live/", id, "/index.m3u8"))
	if !served && time.Since(signalled) < pause/2 {
		t.Error("the edge refuses viewers while it waits")
	}
	time.Sleep(pause / 4)
	if _, ready := tryDownload(sender.url() + "/readyz"); ready && pause > 0 {
		t.Error("the edge says that it is ready while it stops")
	}
	sender.awaitStop()
	server.awaitMedia(began, "its edge's stop")
	var video []int
	for _, got := range server.publications() {
		video = append(video, got.video...)
	}
	expectSteps(t, "video", video, 66)
}
