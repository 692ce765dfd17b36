package codec

import (
	"image"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// present sets dst to the decoder's picture as its stream describes it, in the feed's colour,
// whole and as large as it will go in the camera's tile, or else cropped to fill that. It reports whether it could.
func (c *camera) present(dst *image.YCbCr, look job.Look) bool {
	src, sideways := c.decoder.shown, look.Turns%2 == 1
	shape := image.Pt(int(src.width), int(src.height))
	if look.Sample.X > 0 && look.Sample.Y > 0 {
		shape = image.Pt(shape.X*look.Sample.X, shape.Y*look.Sample.Y)
	}
	space, whole := transposed(c.fitted, sideways), src.picture()
	size := fit(shape, space)
	if c.filled && size.X > 0 && size.Y > 0 {
		// The whole picture would take size. The share of that which has the tile's shape is kept.
		kept, all := fit(space, size), whole.Rect.Size()
		crop := layout.Even(image.Pt(max(2, all.X*kept.X/size.X), max(2, all.Y*kept.Y/size.Y)))
		size, whole = space, whole.SubImage(layout.Centred(crop, whole.Rect)).(*image.YCbCr)
	}
	scaled := dst
	if look.Orientation != (avc.Orientation{}) {
		scaled = &c.unturned
	}
	if size.X == 0 || size.Y == 0 || whole.Rect.Empty() || !c.scaler.scale(scaled, size, whole) {
		return false
	}
	if scaled != dst {
		resize(dst, transposed(size, sideways))
		turn(dst, scaled, look.Orientation)
	}
	if c.palette == nil || c.palette.from != look.Colour {
		c.palette = newPalette(look.Colour)
	}
	c.palette.convert(dst)
	return true
}

// fit returns the largest even size of a shape that goes in a space.
func fit(shape, space image.Point) image.Point {
	if shape.X == 0 || shape.Y == 0 {
		return image.Point{}
	}
	return layout.Even(image.Pt(min(space.X, shape.X*space.Y/shape.Y), min(space.Y, shape.Y*space.X/shape.X)))
}

func transposed(p image.Point, sideways bool) image.Point {
	if sideways {
		return image.Pt(p.Y, p.X)
	}
	return p
}

// turn copies src to dst, which has the size that the orientation gives it.
func turn(dst, src *image.YCbCr, o avc.Orientation) {
	sources := layout.PlanesOf(src, src.Rect)
	for i, to := range layout.PlanesOf(dst, dst.Rect) {
		// The first sample of the result lies at origin in the source. Its neighbours are across and down from there.
		from := sources[i]
		origin, across, down, width, height := 0, 1, from.Stride, from.Width, from.Height
		if o.Mirrored {
			origin, across = width-1, -1
		}
		for range o.Turns {
			origin, across, down, width, height = origin+(width-1)*across, down, -across, height, width
		}
		for y := range to.Height {
			row, at := to.Row(y), origin+y*down
			for x := range row {
				row[x] = from.Pixels[at+x*across]
			}
		}
	}
}
