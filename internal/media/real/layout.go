package real

import (
	"image"
	"math"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// gap is the space around each tile, in pixels.
const gap = 4

func (e *engine) Tiles(n, spotlight int) []image.Rectangle {
	return layout(e.format, n, spotlight)
}

// layout places n tiles: in a grid, or with tile spotlight, unless that is
// negative, large above a row of the others.
func layout(f job.Format, n, spotlight int) []image.Rectangle {
	canvas := image.Rect(0, 0, f.Width, f.Height)
	if spotlight < 0 || n == 1 {
		return grid(canvas, n, int(math.Ceil(math.Sqrt(float64(n)))))
	}
	top, row := canvas, canvas
	top.Max.Y = f.Height * 4 / 5
	row.Min.Y = top.Max.Y
	others := grid(row, n-1, max(n-1, 5))
	return append(append(others[:spotlight:spotlight], grid(top, 1, 1)...), others[spotlight:]...)
}

// grid cuts area into n cells, row by row. A last row that is short is centred.
func grid(area image.Rectangle, n, columns int) (cells []image.Rectangle) {
	for i := range n {
		w, h := area.Dx()/columns&^1, area.Dy()/((n+columns-1)/columns)&^1
		row := i / columns
		indent := (area.Dx() - w*min(columns, n-row*columns)) / 2 &^ 1
		cells = append(cells, image.Rect(0, 0, w, h).Add(area.Min).Add(image.Pt(indent+i%columns*w, row*h)).Inset(gap))
	}
	return cells
}
