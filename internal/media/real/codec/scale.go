package codec

import "image"

func resize(p *image.YCbCr, size image.Point) {
	if p.Rect.Size() != size {
		// Scalers write whole vectors, so rows are padded to 32 bytes of chroma, and a spare pair follows the last.
		*p = *image.NewYCbCr(image.Rect(0, 0, (size.X+63)&^63, size.Y+2), image.YCbCrSubsampleRatio420)
		p.Rect.Max = size
	}
}

// A scaler changes the size of pictures, and leaves their samples' meaning as it is, their range included.
type scaler struct {
	lib          *Library
	luma, chroma *resampler
	context      swsContext // for what those cannot do
}

// scale sets dst to src at another size, and reports whether it could. To crop, pass a SubImage with even coordinates.
func (s *scaler) scale(dst *image.YCbCr, size image.Point, src *image.YCbCr) bool {
	resize(dst, size)
	from := src.Rect.Size()
	if half := from.Add(image.Pt(1, 1)).Div(2); canResample(half, size.Div(2)) {
		if s.luma == nil || s.luma.from != from || s.luma.to != size {
			s.luma, s.chroma = newResampler(from, size), newResampler(half, size.Div(2))
		}
		s.luma.resample(dst.Y, dst.YStride, src.Y, src.YStride)
		s.chroma.resample(dst.Cb, dst.CStride, src.Cb, src.CStride)
		s.chroma.resample(dst.Cr, dst.CStride, src.Cr, src.CStride)
		return true
	}
	s.context = s.lib.prepareScaler(s.context,
		uintptr(from.X), uintptr(from.Y), formatYUV420, uintptr(size.X), uintptr(size.Y), formatYUV420, scaleByArea, 0, 0, 0)
	in, out := frameOf(src), frameOf(dst)
	return s.context != 0 && s.lib.scale(s.context, &in.planes, &in.strides, 0, int32(from.Y), &out.planes, &out.strides) > 0
}

func (s *scaler) close() { s.lib.freeScaler(s.context) }

func frameOf(p *image.YCbCr) *avFrame {
	return &avFrame{planes: [8]*byte{&p.Y[0], &p.Cb[0], &p.Cr[0]}, strides: [8]int32{int32(p.YStride), int32(p.CStride), int32(p.CStride)}}
}
