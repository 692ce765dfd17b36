package real

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// Some cameras cut their SPS short within its VUI, and FFmpeg decodes their streams.
func TestAnSPSThatEndsWithinItsVUIIsRead(t *testing.T) {
	bug := knownbug.Expect(t, "Video whose SPS ends early never reaches the feed")
	// It is of 640x360 in the Baseline profile, and has a VUI.
	sps := []byte{
		0x67, 0x42, 0xc0, 0x1e, 0xda, 0x02, 0x80, 0xbf, 0xe5, 0xc0, 0x44, 0x00, 0x00, 0x03, 0x00, 0x04, 0x00, 0x00, 0x03, 0x00, 0x78, 0x3c, 0x58,
		0xba, 0x80,
	}
	want, err := readSPS(sps, new(job.Look))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := readSPS(sps[:len(sps)-8], new(job.Look)); err != nil {
		bug.Errorf("%v", err)
	} else if got != want {
		t.Errorf("the geometry is %+v, and not %+v", got, want)
	}
}
