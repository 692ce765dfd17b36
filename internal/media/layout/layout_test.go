package layout

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"testing"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/room"
)

var landscape, portrait = image.Pt(1280, 720), image.Pt(720, 1280)

func castOf(n, featured int) (cast []Member) {
	for seat := range n {
		cast = append(cast, Member{Seat: seat, Speaker: room.Speaker(seat + 1), Name: "A name", Featured: seat == featured})
	}
	return cast
}

func TestEachKindGivesEveryoneATileOfTheirOwn(t *testing.T) {
	for _, size := range []image.Point{landscape, portrait, {320, 180}, {1080, 1920}} {
		for _, kind := range []room.LayoutKind{"", room.Spotlit, room.SideBySide} {
			for i := range room.MaxSeats * (room.MaxSeats + 1) {
				cast := castOf(1+i%room.MaxSeats, i/room.MaxSeats-1)
				tiles := Arrange(&room.Layout{Kind: kind}, size, cast)
				for k, tile := range tiles {
					p := tile.Place
					bad := len(tiles) != len(cast) || p.Empty() || !p.In(image.Rectangle{Max: size}) || Even(p.Min) != p.Min || Even(p.Max) != p.Max
					for _, other := range tiles[:k] {
						bad = bad || other.Place.Overlaps(p) || other.Featured && other.Place.Dx()*other.Place.Dy() < p.Dx()*p.Dy()
					}
					if bad {
						t.Fatalf("%q on %v gives %v", kind, size, tiles)
					}
				}
			}
		}
	}
}

func TestArrangements(t *testing.T) {
	screen := castOf(1, 0)
	screen[0].Screen = true
	custom := room.Layout{Kind: room.Custom, Tiles: []room.CustomTile{
		{Rect: room.Rect{Width: 1, Height: 1}}, {Rect: room.Rect{X: .75, Y: .75, Width: .25, Height: .25}, Speaker: 1, Fit: room.FitFill},
	}}
	for _, c := range []struct {
		name   string
		layout room.Layout
		size   image.Point
		cast   []Member
		want   string
	}{
		{"a host fills a phone", room.Layout{}, portrait, castOf(1, -1), "1 (0,0)-(720,1280) true "},
		{"a screen is whole", room.Layout{Fit: room.FitFill}, portrait, screen, "1 (4,4)-(716,1276) false "},
		{"two on a phone", room.Layout{}, portrait, castOf(2, -1), "1 (4,4)-(716,636) true 2 (4,644)-(716,1276) true "},
		{"two on a wide canvas", room.Layout{}, landscape, castOf(2, -1), "1 (4,4)-(636,716) false 2 (644,4)-(1276,716) false "},
		{"a spotlight in a grid", room.Layout{}, landscape, castOf(2, 1), "1 (516,580)-(764,716) false 2 (4,4)-(1276,572) false "},
		{"side by side", room.Layout{Kind: room.SideBySide}, landscape, castOf(3, 1),
			"1 (644,4)-(1276,356) false 2 (4,4)-(636,716) false 3 (644,364)-(1276,716) false "},
		{"the lead takes the free rectangle", custom, landscape, castOf(3, 2), "3 (0,0)-(1280,720) false 1 (960,540)-(1280,720) true "},
		{"a named rectangle waits for its speaker", custom, landscape, castOf(3, -1)[1:], "2 (0,0)-(1280,720) false "},
	} {
		got := ""
		for _, tile := range Arrange(&c.layout, c.size, c.cast) {
			got += fmt.Sprintln(tile.Speaker, tile.Place, tile.Fill)
			got = got[:len(got)-1] + " "
		}
		if got != c.want {
			t.Errorf("%s: got %s\nwant %s", c.name, got, c.want)
		}
	}
}

func flatSprite(size image.Point, c color.RGBA) *Sprite {
	p := image.NewRGBA(image.Rectangle{Max: size})
	draw.Draw(p, p.Rect, image.NewUniform(c), image.Point{}, draw.Src)
	return NewSprite(p)
}

func flatPicture(size image.Point, shade byte) *image.YCbCr {
	p := image.NewYCbCr(image.Rectangle{Max: size}, image.YCbCrSubsampleRatio420)
	fill(p, p.Rect, color.YCbCr{Y: shade, Cb: ^shade, Cr: shade})
	return p
}

// dress gives a plan translucent sprites as large as they may be, and returns a painter that has them.
func dress(p *Plan) *Painter {
	painter := &Painter{Sprites: map[uint64]*Sprite{}}
	p.Sprites = map[Art]*Sprite{}
	for _, a := range p.Arts() {
		if a.Kind == Label {
			p.Sprites[a] = flatSprite(image.Pt(min(a.Size.X, 5*a.Size.Y), a.Size.Y), color.RGBA{A: 160})
		} else {
			p.Sprites[a] = flatSprite(a.Size, color.RGBA{100, 20, 60, 128})
		}
		painter.Sprites[p.Sprites[a].ID] = p.Sprites[a]
	}
	return painter
}

func TestPaintingOnlyWhatChangedGivesTheWholePicture(t *testing.T) {
	rect := rapid.Custom(func(t *rapid.T) (r room.Rect) {
		r.Width, r.Height = rapid.Float64Range(.02, 1).Draw(t, "width"), rapid.Float64Range(.02, 1).Draw(t, "height")
		r.X, r.Y = rapid.Float64Range(0, 1-r.Width).Draw(t, "x"), rapid.Float64Range(0, 1-r.Height).Draw(t, "y")
		return r
	})
	rapid.Check(t, func(t *rapid.T) {
		l := room.Layout{
			Kind: room.Custom, Logo: room.Logo{Image: "logo", Place: rect.Draw(t, "logo")}, Background: room.Background{Image: "back"},
		}
		for _, r := range rapid.SliceOfN(rect, 1, 4).Draw(t, "tiles") {
			l.Tiles = append(l.Tiles, room.CustomTile{Rect: r})
		}
		size := rapid.SampledFrom([]image.Point{{160, 90}, {90, 160}, {64, 64}}).Draw(t, "size")
		plan := Plan{Layout: &l, Size: size, Tiles: Arrange(&l, size, castOf(3, -1)), Talking: [room.MaxSeats]bool{true}}
		painter, canvas, videos := dress(&plan), flatPicture(size, 0), map[uint64]Video{}
		for frame := range byte(6) {
			var cameras [room.MaxSeats]uint64
			for _, tile := range plan.Tiles {
				id, state := uint64(tile.Seat+1), rapid.IntRange(0, 7).Draw(t, "video")
				if videos[id] = (Video{Picture: videos[id].Picture}); state > 3 {
					videos[id] = Video{flatPicture(Even(tile.Place.Size().Div(state-3)), 40*frame+byte(id)), true}
				}
				if state != 3 {
					cameras[tile.Seat] = id
				}
			}
			whole := flatPicture(size, 0)
			painter.Paint(canvas, plan.Layers(cameras), videos)
			(&Painter{Sprites: painter.Sprites}).Paint(whole, plan.Layers(cameras), videos)
			if !bytes.Equal(canvas.Y, whole.Y) || !bytes.Equal(canvas.Cb, whole.Cb) || !bytes.Equal(canvas.Cr, whole.Cr) {
				t.Fatalf("frame %d differs from one that is painted afresh", frame)
			}
		}
	})
}

func TestSpritesHaveTheFeedsColoursAndBlendByTheirOpacity(t *testing.T) {
	for sprite, want := range map[color.RGBA]color.YCbCr{
		{255, 0, 0, 255}: {63, 102, 240}, {255, 255, 255, 255}: {235, 128, 128}, {}: {100, 155, 100}, {0, 0, 0, 128}: {58, 141, 114},
	} {
		canvas, s := flatPicture(image.Pt(2, 2), 100), flatSprite(image.Pt(2, 2), sprite)
		if s.paint(canvas, canvas.Rect, image.Point{}); canvas.YCbCrAt(1, 1) != want {
			t.Errorf("%v gives %v, want %v", sprite, canvas.YCbCrAt(1, 1), want)
		}
	}
}

// BenchmarkPaint paints a frame of six moving cameras at 720p, with and without names, a logo and a talker's frame.
func BenchmarkPaint(b *testing.B) {
	for name, l := range map[string]room.Layout{"bare": {HideNames: true, HideTalking: true}, "dressed": {Logo: room.Logo{Image: "logo"}}} {
		b.Run(name, func(b *testing.B) {
			plan := Plan{Layout: &l, Size: landscape, Tiles: Arrange(&l, landscape, castOf(6, -1)), Talking: [room.MaxSeats]bool{true}}
			painter, canvas, videos := dress(&plan), flatPicture(landscape, 0), map[uint64]Video{}
			cameras := [room.MaxSeats]uint64{1, 2, 3, 4, 5, 6}
			for _, id := range cameras[:6] {
				videos[id] = Video{flatPicture(image.Pt(418, 234), 90), true}
			}
			for b.Loop() {
				painter.Paint(canvas, plan.Layers(cameras), videos)
			}
		})
	}
}

func TestAnImageThatGetsNoPixelsIsNotRendered(t *testing.T) {
	l := &room.Layout{Logo: room.Logo{Image: "logo"}, Avatars: map[room.Speaker]room.ImageID{1: "avatar"}}
	p := Plan{Layout: l, Size: image.Pt(64, 36), Tiles: []Tile{{Member: Member{Speaker: 1}, Place: image.Rect(0, 0, 64, 2)}}}
	if arts := p.Arts(); len(arts) > 0 {
		t.Errorf("the plan asks for %v", arts)
	}
}
