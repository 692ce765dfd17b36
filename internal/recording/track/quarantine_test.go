package track_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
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

// Every tenth frame has one packet that is unverified, and is saved up to 30 s before or after the others, or in an addendum.
func TestAFrameThatIsPartlyUnverifiedIsWholeInTheQuarantine(t *testing.T) {
	const parts, onAir = 400, trunk.Stream(5<<44 | 7)
	for _, apart := range []int{-60, 0, 60, parts} {
		s, builders, split := newShow(t), make([]track.Builder, parts+1), map[clock.Time]bool{}
		packets := slices.DeleteFunc(speak(onAir, 80*time.Second, 10*time.Second), func(p sent) bool { return !p.Video })
		for i, p := range packets {
			part, frame := int(p.Capture.Sub(opening)/(time.Second/2))+70, p.Time/6000
			first := i == 0 || packets[i-1].Time != p.Time
			if frame%10 != 0 || first == p.Marker || first != (frame%20 == 0) {
				builders[part].Add(7, onAir, &p.Packet)
				continue
			}
			split[p.Capture] = true
			p.Capture = p.Capture.Add(time.Second) // Its relay knew less.
			builders[min(parts, part+apart)].Quarantine(7, []trunk.Stream{onAir, trunk.QuarantineStream(7)}[frame/20%2], &p.Packet)
		}
		for i := range parts {
			s.addPart(builders[i].Finish())
		}
		s.addenda = append(s.addenda, s.bundle(builders[parts].Finish(), nil))
		r := s.recording()
		r.Quarantine = true
		var file bytes.Buffer
		if files, err := r.Files(t.Context()); err != nil || len(files) != 1 || r.Write(t.Context(), &file, files[0]) != nil {
			t.Fatalf("the files are %+v, %v", files, err)
		}
		got := parse(t, file.Bytes())
		for _, f := range got {
			if !split[clock.Time(stampOf(t, f).Captured)] || !synthetic.IntactSavedShot(f.Data) {
				t.Errorf("%d parts apart, the frame at %v is damaged, or was all on air", apart, f.At)
			}
		}
		if inTrack := len(parse(t, s.download("7-h264.mkv"))); len(split) < 10 || len(got) != len(split) || inTrack < 150-len(split) {
			t.Errorf("%d parts apart, the quarantine has %d of %d split frames, and the track %d others", apart, len(got), len(split), inTrack)
		}
	}
}

// A mixer may quarantine a packet, and then get a copy with the proof that it was on air.
func TestTheQuarantineLeavesOutAFrameThatItsTrackHasWhole(t *testing.T) {
	const parts, onAir = 100, trunk.Stream(5<<44 | 7)
	for provedUpTo, want := range map[time.Duration][media.Kinds]int{11 * time.Second: {50, 15}, 12 * time.Second: {}} {
		s, builders := newShow(t), make([]track.Builder, parts)
		for _, p := range speak(onAir, 10*time.Second, 2*time.Second) {
			if p.Capture.Sub(opening) < provedUpTo {
				builders[40].Add(7, onAir, &p.Packet)
			}
			p.Capture = p.Capture.Add(3 * time.Second) // Its relay knew less.
			builders[30].Quarantine(7, onAir, &p.Packet)
		}
		for i := range parts {
			s.addPart(builders[i].Finish())
		}
		r := s.recording()
		r.Quarantine = true
		var file bytes.Buffer
		if files, err := r.Files(t.Context()); err != nil || len(files) != 1 || r.Write(t.Context(), &file, files[0]) != nil {
			t.Fatalf("the files are %+v, %v", files, err)
		}
		var got [media.Kinds]int
		for _, f := range parse(t, file.Bytes()) {
			got[f.Codec.Kind()]++
		}
		if got != want {
			t.Errorf("the quarantine has %v frames of audio and video, of which the track lacks %v", got, want)
		}
	}
}
