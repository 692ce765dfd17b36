package track_test

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/media"
)

// A relay dates a connection's first packets before it knows how long the path is.
func TestAudioIsInStepAgainAfterAStartThatWasDatedLate(t *testing.T) {
	bug := knownbug.Expect(t, "Audio that is dated late keeps its track late until the next gap")
	const misdated = 650 * time.Millisecond
	s, packets := newShow(t), speak(1, 0, 10*time.Second)
	for i := range packets {
		if p := &packets[i]; !p.Video && p.Capture < opening.Add(time.Second) {
			p.Capture = p.Capture.Add(misdated)
		}
	}
	for s.addPart(chunksOf(7, packets)); s.head.Next < 24; {
		s.addPart(nil)
	}
	var late time.Duration
	for _, f := range parse(t, s.download("7-pcmu-h264.mkv")) {
		if f.Codec == media.PCMU {
			late = f.At - clock.Time(stampOf(t, f).Captured).Sub(opening)
		}
	}
	if late > misdated+20*time.Millisecond {
		t.Errorf("the last audio is %v late, which is more than any was dated", late)
	} else if late > 300*time.Millisecond {
		bug.Errorf("the last audio is %v late", late)
	}
}
