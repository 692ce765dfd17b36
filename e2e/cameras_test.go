package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// muteBesideACamera has one honest camera share a real room with guests who send nothing.
// Whatever happens to the guests' seats, the camera must stay in the feed.
func muteBesideACamera(t *testing.T, size string, gop, silent int) {
	film := greyFilm(t, size, gop)
	c := startManualCell(t)
	r := openRealRoom(c, api.NewRoom{Speakers: 4})
	var guests []api.Invitation
	for range silent {
		guests = append(guests, seatListener(c, r.ID))
	}
	alone := room.CustomTile{Speaker: startFilmCamera(c, r.ID, film).Speaker, Rect: room.Rect{Width: 1, Height: 1}}
	must(c.operator.SetLayout(t.Context(), r.ID, room.LayoutChange{Tiles: []room.CustomTile{alone}}))
	awaitMotion(c, r.ID)
	from, _ := c.segments(r.ID)

	// A mute refuses a part only if it comes between that part's cut and its commit.
	// So each is aimed at a little after a cut, which is due 340 ms after the part's end.
	const halfSegment = 500 * time.Millisecond
	opening := must(time.Parse(time.RFC3339, string(programDate.FindSubmatch(download(t, c.file(r.ID, "replay.m3u8")))[1])))
	for round := range 10 {
		aim := opening.Add(time.Duration(420+round%3*20) * time.Millisecond)
		for _, guest := range guests {
			time.Sleep(halfSegment - time.Since(aim)%halfSegment)
			must(c.operator.As(guest.Token).Change(t.Context(), r.ID, room.Mute, guest.Speaker))
		}
		time.Sleep(1500 * time.Millisecond)
		for _, guest := range guests {
			must(c.operator.As(guest.Token).Change(t.Context(), r.ID, room.Unmute, guest.Speaker))
		}
	}
	c.letRun(r.ID, 2)
	to, _ := c.segments(r.ID)
	if longest, missing := stillness(middleGreys(c, r.ID, from, to)); longest > 500*time.Millisecond {
		t.Errorf("in %d s of feed the camera is missing for %v, and missing or frozen for %v at a stretch. The mixer says: %s",
			to-from, missing, longest, linesOfLog(c.node("mixer-0"), "WARN"))
	}
}

//e2e:cores 4
func TestMutesLeaveAnothers1080pCameraInTheFeed(t *testing.T) {
	muteBesideACamera(t, "1920x1080", 60, 3)
}

//e2e:cores 3
func TestAMuteLeavesAnothersCameraWithRareKeyframesInTheFeed(t *testing.T) {
	muteBesideACamera(t, "1280x720", 570, 1)
}

// A stock WebRTC sender makes keyframes only when it is asked.
// On a perfect link, and with no fault, its picture must not freeze.
//
//e2e:cores 3
func TestACameraThatSendsKeyframesOnRequestNeverFreezes(t *testing.T) {
	film := greyFilm(t, "640x360", 900)
	c := startManualCell(t)
	r := openRealRoom(c, api.NewRoom{Speakers: 2})
	camera := startFilmCamera(c, r.ID, film)
	awaitMotion(c, r.ID)
	from, _ := c.segments(r.ID)
	c.letRun(r.ID, 25)
	if longest, _ := stillness(middleGreys(c, r.ID, from, from+25)); longest > 500*time.Millisecond {
		t.Errorf("the picture froze for %v. The camera has at once answered each of %d requests for a keyframe.", longest, camera.requests.Load())
	}
}

// A still screen is held while audio comes. This one answers a request for a keyframe, as a browser does.
//
//e2e:cores 3
func TestAStillScreenStaysInTheFeedWhenItsRoomChangesMixer(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Mixer)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r := openRealRoom(c, api.NewRoom{Speakers: 2})
	screen := startFilmCamera(c, r.ID, greyFilm(t, "1280x720", 60))
	must(c.operator.As(screen.Token).Change(t.Context(), r.ID, room.ScreenOn, screen.Speaker))
	awaitMotion(c, r.ID)
	shown := func() bool {
		n, _ := c.segments(r.ID)
		return slices.Min(middleGreys(c, r.ID, n-1, n)) > 60
	}

	screen.still.Store(true)
	if time.Sleep(12 * time.Second); !shown() {
		t.Fatal("with no fault, the still screen has left the feed")
	}
	asked := screen.requests.Load()
	must(c.operator.Drain(t.Context(), must(c.operator.Room(t.Context(), r.ID)).Mixer))
	if c.letRun(r.ID, 15); !shown() {
		t.Errorf("15 s after its mixer was drained, the feed is an empty stage. The screen has had %d requests for a keyframe since.",
			screen.requests.Load()-asked)
	}
}

// An offsetDevice has a perfect link, and a wall clock that is off.
type offsetDevice struct {
	cutLink
	offset time.Duration
}

func (d *offsetDevice) Clock() (time.Duration, float64) { return d.offset, 0 }

// The host goes on from another device, whose clock is a little slower than the first one's.
//
//e2e:cores 2
func TestASpeakerWhoChangesToADeviceWithASlowerClockIsMixed(t *testing.T) {
	c := startManualCell(t)
	r := c.seatedHost(t, room.Synthetic)
	speak := func(r api.CreatedRoom, offset, length time.Duration) {
		pool := must(speaker.NewPool(feed.Standard, 1))
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		_ = pool.Speak(ctx, speaker.Config{
			Control: c.API, Token: r.HostToken, Room: r.ID, Speaker: room.Host,
			Profile: feed.Standard, Talking: 1, Link: &offsetDevice{offset: offset},
		})
	}
	speak(r, 0, 4*time.Second)
	changed := time.Now()
	speak(r, -12*time.Second, 16*time.Second)

	var reader synthetic.Reader
	var seen, heard time.Duration // how long after the change
	segments, _ := c.segments(r.ID)
	for n := range segments {
		for _, data := range synthetic.Split(download(t, c.file(r.ID, fmt.Sprint(n, ".m4s")))) {
			part := must(reader.Read(data))
			after := part.Frames[0].At.UTC().Sub(changed)
			if in := part.Frames[0].Inputs; after > 100*time.Millisecond && seen == 0 && len(in) > 0 && !in[0].Held {
				seen = after
			}
			if after > 100*time.Millisecond && heard == 0 && len(part.Spans) > 0 {
				heard = after
			}
		}
	}
	if t.Logf("seen again after %v, and heard after %v", seen, heard); min(seen, heard) == 0 || max(seen, heard) > 3*time.Second {
		t.Error("the host was left out of the feed for over 3 s")
	}
}

// firstCodec returns the pid of the first process that a node starts.
func firstCodec(t *testing.T, n *manualNode) int {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.cmd.Process.Pid))) {
			text, _ := os.ReadFile(path)
			for _, child := range strings.Fields(string(text)) {
				if name, _ := os.ReadFile("/proc/" + child + "/comm"); strings.HasPrefix(string(name), "kitecodec") {
					return must(strconv.Atoi(child))
				}
			}
		}
	}
	t.Fatal("the mixer has started no codec")
	return 0
}

// A mixer tries its codec out as it starts. Here that takes over a second, as it may when
// FFmpeg's libraries come from a cold disk, or the machine is busy booting. Afterwards nothing is wrong.
//
//e2e:cores 3
func TestAMixerWhoseCodecStartedSlowlyOnceStillMixesRealRooms(t *testing.T) {
	c := startManualCell(t)
	mixer, r := c.node("mixer-0"), openRealRoom(c, api.NewRoom{Speakers: 2})

	killNodes(mixer)
	startNodes(mixer)
	codec := firstCodec(t, mixer)
	_ = syscall.Kill(codec, syscall.SIGSTOP)
	time.Sleep(1500 * time.Millisecond)
	_ = syscall.Kill(codec, syscall.SIGCONT)
	awaitReady(mixer)

	from, _ := c.segments(r.ID)
	to := from
	for end := time.Now().Add(40 * time.Second); to < from+3 && time.Now().Before(end); time.Sleep(time.Second) {
		to, _ = c.segments(r.ID)
	}
	if to < from+3 {
		_, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Speakers: 2})
		t.Errorf("the mixer has been ready for 40 s, and the feed has gained %d segments.\nA new room gets: %v\nThe mixer says: %s",
			to-from, err, linesOfLog(mixer, "WARN"))
	}
}

// One mixer loses most of its core to other programs, and another is idle on a core of its own.
// docs/design/control.md says that a mixer whose parts wait over 600 ms is degraded, and that its rooms move.
//
//e2e:cores 4
func TestARealRoomLeavesAMixerThatIsShortOfCPU(t *testing.T) {
	cores, c := fourCores(t), planCell(t)
	starved, idle := c.node("mixer-0"), c.add(ledger.Mixer)
	for _, n := range c.nodes {
		n.wrapper = []string{"taskset", "-c", cores[0] + "," + cores[1]}
	}
	idle.wrapper, starved.wrapper = []string{"taskset", "-c", cores[2]}, []string{"taskset", "-c", cores[3]}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r := openRealRoom(c, api.NewRoom{Speakers: 2, Mixer: starved.name})
	startFilmCamera(c, r.ID, greyFilm(t, "1280x720", 60))
	awaitMotion(c, r.ID)

	stop := watchPlaylist(c, r.ID)
	time.Sleep(5 * time.Second)
	_, behind := stop()
	t.Logf("with no fault the feed is %v behind", behind)

	hogCore(t, cores[3], 5)
	time.Sleep(20 * time.Second) // Ample time for a move.
	stop = watchPlaylist(c, r.ID)
	time.Sleep(15 * time.Second)
	_, behind = stop()
	if skipped := skippedTime(c, r.ID); behind > 4*time.Second || skipped > 0 {
		states := map[string]any{}
		for _, n := range must(c.operator.Nodes(t.Context())) {
			states[n.Name] = n.State
		}
		t.Errorf("20 to 35 s into the fault the playlist is up to %v behind, "+
			"and the recording has skipped %v. The room is on %s. %s is %v, and %s is %v.",
			behind, skipped, must(c.operator.Room(t.Context(), r.ID)).Mixer, starved.name, states[starved.name], idle.name, states[idle.name])
	}
}

// Firefox is such a sender. A successor needs a keyframe that the relay still holds.
//
//e2e:cores 3
func TestACameraThatSendsKeyframesOnRequestOutlastsItsMixer(t *testing.T) {
	film, c := greyFilm(t, "640x360", 900), planCell(t)
	c.add(ledger.Mixer)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r := openRealRoom(c, api.NewRoom{Speakers: 2})
	startFilmCamera(c, r.ID, film)
	awaitMotion(c, r.ID)
	c.letRun(r.ID, 10)
	from, _ := c.segments(r.ID)
	killNodes(c.node(must(c.operator.Room(t.Context(), r.ID)).Mixer))
	c.letRun(r.ID, 6)
	if longest, _ := stillness(middleGreys(c, r.ID, from, from+6)); longest > 500*time.Millisecond {
		t.Errorf("the camera is frozen or missing for %v", longest)
	}
}

// With no mixer nobody asks it for keyframes, so the successor decodes one long chain.
//
//e2e:cores 3
func TestACameraThatSendsKeyframesOnRequestOutlastsATimeWithNoMixer(t *testing.T) {
	film, c := greyFilm(t, "640x360", 1500), startManualCell(t)
	r := openRealRoom(c, api.NewRoom{Speakers: 2})
	startFilmCamera(c, r.ID, film)
	awaitMotion(c, r.ID)
	c.letRun(r.ID, 2)
	from, _ := c.segments(r.ID)
	mixer := c.node("mixer-0")
	killNodes(mixer)
	time.Sleep(15 * time.Second)
	mixer.start()
	c.letRun(r.ID, 20)
	if longest, _ := stillness(middleGreys(c, r.ID, from, from+20)); longest > 500*time.Millisecond || skippedTime(c, r.ID) > 0 {
		t.Errorf("the camera is frozen or missing for %v, and the recording skips %v", longest, skippedTime(c, r.ID))
	}
}
