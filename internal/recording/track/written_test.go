package track_test

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
)

// redated returns copies of some packets, as a relay would save them that dated them later.
func redated(packets []sent, later time.Duration) []sent {
	packets = slices.Clone(packets)
	for i := range packets {
		packets[i].Capture = packets[i].Capture.Add(later)
	}
	return packets
}

// addApart adds the packets in chunks of one, so that a reader gets no further ahead than its lookahead.
func (s *show) addApart(packets ...[]sent) {
	for one := range slices.Chunk(slices.Concat(packets...), 1) {
		s.addPart(chunksOf(1, one))
	}
}

func TestAPacketIsInTheFileOnceHoweverFarApartItsCopiesAreDated(t *testing.T) {
	packets := speak(1, 0, 4*time.Second)
	for i := range packets {
		packets[i].Seq += 1<<16 - 100 // RTP's own 16 bits wrap here.
	}
	for _, apart := range []time.Duration{5 * time.Second, 15 * time.Second, 25 * time.Second, 30 * time.Minute} {
		s := newShow(t)
		s.addApart(packets, redated(packets, apart))
		var next [media.Kinds]uint32
		for _, f := range parse(t, s.download("1-pcmu-h264.mkv")) {
			n := &next[f.Codec.Kind()]
			if index := stampOf(t, f).Index; index != *n {
				t.Fatalf("with copies %v apart, %v frame %d is at %v in the place of frame %d", apart, f.Codec, index, f.At, *n)
			}
			*n++
		}
		if next != [...]uint32{200, 60} {
			t.Errorf("with copies %v apart, the file has %v frames of audio and video", apart, next)
		}
	}
}

// The first copy lacks some sound, and the last packets of some pictures.
func TestALateCopyGivesTheFileWhatTheFirstLacked(t *testing.T) {
	s, packets := newShow(t), speak(1, 0, 4*time.Second)
	lacking := func(p sent) bool { return p.Seq%7 == 1 && p.Marker == p.Video }
	s.addApart(slices.DeleteFunc(slices.Clone(packets), lacking), redated(packets, 25*time.Second))
	var got [media.Kinds][]uint32
	for _, f := range parse(t, s.download("1-pcmu-h264.mkv")) {
		got[f.Codec.Kind()] = append(got[f.Codec.Kind()], stampOf(t, f).Index)
	}
	for kind, want := range [...]int{200, 60} {
		if distinct := len(slices.Compact(slices.Sorted(slices.Values(got[kind])))); len(got[kind]) != want || distinct != want {
			t.Errorf("of %d frames the file has %d, which are %d different ones", want, len(got[kind]), distinct)
		}
	}
}

func TestAPacketWithAKnownNumberAndAnotherTimestampIsNoCopy(t *testing.T) {
	s, packets := newShow(t), speak(1, 0, 2*time.Second)
	others := redated(packets, time.Minute)
	for i := range others {
		others[i].Time += 1 << 24
	}
	s.addApart(packets, speak(2, 30*time.Second, 2*time.Second), others)
	if frames := parse(t, s.download("1-pcmu-h264.mkv")); len(frames) != 3*130 {
		t.Errorf("the file has %d frames", len(frames))
	}
}

// The file has the first eight pictures of a film. A copy of the whole film follows after 25 s, with or without other video between.
func TestThePicturesThatFollowALateCopyOfTheirKeyframeDecode(t *testing.T) {
	t.Parallel()
	const apart, shown = 25 * time.Second, 8
	for _, codec := range []string{"h264", "vp8"} {
		source, other := film(t, "160x96", encoders[codec]+" -g 30"), encode(t, "smptebars=r=15:s=160x96", encoders[codec])
		whole := send(t, source, 1, 0, 0)
		start := slices.DeleteFunc(slices.Clone(whole), func(p sent) bool { return p.Capture.Sub(opening) > 500*time.Millisecond })
		for _, between := range [][]sent{nil, send(t, other, 2, 0, 12*time.Second)} {
			s := newShow(t)
			s.addApart(start, between, redated(whole, apart))
			file, want := s.download("1-"+codec+".mkv"), seen(t, source, apart)[shown:]
			got := seen(t, file, 0)
			if !slices.EqualFunc(got[max(0, len(got)-len(want)):], want, samePicture) {
				t.Errorf("in %s FFmpeg shows\n%v\nwant\n%v", codec, got, want)
			}
			if n := countPictures(t, file); between == nil && (n != 30 || len(got) != 30) || between != nil && n != 60 {
				t.Errorf("in %s, with %d packets between, the file has %d pictures, and FFmpeg shows %d", codec, len(between), n, len(got))
			}
		}
	}
}
