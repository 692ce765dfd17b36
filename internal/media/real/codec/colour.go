package codec

import (
	"image"
	"math"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
)

// feedColour is BT.709 throughout, in limited range.
var feedColour = media.Colour{Primaries: 1, Transfer: 1, Matrix: 1}

// lumaWeights has the shares of red and of blue in luma, for each matrix of H.273 but BT.601's.
var lumaWeights = map[uint8][2]float64{1: {.2126, .0722}, 4: {.30, .11}, 7: {.212, .087}, 9: {.2627, .0593}, 10: {.2627, .0593}}

// A gamut is the CIE x and y of red, green and blue.
type gamut [3][2]float64

// wideGamuts has those primaries of H.273 that differ visibly from BT.709's. Those of standard definition
// do not count: senders name them for any BT.601 video, without having converted their sRGB pictures.
var wideGamuts = map[uint8]gamut{
	4:  {{.67, .33}, {.21, .71}, {.14, .08}},       // NTSC of 1953
	8:  {{.681, .319}, {.243, .692}, {.145, .049}}, // film
	9:  {{.708, .292}, {.170, .797}, {.131, .046}}, // BT.2020
	11: {{.680, .320}, {.265, .690}, {.150, .060}}, // DCI-P3
	12: {{.680, .320}, {.265, .690}, {.150, .060}}, // Display P3
}

// displayGamma is that of the screen for which BT.709, and every transfer like it, is graded (BT.1886).
const displayGamma = 2.4

// otherTransfers turn a signal into light, with white at 1, for the transfers of H.273 that are unlike BT.709's.
// HDR's white is at 203 cd/m² (BT.2408), and what is brighter is clipped.
var otherTransfers = map[uint8]func(float64) float64{
	8: func(v float64) float64 { return v },
	16: func(v float64) float64 { // PQ
		p := math.Pow(v, 1/78.84375)
		return math.Pow(max(0, p-.8359375)/(18.8515625-18.6875*p), 1/.1593017578125) * 10000 / 203
	},
	18: func(v float64) float64 { // HLG
		scene := v * v / 3
		if v > .5 {
			scene = (math.Exp((v-.55991073)/.17883277) + .28466892) / 12
		}
		return math.Pow(scene, 1.2) * 1000 / 203
	},
}

type matrix [3][3]float64

var identity = diagonal([3]float64{1, 1, 1})

func diagonal(v [3]float64) matrix { return matrix{{0: v[0]}, {1: v[1]}, {2: v[2]}} }

func (m *matrix) apply(a, b, c float64) (x, y, z float64) {
	return m[0][0]*a + m[0][1]*b + m[0][2]*c, m[1][0]*a + m[1][1]*b + m[1][2]*c, m[2][0]*a + m[2][1]*b + m[2][2]*c
}

func product(m, n matrix) (p matrix) {
	for j := range 3 {
		p[0][j], p[1][j], p[2][j] = m.apply(n[0][j], n[1][j], n[2][j])
	}
	return p
}

func inverse(m matrix) (adjugate matrix) {
	for i := range 3 {
		for j := range 3 {
			adjugate[j][i] = m[(i+1)%3][(j+1)%3]*m[(i+2)%3][(j+2)%3] - m[(i+1)%3][(j+2)%3]*m[(i+2)%3][(j+1)%3]
		}
	}
	scale := 1 / product(m, adjugate)[0][0]
	return product(adjugate, diagonal([3]float64{scale, scale, scale}))
}

// toXYZ returns the matrix from a gamut's linear RGB, with white at D65.
func (g gamut) toXYZ() (m matrix) {
	for j, p := range g {
		m[0][j], m[1][j], m[2][j] = p[0], p[1], 1-p[0]-p[1]
	}
	back := inverse(m)
	red, green, blue := back.apply(.3127, .3290, .3583)
	return product(m, diagonal([3]float64{red, green, blue}))
}

// toRGB returns the matrix from a colour's samples, less those of black, to RGB from 0 to 1. It also returns the luma of black.
func toRGB(c media.Colour) (_ matrix, black float64) {
	weights, ok := lumaWeights[c.Matrix]
	if !ok {
		weights = [2]float64{.299, .114}
	}
	r, g, b := weights[0], 1-weights[0]-weights[1], weights[1]
	luma, chroma, black := 219.0, 224.0, 16.0
	if c.FullRange {
		luma, chroma, black = 255, 255, 0
	}
	scale := diagonal([3]float64{luma, chroma / 2 / (1 - b), chroma / 2 / (1 - r)})
	return inverse(product(scale, matrix{{r, g, b}, {-r, -g, 1 - b}, {1 - r, -g, -b}})), black
}

// A palette converts pictures of one colour to the feed's.
type palette struct {
	from  media.Colour
	black float64
	// samples takes the source's samples straight to the feed's. It will do unless toLight is set.
	samples matrix
	vectors vectorMatrix

	in, gamut, out    matrix
	toLight, toSignal *curve
}

// A vectorMatrix is a palette's samples in fixed point, with vectorScale for 1. Its black and
// neutral, which are added last, have vectorFraction bits behind the point.
type vectorMatrix struct {
	gain, lumaBlue, lumaRed, blueBlue, blueRed, redBlue, redRed int16
	black, neutral                                              int16
}

const vectorScale, vectorFraction = 1 << 13, 5

func newVectorMatrix(m *matrix, black float64) vectorMatrix {
	factor := func(row, column int) int16 { return int16(math.Round(m[row][column] * vectorScale)) }
	base := func(v float64) int16 { return int16(math.Round(v * (1 << vectorFraction))) }
	return vectorMatrix{
		factor(0, 0), factor(0, 1), factor(0, 2), factor(1, 1), factor(1, 2), factor(2, 1), factor(2, 2), base(16.5 - black*m[0][0]), base(128.5),
	}
}

// A curve is a function on 0 to 1, as a table.
type curve [1 << 13]float32

func newCurve(f func(float64) float64) *curve {
	c := new(curve)
	for i := range c {
		c[i] = float32(f(float64(i) / float64(len(c)-1)))
	}
	return c
}

func (c *curve) at(v float64) float64 {
	return float64(c[max(0, min(len(c)-1, int(v*float64(len(c)-1)+.5)))])
}

func newPalette(from media.Colour) *palette {
	p := &palette{from: from, gamut: identity}
	p.in, p.black = toRGB(from)
	feedToRGB, _ := toRGB(feedColour)
	p.out = inverse(feedToRGB)
	p.samples = product(p.out, p.in)
	p.vectors = newVectorMatrix(&p.samples, p.black)
	wide, isWide := wideGamuts[from.Primaries]
	transfer, isOther := otherTransfers[from.Transfer]
	if isWide {
		p.gamut = product(inverse(gamut{{.64, .33}, {.30, .60}, {.15, .06}}.toXYZ()), wide.toXYZ())
	}
	if !isOther {
		transfer = func(v float64) float64 { return math.Pow(v, displayGamma) }
	}
	if isWide || isOther {
		p.toLight, p.toSignal = newCurve(transfer), newCurve(func(v float64) float64 { return math.Pow(v, 1/displayGamma) })
	}
	return p
}

// convert changes a picture in place.
func (p *palette) convert(picture *image.YCbCr) {
	convertRows := p.convertSamples
	if p.toLight != nil {
		convertRows = p.convertLight
	} else if p.from.Matrix == feedColour.Matrix && !p.from.FullRange {
		return
	}
	planes := layout.PlanesOf(picture, picture.Rect)
	for y := range planes[1].Height {
		convertRows(planes[0].Row(2*y), planes[0].Row(2*y+1), planes[1].Row(y), planes[2].Row(y))
	}
}

// convertSamples converts two rows of luma and their chroma. Nearly every browser's video takes this path, so it is in
// fixed point. Grey is grey under every matrix, so the new chroma does not depend on luma.
func (p *palette) convertSamples(top, bottom, cb, cr []byte) {
	m, done := &p.vectors, 0
	if vectors := len(cb) / 16; hasSIMD && vectors > 0 {
		done = 16 * vectors
		convertVectors(&top[:2*done][0], &bottom[:2*done][0], &cb[0], &cr[:done][0], vectors, m)
	}
	sample := func(v int32) byte { return byte(min(max(0, v), 256*vectorScale-1) / vectorScale) }
	gain, lumaBlue, lumaRed := int32(m.gain), int32(m.lumaBlue), int32(m.lumaRed)
	blueBlue, blueRed, redBlue, redRed := int32(m.blueBlue), int32(m.blueRed), int32(m.redBlue), int32(m.redRed)
	black, neutral := int32(m.black)*(vectorScale>>vectorFraction), int32(m.neutral)*(vectorScale>>vectorFraction)
	for x := done; x < len(cb); x++ {
		blue, red := int32(cb[x])-128, int32(cr[x])-128
		cb[x], cr[x] = sample(neutral+blueBlue*blue+blueRed*red), sample(neutral+redBlue*blue+redRed*red)
		offset, above, below := black+lumaBlue*blue+lumaRed*red, (*[2]byte)(top[2*x:]), (*[2]byte)(bottom[2*x:])
		above[0], above[1] = sample(offset+gain*int32(above[0])), sample(offset+gain*int32(above[1]))
		below[0], below[1] = sample(offset+gain*int32(below[0])), sample(offset+gain*int32(below[1]))
	}
}

// convertLight converts two rows of luma and their chroma by way of linear light.
func (p *palette) convertLight(top, bottom, cb, cr []byte) {
	for x := range cb {
		var blues, reds float64
		for _, luma := range [...]*byte{&top[2*x], &top[2*x+1], &bottom[2*x], &bottom[2*x+1]} {
			r, g, b := p.in.apply(float64(*luma)-p.black, float64(cb[x])-128, float64(cr[x])-128)
			r, g, b = p.gamut.apply(p.toLight.at(r), p.toLight.at(g), p.toLight.at(b))
			y, blue, red := p.out.apply(p.toSignal.at(r), p.toSignal.at(g), p.toSignal.at(b))
			*luma, blues, reds = byte(16.5+y), blues+blue, reds+red
		}
		cb[x], cr[x] = byte(128.5+blues/4), byte(128.5+reds/4)
	}
}
