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

// fit draws src as large as it will go in place, whole and in its own shape.
func fit(dst *image.YCbCr, place image.Rectangle, src *image.YCbCr) {
	fill(dst, place, letterbox)
	if src.Rect.Empty() {
		return
	}
	size := image.Pt(place.Dx(), src.Rect.Dy()*place.Dx()/src.Rect.Dx())
	if size.Y > place.Dy() {
		size = image.Pt(src.Rect.Dx()*place.Dy()/src.Rect.Dy(), place.Dy())
	}
	even := func(p image.Point) image.Point { return image.Pt(p.X&^1, p.Y&^1) }
	corner := place.Min.Add(even(place.Size().Sub(size).Div(2)))
	from := planesOf(src, src.Rect)
	for i, to := range planesOf(dst, image.Rectangle{corner, corner.Add(even(size))}) {
		scale(to, from[i])
	}
}

// scale interpolates bilinearly, first between two rows and then along the result.
// x/image/draw has no fast path for single channels.
func scale(dst, src plane) {
	columns := make([]sample, dst.width)
	for x := range columns {
		columns[x] = sampleAt(x, dst.width, src.width)
	}
	line := make([]uint32, src.width)
	for y := range dst.height {
		s := sampleAt(y, dst.height, src.height)
		above, below := src.row(s.before)[:len(line)], src.row(s.after)[:len(line)]
		for x := range line {
			line[x] = uint32(above[x])*(256-s.weight) + uint32(below[x])*s.weight
		}
		row := dst.row(y)[:len(columns)]
		for x, c := range columns {
			row[x] = byte((line[c.before]*(256-c.weight) + line[c.after]*c.weight) >> 16)
		}
	}
}

// A sample lies between two pixels, weight 256ths of the way to the second.
type sample struct {
	before, after int
	weight        uint32
}

// sampleAt returns where the centre of the i-th of n pixels falls among of.
func sampleAt(i, n, of int) sample {
	at := max(0, (2*i+1)*of*128/n-128)
	return sample{at >> 8, min(at>>8+1, of-1), uint32(at & 255)}
}
