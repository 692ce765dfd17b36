package real

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/media"
)

// lastFrame shows a clip for a second, and returns the feed's last frame in RGB of 16 by 9, as its own tags have ffmpeg read it.
func lastFrame(t *testing.T, s *show) []byte {
	s.run(2)
	pixels := ffmpeg(t, s.feed, "-i", "-", "-vf",
		"scale=flags=accurate_rnd+full_chroma_int,format=rgb24,scale=16:9:flags=neighbor+full_chroma_inp",
		"-f", "rawvideo")
	return pixels[len(pixels)-16*9*3:]
}

func TestAColourIsShownAsItsStreamDescribesIt(t *testing.T) {
	want := []int{60, 200, 90}
	for name, c := range map[string]struct {
		format, zscale string
		tags           []string
		byRTP          media.Colour
	}{
		"BT.709":      {format: "high", zscale: "m=709", tags: []string{"-colorspace", "bt709"}},
		"BT.601":      {format: "high", zscale: "m=170m", tags: []string{"-colorspace", "smpte170m", "-color_primaries", "smpte170m"}},
		"untagged":    {format: "high", zscale: "m=170m", tags: []string{"-bsf:v", "h264_metadata=matrix_coefficients=2"}},
		"full range":  {format: "high", zscale: "m=709:r=full", tags: []string{"-colorspace", "bt709", "-color_range", "pc"}},
		"BT.2020":     {format: "high", zscale: "m=2020_ncl:p=2020", tags: []string{"-colorspace", "bt2020nc", "-color_primaries", "bt2020"}},
		"Display P3":  {format: "high", zscale: "m=709:p=smpte432", tags: []string{"-colorspace", "bt709", "-color_primaries", "smpte432"}},
		"PQ":          {format: "high", zscale: "m=709:t=smpte2084:npl=203", tags: []string{"-colorspace", "bt709", "-color_trc", "smpte2084"}},
		"VP8":         {format: "vp8", zscale: "m=170m"},
		"VP8 and RTP": {format: "vp8", zscale: "m=709:r=full", byRTP: media.Colour{Matrix: 1, FullRange: true}},
	} {
		source := "color=0x3cc85a:320x180,format=gbrp,zscale=tin=709:pin=709:rin=full:t=709:p=709:r=limited:" + c.zscale + ",format=yuv420p"
		s := newShowOf(record(t, source, c.format, c.tags...))
		s.decoders[0].(media.Colourist).SetColour(c.byRTP)
		got := lastFrame(t, s)[3*(4*16+8):][:3]
		if !slices.EqualFunc(got, want, func(got byte, want int) bool { return max(int(got)-want, want-int(got)) <= 6 }) {
			t.Errorf("%s: %v is shown as %v", name, want, got)
		}
	}
}

func TestAShapeIsShownAsItsStreamDescribesIt(t *testing.T) {
	// A square, whose top left quarter is red, top right green, and bottom half blue.
	const source = "color=blue:240x240,drawbox=c=red:t=fill:w=120:h=120,drawbox=c=lime:t=fill:x=120:w=120:h=120"
	described := func(metadata string) clip { return record(t, source, "high", "-bsf:v", "h264_metadata="+metadata) }
	stretched := record(t, source, "vp8")
	stretched.frames[0][0][bytes.Index(stretched.frames[0][0], []byte{0x9d, 1, 0x2a})+4] |= 0x80 // by 5/3 across
	const turned = "display_orientation=insert:"
	for name, c := range map[string]struct {
		clip
		want string // two rows, each at the far left, left, right and far right
	}{
		"as it is":      {record(t, source, "high"), "-RG- -BB- "},
		"wide samples":  {described("sample_aspect_ratio=16/9"), "RRGG BBBB "},
		"a listed one":  {described("sample_aspect_ratio=20/11"), "RRGG BBBB "},
		"stretched VP8": {stretched, "RRGG BBBB "},
		"cropped":       {described("crop_left=120:crop_bottom=120"), "-GG- -GG- "},
		"turned left":   {described(turned + "rotate=90"), "-GB- -RB- "},
		"upside down":   {described(turned + "rotate=180"), "-BB- -GR- "},
		"turned right":  {described(turned + "rotate=270"), "-BR- -BG- "},
		"mirrored":      {described(turned + "flip=horizontal"), "-GR- -BB- "},
		"flipped":       {described(turned + "flip=vertical"), "-BB- -RG- "},
	} {
		frame, got := lastFrame(t, newShowOf(c.clip)), ""
		for _, y := range []int{2, 6} {
			at := func(x int) string { return colourName(frame[3*(16*y+x):][:3]) }
			got += fmt.Sprint(at(1), at(5), at(10), at(14), " ")
		}
		if got != c.want {
			t.Errorf("%s: the feed shows %q, not %q", name, got, c.want)
		}
	}
}

// A feed keeps the initialization section with which it began, and before format 6 that had no colour tags.
func TestPartsPlayAfterAnInitSectionWithoutColourTags(t *testing.T) {
	s := newShowWith(nil, redAndBlue(t).films...)
	old := *s.encoder.engine
	old.blank.video[0] = slices.Clone(old.blank.video[0])
	slate := &old.blank.video[0][0]
	slate.Data = ffmpeg(t, slate.Data, "-f", "h264", "-i", "-", "-c", "copy", "-f", "h264",
		"-bsf:v", "h264_metadata=colour_primaries=2:transfer_characteristics=2:matrix_coefficients=2")
	err := old.describe()
	if s.feed = old.init; err != nil || bytes.Equal(s.feed, s.Init()) {
		t.Fatal("the feed has no colour tags")
	}
	s.run(2)
	expectRuns(t, s.colours(t), "RB")
}
