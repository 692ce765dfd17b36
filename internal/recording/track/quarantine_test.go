package track_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Speaker 7 has a frame in the quarantine at the end of each second, and never a keyframe. Speaker 8 has nothing but the quarantine.
func TestTheTracksAndTheQuarantineShareNoFrameAndLoseNone(t *testing.T) {
	const length, parts = 100 * time.Second, 200
	s, builders := newShow(t), make([]track.Builder, parts+1)
	unverified := func(at clock.Time) bool { return at.Sub(opening)%time.Second > 800*time.Millisecond }
	for _, p := range speak(1, 0, length) {
		b := &builders[p.Capture.Sub(opening)/(length/parts)]
		if p.Capture.Sub(opening) > 95*time.Second {
			b = &builders[parts]
		}
		if unverified(p.Capture) {
			b.Quarantine(7, p.stream, &p.Packet)
			b.Quarantine(8, p.stream, &p.Packet)
		} else {
			b.Add(7, p.stream, &p.Packet)
		}
	}
	for i := range parts {
		s.addPart(builders[i].Finish())
	}
	s.addenda = append(s.addenda, s.bundle(builders[parts].Finish(), nil))

	var frames [media.Kinds]int
	for quarantine, speakers := range map[bool]int{false: 1, true: 2} {
		r := s.recording()
		r.Quarantine = quarantine
		files, err := r.Files(t.Context())
		if err != nil || len(files) != speakers {
			t.Fatalf("the files are %+v, %v", files, err)
		}
		if _, found, _ := r.Find(t.Context(), "8-pcmu-h264.mkv"); found != quarantine {
			t.Errorf("speaker 8 is found: %v, in the quarantine: %v", found, quarantine)
		}
		var file bytes.Buffer
		if err := r.Write(t.Context(), &file, files[0]); err != nil {
			t.Fatal(err)
		}
		got := parse(t, file.Bytes())
		if quarantine && slices.ContainsFunc(got, func(f track.Frame) bool { return f.Key && f.Codec == media.H264 }) {
			t.Fatal("the quarantine has a keyframe")
		}
		for _, f := range got {
			captured := clock.Time(stampOf(t, f).Captured)
			if frames[f.Codec.Kind()]++; unverified(captured) != quarantine || (f.At-captured.Sub(opening)).Abs() > 2*time.Millisecond {
				t.Fatalf("the %v from %v is at %v, in the quarantine: %v", f.Codec, captured.Sub(opening), f.At, quarantine)
			}
		}
	}
	if frames != [...]int{5000, 1500} {
		t.Errorf("the two files have %v frames of audio and video", frames)
	}
}
