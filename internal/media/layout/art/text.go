package art

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"io"
	"log"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/disintegration/imaging"
	"github.com/go-text/typesetting/di"
	"github.com/go-text/typesetting/font"
	ot "github.com/go-text/typesetting/font/opentype"
	"github.com/go-text/typesetting/fontscan"
	"github.com/go-text/typesetting/language"
	"github.com/go-text/typesetting/segmenter"
	"github.com/go-text/typesetting/shaping"
	"golang.org/x/image/font/gofont/goregular"
	"golang.org/x/image/math/fixed"
	"golang.org/x/image/vector"
	"golang.org/x/text/unicode/bidi"
)

const fontAdvice = "install the Noto fonts and restart the mixer; Debian has fonts-noto-core, fonts-noto-cjk and fonts-noto-color-emoji"

// Fonts sets text for all of a mixer's rooms. One font is built in, which has most of Latin, Greek and Cyrillic.
// The machine's own are indexed only when a name first needs another.
type Fonts struct {
	cacheDir string

	mu       sync.Mutex // Faces and shapers are not safe for concurrent use.
	builtIn  *font.Face
	system   *fontscan.FontMap
	shaper   shaping.HarfbuzzShaper
	reported map[language.Script]bool
}

// NewFonts returns fonts that keep their index of the machine's in a folder.
func NewFonts(cacheDir string) *Fonts {
	return &Fonts{cacheDir: cacheDir, reported: map[language.Script]bool{}}
}

type onlyFace struct{ *font.Face }

func (f onlyFace) ResolveFace(rune) *font.Face { return f.Face }

// facesFor returns the built-in font if that has all of a text, so that no word mixes it with a like one.
func (f *Fonts) facesFor(text []rune) shaping.Fontmap {
	if f.builtIn == nil {
		f.builtIn, _ = font.ParseTTF(bytes.NewReader(goregular.TTF)) // It is known to parse.
	}
	if !slices.ContainsFunc(text, func(r rune) bool { _, has := f.builtIn.NominalGlyph(r); return !has }) {
		return onlyFace{f.builtIn}
	}
	if f.system == nil {
		f.system = fontscan.NewFontMap(log.New(io.Discard, "", 0))
		if err := f.system.UseSystemFonts(f.cacheDir); err != nil {
			slog.Warn("cannot use this machine's fonts, so only Latin, Greek and Cyrillic names are drawn; "+fontAdvice, "err", err)
		}
		f.system.AddFace(f.builtIn, fontscan.Location{File: "built in"}, f.builtIn.Describe())
		f.system.SetQuery(fontscan.Query{Families: []string{"Noto Sans", "Noto Color Emoji", "Apple Color Emoji", fontscan.SansSerif}})
	}
	return f.system
}

// directionOf follows the first letter that has one, as Unicode's bidirectional algorithm does.
func directionOf(text []rune) di.Direction {
	for _, r := range text {
		switch p, _ := bidi.LookupRune(r); p.Class() {
		case bidi.L:
			return di.DirectionLTR
		case bidi.R, bidi.AL:
			return di.DirectionRTL
		}
	}
	return di.DirectionLTR
}

// set returns one line of white text, as wide as it needs to be up to the limit, at which it is cut short with an ellipsis.
func (f *Fonts) set(line string, limit image.Point) *image.RGBA {
	f.mu.Lock()
	defer f.mu.Unlock()
	text, size := []rune(strings.Map(unbroken, line)), fixed.I(limit.Y)*5/8
	faces, direction := f.facesFor(text), directionOf(text)
	var runs []shaping.Output
	for _, run := range new(shaping.Segmenter).Split(shaping.Input{Text: text, RunEnd: len(text), Direction: direction, Size: size}, faces) {
		runs = append(runs, f.shaper.Shape(run))
	}
	ellipsis := shaping.Input{Text: []rune("…"), RunEnd: 1, Direction: direction, Face: f.builtIn, Size: size}
	config := shaping.WrapConfig{Direction: direction, TruncateAfterLines: 1, BreakPolicy: shaping.Always, Truncator: f.shaper.Shape(ellipsis)}
	lines, _ := new(shaping.LineWrapper).WrapParagraph(config, limit.X, text, shaping.NewSliceIterator(runs))
	runs = slices.Concat(lines...)
	slices.SortFunc(runs, func(a, b shaping.Output) int { return int(a.VisualIndex - b.VisualIndex) })

	dst := image.NewRGBA(image.Rectangle{Max: limit})
	outlines := vector.NewRasterizer(limit.X, limit.Y)
	pen := fixed.P(0, limit.Y*23/32)
	for _, run := range runs {
		for _, g := range run.Glyphs {
			if g.GlyphID == 0 {
				f.report(text[g.TextIndex()])
			}
			drawGlyph(dst, outlines, &run, g, pen.Add(fixed.Point26_6{X: g.XOffset, Y: -g.YOffset}))
			pen.X += g.Advance
		}
	}
	outlines.Draw(dst, dst.Rect, image.NewUniform(color.White), image.Point{})
	dst.Rect.Max.X = min(max(pen.X.Ceil(), 0), limit.X)
	return dst
}

// unbroken turns a separator of lines or paragraphs into a space. The shaper takes one paragraph, and panics at a second.
func unbroken(r rune) rune {
	if unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) {
		return ' '
	}
	return r
}

// report logs, once for each script, that a character is drawn as an empty box.
func (f *Fonts) report(missing rune) {
	if script := language.LookupScript(missing); !f.reported[script] {
		f.reported[script] = true
		slog.Warn("no font has a character of a speaker's name; "+fontAdvice, "script", script.String(), "code_point", int(missing))
	}
}

// drawGlyph adds a glyph's outline to a path, or draws it if it is a picture, as an emoji is.
func drawGlyph(dst *image.RGBA, path *vector.Rasterizer, run *shaping.Output, g shaping.Glyph, at fixed.Point26_6) {
	if bitmap, ok := run.Face.GlyphDataBitmap(g.GlyphID); ok && bitmap.Format == font.PNG {
		if picture, err := png.Decode(bytes.NewReader(bitmap.Data)); err == nil {
			scaled := imaging.Resize(picture, g.Width.Round(), -g.Height.Round(), imaging.Linear)
			corner := image.Pt((at.X + g.XBearing).Round(), (at.Y - g.YBearing).Round())
			draw.Draw(dst, scaled.Rect.Add(corner), scaled, image.Point{}, draw.Over)
			return
		}
	}
	outline, _ := run.Face.GlyphDataOutline(g.GlyphID)
	scale := float32(run.Size) / 64 / float32(run.Face.Upem())
	for _, segment := range outline.Segments {
		var x, y [3]float32
		for i, p := range segment.Args {
			x[i], y[i] = float32(at.X)/64+p.X*scale, float32(at.Y)/64-p.Y*scale
		}
		switch segment.Op {
		case ot.SegmentOpMoveTo:
			path.ClosePath()
			path.MoveTo(x[0], y[0])
		case ot.SegmentOpLineTo:
			path.LineTo(x[0], y[0])
		case ot.SegmentOpQuadTo:
			path.QuadTo(x[0], y[0], x[1], y[1])
		case ot.SegmentOpCubeTo:
			path.CubeTo(x[0], y[0], x[1], y[1], x[2], y[2])
		}
	}
	path.ClosePath()
}

// initialsOf returns the first letter, with its marks, of a name's first and last words. A name with no letter gives its first symbol.
func initialsOf(name string) string {
	words := slices.DeleteFunc(strings.Fields(name), func(w string) bool { return !unicode.IsLetter([]rune(w)[0]) })
	if len(words) == 0 {
		words = strings.Fields(name)
		words = words[:min(1, len(words))]
	} else if len(words) > 2 {
		words = []string{words[0], words[len(words)-1]}
	}
	var initials []string
	for _, word := range words {
		var s segmenter.Segmenter
		s.Init([]rune(word))
		if graphemes := s.GraphemeIterator(); graphemes.Next() {
			initials = append(initials, strings.ToUpper(string(graphemes.Grapheme().Text)))
		}
	}
	if len(initials) == 2 && unicode.Is(unicode.Arabic, []rune(initials[0])[0]) {
		return initials[0] + "\u200c" + initials[1] // Joined, they would read as a word.
	}
	return strings.Join(initials, "")
}
