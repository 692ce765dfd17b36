package layout

import (
	"image"
	"image/color"
	"slices"
	"sync/atomic"
)

// A Sprite is rendered text or an image, in the canvas's own form: 4:2:0, BT.709 and limited range. It never changes.
type Sprite struct {
	ID   uint64
	Size image.Point // even
	// Planes are Y, Cb and Cr, multiplied by their opacity. Clear is 255 less the opacity of each sample
	// of Y, and of each of Cb and Cr. It is nil if the sprite is opaque.
	Planes [3][]byte
	Clear  [2][]byte
}

var sprites atomic.Uint64

// FeedColour converts an sRGB colour that is multiplied by its opacity, and so is the result.
func FeedColour(c color.RGBA) color.YCbCr {
	r, g, b, a := int32(c.R), int32(c.G), int32(c.B), int32(c.A)
	const half, black, grey = 1 << 15, 16 << 16 / 255, 128 << 16 / 255
	return color.YCbCr{
		Y:  uint8((11966*r + 40254*g + 4064*b + black*a + half) >> 16),
		Cb: uint8((-6596*r - 22188*g + 28784*b + grey*a + half) >> 16),
		Cr: uint8((28784*r - 26145*g - 2639*b + grey*a + half) >> 16),
	}
}

// NewSprite converts a picture, whose origin is zero. An odd last row or column is left out.
func NewSprite(src *image.RGBA) *Sprite {
	s := &Sprite{ID: sprites.Add(1), Size: Even(src.Rect.Size())}
	w, n := s.Size.X, s.Size.X*s.Size.Y
	s.Planes = [3][]byte{make([]byte, n), make([]byte, n/4), make([]byte, n/4)}
	s.Clear = [2][]byte{make([]byte, n), make([]byte, n/4)}
	for i := range n / 4 {
		var cb, cr, through int
		for corner := range 4 {
			x, y := i%(w/2)*2+corner%2, i/(w/2)*2+corner/2
			rgba := src.RGBAAt(x, y)
			c := FeedColour(rgba)
			s.Planes[0][y*w+x], s.Clear[0][y*w+x] = c.Y, ^rgba.A
			cb, cr, through = cb+int(c.Cb), cr+int(c.Cr), through+int(^rgba.A)
		}
		s.Planes[1][i], s.Planes[2][i], s.Clear[1][i] = byte((cb+2)/4), byte((cr+2)/4), byte((through+2)/4)
	}
	if src.Opaque() {
		s.Clear = [2][]byte{}
	}
	return s
}

// A Plane is a rectangle of one of a picture's three channels.
type Plane struct {
	Pixels                []byte
	Stride, Width, Height int
}

// Row returns one row of samples.
func (p Plane) Row(y int) []byte { return p.Pixels[y*p.Stride:][:p.Width] }

// PlanesOf cuts r, whose coordinates are even, out of a 4:2:0 picture.
func PlanesOf(p *image.YCbCr, r image.Rectangle) [3]Plane {
	luma, chroma := p.YOffset(r.Min.X, r.Min.Y), p.COffset(r.Min.X, r.Min.Y)
	return [3]Plane{
		{p.Y[luma:], p.YStride, r.Dx(), r.Dy()},
		{p.Cb[chroma:], p.CStride, r.Dx() / 2, r.Dy() / 2},
		{p.Cr[chroma:], p.CStride, r.Dx() / 2, r.Dy() / 2},
	}
}

// A Painter keeps one canvas up to date. While the layers stay the same, it paints only the video that is new, and what lies above that.
type Painter struct {
	// Sprites has those of the next frame, by ID.
	Sprites map[uint64]*Sprite
	painted []Layer
}

// A Video is a camera's picture, which is no larger than its layer. With no Picture, the layer is black.
type Video struct {
	Picture *image.YCbCr
	New     bool // since the last frame
}

// Paint draws a frame on the canvas, which must hold the last one. A frame with no layers is the default background.
func (p *Painter) Paint(canvas *image.YCbCr, layers []Layer, videos map[uint64]Video) {
	if len(layers) == 0 {
		layers = []Layer{{Place: canvas.Rect, Colour: backdrop}}
	}
	if !slices.Equal(layers, p.painted) {
		p.painted = layers
		p.paint(canvas, canvas.Rect, layers, videos)
		return
	}
	for i, l := range layers {
		if videos[l.Camera].New {
			p.paint(canvas, l.Place, layers[i:], videos) // Video is opaque, so nothing below it shows.
		}
	}
}

func (p *Painter) paint(canvas *image.YCbCr, clip image.Rectangle, layers []Layer, videos map[uint64]Video) {
	for _, l := range layers {
		switch area := l.Place.Intersect(clip); {
		case area.Empty():
		case l.Camera != 0:
			paintVideo(canvas, area, l.Place, videos[l.Camera].Picture)
		case l.Sprite != 0:
			p.Sprites[l.Sprite].paint(canvas, area, area.Min.Sub(l.Place.Min))
		default:
			fill(canvas, area, l.Colour)
		}
	}
}

func fill(dst *image.YCbCr, r image.Rectangle, c color.YCbCr) {
	if r.Empty() {
		return
	}
	for i, p := range PlanesOf(dst, r) {
		first, value := p.Row(0), [3]byte{c.Y, c.Cb, c.Cr}[i]
		for x := range first {
			first[x] = value
		}
		for y := 1; y < p.Height; y++ {
			copy(p.Row(y), first)
		}
	}
}

// paintVideo draws an area of a place that has a picture in its middle.
func paintVideo(dst *image.YCbCr, area, place image.Rectangle, src *image.YCbCr) {
	if src == nil {
		fill(dst, area, Letterbox)
		return
	}
	at := Centred(src.Rect.Size(), place)
	for _, bar := range around(at, place) {
		fill(dst, bar.Intersect(area), Letterbox)
	}
	if area = area.Intersect(at); area.Empty() {
		return
	}
	from := PlanesOf(src, area.Sub(at.Min))
	for i, to := range PlanesOf(dst, area) {
		for y := range to.Height {
			copy(to.Row(y), from[i].Row(y))
		}
	}
}

// around returns what an outer rectangle has beyond an inner one.
func around(inner, outer image.Rectangle) [4]image.Rectangle {
	return [...]image.Rectangle{
		image.Rect(outer.Min.X, outer.Min.Y, outer.Max.X, inner.Min.Y), image.Rect(outer.Min.X, inner.Max.Y, outer.Max.X, outer.Max.Y),
		image.Rect(outer.Min.X, inner.Min.Y, inner.Min.X, inner.Max.Y), image.Rect(inner.Max.X, inner.Min.Y, outer.Max.X, inner.Max.Y),
	}
}

// paint draws the part of s that begins at from.
func (s *Sprite) paint(dst *image.YCbCr, area image.Rectangle, from image.Point) {
	for i, to := range PlanesOf(dst, area) {
		chroma := min(i, 1)
		for y := range to.Height {
			at := (from.Y>>chroma+y)*(s.Size.X>>chroma) + from.X>>chroma
			if s.Clear[0] == nil {
				copy(to.Row(y), s.Planes[i][at:])
			} else {
				blend(to.Row(y), s.Planes[i][at:], s.Clear[chroma][at:])
			}
		}
	}
}

// blend lays src over dst. Multiplying by 257 and dropping 16 bits divides by 255.
func blend(dst, src, through []byte) {
	src, through = src[:len(dst)], through[:len(dst)]
	for x, under := range dst {
		dst[x] = src[x] + byte((uint32(under)*uint32(through[x])*257+1<<15)>>16)
	}
}
