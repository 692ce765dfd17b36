package real

import (
	"bytes"
	"image"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/rtc"
)

// Some cameras cut their SPS short within its VUI, and FFmpeg decodes their streams.
func TestAnSPSThatEndsWithinItsVUIIsRead(t *testing.T) {
	// It is of 640x360 in the Baseline profile, and has a VUI.
	sps := []byte{
		0x67, 0x42, 0xc0, 0x1e, 0xda, 0x02, 0x80, 0xbf, 0xe5, 0xc0, 0x44, 0x00, 0x00, 0x03, 0x00, 0x04, 0x00, 0x00, 0x03, 0x00, 0x78, 0x3c, 0x58,
		0xba, 0x80,
	}
	want, short := must(readSPS(sps, new(job.Look))), sps[:len(sps)-8]
	if got, err := readSPS(short, new(job.Look)); err != nil || got != want {
		t.Errorf("the geometry is %+v, and not %+v: %v", got, want, err)
	}
	if size := rtc.FrameSize(rtc.H264, short); size != image.Pt(640, 360) || avc.BlankIDR(short) == nil {
		t.Errorf("relays and tracks take its size for %v, or have no blank picture for it", size)
	}
	if _, err := readSPS(sps[:7], new(job.Look)); err == nil {
		t.Error("an SPS that ends before its VUI is accepted")
	}
}

func TestACameraWhoseSPSEndsWithinItsVUIIsShown(t *testing.T) {
	c := record(t, "color=red:640x360", "baseline")
	units := must(avc.Join(c.frames[0]))
	sps := avc.FindSPS(c.frames[0][0])
	units[slices.IndexFunc(units, func(unit []byte) bool { return bytes.Equal(unit, sps) })] = sps[:len(sps)-5]
	startCode := []byte{0, 0, 0, 1}
	c.frames[0] = new(codecs.H264Payloader).Payload(1200, slices.Concat(startCode, bytes.Join(units, startCode)))
	s := newShowOf(c)
	s.run(2)
	expectRuns(t, s.colours(t), "RR")
}
