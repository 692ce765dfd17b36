package synthetic

import (
	"image"
	"math/bits"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// A painter encodes a canvas, frame after frame. A keyframe draws the faces in raw
// macroblocks on flat ones. A delta frame only moves them from where they were,
// so it is of no use without every frame since the keyframe.
type painter struct {
	*canvas
	frameRate int
	shown     []figure // in the last frame
	next      []figure
	depth     int // frames since the keyframe
}

// These are in macroblocks.
const widestCanvas, tallestCanvas = 43, 25

// compose sets the next frame's figures, and reports whether they are those of
// the last, merely moved. Only then can a delta frame show them.
func (p *painter) compose(frameTags []FrameTag) (moved bool) {
	p.next = p.arrange(p.next[:0], frameTags, p.frameRate)
	return slices.EqualFunc(p.shown, p.next, func(a, b figure) bool { return a.look == b.look && a.tile == b.tile })
}

// paint appends the composed frame as one NAL unit.
func (p *painter) paint(dst []byte, key bool, number uint64) []byte {
	var w nalWriter
	if key {
		p.depth = 0
		w = newNAL(dst, nalKey)
		w.keyHeader(uint8(number))
		p.draw(&w)
	} else {
		p.depth++
		w = newNAL(dst, nalDelta)
		w.deltaHeader(p.depth)
		p.move(&w)
	}
	p.shown, p.next = p.next, p.shown
	return w.finish()
}

// A row is the plan of one row of a keyframe's macroblocks. Each mask has a bit for each of them, the leftmost lowest.
type row struct {
	walls [widestCanvas]colour
	faces uint64 // those that are part of a face
	edges uint64 // those whose wall differs from that on their left, and the first
}

// draw writes a keyframe's macroblocks. Most are like the one on their left, and it looks only at the others.
func (p *painter) draw(w *nalWriter) {
	var r row
	for y := range p.height {
		wallsAbove, facesAbove := r.walls, r.faces
		p.plan(&r, y)
		written := 0
		for others := r.edges | r.faces | r.faces<<1 | facesAbove; others != 0; others &= others - 1 {
			x := bits.TrailingZeros64(others)
			w.sameMacroblocks(x - written)
			switch written = x + 1; {
			case r.faces>>x&1 != 0:
				w.rawMacroblock()
				w.buf = p.figureAt(x, y).appendSamples(w.buf, x, y)
			case x > 0 && r.faces>>(x-1)&1 == 0:
				w.flatMacroblock(fromLeft, r.walls[x-1], r.walls[x], facesAbove>>x&1 != 0)
			case y > 0:
				w.flatMacroblock(fromAbove, wallsAbove[x], r.walls[x], x > 0)
			default:
				w.flatMacroblock(fromGrey, colour{128, 128, 128}, r.walls[x], false)
			}
		}
		w.sameMacroblocks(p.width - written)
	}
}

// plan changes the plan of the row above into that of row y.
func (p *painter) plan(r *row, y int) {
	r.faces = 0
	newWalls := y == 0
	for i := range p.next {
		f := &p.next[i]
		if newWalls = newWalls || y == f.tile.Min.Y || y == f.tile.Max.Y; f.blocks.Min.Y <= y && y < f.blocks.Max.Y {
			r.faces |= 1<<f.blocks.Max.X - 1<<f.blocks.Min.X
		}
	}
	if !newWalls {
		return
	}
	for x := range r.walls {
		r.walls[x] = backdrop
	}
	r.edges = 1
	for i := range p.next {
		if f := &p.next[i]; f.tile.Min.Y <= y && y < f.tile.Max.Y {
			for x := f.tile.Min.X; x < f.tile.Max.X; x++ {
				r.walls[x] = walls[f.look]
			}
			r.edges |= (1<<f.tile.Min.X | 1<<f.tile.Max.X) & (1<<p.width - 1)
		}
	}
}

// figureAt returns the figure whose face has a macroblock, or nil.
func (p *painter) figureAt(x, y int) *figure {
	for i := range p.next {
		if image.Pt(x, y).In(p.next[i].blocks) {
			return &p.next[i]
		}
	}
	return nil
}

// appendSamples appends the macroblock at x, y, which the face touches.
func (f *figure) appendSamples(dst []byte, x, y int) []byte {
	const half, size = mbSize / 2, mbSize * mbSize * 3 / 2
	img := f.portrait()
	at := image.Pt(x+1, y+1).Mul(mbSize).Sub(f.face.Min)
	// Every portrait has the same strides, so these arrays spare each row its checks of bounds.
	luma := (*[(mbSize-1)*portraitSide + mbSize]byte)(img.Y[at.Y*portraitSide+at.X:])
	const chromaSide, chromaSpan = portraitSide / 2, (half-1)*portraitSide/2 + half
	chroma := at.Y/2*chromaSide + at.X/2
	cb, cr := (*[chromaSpan]byte)(img.Cb[chroma:]), (*[chromaSpan]byte)(img.Cr[chroma:])

	dst = slices.Grow(dst, size)[:len(dst)+size]
	out := (*[size]byte)(dst[len(dst)-size:])
	for i := range mbSize {
		*(*[mbSize]byte)(out[i*mbSize:]) = [mbSize]byte(luma[i*portraitSide:])
	}
	for i := range half {
		*(*[half]byte)(out[mbSize*mbSize+i*half:]) = [half]byte(cb[i*chromaSide:])
		*(*[half]byte)(out[mbSize*mbSize+(half+i)*half:]) = [half]byte(cr[i*chromaSide:])
	}
	return dst
}

// A motion is what a delta frame does for one figure. Each macroblock under the
// face copies from where the face was, and each that the face has left copies the
// bare corner of its tile.
type motion struct {
	changed, face image.Rectangle
	corner        image.Point
	shift         vector
	// top is the code of each macroblock in the face's first row, if the face has left no macroblock. Otherwise it is empty.
	top code
}

// at returns the vector of a macroblock in the figure's tile.
func (m *motion) at(x, y int) vector {
	switch at := image.Pt(x, y); {
	case at.In(m.face):
		return m.shift
	case at.In(m.changed):
		return vector{int16((m.corner.X - x) * mbSize), int16((m.corner.Y - y) * mbSize)}
	}
	return vector{}
}

// writeRow writes those of the figure's macroblocks in row y that cannot be skipped. The row begins with macroblock number
// first. It takes and returns how many of the frame's macroblocks are done.
func (m *motion) writeRow(w *nalWriter, y, first, done int) int {
	var left vector
	above := m.at(m.changed.Min.X, y-1)
	for x := m.changed.Min.X; x < m.changed.Max.X; x++ {
		v, aboveRight := m.at(x, y), m.at(x+1, y-1)
		if v != left || v != above {
			w.movedMacroblock(first+x-done, moveCode(v, left, above, aboveRight))
			done = first + x + 1
		}
		left, above = v, aboveRight
	}
	return done
}

// move writes a delta frame's macroblocks. One that is skipped moves as its
// neighbours to the left and above do, and stands still if either of them does.
func (p *painter) move(w *nalWriter) {
	var motions [room.MaxSeats]motion
	var movedIn [tallestCanvas]uint16 // a bit for each figure that changes in a row
	for i := range p.next {
		was, is, m := &p.shown[i], &p.next[i], &motions[i]
		d := was.face.Min.Sub(is.face.Min)
		if d == (image.Point{}) {
			continue
		}
		m.changed, m.face, m.corner, m.shift = is.blocks, is.blocks, is.tile.Min, vector{int16(d.X), int16(d.Y)}
		if was.blocks.In(is.blocks) && is.blocks.Dx() > 1 {
			m.top = moveCode(m.shift, vector{}, vector{}, vector{})
		} else {
			m.changed = is.blocks.Union(was.blocks)
		}
		for y := m.changed.Min.Y; y < m.changed.Max.Y; y++ {
			movedIn[y] |= 1 << i
		}
	}
	done := 0
	for y, moved := range movedIn[:p.height] {
		for first := y * p.width; moved != 0; moved &= moved - 1 {
			switch m := &motions[bits.TrailingZeros16(moved)]; {
			case m.top.width == 0:
				done = m.writeRow(w, y, first, done)
			case y > m.face.Min.Y: // Only the first differs from a neighbour, and those above predict it exactly.
				w.putCode(golomb(first + m.face.Min.X - done).then(predictedMove))
				done = first + m.face.Min.X + 1
			default:
				w.movedMacroblock(first+m.face.Min.X-done, m.top)
				for range m.face.Dx() - 1 {
					w.putCode(golomb(0).then(m.top))
				}
				done = first + m.face.Max.X
			}
		}
	}
	w.unsigned(p.width*p.height - done)
}
