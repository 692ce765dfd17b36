package codec

import (
	"bytes"
	"errors"
	"image"
	"image/jpeg"

	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// thumbnailQuality gives about 20 KB for a room of cameras.
const thumbnailQuality = 70

// keepSprites takes a job's sprites, and forgets all others.
func (c *compositor) keepSprites(sprites []*layout.Sprite) {
	known := c.painter.Sprites
	c.painter.Sprites = map[uint64]*layout.Sprite{}
	for _, s := range sprites {
		if known[s.ID] != nil {
			s = known[s.ID]
		}
		c.painter.Sprites[s.ID] = s
	}
}

// draw brings the canvas up to a scene, once its cameras have their pictures.
func (c *compositor) draw(scene job.Scene, pictures map[uint64]chan *image.YCbCr) {
	videos := make(map[uint64]layout.Video, len(scene.Tiles))
	for i, tile := range scene.Tiles {
		refitted := i >= len(c.tiles) || c.tiles[i].Camera != tile.Camera || c.tiles[i].Fill != tile.Fill
		videos[tile.Camera] = layout.Video{Picture: <-pictures[tile.Camera], New: len(tile.Frames) > 0 || refitted}
	}
	c.tiles = scene.Tiles
	c.painter.Paint(c.encoder.canvas(), scene.Layers, videos)
}

// emitThumbnail emits the canvas as a small JPEG.
func (c *compositor) emitThumbnail() error {
	s, canvas, small := scaler{lib: c.lib}, c.encoder.canvas(), new(image.YCbCr)
	defer s.close()
	if !s.scale(small, job.ThumbnailSize(canvas.Rect.Size()), canvas) {
		return errors.New("there is no memory to scale the canvas")
	}
	toJPEGColour(small)
	var b bytes.Buffer
	err := jpeg.Encode(&b, small, &jpeg.Options{Quality: thumbnailQuality})
	c.emit(job.ThumbnailTrack, job.Frame{Data: b.Bytes()})
	return err
}

// toJPEGColour turns the feed's BT.709 in limited range into BT.601 in full range. The factors are in 1/1024.
func toJPEGColour(p *image.YCbCr) {
	clamp := func(v int) byte { return byte(min(max((v+512)>>10, 0), 255)) }
	planes := layout.PlanesOf(p, p.Rect)
	for y := range planes[1].Height {
		lumas, blues, reds := [2][]byte{planes[0].Row(2 * y), planes[0].Row(2*y + 1)}, planes[1].Row(y), planes[2].Row(y)
		for x := range blues {
			cb, cr := int(blues[x])-128, int(reds[x])-128
			blues[x], reds[x] = clamp(128<<10+1154*cb-129*cr), clamp(128<<10-85*cb+1146*cr)
			for i := range 4 {
				luma := &lumas[i/2][2*x+i%2]
				*luma = clamp(1192*(int(*luma)-16) + 118*cb + 229*cr)
			}
		}
	}
}
