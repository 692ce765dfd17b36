package codec

import (
	"image"
	"math"
	"math/rand/v2"
	"testing"

	"kiteline.dev/kiteline/internal/media"
)

// waves returns a picture that looks the same at any size.
func waves(size image.Point) *image.YCbCr {
	p := image.NewYCbCr(image.Rectangle{Max: size}, image.YCbCrSubsampleRatio420)
	at := func(x, y, width, height int, phase float64) byte {
		return byte(128.5 + 50*math.Sin(phase+9*(float64(x)+.5)/float64(width)) + 50*math.Sin(7*(float64(y)+.5)/float64(height)))
	}
	for i := range p.Y {
		p.Y[i] = at(i%size.X, i/size.X, size.X, size.Y, 0)
	}
	for i := range p.Cb {
		x, y, height := i%p.CStride, i/p.CStride, len(p.Cb)/p.CStride
		p.Cb[i], p.Cr[i] = at(x, y, p.CStride, height, 1), at(x, y, p.CStride, height, 2)
	}
	return p
}

func furthest(a, b *image.YCbCr) (most int) {
	for y := range a.Rect.Dy() {
		for x := range a.Rect.Dx() {
			p, q := a.YCbCrAt(x, y), b.YCbCrAt(x, y)
			for _, d := range []int{int(p.Y) - int(q.Y), int(p.Cb) - int(q.Cb), int(p.Cr) - int(q.Cr)} {
				most = max(most, d, -d)
			}
		}
	}
	return most
}

func TestAPictureLooksTheSameAtAnySize(t *testing.T) {
	lib, err := Load()
	if err != nil {
		t.Fatal(err)
	}
	s, random := scaler{lib: lib}, rand.New(rand.NewPCG(1, 2))
	defer s.close()
	var got image.YCbCr
	for range 60 {
		from := image.Pt(200+random.IntN(700), 200+random.IntN(300))
		to := image.Pt(100+2*random.IntN(300), 100+2*random.IntN(150))
		if !s.scale(&got, to, waves(from)) || furthest(&got, waves(to)) > 5 {
			t.Errorf("from %v to %v, a sample is off by %d", from, to, furthest(&got, waves(to)))
		}
	}
	for _, size := range []image.Point{{2, 2}, {62, 6}, {64, 8}, {418, 234}} {
		if !s.scale(&got, size, waves(size)) || furthest(&got, waves(size)) > 0 {
			t.Errorf("a picture of %v does not stay as it is", size)
		}
	}
}

func TestVectorsConvertColoursAsSingleSamplesDo(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, colour := range []media.Colour{{}, {FullRange: true}, {Matrix: 9}, {Matrix: 1, FullRange: true}} {
		const width = 4096
		whole := image.NewYCbCr(image.Rect(0, 0, width, 2), image.YCbCrSubsampleRatio420)
		apart, p := image.NewYCbCr(whole.Rect, whole.SubsampleRatio), newPalette(colour)
		for _, planes := range [][2][]byte{{whole.Y, apart.Y}, {whole.Cb, apart.Cb}, {whole.Cr, apart.Cr}} {
			_, _ = random.Read(planes[0])
			copy(planes[1], planes[0])
		}
		p.convert(whole)
		for x := 0; x < width; x += 2 {
			p.convertSamples(apart.Y[x:], apart.Y[width+x:], apart.Cb[x/2:][:1], apart.Cr[x/2:][:1])
		}
		if off := furthest(whole, apart); off > 1 {
			t.Errorf("%+v: a sample differs by %d", colour, off)
		}
	}
}
