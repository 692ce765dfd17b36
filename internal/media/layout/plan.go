package layout

import (
	"cmp"
	"fmt"
	"image"
	"image/color"

	"kiteline.dev/kiteline/internal/room"
)

var (
	backdrop = color.YCbCr{Y: 33, Cb: 132, Cr: 127}
	// Letterbox is the colour where a picture does not fill its tile.
	Letterbox = color.YCbCr{Y: 16, Cb: 128, Cr: 128}
	// card is the colour of a tile with no video.
	card = FeedColour(color.RGBA{0x26, 0x2b, 0x36, 0xff})
	// talkingFrame surrounds whoever is talking.
	talkingFrame = FeedColour(color.RGBA{0x3d, 0xdc, 0x84, 0xff})
)

// frameWidth is that of the talkingFrame, in pixels.
const frameWidth = 4

// An ArtKind says what a sprite shows.
type ArtKind uint8

// The kinds of art, in the order in which they are rendered: text is quick.
const (
	Label    ArtKind = iota + 1 // Text, on a dark plate of the height of Size, and at most its width
	Initials                    // those of Text, on a disc whose colour follows from Speaker
	Avatar                      // Image, cut to a disc
	Logo                        // Image, as large as fits in Size
	Backdrop                    // Image, cropped to fill Size
)

// An Art describes a sprite completely, so it is the key under which that is cached.
type Art struct {
	Kind    ArtKind
	Size    image.Point
	Text    string
	Speaker room.Speaker
	Image   room.ImageID
}

// A Renderer keeps one room's sprites.
type Renderer interface {
	// Render returns the sprites of as many of the arts as are ready, or soon are. The others are left out of the part.
	Render(arts []Art) map[Art]*Sprite
}

// A Layer is one rectangle of a frame: a seat's video, a sprite, or else a colour. Its coordinates are even.
type Layer struct {
	Place  image.Rectangle
	Camera uint64 // the engine's own name for the video
	Sprite uint64 // a Sprite's ID
	Colour color.YCbCr
}

// A Plan is how the frames of one part look.
type Plan struct {
	Layout *room.Layout
	Size   image.Point
	Tiles  []Tile
	// Talking is by seat.
	Talking [room.MaxSeats]bool
	// Sprites has those of Arts that are ready.
	Sprites map[Art]*Sprite
}

// Arts returns all that the plan may draw. A tile's avatar is among them while it has video, so that it is ready when that stops.
func (p *Plan) Arts() (arts []Art) {
	add := func(a Art) {
		if a.Kind != 0 {
			arts = append(arts, a)
		}
	}
	for _, t := range p.Tiles {
		add(p.label(t))
		add(p.initials(t))
		add(p.avatar(t))
	}
	logo, _ := p.logo()
	add(logo)
	add(p.backdrop())
	return arts
}

func imageArt(kind ArtKind, id room.ImageID, size image.Point) Art {
	if id == "" || size.X <= 0 || size.Y <= 0 {
		return Art{}
	}
	return Art{Kind: kind, Size: size, Image: id}
}

func (p *Plan) backdrop() Art { return imageArt(Backdrop, p.Layout.Background.Image, p.Size) }

func (p *Plan) logo() (Art, image.Rectangle) {
	place := pixels(p.Layout.Logo.Place, p.Size)
	if unit := min(p.Size.X, p.Size.Y) / 36 &^ 1; place.Empty() {
		place = image.Rect(p.Size.X-11*unit, unit, p.Size.X-unit, 5*unit)
	}
	return imageArt(Logo, p.Layout.Logo.Image, place.Size()), place
}

func discSize(t Tile) image.Point {
	side := min(t.Place.Dx(), t.Place.Dy()) / 2
	return Even(image.Pt(side, side))
}

func (p *Plan) avatar(t Tile) Art { return imageArt(Avatar, p.Layout.Avatars[t.Speaker], discSize(t)) }

func (p *Plan) initials(t Tile) Art {
	if t.Name == "" {
		return Art{}
	}
	return Art{Kind: Initials, Size: discSize(t), Text: t.Name, Speaker: t.Speaker}
}

// label is higher in a large tile, up to a size that is still read on a canvas of half the size.
func (p *Plan) label(t Tile) Art {
	short := min(p.Size.X, p.Size.Y)
	height := min(max(min(t.Place.Dx(), t.Place.Dy())/8, short/26), short/16) &^ 1
	size := image.Pt(t.Place.Dx()-2*labelMargin(height), height)
	if t.Name == "" || p.Layout.HideNames || size.X < 2*height || t.Place.Dy() < 2*height {
		return Art{}
	}
	return Art{Kind: Label, Size: size, Text: t.Name}
}

func labelMargin(height int) int { return max(frameWidth, height/4&^1) }

// Layers returns a frame, from the bottom up. cameras has the video of each seat, or 0 if it has none in this frame.
func (p *Plan) Layers(cameras [room.MaxSeats]uint64) []Layer {
	canvas := image.Rectangle{Max: p.Size}
	layers := []Layer{{Place: canvas, Colour: backgroundColour(p.Layout.Background.Color)}}
	centre := func(s *Sprite, place image.Rectangle) {
		if s != nil {
			layers = append(layers, Layer{Place: Centred(s.Size, place), Sprite: s.ID})
		}
	}
	centre(p.Sprites[p.backdrop()], canvas)
	for _, t := range p.Tiles {
		if camera := cameras[t.Seat]; camera != 0 {
			layers = append(layers, Layer{Place: t.Place, Camera: camera})
		} else {
			layers = append(layers, Layer{Place: t.Place, Colour: card})
			centre(cmp.Or(p.Sprites[p.avatar(t)], p.Sprites[p.initials(t)]), t.Place)
		}
		if s := p.Sprites[p.label(t)]; s != nil {
			margin := labelMargin(s.Size.Y)
			corner := image.Pt(t.Place.Min.X+margin, t.Place.Max.Y-margin-s.Size.Y)
			centre(s, image.Rectangle{corner, corner.Add(s.Size)})
		}
		if p.Talking[t.Seat] && !p.Layout.HideTalking && len(p.Tiles) > 1 {
			layers = appendFrame(layers, t.Place)
		}
	}
	logo, place := p.logo()
	if s := p.Sprites[logo]; s != nil && p.Layout.Logo.Place == (room.Rect{}) {
		place = image.Rect(place.Max.X-s.Size.X, place.Min.Y, place.Max.X, place.Min.Y+s.Size.Y)
	}
	centre(p.Sprites[logo], place)
	return layers
}

func appendFrame(layers []Layer, outer image.Rectangle) []Layer {
	inner := outer.Inset(frameWidth)
	if inner.Empty() {
		return layers
	}
	for _, side := range around(inner, outer) {
		layers = append(layers, Layer{Place: side, Colour: talkingFrame})
	}
	return layers
}

func backgroundColour(hex string) color.YCbCr {
	c := color.RGBA{A: 0xff}
	if hex == "" {
		return backdrop
	}
	_, _ = fmt.Sscanf(hex, "#%02x%02x%02x", &c.R, &c.G, &c.B) // The room has checked its form.
	return FeedColour(c)
}
