package synthetic

import "image"

// A canvas is a picture on which speakers' faces sway, each in a tile of its own
// colour. Its measures are in macroblocks, but for step.
type canvas struct {
	width, height int
	gutter        int
	// step is the least that a face moves, in pixels. It is even, to keep chroma
	// whole. A face that moves by whole macroblocks takes fewer of them to draw.
	step int
	// faces is the size of a face in each of the grids.
	faces [len(grids)]int
}

// grids are the layouts, of which a canvas uses the first with enough tiles.
var grids = [...]struct{ columns, rows int }{{2, 1}, {2, 2}, {3, 2}, {3, 3}}

// A figure is one speaker's place on a canvas, in one frame.
type figure struct {
	look   look
	tile   image.Rectangle // in macroblocks
	face   image.Rectangle // in pixels
	blocks image.Rectangle // the macroblocks that the face touches
}

// arrange appends a figure for each frame tag, in rows from the top, each row centred.
func (s *canvas) arrange(dst []figure, frameTags []FrameTag, frameRate int) []figure {
	g := 0
	for grids[g].columns*grids[g].rows < len(frameTags) {
		g++
	}
	columns := min(grids[g].columns, max(1, len(frameTags)))
	pitch := image.Pt((s.width-s.gutter)/columns, (s.height-s.gutter)/grids[g].rows)
	for i, frameTag := range frameTags {
		row, column := i/columns, i%columns
		inRow := min(columns, len(frameTags)-row*columns)
		corner := image.Pt((s.width+s.gutter-inRow*pitch.X)/2+column*pitch.X, s.gutter+row*pitch.Y)
		tile := image.Rectangle{corner, corner.Add(pitch).Sub(image.Pt(s.gutter, s.gutter))}
		face := s.pose(tile, s.faces[g], frameTag, frameRate)
		blocks := image.Rectangle{face.Min.Div(mbSize), face.Max.Add(image.Pt(mbSize-1, mbSize-1)).Div(mbSize)}
		dst = append(dst, figure{lookOf(frameTag.Source), tile, face, blocks})
	}
	return dst
}

// pose returns where a face is in its tile. It keeps a macroblock from the edges,
// so that whatever moves with it is only ever its own wall.
func (s *canvas) pose(tile image.Rectangle, size int, frameTag FrameTag, frameRate int) image.Rectangle {
	const swayMillis, bobMillis = 5300, 1700
	millis := int64(frameTag.Index)*1000/int64(frameRate) + int64(frameTag.Source)*1999
	place := func(start, length, reach int, period int64) int {
		slack := (length - size - 2) * mbSize
		reach = min(slack, reach*mbSize)
		return (start+1)*mbSize + ((slack-reach)/2+swing(millis, period, reach)+s.step/2)/s.step*s.step
	}
	corner := image.Pt(place(tile.Min.X, tile.Dx(), 6, swayMillis), place(tile.Min.Y, tile.Dy(), 1, bobMillis))
	return image.Rectangle{corner, corner.Add(image.Pt(size*mbSize, size*mbSize))}
}

// swing goes from 0 to reach and back once a period, slowing at both ends.
func swing(t, period int64, reach int) int {
	const one = 1 << 10
	u := t % period * 2 * one / period
	u = min(u, 2*one-u)
	return int(u * u * (3*one - 2*u) * int64(reach) / (one * one * one))
}

func (f *figure) portrait() *image.YCbCr { return portraits[f.look][f.face.Dx()/mbSize]() }
