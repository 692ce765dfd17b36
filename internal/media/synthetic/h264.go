package synthetic

import (
	"bytes"
	"slices"
)

// This file is the little of H.264's syntax that we write: Constrained Baseline,
// one slice to a picture, one reference, and no deblocking, so that every decoder
// arrives at exactly the pixels we meant.

// NAL unit types, with the two that RTP adds (RFC 6184).
const (
	nalDelta = 1
	nalKey   = 5
	nalSEI   = 6
	nalSPS   = 7
	nalPPS   = 8
	nalSTAP  = 24
	nalFU    = 28

	nalTypeMask  = 0x1F
	nalReference = 0x60
)

const (
	// mbSize is a macroblock's side, in pixels.
	mbSize = 16
	// quantizer is the one at which a lone DC coefficient of n adds exactly n to
	// a macroblock's luma, and 2n to its chroma.
	quantizer = 28
)

// A nalWriter appends one NAL unit.
type nalWriter struct {
	bitWriter
	start int
}

func newNAL(dst []byte, kind byte) nalWriter {
	return nalWriter{bitWriter{buf: append(dst, nalReference|kind)}, len(dst)}
}

// finish ends the unit, and breaks up whatever in it would read as a start code.
func (w *nalWriter) finish() []byte {
	w.put(1, 1)
	w.align()
	b := w.buf
	for i := w.start; ; i++ {
		zero := bytes.IndexByte(b[i:], 0)
		if i += zero; zero < 0 || i+2 >= len(b) {
			return b
		}
		if b[i+1] == 0 && b[i+2] <= 3 {
			b = slices.Insert(b, i+2, 3)
		}
	}
}

// sequenceParameters returns the SPS for a picture of this many macroblocks.
func sequenceParameters(width, height int) []byte {
	w := newNAL(nil, nalSPS)
	w.put(0x42E01F, 24) // Constrained Baseline at level 3.1, which all of WebRTC speaks
	w.unsigned(0)       // its id
	w.unsigned(4)       // frame numbers have 8 bits
	w.unsigned(2)       // pictures are shown in the order they come
	w.unsigned(1)       // one reference frame
	w.put(0, 1)         // no gaps in frame numbers
	w.unsigned(width - 1)
	w.unsigned(height - 1)
	w.put(0b110, 3)             // whole frames, not cropped
	w.put(0b1_0000_0000_11, 11) // usability information: only the restrictions that follow
	// No limit on bytes or bits, long vectors, and no reordering: a decoder that
	// knows the last shows each picture at once.
	for _, v := range []int{0, 0, 13, 11, 0, 1} {
		w.unsigned(v)
	}
	return w.finish()
}

// pictureParameters is the one PPS.
var pictureParameters = func() []byte {
	w := newNAL(nil, nalPPS)
	w.put(0b11_00_111_000, 10) // ids 0, CAVLC, one slice group, one reference, no weights
	w.signed(quantizer - 26)
	w.put(0b11_100, 5) // no offsets; slices may turn deblocking off
	return w.finish()
}()

// keyHeader opens an IDR slice. Two that follow each other must differ in id.
func (w *nalWriter) keyHeader(id uint8) {
	w.put(0b1_0001000_1, 9) // from the first macroblock, type I, our PPS
	w.put(0, 8)             // frame number
	w.unsigned(int(id))
	w.put(0b00_1_010, 6) // default marking and quantizer, no deblocking
}

// deltaHeader opens a P slice, the depth-th since a keyframe.
func (w *nalWriter) deltaHeader(depth int) {
	w.put(0b1_00110_1, 7) // from the first macroblock, type P, our PPS
	w.put(uint64(uint8(depth)), 8)
	w.put(0b000_1_010, 7) // default references, marking and quantizer, no deblocking
}

// rawMacroblock opens an I_PCM macroblock. The caller appends its samples.
func (w *nalWriter) rawMacroblock() {
	w.unsigned(25)
	w.align()
}

// A prediction is where an Intra 16x16 macroblock takes its colour from.
type prediction int

const (
	fromAbove prediction = iota
	fromLeft
	fromGrey // with no neighbours, DC prediction gives mid-grey
)

// flatMacroblock writes a macroblock of one colour, as a step from its flat
// prediction. A raw neighbour, above or to the left, changes one code table.
func (w *nalWriter) flatMacroblock(from prediction, was, is colour, besideRaw bool) {
	luma, cb, cr := int(is.y)-int(was.y), (int(is.cb)-int(was.cb))/2, (int(is.cr)-int(was.cr))/2
	tinted, kind := cb != 0 || cr != 0, 1+int(from)
	if tinted {
		kind += 4
	}
	// Chroma numbers its predictions the other way round, and the quantizer stays.
	header := golomb(kind).then(golomb(int(fromGrey - from))).then(signedGolomb(0))
	if besideRaw {
		w.putCode(header.then(coefficient(luma, code{0b000011, 6}, code{0b000000, 6})))
	} else {
		w.putCode(header.then(coefficient(luma, code{0b1, 1}, code{0b000101, 6})))
	}
	if tinted {
		w.putCode(coefficient(cb, code{0b01, 2}, code{0b000111, 6}))
		w.putCode(coefficient(cr, code{0b01, 2}, code{0b000111, 6}))
	}
}

// sameMacroblocks is flatMacroblock for most of a picture: n that are as on their left, with no raw neighbour.
func (w *nalWriter) sameMacroblocks(n int) {
	const same, most = 0b011_010_1_1, widestCode / 8
	for ; n > 0; n -= most {
		width := uint(8 * min(n, most))
		w.put(same*0x01010101010101>>(widestCode-width), width)
	}
}

// coefficient returns a CAVLC block that has at most its first coefficient, given
// the tokens for none and for one. The level is never 1 or -1, which have a
// syntax of their own: see toColour.
func coefficient(level int, none, one code) code {
	if level == 0 {
		return none
	}
	switch n := uint64(max(2*level-4, -2*level-3)); {
	case n < 14:
		one = one.then(code{1, uint(n) + 1})
	case n < 30:
		one = one.then(code{1<<4 | (n - 14), 15 + 4})
	default:
		one = one.then(code{1<<12 | (n - 30), 16 + 12})
	}
	return one.then(code{1, 1}) // No zeros come before it.
}

// A vector is a displacement in whole pixels.
type vector struct{ x, y int16 }

// movedMacroblock writes, after some unchanged ones, a macroblock that is a copy of another place in the frame before.
func (w *nalWriter) movedMacroblock(skipped int, move code) {
	w.putCode(golomb(skipped))
	w.putCode(move)
}

// moveCode returns the code of a macroblock that is a copy of what lay at v from it. Its three neighbours predict v.
func moveCode(v, left, above, aboveRight vector) code {
	dx, dy := v.x-median(left.x, above.x, aboveRight.x), v.y-median(left.y, above.y, aboveRight.y)
	// The lone bits say that the type is P_L0_16x16, and that there is no residual.
	return code{1, 1}.then(signedGolomb(4 * int(dx))).then(signedGolomb(4 * int(dy))).then(code{1, 1})
}

// predictedMove is the code of a macroblock whose vector is that which its neighbours predict.
var predictedMove = moveCode(vector{}, vector{}, vector{}, vector{})

func median(a, b, c int16) int16 { return max(min(a, b), min(max(a, b), c)) }
