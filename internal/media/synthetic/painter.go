package synthetic

import (
	"image"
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

// widestCanvas is in macroblocks.
const widestCanvas = 43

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

// A cell is what a keyframe has in one macroblock: part of a face, or only a wall.
type cell struct {
	wall colour
	face uint8 // which figure's, from 1
}

func (p *painter) draw(w *nalWriter) {
	var rows [2][widestCanvas]cell
	for y := range p.height {
		row, above := rows[y&1][:p.width], rows[y&1^1][:p.width]
		p.plan(row, y)
		for x, c := range row {
			switch {
			case c.face != 0:
				w.rawMacroblock()
				w.buf = p.next[c.face-1].appendSamples(w.buf, x, y)
			case x > 0 && c == row[x-1] && above[x].face == 0:
				w.sameMacroblock()
			case x > 0 && row[x-1].face == 0:
				w.flatMacroblock(fromLeft, row[x-1].wall, c.wall, above[x].face != 0)
			case y > 0:
				w.flatMacroblock(fromAbove, above[x].wall, c.wall, x > 0)
			default:
				w.flatMacroblock(fromGrey, colour{128, 128, 128}, c.wall, false)
			}
		}
	}
}

func (p *painter) plan(row []cell, y int) {
	fill := func(r image.Rectangle, c cell) {
		for x := r.Min.X; x < r.Max.X && y >= r.Min.Y && y < r.Max.Y; x++ {
			row[x] = c
		}
	}
	fill(image.Rect(0, 0, p.width, p.height), cell{wall: backdrop})
	for i := range p.next {
		f := &p.next[i]
		fill(f.tile, cell{wall: walls[f.look]})
		fill(f.blocks, cell{face: uint8(i + 1)})
	}
}

// appendSamples appends the macroblock at x, y, which the face touches.
func (f *figure) appendSamples(dst []byte, x, y int) []byte {
	const half, size = mbSize / 2, mbSize * mbSize * 3 / 2
	img := f.portrait()
	at := image.Pt(x+1, y+1).Mul(mbSize).Sub(f.face.Min)
	luma, chroma := img.YOffset(at.X, at.Y), img.COffset(at.X, at.Y)

	dst = slices.Grow(dst, size)[:len(dst)+size]
	out := (*[size]byte)(dst[len(dst)-size:])
	for i := range mbSize {
		*(*[mbSize]byte)(out[i*mbSize:]) = [mbSize]byte(img.Y[luma+i*img.YStride:])
	}
	for i := range half {
		*(*[half]byte)(out[mbSize*mbSize+i*half:]) = [half]byte(img.Cb[chroma+i*img.CStride:])
		*(*[half]byte)(out[mbSize*mbSize+(half+i)*half:]) = [half]byte(img.Cr[chroma+i*img.CStride:])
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
}

func (m *motion) at(x, y int) vector {
	if image.Pt(x, y).In(m.face) {
		return m.shift
	}
	return vector{int16((m.corner.X - x) * mbSize), int16((m.corner.Y - y) * mbSize)}
}

// move writes a delta frame's macroblocks. One that is skipped moves as its
// neighbours to the left and above do, and stands still if either of them does.
func (p *painter) move(w *nalWriter) {
	motions := make([]motion, 0, room.MaxSeats)
	for i := range p.next {
		was, is := &p.shown[i], &p.next[i]
		if d := was.face.Min.Sub(is.face.Min); d != (image.Point{}) {
			motions = append(motions, motion{is.blocks.Union(was.blocks), is.blocks, is.tile.Min, vector{int16(d.X), int16(d.Y)}})
		}
	}
	var rows [2][widestCanvas]vector
	written := 0
	for y := range p.height {
		row, above := &rows[y&1], &rows[y&1^1]
		clear(row[:])
		for i := range motions {
			m := &motions[i]
			if y < m.changed.Min.Y || y >= m.changed.Max.Y {
				continue
			}
			for x := m.changed.Min.X; x < m.changed.Max.X; x++ {
				v := m.at(x, y)
				if row[x] = v; v != row[x-1] || v != above[x] {
					w.movedMacroblock(y*p.width+x-written, v, row[x-1], above[x], above[x+1])
					written = y*p.width + x + 1
				}
			}
		}
	}
	w.unsigned(p.width*p.height - written)
}
