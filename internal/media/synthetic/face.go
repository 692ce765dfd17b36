package synthetic

import (
	"image"
	"image/color"
	"math"
	"sync"
)

// looks is how many speakers can be told apart, by colour and animal and by voice.
const looks = 12

// A look is a face on a colour.
type look uint8

// stranger is the look of a camera that is not synthetic.
const stranger look = looks

func lookOf(source uint32) look {
	if source == 0 {
		return stranger
	}
	return look(source % looks)
}

type colour struct{ y, cb, cr uint8 }

// toColour converts from 0xRRGGBB to video range. Every component is a multiple
// of four, so a step between two colours is coded exactly, and is never 1.
func toColour(rgb uint32) colour {
	y, cb, cr := color.RGBToYCbCr(uint8(rgb>>16), uint8(rgb>>8), uint8(rgb))
	narrow := func(v uint8) uint8 { return uint8(16+int(v)*7/8+2) &^ 3 }
	return colour{narrow(y), narrow(cb), narrow(cr)}
}

var (
	backdrop = toColour(0x14161F)
	walls    = func() (c [looks + 1]colour) {
		for i, rgb := range [...]uint32{
			0x3D7EA6, 0xE07A5F, 0x6D597A, 0x2A9D8F, 0x4361C2, 0xD9A441,
			0x81B29A, 0xB5446E, 0xE29578, 0x355070, 0x9C6ADE, 0x5B8E3E, 0x3A3F4B,
		} {
			c[i] = toColour(rgb)
		}
		return c
	}()
)

// A disc is the only shape in a face, which spans -1 to 1 both ways. One that is
// off centre is drawn on both sides.
type disc struct {
	x, y, r float64
	rgb     uint32
}

const ink, white, blush = 0x2B2530, 0xFAF7F2, 0xF4A6A0

var (
	animals = [...][]disc{
		{ // bear
			{.58, -.58, .3, 0xA9744F}, {.58, -.58, .16, 0xE8C39E}, {0, .1, .82, 0xA9744F}, {0, .4, .36, 0xE8C39E},
			{0, .46, .17, ink}, {0, .38, .19, 0xE8C39E}, {0, .26, .11, ink}, {.33, -.08, .09, ink},
		},
		{ // panda
			{.6, -.56, .3, ink}, {0, .1, .82, white}, {.35, 0, .22, ink}, {.32, -.03, .07, white},
			{0, .48, .17, ink}, {0, .4, .19, white}, {0, .3, .1, ink},
		},
		{ // frog
			{0, .16, .78, 0x8BC965}, {0, .22, .46, ink}, {0, .08, .53, 0x8BC965}, {.56, .3, .12, blush},
			{.42, -.52, .34, 0x8BC965}, {.42, -.52, .23, white}, {.4, -.5, .12, ink},
		},
		{ // pig
			{.6, -.56, .27, 0xE88B9A}, {0, .1, .82, 0xF8BFC6}, {.1, .32, .25, 0xE88B9A},
			{.12, .32, .07, ink}, {.36, -.12, .09, ink},
		},
		{ // chick
			{.12, -.76, .15, 0xE4572E}, {0, .1, .82, 0xFFD95A}, {.52, .3, .14, blush},
			{0, .28, .17, 0xF08A24}, {.32, -.06, .11, ink}, {.3, -.09, .035, white},
		},
		{ // mouse
			{.56, -.5, .4, 0xC5C8D4}, {.56, -.5, .26, blush}, {0, .22, .72, 0xC5C8D4}, {0, .56, .16, ink},
			{0, .48, .18, 0xC5C8D4}, {0, .38, .1, 0xE2707E}, {.27, .08, .09, ink},
		},
	}
	silhouette = []disc{{0, .5, .46, 0x8A90A0}, {0, -.34, .38, 0x3A3F4B}, {0, -.34, .32, 0x8A90A0}}
)

// largestFace is in macroblocks.
const largestFace = 7

// portraitSide is that of every portrait's image, in pixels. A smaller portrait leaves the rest of it blank.
const portraitSide = (largestFace + 2) * mbSize

// portraits holds each look at each size, drawn when first needed.
var portraits = func() (p [looks + 1][largestFace + 1]func() *image.YCbCr) {
	for l := range p {
		for size := range p[l] {
			p[l][size] = sync.OnceValue(func() *image.YCbCr { return drawPortrait(look(l), size*mbSize) })
		}
	}
	return p
}()

// drawPortrait draws a face of size pixels, with a macroblock's width of its wall all round.
func drawPortrait(l look, size int) *image.YCbCr {
	discs := silhouette
	if l != stranger {
		discs = animals[int(l)%len(animals)]
	}
	inks := make([]colour, len(discs))
	for i, d := range discs {
		inks[i] = toColour(d.rgb)
	}
	side, radius := size+2*mbSize, float64(size)/2
	img := image.NewYCbCr(image.Rect(0, 0, portraitSide, portraitSide), image.YCbCrSubsampleRatio420)
	for py := range side {
		for px := range side {
			x := math.Abs(float64(2*px+1-side)) / 2 / radius
			y := float64(2*py+1-side) / 2 / radius
			c := walls[l]
			for i, d := range discs {
				c = blend(c, inks[i], coverage(d, x, y, radius))
			}
			img.Y[img.YOffset(px, py)] = c.y
			img.Cb[img.COffset(px, py)], img.Cr[img.COffset(px, py)] = c.cb, c.cr
		}
	}
	return img
}

// coverage returns how much of a pixel a disc covers, in sixteenths. The
// conversions forbid fused arithmetic, so every processor draws the same bytes.
func coverage(d disc, x, y, pixelsPerUnit float64) int {
	dx, dy := float64(x)-d.x, float64(y)-d.y
	inside := float64((d.r - math.Sqrt(float64(dx*dx)+float64(dy*dy))) * pixelsPerUnit)
	return int(16 * max(0, min(1, inside+0.5)))
}

func blend(under, over colour, sixteenths int) colour {
	mix := func(a, b uint8) uint8 { return uint8((int(a)*(16-sixteenths) + int(b)*sixteenths) / 16) }
	return colour{mix(under.y, over.y), mix(under.cb, over.cb), mix(under.cr, over.cr)}
}
