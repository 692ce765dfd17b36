package real

import (
	"slices"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// scene lays out one frame, and notes what the codec will have decoded after it.
func (e *encoder) scene(c *media.Composition, tiles []media.Tile) (scene job.Scene) {
	spotlight := slices.IndexFunc(tiles, func(t media.Tile) bool { return t.Spotlit })
	places := layout(e.format, len(tiles), spotlight)
	decoded := map[*camera]*picture{}
	for i, tile := range tiles {
		if c.Part < tile.Usage.BannedUntil {
			cameraOf(tile).refuse(errBanned)
			continue
		}
		if t, shown := e.advance(tile, c.Part); shown != nil {
			if t.Look = shown.look; shown.number >= shown.camera.wholeFrom {
				t.Place = places[i]
			} else {
				shown.camera.refuse(media.ErrNeedsKeyframe)
			}
			scene.Tiles, decoded[shown.camera] = append(scene.Tiles, t), shown
		}
	}
	for _, tile := range tiles {
		tile.Usage.Unshown = tile.Usage.Unshown || decoded[cameraOf(tile)] != tile.Picture
	}
	// A delta frame would leave a ghost of whoever has gone.
	for cam := range e.decoded {
		scene.Key = scene.Key || decoded[cam] == nil
	}
	e.decoded = decoded
	return scene
}
