package codec

import (
	"image"
	"image/color"
)

var (
	backdrop = color.YCbCr{Y: 33, Cb: 132, Cr: 127}
	// letterbox is where a picture does not fill its tile.
	letterbox = color.YCbCr{Y: 16, Cb: 128, Cr: 128}
)

// A plane is a rectangle of one of a picture's three channels.
type plane struct {
	pixels                []byte
	stride, width, height int
}

// planesOf cuts r, whose coordinates are even, out of p.
func planesOf(p *image.YCbCr, r image.Rectangle) [3]plane {
	luma, chroma := p.YOffset(r.Min.X, r.Min.Y), p.COffset(r.Min.X, r.Min.Y)
	return [3]plane{
		{p.Y[luma:], p.YStride, r.Dx(), r.Dy()},
		{p.Cb[chroma:], p.CStride, r.Dx() / 2, r.Dy() / 2},
		{p.Cr[chroma:], p.CStride, r.Dx() / 2, r.Dy() / 2},
	}
}

func (p plane) row(y int) []byte { return p.pixels[y*p.stride:][:p.width] }

func fill(dst *image.YCbCr, r image.Rectangle, c color.YCbCr) {
	for i, p := range planesOf(dst, r) {
		first := p.row(0)
		for x := range first {
			first[x] = [3]byte{c.Y, c.Cb, c.Cr}[i]
		}
		for y := 1; y < p.height; y++ {
			copy(p.row(y), first)
		}
	}
}

// paste copies a picture to the middle of a place that is large enough. With nil, the place is left black.
func paste(dst *image.YCbCr, place image.Rectangle, src *image.YCbCr) {
	if src == nil || src.Rect.Size() != place.Size() {
		fill(dst, place, letterbox)
	}
	if src == nil {
		return
	}
	corner := place.Min.Add(even(place.Size().Sub(src.Rect.Size()).Div(2)))
	from := planesOf(src, src.Rect)
	for i, to := range planesOf(dst, src.Rect.Add(corner)) {
		for y := range to.height {
			copy(to.row(y), from[i].row(y))
		}
	}
}

func even(p image.Point) image.Point { return image.Pt(p.X&^1, p.Y&^1) }
