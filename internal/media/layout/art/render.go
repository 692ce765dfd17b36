// Package art renders names and images as sprites, once each, and off the path of a room's frames.
// A name is only ever shaped as text, and an image only ever comes from the cell's own storage.
package art

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/disintegration/imaging"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// patience is how long a part waits for art that is new. That lets a change of layout show whole, and a new mixer's first part too.
	patience = 250 * time.Millisecond
	// retryAfter is the pause after an image could not be read, and also the limit on reading it.
	retryAfter = 2 * time.Second
	// A room may spend renderShare of its time on rendering, after a burst, however often its layout changes.
	renderShare, renderBurst = 0.1, 3 * time.Second
)

// A Loader returns one of a room's images, as [Normalize] made it.
type Loader func(context.Context, room.ImageID) ([]byte, error)

// A Renderer keeps the sprites of one room. It has a goroutine only while some are missing, so it needs no closing.
type Renderer struct {
	fonts *Fonts
	load  Loader
	work  *rate.Limiter // in milliseconds

	mu     sync.Mutex
	wanted []layout.Art
	ready  map[layout.Art]*layout.Sprite
	failed map[layout.Art]time.Time
	idle   chan struct{} // is closed when the goroutine ends; nil while there is none
}

// NewRenderer returns the renderer of a room whose images come from load.
func NewRenderer(fonts *Fonts, load Loader) *Renderer {
	return &Renderer{
		fonts: fonts, load: load, work: rate.NewLimiter(1000*renderShare, int(renderBurst.Milliseconds())),
		ready: map[layout.Art]*layout.Sprite{}, failed: map[layout.Art]time.Time{},
	}
}

// Render implements [layout.Renderer]. It forgets the sprites that are not asked for.
func (r *Renderer) Render(arts []layout.Art) map[layout.Art]*layout.Sprite {
	if idle := r.want(arts); idle != nil {
		select {
		case <-idle:
		case <-time.After(patience):
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.ready)
}

// want returns what to wait for, if anything. A renderer that is still busy from an earlier part is not waited for again.
func (r *Renderer) want(arts []layout.Art) (idle <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wanted = slices.SortedStableFunc(slices.Values(arts), func(a, b layout.Art) int { return int(a.Kind) - int(b.Kind) })
	maps.DeleteFunc(r.ready, func(a layout.Art, _ *layout.Sprite) bool { return !slices.Contains(arts, a) })
	maps.DeleteFunc(r.failed, func(a layout.Art, _ time.Time) bool { return !slices.Contains(arts, a) })
	next, missing := r.next()
	if !missing || r.idle != nil {
		return nil
	}
	r.idle = make(chan struct{})
	go r.renderMissing()
	if _, retry := r.failed[next]; retry {
		return nil
	}
	return r.idle
}

func (r *Renderer) next() (layout.Art, bool) {
	for _, a := range r.wanted {
		if r.ready[a] == nil && time.Since(r.failed[a]) > retryAfter {
			return a, true
		}
	}
	return layout.Art{}, false
}

func (r *Renderer) renderMissing() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for a, missing := r.next(); missing; a, missing = r.next() {
		r.mu.Unlock()
		sprite, err := r.render(a)
		r.mu.Lock()
		if err == nil {
			r.ready[a] = sprite
			continue
		}
		if _, again := r.failed[a]; !again {
			slog.Warn("a room's feed lacks a name or an image for now", "image", a.Image, "err", err)
		}
		r.failed[a] = time.Now()
	}
	close(r.idle)
	r.idle = nil
}

func (r *Renderer) render(a layout.Art) (_ *layout.Sprite, err error) {
	var data []byte
	if a.Image != "" {
		ctx, cancel := context.WithTimeout(context.Background(), retryAfter)
		defer cancel()
		if data, err = r.load(ctx, a.Image); err != nil {
			return nil, err
		}
	}
	time.Sleep(r.work.Reserve().Delay())
	defer func(began time.Time) {
		r.work.ReserveN(time.Now(), int(min(time.Since(began), renderBurst).Milliseconds()))
		// Strangers choose the names, and the shaper reads whatever fonts the machine has. Its fault must not end the mixer's other rooms.
		if fault := recover(); fault != nil {
			err = fmt.Errorf("the renderer failed: %v", fault)
		}
	}(time.Now())
	var picture *image.RGBA
	switch a.Kind {
	case layout.Label:
		picture = r.fonts.label(a.Text, a.Size)
	case layout.Initials:
		picture = r.fonts.initials(a)
	default:
		if picture, err = place(data, a); err != nil {
			return nil, err
		}
	}
	return layout.NewSprite(picture), nil
}

var (
	plate = color.RGBA{A: 0xa0}
	discs = []color.RGBA{
		{0x3f, 0x63, 0xc9, 0xff}, {0xb0, 0x45, 0x7f, 0xff}, {0x1d, 0x7f, 0x78, 0xff}, {0xb2, 0x5d, 0x1e, 0xff},
		{0x74, 0x4f, 0xc0, 0xff}, {0x47, 0x7d, 0x2f, 0xff}, {0xb8, 0x3f, 0x43, 0xff},
	}
)

func (f *Fonts) label(name string, limit image.Point) *image.RGBA {
	padding := limit.Y / 3
	text := f.set(name, limit.Sub(image.Pt(2*padding, 0)))
	size := image.Pt(min(limit.X, (text.Rect.Dx()+2*padding+1)&^1), limit.Y)
	return rounded(onPlate(text, size, plate), float64(limit.Y)/5)
}

func (f *Fonts) initials(a layout.Art) *image.RGBA {
	text := new(image.RGBA)
	if letters := initialsOf(a.Text); letters != "" && a.Size.Y >= 16 {
		text = f.set(letters, image.Pt(a.Size.X, a.Size.Y*3/5))
	}
	return rounded(onPlate(text, a.Size, discs[int(a.Speaker)%len(discs)]), float64(a.Size.Y)/2)
}

func onPlate(text *image.RGBA, size image.Point, colour color.RGBA) *image.RGBA {
	dst := image.NewRGBA(image.Rectangle{Max: size})
	draw.Draw(dst, dst.Rect, image.NewUniform(colour), image.Point{}, draw.Src)
	draw.Draw(dst, text.Rect.Add(size.Sub(text.Rect.Size()).Div(2)), text, image.Point{}, draw.Over)
	return dst
}

// rounded cuts off a picture's corners, with a smooth edge.
func rounded(p *image.RGBA, radius float64) *image.RGBA {
	size := p.Rect.Size()
	for y := range size.Y {
		for x := range size.X {
			dx, dy := radius-.5-float64(min(x, size.X-1-x)), radius-.5-float64(min(y, size.Y-1-y))
			if dx <= 0 || dy <= 0 {
				continue
			}
			covered := min(max(radius+.5-math.Sqrt(dx*dx+dy*dy), 0), 1)
			for i, at := 0, p.PixOffset(x, y); i < 4; i++ {
				p.Pix[at+i] = byte(float64(p.Pix[at+i]) * covered)
			}
		}
	}
	return p
}

// place scales a saved image for its use.
func place(data []byte, a layout.Art) (*image.RGBA, error) {
	src, _, err := image.Decode(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	var scaled *image.NRGBA
	if shape := src.Bounds().Size(); a.Kind == layout.Logo {
		size := layout.Even(image.Pt(min(a.Size.X, shape.X*a.Size.Y/shape.Y), min(a.Size.Y, shape.Y*a.Size.X/shape.X)))
		scaled = imaging.Resize(src, max(2, size.X), max(2, size.Y), imaging.Linear)
	} else {
		// The crop comes first. Scaling a strip of one pixel to cover the canvas would take gigabytes.
		crop := image.Pt(min(shape.X, shape.Y*a.Size.X/a.Size.Y), min(shape.Y, shape.X*a.Size.Y/a.Size.X))
		scaled = imaging.Resize(imaging.CropCenter(src, max(1, crop.X), max(1, crop.Y)), a.Size.X, a.Size.Y, imaging.Linear)
	}
	dst := image.NewRGBA(scaled.Rect)
	if draw.Draw(dst, dst.Rect, scaled, image.Point{}, draw.Src); a.Kind == layout.Avatar {
		rounded(dst, float64(a.Size.Y)/2)
	}
	return dst, nil
}
