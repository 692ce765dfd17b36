package art

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/color"
	"image/gif"
	"image/png"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/room"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func fixture(name string) []byte { return must(os.ReadFile(filepath.Join("testdata", name))) }

func colourName(c color.Color) string {
	switch r, _, b, a := c.RGBA(); {
	case a < 0x1000:
		return "clear"
	case r > 0xf400 && b < 0x0a00:
		return "red"
	case b > 0xf400 && r < 0x0a00:
		return "blue"
	}
	return "another colour"
}

// Each fixture is 64 by 32 pixels when it is upright, and its left half is red.
func TestImagesAsPeopleSaveThemAreTaken(t *testing.T) {
	for name, right := range map[string]string{
		"progressive.jpg": "blue", "rotated.jpg": "blue", "lossy.webp": "blue", "lossless.webp": "blue",
		"deep.png": "blue", "palette.gif": "blue", "alpha.png": "clear", "alpha.webp": "clear",
	} {
		saved, size, err := Normalize(t.Context(), fixture(name))
		if err != nil || size != image.Pt(64, 32) || bytes.Contains(saved, []byte("Exif")) {
			t.Fatalf("%s has the size %v, or has kept its metadata: %v", name, size, err)
		}
		picture := must(place(saved, layout.Art{Kind: layout.Logo, Size: image.Pt(128, 128)}))
		if l, r := colourName(picture.At(32, 32)), colourName(picture.At(96, 32)); l != "red" || r != right {
			t.Errorf("%s is drawn in %s and %s", name, l, r)
		}
	}
}

func TestAGIFKeepsItsCanvasAroundASmallerFirstFrame(t *testing.T) {
	frame := image.NewPaletted(image.Rect(10, 20, 30, 40), color.Palette{color.White})
	var upload bytes.Buffer
	file := gif.GIF{Image: []*image.Paletted{frame}, Delay: []int{0}, Config: image.Config{Width: 100, Height: 50}}
	if err := gif.EncodeAll(&upload, &file); err != nil {
		t.Fatal(err)
	}
	saved, size, err := Normalize(t.Context(), upload.Bytes())
	if err != nil || size != image.Pt(100, 50) {
		t.Fatalf("it is saved at %v: %v", size, err)
	}
	picture := must(png.Decode(bytes.NewReader(saved)))
	for _, at := range []image.Point{{9, 19}, {10, 20}, {29, 39}, {30, 40}} {
		if _, _, _, alpha := picture.At(at.X, at.Y).RGBA(); alpha > 0 != at.In(frame.Rect) {
			t.Errorf("the pixel at %v has the opacity %d", at, alpha)
		}
	}
}

func encodePNG(size image.Point) []byte {
	var b bytes.Buffer
	_ = png.Encode(&b, image.NewGray(image.Rectangle{Max: size}))
	return b.Bytes()
}

func TestABadImageIsRefusedWithItsCause(t *testing.T) {
	huge := encodePNG(image.Pt(1, 1))
	binary.BigEndian.PutUint64(huge[16:], 16_000<<32|16_000)
	binary.BigEndian.PutUint32(huge[29:], crc32.ChecksumIEEE(huge[12:29]))
	jpeg := fixture("progressive.jpg")
	for cause, upload := range map[string][]byte{
		"16000 by 16000": huge, "is no PNG": nil, "convert an SVG": []byte(`<svg xmlns="http://www.w3.org/2000/svg"/>`),
		"jpeg file is damaged": jpeg[:len(jpeg)*2/3], "png file is damaged": fixture("alpha.png")[:70],
		"animated WebP": fixture("animated.webp"),
	} {
		if _, _, err := Normalize(t.Context(), upload); !errors.Is(err, ErrBadImage) || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := Normalize(ctx, jpeg); !errors.Is(err, context.Canceled) {
		t.Errorf("a decoder whose time is up returns %v", err)
	}
}

func FuzzAnUploadIsRefusedOrCanBeDrawn(f *testing.F) {
	for _, file := range must(os.ReadDir("testdata")) {
		if !file.IsDir() {
			f.Add(fixture(file.Name()))
		}
	}
	f.Fuzz(func(t *testing.T, upload []byte) {
		saved, _, err := Normalize(t.Context(), upload)
		if err == nil {
			_, err = place(saved, layout.Art{Kind: layout.Avatar, Size: image.Pt(16, 16)})
		}
		if err != nil && !errors.Is(err, ErrBadImage) {
			t.Error(err)
		}
	})
}

func TestAStripOfOnePixelIsScaledToEachUse(t *testing.T) {
	for _, strip := range []image.Point{{16_000, 1}, {1, 16_000}} {
		saved, size, err := Normalize(t.Context(), encodePNG(strip))
		if err != nil || max(size.X, size.Y) != maxSide {
			t.Fatalf("a strip is saved at %v: %v", size, err)
		}
		for _, kind := range []layout.ArtKind{layout.Logo, layout.Avatar, layout.Backdrop} {
			if got := must(place(saved, layout.Art{Kind: kind, Size: image.Pt(200, 200)})).Rect; got.Empty() || got.Dx() > 200 || got.Dy() > 200 {
				t.Errorf("art of kind %d has the size %v", kind, got)
			}
		}
	}
}

var limit = image.Pt(600, 48)

func captureLog(t *testing.T) *bytes.Buffer {
	var log bytes.Buffer
	old := slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	t.Cleanup(func() { slog.SetDefault(old) })
	return &log
}

// ink returns the mean opacity of some columns of a picture, from 0 to 255.
func ink(p *image.RGBA, from, to int) (sum int) {
	for y := range p.Rect.Dy() {
		for x := from; x < to; x++ {
			sum += int(p.RGBAAt(x, y).A)
		}
	}
	return sum / (p.Rect.Dy() * (to - from))
}

// This needs the Noto fonts, which `make tools` installs.
func TestNamesInAnyScriptAreShaped(t *testing.T) {
	log, fonts := captureLog(t), NewFonts(t.TempDir())
	for _, name := range []string{"Zoë", "Nguyễn", "Ольга", "محمد", "שרה", "प्रिया", "สมชาย", "山田 さくら", "김민준", "ሰላም", "தமிழ்", "Ann 🎤"} {
		if text := fonts.set(name, limit); text.Rect.Dx() < 30 || ink(text, 0, text.Rect.Dx()) < 10 || log.Len() > 0 {
			t.Fatalf("%s is not drawn: %s", name, log)
		}
	}
	width := func(text string) int { return fonts.set(text, limit).Rect.Dx() }
	if joined, apart := width("سسس"), 3*width("س"); joined >= apart*9/10 {
		t.Errorf("three Arabic letters take %d pixels, and %d apart, so they are not joined", joined, apart)
	}
	if family, one := width("👨‍👩‍👧"), width("👨"); family > one*3/2 {
		t.Errorf("a family of emoji takes %d pixels, and one of them %d", family, one)
	}
	if heart := fonts.set("💙", limit); colourName(heart.At(heart.Rect.Dx()/2, 24)) == "clear" || heart.RGBAAt(heart.Rect.Dx()/2, 24).R > 100 {
		t.Error("an emoji is not in colour")
	}
	// The dots come last, so they are on the left.
	if text := fonts.set("םםםם....", limit); ink(text, 0, 20) >= ink(text, text.Rect.Dx()-20, text.Rect.Dx()) {
		t.Error("Hebrew does not run from right to left")
	}
	if fonts.set("\U0010fffd", limit); !strings.Contains(log.String(), "fonts-noto-cjk") {
		t.Errorf("a character that no font has is not reported: %s", log)
	}
}

func TestInitials(t *testing.T) {
	for name, want := range map[string]string{
		"ann": "A", "Ann van der Berg": "AB", "🎤 e\u0301mile (host)": "E\u0301", "山田": "山", "👨‍👩‍👧 1": "👨‍👩‍👧", " ": "", "علي حسن": "ع\u200cح",
	} {
		if got := initialsOf(name); got != want {
			t.Errorf("%q has the initials %q, want %q", name, got, want)
		}
	}
}

func FuzzANameStaysWithinItsLabel(f *testing.F) {
	for _, name := range []string{
		"<b>%s{x}</b>", " ", "\u202eAnn", "\u2028a\u2029b", "0\u20290",
		"e" + strings.Repeat("\u0301", 39), strings.Repeat("\ufdfd", 40), strings.Repeat("W", 40),
	} {
		f.Add(name, uint8(40))
		f.Add(name, uint8(0))
	}
	fonts := NewFonts(f.TempDir())
	f.Fuzz(func(t *testing.T, name string, extra uint8) {
		if runes := []rune(name); len(runes) > 0 && len(runes) <= 40 {
			size := image.Pt(56+2*int(extra), 28)
			if got := fonts.label(string(runes), size).Rect; !got.In(image.Rectangle{Max: size}) {
				t.Errorf("the label is %v, in a place of %v", got, size)
			}
			fonts.initials(layout.Art{Text: string(runes), Size: image.Pt(2*int(extra), 2*int(extra))})
		}
	})
}

func TestAnImageIsRenderedOnceAndNoPartWaitsLongForIt(t *testing.T) {
	captureLog(t)
	synctest.Test(t, func(t *testing.T) {
		var loads atomic.Int32
		r := NewRenderer(NewFonts(t.TempDir()), func(ctx context.Context, _ room.ImageID) ([]byte, error) {
			if loads.Add(1) == 1 {
				<-ctx.Done() // The stores are away.
			}
			return fixture("alpha.png"), ctx.Err()
		})
		logo, label := layout.Art{Kind: layout.Logo, Size: image.Pt(64, 64), Image: "a"}, layout.Art{Kind: layout.Label, Size: limit, Text: "Ann"}
		var waited time.Duration
		var sprites map[layout.Art]*layout.Sprite
		for range 20 {
			began := time.Now()
			if sprites = r.Render([]layout.Art{logo, label}); sprites[label] == nil {
				t.Fatal("a name waits for an image")
			}
			waited += time.Since(began)
			time.Sleep(500 * time.Millisecond)
		}
		if waited > patience || sprites[logo] == nil || loads.Load() != 2 {
			t.Errorf("the parts waited for %v, and after %d reads the logo is %v", waited, loads.Load(), sprites[logo])
		}
		if left := r.Render(nil); len(left) > 0 {
			t.Errorf("%d sprites are kept that nothing shows", len(left))
		}
	})
}
