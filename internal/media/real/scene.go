package real

import (
	"bytes"
	"cmp"
	"image"
	"image/jpeg"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// talkingLevel is the RMS of a part's samples from which a speaker counts as talking: -40 dB of full scale.
	talkingLevel = 328
	// thumbnailParts is the most parts from one thumbnail to the next.
	thumbnailParts = 5 * feed.PartsPerSegment
)

func (e *engine) Canvas() image.Point { return image.Pt(e.format.Width, e.format.Height) }

// A sceneState is what an encoder knows of how its feed looks.
type sceneState struct {
	plan layout.Plan
	// departed says that someone had a tile in the last part, and has none in this.
	departed bool
	loud     [room.MaxSeats]bool // in the last part
	// sprites are the IDs of those that the codec has.
	sprites map[uint64]bool

	// frames has who is shown with video in each frame of the part, by seat.
	frames [][room.MaxSeats]bool
	// told are the tiles of the last event, and pictured those of the last thumbnail, with nobody talking. That is nil before the first.
	told, pictured []media.TileEvent
}

// setScene lays out a part. The tiles keep their places throughout it, whether or not their video comes.
func (e *encoder) setScene(c *media.Composition) {
	s, given := &e.sceneState, cmp.Or(c.Scene, new(media.Scene))
	plan := layout.Plan{Layout: &given.Layout, Size: e.Canvas()}
	plan.Tiles = layout.Arrange(plan.Layout, plan.Size, castOf(c))
	s.departed = slices.ContainsFunc(s.plan.Tiles, func(was layout.Tile) bool {
		return !slices.ContainsFunc(plan.Tiles, func(t layout.Tile) bool { return t.Seat == was.Seat && t.Speaker == was.Speaker })
	})
	// A speaker goes on talking for one quiet part, so that their frame does not blink between words.
	loud := loudSeats(c.Spans, int(media.FirstSample(e.profile, sampleRate, e.profile.FirstFrame(1))))
	for seat := range loud {
		plan.Talking[seat] = loud[seat] || s.loud[seat]
	}
	if given.Renderer != nil {
		plan.Sprites = given.Renderer.Render(plan.Arts())
	}
	s.plan, s.loud = plan, loud
}

// castOf returns the members of a part. Without a scene, they are the seats that have video in it.
func castOf(c *media.Composition) (cast []layout.Member) {
	if c.Scene != nil {
		return c.Scene.Cast
	}
	for _, t := range slices.Concat(c.Frames...) {
		if m := (layout.Member{Seat: t.Seat, Featured: t.Spotlit}); !slices.Contains(cast, m) {
			cast = append(cast, m)
		}
	}
	slices.SortFunc(cast, func(a, b layout.Member) int { return a.Seat - b.Seat })
	return cast
}

// loudSeats returns whose sound reaches talkingLevel, over a part of so many samples. Every eighth sample is enough to tell.
func loudSeats(spans []media.Span, samples int) (loud [room.MaxSeats]bool) {
	const stride = 8
	var energy [room.MaxSeats]int64
	for _, s := range spans {
		for i := 0; i < s.Len; i += stride {
			sample := int64(s.Sound.PCM[s.From+i])
			energy[s.Seat] += sample * sample
		}
	}
	for seat, sum := range energy {
		loud[seat] = sum*stride >= talkingLevel*talkingLevel*int64(samples)
	}
	return loud
}

// addScenes gives a job the part's frames, and the sprites that its codec lacks.
func (e *encoder) addScenes(j *job.Job, c *media.Composition) {
	s := &e.sceneState
	s.frames = s.frames[:0]
	for _, tiles := range c.Frames {
		j.Scenes = append(j.Scenes, e.scene(c, tiles))
	}
	// A delta frame would leave a ghost of whoever has gone, and of their name.
	j.Scenes[0].Key = j.Scenes[0].Key || c.Part.Index() == 0 || s.departed
	j.Thumbnail = s.needsThumbnail(c)

	known := s.sprites
	s.sprites = map[uint64]bool{}
	for _, sprite := range s.plan.Sprites {
		if s.sprites[sprite.ID] = true; known[sprite.ID] {
			sprite = &layout.Sprite{ID: sprite.ID}
		}
		j.Sprites = append(j.Sprites, sprite)
	}
}

// scene lays out one frame, and notes what the codec will have decoded after it.
func (e *encoder) scene(c *media.Composition, tiles []media.Tile) (scene job.Scene) {
	plan, decoded := &e.sceneState.plan, map[*camera]*picture{}
	var cameras [room.MaxSeats]uint64
	var video [room.MaxSeats]bool
	for _, tile := range tiles {
		if c.Part < tile.Usage.BannedUntil {
			cameraOf(tile).refuse(errBanned)
			continue
		}
		place := slices.IndexFunc(plan.Tiles, func(t layout.Tile) bool { return t.Seat == tile.Seat })
		if place < 0 {
			continue // The layout has no tile for it. It is not decoded, and goes to its speaker's track.
		}
		if t, shown := e.advance(tile, c.Part); shown != nil {
			if t.Look = shown.look; shown.number >= shown.camera.wholeFrom {
				t.Place, t.Fill = plan.Tiles[place].Place, plan.Tiles[place].Fill
				cameras[tile.Seat], video[tile.Seat] = t.Camera, true
			} else {
				shown.camera.refuse(media.ErrNeedsKeyframe)
			}
			scene.Tiles, decoded[shown.camera] = append(scene.Tiles, t), shown
		}
	}
	for _, tile := range tiles {
		tile.Usage.Unshown = tile.Usage.Unshown || decoded[cameraOf(tile)] != tile.Picture
	}
	// A delta frame would leave a ghost of a picture that has gone.
	for cam := range e.decoded {
		scene.Key = scene.Key || decoded[cam] == nil
	}
	e.decoded, e.sceneState.frames, scene.Layers = decoded, append(e.sceneState.frames, video), plan.Layers(cameras)
	return scene
}

// tilesAt describes a frame of the part.
func (s *sceneState) tilesAt(frame int, talking [room.MaxSeats]bool) []media.TileEvent {
	share := func(pixels, of int) float64 { return math.Round(float64(pixels)*1e4/float64(of)) / 1e4 }
	tiles, size := make([]media.TileEvent, len(s.plan.Tiles)), s.plan.Size
	for i, t := range s.plan.Tiles {
		p := t.Place
		rect := room.Rect{X: share(p.Min.X, size.X), Y: share(p.Min.Y, size.Y), Width: share(p.Dx(), size.X), Height: share(p.Dy(), size.Y)}
		video := frame < len(s.frames) && s.frames[frame][t.Seat]
		tiles[i] = media.TileEvent{Speaker: t.Speaker, Name: t.Name, Rect: rect, Video: video, Talking: talking[t.Seat]}
	}
	return tiles
}

// events returns what goes before each of a part's renditions. The tiles are told at
// each change, and with each segment for a viewer who begins there.
func (e *encoder) events(c *media.Composition) (events []byte) {
	s, rate := &e.sceneState, e.format.FrameRate
	first := e.profile.Ticks(c.Part, rate)
	for i := range c.Frames {
		if i > 0 && (i >= len(s.frames) || s.frames[i] == s.frames[i-1]) {
			continue
		}
		if tiles := s.tilesAt(i, s.plan.Talking); s.told == nil || !slices.Equal(tiles, s.told) || i == 0 && c.Part.Index() == 0 {
			events, s.told = media.AppendTiles(events, first+uint64(i), rate, tiles), tiles
		}
	}
	return media.AppendMessages(events, first, rate, c.Messages)
}

// needsThumbnail reports whether the part's last frame is to be one. It is whenever the tiles have changed, so that the latest
// thumbnail shows nobody who is not in the latest part. But the tiles that a room's end takes away stay in it, as its recording's.
func (s *sceneState) needsThumbnail(c *media.Composition) bool {
	if s.pictured != nil && c.Scene != nil && c.Scene.Closing && len(s.plan.Tiles) == 0 {
		return false
	}
	return s.pictured == nil || c.Part%thumbnailParts == 0 || !slices.Equal(s.lastTiles(c), s.pictured)
}

func (s *sceneState) lastTiles(c *media.Composition) []media.TileEvent {
	return s.tilesAt(len(c.Frames)-1, [room.MaxSeats]bool{})
}

// appendThumbnail appends the part's thumbnail, if it needs one, and lists it in the
// encoder's table. If no codec made it, a black one takes the place of the last.
func (e *encoder) appendThumbnail(dst []byte, c *media.Composition, thumbnail []byte) []byte {
	if !e.sceneState.needsThumbnail(c) {
		return dst
	}
	if e.sceneState.pictured = e.sceneState.lastTiles(c); thumbnail == nil {
		var b bytes.Buffer
		_ = jpeg.Encode(&b, image.NewGray(image.Rectangle{Max: job.ThumbnailSize(e.Canvas())}), nil) // A buffer takes all.
		thumbnail = b.Bytes()
	}
	e.table.Add(feed.Thumbnail, 0, "", thumbnail)
	return append(dst, thumbnail...)
}
