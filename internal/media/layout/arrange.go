// Package layout decides how a real room's canvas looks, and paints it.
//
// [Arrange] gives each speaker on air a tile, [Plan] turns the tiles into layers, and [Paint] draws layers. All are pure
// functions. Text and images are rendered once, by package art in the mixer, so the sandboxed codec needs no fonts and no files.
package layout

import (
	"cmp"
	"image"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// gap is the space around each tile, in pixels. A custom tile has none, nor has one that fills the canvas alone.
const gap = 4

// A Member is a speaker who is on air.
type Member struct {
	Seat     int
	Speaker  room.Speaker
	Name     string
	Featured bool // see [room.Seats.Featured]
	Screen   bool // their video is a screen
}

// A Tile is a member's place on the canvas. Its coordinates are even, as 4:2:0 chroma needs.
type Tile struct {
	Member
	Place image.Rectangle
	Fill  bool // the video is cropped to fill the place
}

// Arrange returns the tiles of a cast, which is in the order of its seats. Later tiles lie above earlier ones.
// Only a custom layout may leave a member out.
func Arrange(l *room.Layout, size image.Point, cast []Member) (tiles []Tile) {
	if len(cast) == 0 {
		return nil
	}
	canvas := image.Rectangle{Max: size}
	add := func(m Member, place image.Rectangle, fit room.Fit) {
		fit = cmp.Or(fit, l.Fit, room.FitAuto)
		fill := fit == room.FitFill || fit == room.FitAuto && size.Y > size.X
		tiles = append(tiles, Tile{m, place, fill && !m.Screen})
	}
	featured := slices.IndexFunc(cast, func(m Member) bool { return m.Featured })
	lead := max(0, featured)
	if l.Kind == room.Custom {
		for i, m := range assign(l.Tiles, cast, lead) {
			if m != nil {
				add(*m, pixels(l.Tiles[i].Rect, size), l.Tiles[i].Fit)
			}
		}
		return tiles
	}
	var cells []image.Rectangle
	switch others := len(cast) - 1; {
	case others == 0:
		if add(cast[0], canvas, ""); !tiles[0].Fill {
			tiles[0].Place = canvas.Inset(gap)
		}
		return tiles
	case l.Kind == room.SideBySide:
		half, rest := split(canvas, 1, 2, size.Y > size.X)
		cells = slices.Insert(grid(rest, others, columns(others, true)), lead, half)
	case l.Kind == room.Spotlit || featured >= 0:
		top, row := split(canvas, 4, 5, true)
		cells = slices.Insert(grid(row, others, max(others, 5)), lead, top)
	default:
		cells = grid(canvas, len(cast), columns(len(cast), size.Y > size.X))
	}
	for i, m := range cast {
		add(m, cells[i].Inset(gap), "")
	}
	return tiles
}

// assign returns the member of each custom tile, or nil.
func assign(tiles []room.CustomTile, cast []Member, lead int) []*Member {
	members := make([]*Member, len(tiles))
	for _, m := range slices.Concat(cast[lead:lead+1], cast[:lead], cast[lead+1:]) {
		at := slices.IndexFunc(tiles, func(t room.CustomTile) bool { return t.Speaker == m.Speaker })
		for i := 0; at < 0 && i < len(tiles); i++ {
			if tiles[i].Speaker == room.Nobody && members[i] == nil {
				at = i
			}
		}
		if at >= 0 {
			members[at] = &m
		}
	}
	return members
}

// columns returns how many a grid of n cells has. An area that is tall gets no more columns than rows.
func columns(n int, tall bool) int {
	side := math.Sqrt(float64(n))
	if tall {
		return int(math.Round(side))
	}
	return int(math.Ceil(side))
}

// split cuts off a share of an area, from its top or else from its left.
func split(area image.Rectangle, share, of int, fromTop bool) (first, rest image.Rectangle) {
	if first, rest = area, area; fromTop {
		first.Max.Y = area.Min.Y + area.Dy()*share/of&^1
		rest.Min.Y = first.Max.Y
	} else {
		first.Max.X = area.Min.X + area.Dx()*share/of&^1
		rest.Min.X = first.Max.X
	}
	return first, rest
}

// grid cuts area into n cells, row by row. A last row that is short is centred.
func grid(area image.Rectangle, n, columns int) (cells []image.Rectangle) {
	for i := range n {
		w, h := area.Dx()/columns&^1, area.Dy()/((n+columns-1)/columns)&^1
		row := i / columns
		indent := (area.Dx() - w*min(columns, n-row*columns)) / 2 &^ 1
		cells = append(cells, image.Rect(0, 0, w, h).Add(area.Min).Add(image.Pt(indent+i%columns*w, row*h)))
	}
	return cells
}

// pixels rounds each edge by itself, so that rectangles which touch still do.
func pixels(r room.Rect, size image.Point) image.Rectangle {
	edge := func(share float64, length int) int { return 2 * int(math.Round(share*float64(length)/2)) }
	rounded := image.Rect(edge(r.X, size.X), edge(r.Y, size.Y), edge(r.X+r.Width, size.X), edge(r.Y+r.Height, size.Y))
	return rounded.Intersect(image.Rectangle{Max: size})
}

// Even rounds a point down to even coordinates.
func Even(p image.Point) image.Point { return image.Pt(p.X&^1, p.Y&^1) }

// Centred returns a rectangle of a size in the middle of a place.
func Centred(size image.Point, place image.Rectangle) image.Rectangle {
	return image.Rectangle{Max: size}.Add(place.Min).Add(Even(place.Size().Sub(size).Div(2)))
}
