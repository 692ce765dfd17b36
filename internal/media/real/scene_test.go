package real

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"image"
	"image/jpeg"
	"maps"
	"regexp"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/layout/art"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// oneTile is the plan of an encoder that has no engine.
var oneTile = layout.Plan{Layout: new(room.Layout), Tiles: []layout.Tile{{Place: image.Rect(0, 0, 640, 360)}}}

// onStage puts so many named speakers on air. An image's id is a source of ffmpeg's.
func (s *show) onStage(t *testing.T, speakers int, l room.Layout) {
	pictures := map[room.ImageID][]byte{}
	for _, id := range (&room.LayoutChange{Background: &l.Background, Logo: &l.Logo, Avatars: l.Avatars}).Images() {
		pictures[id] = ffmpeg(t, nil, "-f", "lavfi", "-i", string(id), "-frames", "1", "-c:v", "png", "-f", "image2pipe")
	}
	load := func(_ context.Context, id room.ImageID) ([]byte, error) { return pictures[id], nil }
	s.sceneState, s.thumbnails = &media.Scene{
		Layout: l, Renderer: patient{art.NewRenderer(art.NewFonts(t.TempDir()), load)},
	}, map[feed.Part][]byte{}
	for seat := range speakers {
		s.sceneState.Cast = append(s.sceneState.Cast, layout.Member{
			Seat: seat, Speaker: room.Speaker(seat + 1), Name: fmt.Sprint("Speaker ", seat),
		})
	}
}

// A patient renderer waits for all of its art, however slow the machine is. The test's time limit bounds that.
type patient struct{ *art.Renderer }

func (p patient) Render(arts []layout.Art) map[layout.Art]*layout.Sprite {
	for {
		if sprites := p.Renderer.Render(arts); !slices.ContainsFunc(arts, func(a layout.Art) bool { return sprites[a] == nil }) {
			return sprites
		}
	}
}

// sketch names the colours of a grid of points in each frame of the best rendition, row by row.
func (s *show) sketch(t *testing.T, columns, rows int) (frames []string) {
	scale := fmt.Sprintf("format=rgb24,scale=%d:%d:flags=neighbor", columns, rows)
	for frame := range slices.Chunk(ffmpeg(t, s.feed, "-i", "-", "-fps_mode", "passthrough", "-vf", scale, "-f", "rawvideo"), 3*columns*rows) {
		text := ""
		for i, rgb := range slices.Collect(slices.Chunk(frame, 3)) {
			if i > 0 && i%columns == 0 {
				text += " "
			}
			text += colourName(rgb)
		}
		frames = append(frames, text)
	}
	return frames
}

const redBetweenBlue = "color=blue:640x360,drawbox=210:0:220:360:red:fill"

func TestACameraFillsAPortraitCanvasOrIsShownWhole(t *testing.T) {
	s := newShowWith(feed.DefaultLadder(profile, true), film(t, redBetweenBlue, 30))
	s.onStage(t, 1, room.Layout{HideNames: true})
	s.run(1)
	s.sceneState.Layout.Fit = room.FitInside
	s.run(1)
	expectRuns(t, s.sketch(t, 3, 3), "RRR RRR RRR", "--- BRB ---")
}

func TestACustomLayoutHasItsImagesInEveryFrameThroughANewCodec(t *testing.T) {
	s := newShow(film(t, "color=red:640x360", 30), film(t, "color=white:640x360", 30))
	s.onStage(t, 3, room.Layout{
		Kind: room.Custom, Fit: room.FitFill, Background: room.Background{Image: "color=lime:64x64"},
		Tiles: []room.CustomTile{
			{Speaker: 1, Rect: room.Rect{Width: .5, Height: 1}}, {Speaker: 3, Rect: room.Rect{X: .75, Width: .25, Height: .5}},
		},
		Logo:    room.Logo{Image: "color=blue:64x64", Place: room.Rect{Width: .25, Height: .5}},
		Avatars: map[room.Speaker]room.ImageID{3: "color=red:40x90"},
	})
	s.run(2)
	s.encoder.codec.stop()
	s.run(1)
	s.encoder = s.NewEncoder().(*encoder)
	s.run(1)
	expectRuns(t, s.sketch(t, 4, 2), "BRGR RRGG")
	if !s.usage[1].Unshown {
		t.Error("video that has no tile is not left to its speaker's track")
	}
}

func tileEvents(t *testing.T, rendition []byte) (lines []string) {
	for _, text := range regexp.MustCompile(`\{"type":"tiles".*?\]\}`).FindAll(rendition, -1) {
		var e media.Event
		if err := json.Unmarshal(text, &e); err != nil {
			t.Fatal(err)
		}
		line := fmt.Sprint(e.Time)
		for _, tile := range e.Tiles {
			line += fmt.Sprintf(" %s@%.1f",
				tile.Name, tile.X) + map[bool]string{true: "+video"}[tile.Video] + map[bool]string{true: "+talking"}[tile.Talking]
		}
		lines = append(lines, line)
	}
	return lines
}

func TestEveryRenditionTellsWhoIsInWhichTile(t *testing.T) {
	s := newShow(film(t, "color=red:640x360", 30))
	s.onStage(t, 2, room.Layout{})
	s.sceneState.Cast[0].Name, s.sceneState.Cast[1].Name = `"A"`, "B"
	loud, hum := media.Sound{PCM: slices.Repeat([]int16{3000}, 9600)}, media.Sound{PCM: slices.Repeat([]int16{100}, 9600)}
	s.run(1, media.Span{Seat: 1, Sound: loud, Len: 9600}, media.Span{Seat: 0, Sound: hum, Len: 9600})
	s.run(2)
	s.sceneState.Cast, s.films = s.sceneState.Cast[1:], nil
	s.run(1)
	want := []string{`0 "A"@0.0+video B@0.5+talking`, `1 "A"@0.0+video B@0.5`, "1.533 B@0.0"}
	for _, rendition := range append(s.lower, s.feed) {
		if got := tileEvents(t, rendition); !slices.Equal(got, want) {
			t.Errorf("the feed tells %q, want %q", got, want)
		}
	}
}

func TestTheLatestThumbnailHasNobodyWhoHasLeft(t *testing.T) {
	s := redAndBlue(t)
	s.onStage(t, 2, room.Layout{})
	s.run(thumbnailParts + 3)
	s.sceneState.Cast, s.films = s.sceneState.Cast[:1], s.films[:1]
	s.run(1)
	s.sceneState.Cast, s.films, s.sceneState.Closing = nil, nil, true
	s.run(1)
	s.encoder = s.NewEncoder().(*encoder)
	s.encoder.engine = new(*s.encoder.engine)
	s.encoder.program = "false" // A successor whose codec never runs cannot know what the last one shows.
	s.run(1)
	var got []string
	for _, part := range slices.Sorted(maps.Keys(s.thumbnails)) {
		picture, line := must(jpeg.Decode(bytes.NewReader(s.thumbnails[part]))), fmt.Sprint(part, " ")
		for _, x := range []int{160, 480} {
			r, g, b, _ := picture.At(x, 180).RGBA()
			if line += colourName([]byte{byte(r >> 8), byte(g >> 8), byte(b >> 8)}); g>>8 > 8 || picture.Bounds() != image.Rect(0, 0, 640, 360) {
				t.Errorf("thumbnail %d has the bounds %v, and %d of green", part, picture.Bounds(), g>>8)
			}
		}
		got = append(got, line)
	}
	if want := []string{"0 RB", "10 RB", "13 RR", "15 --"}; !slices.Equal(got, want) {
		t.Errorf("the thumbnails are %q, want %q", got, want)
	}
}
