package e2e

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kiteline.dev/kiteline/internal/room"
)

// A person is a Chromium whose camera shows one colour and whose microphone hums one note.
type person struct {
	name, colour string
	hertz        int
}

var (
	ann = person{"Ann", "red", 300}
	bob = person{"Bob", "lime", 700}
	cyd = person{"Cyd", "blue", 1600} // A loud mix of the other two has their sums and differences, such as 2 x 700 - 300 Hz.
)

func (p person) open(t *testing.T, url string) *browser {
	camera, microphone := filepath.Join(t.TempDir(), "camera.y4m"), filepath.Join(t.TempDir(), "microphone.wav")
	picture := fmt.Sprintf("color=%s:640x360:r=15[back];color=white:60x60[spot];[back][spot]overlay=x='290+200*sin(PI*t)':y=150", p.colour)
	// The note comes in syllables, or the browser would take it for noise and remove it.
	sound := fmt.Sprintf("aevalsrc=0.5*sin(2*PI*%d*t)*max(0\\,sin(4*PI*t)):s=48000", p.hertz)
	_ = os.WriteFile(camera, ffmpegFrom(t, nil, "-f", "lavfi", "-i", picture, "-t", "2", "-pix_fmt", "yuv420p", "-f", "yuv4mpegpipe"), 0o600)
	ffmpegFrom(t, nil, "-f", "lavfi", "-i", sound, "-t", "2", microphone, "-t", "0", "-f", "null")
	return openBrowser(t, url, chromedp.Flag("use-file-for-fake-video-capture", camera),
		chromedp.Flag("use-file-for-fake-audio-capture", microphone))
}

// enter goes through the studio's lobby, by keyboard alone.
func (b *browser) enter(name string) {
	b.t.Helper()
	b.until(`window.preview?.videoWidth > 0 && document.activeElement.id === "name"`)
	b.screenshot("lobby")
	if err := chromedp.Do(b.ctx, chromedp.KeyEvent(name+kb.Enter)); err != nil {
		b.t.Fatal(err)
	}
	b.until(`!onAir.hidden`)
}

// press clicks the button with some text, within whatever has that label if one is given.
func (b *browser) press(within, text string) {
	b.t.Helper()
	button := fmt.Sprintf(`[...(document.querySelector('[aria-label="%s"]') ?? `+
		`document).querySelectorAll("button")].find((b) => b.innerText === %q && b.checkVisibility())`, within, text)
	// One script finds it and clicks it, since the page may be redrawn between two.
	b.until("((button) => button && (window.confirm = () => true, button.click(), true))(%s)", button)
}

func (b *browser) link(button string) string {
	eval[any](b, `sharedLink.value = ""`)
	b.press("", button)
	b.until(`sharedLink.value`)
	return eval[string](b, `return sharedLink.value`)
}

// seesMoving waits until so many tiles of the studio have each shown ten more frames.
func (b *browser) seesMoving(count int) {
	b.t.Helper()
	b.until(`await Promise.all([...tiles.querySelectorAll("video")].map(async (video) => {
		for (let i = 0; i < 10; i++) await new Promise((done, fail) => (video.requestVideoFrameCallback(done), setTimeout(fail, 1000)));
	})).then((moved) => moved.length === %d, () => false)`, count)
}

// A sighting is who is in one segment of a feed.
type sighting struct {
	seen, heard string
	levels      [3]int // of each one's note
	largest     string // whose colour covers the most
}

// look has ffmpeg decode a segment, and looks for each person's colour and note.
func (c *cell) look(id room.ID, segment int) (s sighting) {
	data := slices.Concat(download(c.t, c.file(id, "init.mp4")), download(c.t, c.file(id, fmt.Sprint(segment, ".m4s"))))
	pixels := ffmpegFrom(c.t, data, "-i", "-", "-s", "160x90", "-pix_fmt", "rgb24", "-f", "rawvideo")
	sound := ffmpegFrom(c.t, data, "-i", "-", "-ac", "1", "-ar", "8000", "-f", "s16le")
	most := 0
	for channel, p := range []person{ann, bob, cyd} {
		area := 0
		for rgb := range slices.Chunk(pixels, 3) {
			if int(rgb[channel])-int(rgb[(channel+1)%3])-int(rgb[(channel+2)%3]) > 200 {
				area++
			}
		}
		if area > 0 {
			s.seen += p.name
		}
		if area > most {
			most, s.largest = area, p.name
		}
		if s.levels[channel] = int(math.Ceil(loudness(sound, p.hertz))); s.levels[channel] > 100 {
			s.heard += p.name
		}
	}
	return s
}

// loudness returns the greatest amplitude of one note in any 50 ms of 8 kHz audio.
//
// A gap in a louder note clicks, and a click has some of every frequency, less with the distance from that note.
// So a window counts only if it has more of this note than of those 100 Hz below and above.
// Several clicks can add up to such a peak, but only to a faint and broad one.
func loudness(sound []byte, hertz int) (most float64) {
	const window, loudestClicks = 400, 400
	for from := 0; 2*from < len(sound); from += window / 20 { // They overlap, so that one has any packet in its middle.
		samples := sound[2*from : min(len(sound), 2*(from+window))]
		amplitude := func(hertz int) float64 {
			var re, im float64
			for i := 0; i+1 < len(samples); i += 2 {
				hann := 1 - math.Cos(math.Pi*float64(i)/window)
				sin, cos := math.Sincos(math.Pi * float64(hertz*i) / 8000)
				v := hann * float64(int16(binary.LittleEndian.Uint16(samples[i:])))
				re, im = re+v*cos, im+v*sin
			}
			return 2 * math.Hypot(re, im) / window
		}
		a, beside := amplitude(hertz), max(amplitude(hertz-100), amplitude(hertz+100))
		if from%window == 0 && a > max(beside, loudestClicks) || a > 10*beside {
			most = max(most, a)
		}
	}
	return most
}

//e2e:shared 2
func TestAClickIsNotTakenForANote(t *testing.T) {
	// Ann hums throughout, but for a gap of one packet. Bob hums for a stretch of samples.
	mix := func(gap, from, length int, level float64) (sound []byte) {
		for i := range 800 {
			var v float64
			if i < gap || i >= gap+160 {
				v = 16000 * math.Sin(2*math.Pi*float64(ann.hertz*i)/8000)
			}
			if i >= from && i < from+length {
				v += level * math.Sin(2*math.Pi*float64(bob.hertz*i)/8000)
			}
			sound = binary.LittleEndian.AppendUint16(sound, uint16(int16(v)))
		}
		return sound
	}
	for at := range 400 {
		if got := loudness(mix(at, 0, 0, 0), bob.hertz); got > 100 {
			t.Fatalf("a gap at sample %d is heard as Bob, at %.0f", at, got)
		}
		for _, leak := range [][]byte{mix(800, at, 160, 15000), mix(800, 0, 800, 110), mix(at, at, 160, 15000)} {
			if loudness(leak, bob.hertz) <= 100 {
				t.Fatalf("a packet of Bob's at sample %d, or a whisper, is not heard", at)
			}
		}
	}
}

//e2e:shared 1
func TestTwoPeoplesClicksAreNotTakenForAThird(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// hum adds a note at any phase, in a packet that begins anywhere or else in all but that.
	hum := func(samples []float64, p person, level float64, inPacket bool) {
		from, phase := 120+random.IntN(400), 2*math.Pi*random.Float64()
		for i := range samples {
			if (i >= from && i < from+160) == inPacket {
				samples[i] += level * math.Sin(phase+2*math.Pi*float64(p.hertz*i)/8000)
			}
		}
	}
	cydIn := func(samples []float64) float64 {
		var sound []byte
		for _, v := range samples {
			sound = binary.LittleEndian.AppendUint16(sound, uint16(int16(v)))
		}
		return loudness(sound, cyd.hertz)
	}
	for range 500 {
		samples := make([]float64, 800)
		hum(samples, ann, 16000, false)
		hum(samples, bob, 16000, false)
		if got := cydIn(samples); got > 100 {
			t.Fatalf("a gap in each of two notes is heard as Cyd, at %.0f", got)
		}
		for i := range samples {
			samples[i] *= 0.5 // That leaves room for a third.
		}
		if hum(samples, cyd, 15000, true); cydIn(samples) <= 100 {
			t.Fatal("a packet of Cyd's is not heard beside those")
		}
		for i := range samples {
			samples[i] = 15000 * (math.Sin(2*math.Pi*float64(ann.hertz*i)/8000) + math.Sin(2*math.Pi*float64(bob.hertz*i)/8000))
		}
		if hum(samples, cyd, 200, true); cydIn(samples) <= 100 {
			t.Fatal("a faint packet of Cyd's is not heard beside two steady notes")
		}
	}
}

// expectFeed waits for a new segment in which exactly these people are seen and heard.
func (c *cell) expectFeed(id room.ID, people string) (s sighting) {
	c.t.Helper()
	c.letRun(id, 2)
	defer func() { c.t.Logf("the feed: %+v", s) }()
	eventually(c.t, people+" in the feed", func() bool {
		n, _ := c.segments(id)
		s = c.look(id, n-1)
		return s.seen == people && s.heard == people
	})
	return s
}

// firstSegmentAfter returns the first segment of a room that starts at or after a time.
func (c *cell) firstSegmentAfter(id room.ID, at time.Time) int {
	_, date, _ := strings.Cut(string(download(c.t, c.file(id, "replay.m3u8"))), "#EXT-X-PROGRAM-DATE-TIME:")
	date, _, _ = strings.Cut(date, "\n")
	return int(math.Ceil(at.Sub(must(time.Parse(time.RFC3339, date))).Seconds()))
}

// expectAbsent checks that a person is in no segment from one on.
func (c *cell) expectAbsent(id room.ID, p person, from int) {
	for last, _ := c.segments(id); from < last; from++ {
		if s := c.look(id, from); strings.Contains(s.seen+s.heard, p.name) {
			c.t.Errorf("segment %d began after %s was taken off the air, and has %+v", from, p.name, s)
		}
	}
}

//e2e:cores 8
func TestThreeBrowsersHostAShowAndAFourthWatches(t *testing.T) {
	t.Parallel()
	c := startOpenCell(t)
	host := ann.open(t, c.API[0]+"/studio#token="+c.AdminToken)
	host.enter(ann.name)
	id := room.ID(eval[string](host, `return watch.href.split("/").pop()`))
	if strings.Contains(eval[string](host, "return location.href"), c.AdminToken) {
		t.Error("the host's page has kept the operator's token")
	}

	guest := bob.open(t, host.link("Invite a guest"))
	guest.enter(bob.name)

	watchLink := host.link("Share with viewers")
	asker := cyd.open(t, watchLink)
	asker.until(`!ask.hidden`)
	eval[any](asker, `asker.value = %q`, cyd.name)
	asker.press("", "Ask for a seat")
	host.press("Viewers who ask for a seat", "Accept")
	asker.awaitPage("/studio")
	asker.enter("")

	viewer := openBrowser(t, watchLink)
	for _, b := range []*browser{host, guest, asker} {
		b.seesMoving(3)
	}
	host.until(`tiles.innerText.includes("Cyd") && tiles.querySelector('.talking[aria-label="Bob"]')`)
	c.expectFeed(id, "AnnBobCyd")
	host.screenshot("studio")

	host.press(bob.name, "Spotlight")
	eventually(t, "Bob in the spotlight", func() bool { return c.expectFeed(id, "AnnBobCyd").largest == bob.name })
	viewer.screenshot("show")

	status := openBrowser(t, c.API[1]+"/status#token="+c.AdminToken)
	status.until(`rooms.innerText.includes(%q)`, id)
	before := must(c.operator.Room(t.Context(), id))
	for _, node := range []string{before.Relay, before.Mixer, "edge-0"} {
		c.kill(node)
		status.until(`log.innerText.includes("%s is down")`, node)
		status.screenshot("status-" + node[:len(node)-2])
		played := eval[float64](viewer, "return feed.currentTime")
		viewer.until("feed.currentTime > %f", played+4)
		for _, b := range []*browser{host, guest, asker} {
			b.seesMoving(3)
		}
		status.until(`log.innerText.includes("%s is up")`, node)
		c.expectFeed(id, "AnnBobCyd")
	}

	host.press(cyd.name, "Mute")
	asker.until(`notice.innerText.includes("The host has muted you") && mute.innerText === "Stay off air" && onAir.hidden`)
	muted := c.firstSegmentAfter(id, time.Now())
	defer c.expectAbsent(id, cyd, muted) // Deferred, so that a failure below says whether it was a leak.
	c.expectFeed(id, "AnnBob")

	// The test kicks by itself, so that it knows the moment of the acknowledgement.
	must(c.operator.Change(t.Context(), id, room.Kick, 2))
	gone := c.firstSegmentAfter(id, time.Now())
	guest.until(`why.innerText.includes("removed you")`)
	c.expectFeed(id, "Ann")

	host.press("", "End the show")
	asker.until(`why.innerText.includes("has ended")`)
	viewer.until(`badge.innerText === "ENDED"`)
	c.expectAbsent(id, bob, gone)
	ffmpeg(t, c.file(id, "replay.m3u8"), "-f", "null")
}

//e2e:shared 2
func TestTheStudioExplainsWhatIsWrong(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	kicked := must(c.operator.Invite(t.Context(), c.demo))
	must(c.operator.Change(t.Context(), c.demo, room.Kick, kicked.Speaker))
	c.openStudio(kicked.Token).until(`why.innerText.includes("has removed you") && lobby.hidden`)
	for fragment, words := range map[string]string{"": "needs a link", "#token=x": "not complete"} {
		b := openBrowser(t, c.API[0]+"/studio"+fragment, chromedp.WindowSize(390, 800))
		b.until(`document.querySelector("#status.trouble")?.innerText.includes(%q) || preview.videoWidth > 0 && go.click()`, words)
		b.screenshot("phone")
	}
}
