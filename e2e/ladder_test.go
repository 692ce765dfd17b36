package e2e

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// rendition returns some segments of one of a room's renditions, behind its initialization section.
func (c *manualCell) rendition(id room.ID, rendition, from, to int) []byte {
	folder := ""
	if rendition > 0 {
		folder = fmt.Sprint(rendition, "/")
	}
	data := download(c.t, c.file(id, folder+"init.mp4"))
	for n := from; n < to; n++ {
		data = append(data, download(c.t, c.file(id, fmt.Sprint(folder, n, ".m4s")))...)
	}
	return data
}

// expectUnbroken checks that each fragment of each track begins where the one before ends.
func expectUnbroken(t *testing.T, rendition []byte) {
	t.Helper()
	var parts fmp4.Parts
	check(parts.Unmarshal(rendition))
	ends := map[int]uint64{}
	for _, part := range parts {
		for _, track := range part.Tracks {
			if track.BaseTime != ends[track.ID] {
				t.Errorf("track %d goes from %d to %d", track.ID, ends[track.ID], track.BaseTime)
			}
			for _, sample := range track.Samples {
				ends[track.ID] += uint64(sample.Duration)
			}
		}
	}
}

//e2e:cores 3
func TestEveryRenditionOfAnOperatorsLadderOutlastsItsMixerAndLacksWhoWasKicked(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Mixer)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	for body, want := range map[string]string{
		`{"ladder": [{"width": 3840, "height": 2160, "frame_rate": 30, "bit_rate": 8000000}]}`:                "1920x1080",
		`{"ladder": [{"width": 640, "height": 360, "frame_rate": 30, "bit_rate": 400000}], "portrait": true}`: "swap",
		`{"ladder": []}`: "1 to 4", `{"engine": "synthetic", "portrait": true}`: "one rendition",
	} {
		status, answer := request(t, http.MethodPost, c.API[0]+"/v1/rooms", c.AdminToken, body)
		if status != http.StatusBadRequest || !bytes.Contains(answer, []byte(want)) {
			t.Errorf("%s: %d %s", body, status, answer)
		}
	}

	ladder := feed.Ladder{
		{Width: 360, Height: 640, FrameRate: 30, BitRate: 500_000}, {Width: 180, Height: 320, FrameRate: 15, BitRate: 150_000},
	}
	r := openRealRoom(c, api.NewRoom{Speakers: 1, Ladder: ladder})
	guest := seatListener(c, r.ID)
	pool := must(speaker.NewPool(feed.Standard, 1))
	defer pool.Close()
	go pool.Speak(t.Context(), speaker.Config{ //nolint:errcheck // the feed shows whether it spoke
		Control: c.API, Token: guest.Token, Room: r.ID, Speaker: guest.Speaker, Profile: feed.Standard, Talking: 1,
	})
	sound := func(data []byte) []byte { return ffmpegFrom(t, data, "-i", "-", "-vn", "-f", "s16le") }
	greys := func(data []byte) []byte {
		return ffmpegFrom(t, data, "-i", "-", "-an", "-fps_mode", "passthrough", "-s", "36x64", "-pix_fmt", "gray", "-f", "rawvideo")
	}
	awaitGuest := func() {
		c.letRun(r.ID, 2)
		eventually(t, "the guest in the lowest rung", func() bool {
			n, _ := c.segments(r.ID)
			data := c.rendition(r.ID, 1, n-1, n)
			return slices.Max(greys(data)) > 100 && slices.Max(sound(data)) > 0 // an empty stage is dark and silent
		})
	}
	awaitGuest()
	killNodes(c.node(must(c.operator.Room(t.Context(), r.ID)).Mixer))
	awaitGuest()

	must(c.operator.Change(t.Context(), r.ID, room.Kick, guest.Speaker))
	gone := c.firstSegmentAfterNow(r.ID)
	c.letRun(r.ID, 1)
	end := c.end(r.ID)
	playlist, best := string(download(t, c.file(r.ID, "main-replay.m3u8"))), sound(c.rendition(r.ID, 0, 0, end))
	for id := range len(ladder) + 1 {
		whole, after := c.rendition(r.ID, id, 0, end), c.rendition(r.ID, id, gone, end)
		if expectUnbroken(t, whole); !bytes.Equal(sound(whole), best) || slices.Max(sound(after)) > 0 {
			t.Errorf("rendition %d has other sound than the best, or has some after the kick", id)
		}
		if id == len(ladder) {
			break
		}
		if frames := len(greys(whole)) / (36 * 64); frames != end*ladder[id].FrameRate || slices.Max(greys(after)) > 60 {
			t.Errorf("rendition %d has %d frames in %d s, or has a picture after the kick", id, frames, end)
		}
		if !strings.Contains(playlist, fmt.Sprintf("RESOLUTION=%dx%d", ladder[id].Width, ladder[id].Height)) {
			t.Errorf("rendition %d is not in the playlist:\n%s", id, playlist)
		}
	}
}

// The system's libraries are tried by every other real room. `make test` installs FFmpeg 9 beside them, if it can.
//
//e2e:cores 1
func TestTheCodecEncodesALadderWithEachFFmpegThatIsInstalled(t *testing.T) {
	folders := append(filepath.SplitList(os.Getenv("FFMPEG_LIBRARIES")), "")
	if _, err := os.Stat(ffmpegWHIP); err == nil {
		folders = append(folders, filepath.Join(filepath.Dir(ffmpegWHIP), "../lib"))
	}
	tone := make([]int16, 48_000)
	for i := range tone {
		tone[i] = int16(8000 * math.Sin(2*math.Pi*440*float64(i)/48_000))
	}
	for _, folder := range folders {
		engine, err := real.NewEngine(feed.Standard, feed.DefaultLadder(feed.Standard, false),
			"env", "LD_LIBRARY_PATH="+folder, "../bin/kitecodec")
		if err != nil {
			t.Fatalf("with the libraries in %q: %v", folder, err)
		}
		encoder := engine.NewEncoder()
		part := encoder.Encode(nil, &media.Composition{
			Frames: make([][]media.Tile, 16), Spans: []media.Span{{Sound: media.Sound{PCM: tone}, Len: 25_600}},
		})
		best := slices.Concat(engine.Init(), part[:encoder.(media.Bundler).Tracks()[0].Ref.Size])
		heard := loudness(ffmpegFrom(t, best, "-i", "-", "-ac", "1", "-ar", "8000", "-f", "s16le"), 440)
		frames := len(ffmpegFrom(t, best, "-i", "-", "-an", "-s", "2x2", "-pix_fmt", "gray", "-f", "rawvideo")) / 4
		t.Logf("with the libraries in %q: %d frames, and a tone of %.0f", folder, frames, heard)
		if frames != 16 || math.Abs(heard/8000-1) > 0.1 {
			t.Error("want 16 and 8000")
		}
	}
}

// firstSegmentAfterNow waits for a segment that was captured after this call, and returns its number.
func (c *manualCell) firstSegmentAfterNow(id room.ID) (segment int) {
	now := time.Now()
	eventually(c.t, "a new segment", func() bool {
		var at time.Time
		segment = 0
		for line := range strings.Lines(string(download(c.t, c.file(id, "replay.m3u8")))) {
			if date := programDate.FindStringSubmatch(line); date != nil {
				at = must(time.Parse(time.RFC3339, date[1]))
			} else if strings.HasPrefix(line, "#EXTINF") {
				if at.After(now) {
					return true
				}
				at, segment = at.Add(time.Second), segment+1
			}
		}
		return false
	})
	return segment
}
