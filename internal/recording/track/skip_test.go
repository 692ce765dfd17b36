package track_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// skipping returns a show whose feed has the seconds from 0 to 3, from 53 to 56, and from 7,201 on.
func skipping(t *testing.T) *show {
	s := newShow(t)
	s.head.Anchors = append(s.head.Anchors,
		feed.Anchor{Segment: 3, At: opening.Add(53 * time.Second)}, feed.Anchor{Segment: 6, At: opening.Add(7201 * time.Second)})
	return s
}

func TestMediaFromTimeThatTheFeedLacksPlaysAtItsOwnPaceAndMovesNothing(t *testing.T) {
	const second = time.Second
	packets := slices.Concat(speak(1, -2*second, 60*second), speak(2, 7200*second, 4*second), speak(3, 20_000*second, second))
	// How long after its time in the file each frame was captured.
	lags := map[string]func(captured time.Duration) time.Duration{
		"1-pcmu-h264.mkv": func(captured time.Duration) time.Duration {
			if captured > time.Hour {
				return 7195 * second
			}
			return captured.Truncate(50 * second)
		},
		"1-pcmu-h264-skip0.mkv": func(time.Duration) time.Duration { return -2 * second },
		"1-pcmu-h264-skip1.mkv": func(time.Duration) time.Duration { return 3 * second },
		"1-pcmu-h264-skip2.mkv": func(captured time.Duration) time.Duration {
			if captured > time.Hour {
				return 7200*second - 1980*time.Millisecond - time.Minute
			}
			return 56 * second
		},
		"1-pcmu-h264-skip3.mkv": func(time.Duration) time.Duration { return 20_000 * second },
	}
	for _, saved := range []string{"in parts", "in one part", "in an addendum"} {
		s := skipping(t)
		switch saved {
		case "in parts":
			for some := range slices.Chunk(packets, 45) {
				s.addPart(chunksOf(1, some))
			}
		case "in one part":
			s.addPart(chunksOf(1, packets))
		default:
			s.addenda = append(s.addenda, s.bundle(chunksOf(1, packets), nil))
		}
		for s.head.Next < 300 {
			s.addPart(nil)
		}
		var got string
		for _, file := range s.files() {
			frames := parse(t, s.download(file.Name()))
			got += fmt.Sprintln(file.Name(), file.From, file.To, len(frames))
			for _, f := range frames {
				captured := clock.Time(stampOf(t, f).Captured).Sub(opening)
				if want := captured - lags[file.Name()](captured); (f.At - want).Abs() > 2*time.Millisecond {
					t.Fatalf("saved %s, the %v of %v is at %v of %s, want %v", saved, f.Codec, captured, f.At, file.Name(), want)
				}
			}
		}
		const want = `1-pcmu-h264.mkv 0s 8.98s 585
1-pcmu-h264-skip0.mkv 0s 0s 130
1-pcmu-h264-skip1.mkv 3s 3s 3250
1-pcmu-h264-skip2.mkv 6s 6s 195
1-pcmu-h264-skip3.mkv 2m30s 2m30s 65
`
		if got != want {
			t.Errorf("saved %s, the files are\n%swant\n%s", saved, got, want)
		}
	}
}

func TestASkipInWhichNothingWasSaidHasNoFile(t *testing.T) {
	s := skipping(t)
	s.addPart(chunksOf(1, slices.Concat(speak(1, 0, time.Second), speak(2, 54*time.Second, time.Second))))
	for range 100 {
		s.addPart(nil)
	}
	if files := s.files(); len(files) != 1 {
		t.Errorf("the files are %v", files)
	}
}

func TestANameStaysGoodWhenTheFeedSkipsAllOfItsMedia(t *testing.T) {
	s := newShow(t)
	s.addenda = append(s.addenda, s.bundle(chunksOf(1, speak(1, 10*time.Second, time.Second)), nil))
	name := s.files()[0].Name()
	s.head.Anchors = skipping(t).head.Anchors
	if frames := parse(t, s.download(name)); len(frames) != 0 {
		t.Errorf("%s still has %d frames", name, len(frames))
	}
}

func TestVideoDecodesOnBothSidesOfASkip(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"h264", "vp8"} {
		source := film(t, "160x96", encoders[codec]+" -g 30")
		// A film's only keyframe is half a second before the skip begins, or ends.
		for _, c := range []struct {
			file       string
			from, want time.Duration
		}{{"-skip1.mkv", 2500 * time.Millisecond, -8 * time.Second / 15}, {".mkv", 52_500 * time.Millisecond, 2500 * time.Millisecond}} {
			s := skipping(t)
			for some := range slices.Chunk(send(t, source, 1, 0, c.from), 5) {
				s.addPart(chunksOf(1, some))
			}
			got, want := seen(t, s.download("1-"+codec+c.file), 0), seen(t, source, c.want)[8:]
			if !slices.EqualFunc(got[max(0, len(got)-len(want)):], want, samePicture) {
				t.Errorf("in 1-%s%s FFmpeg shows\n%v\nwant\n%v", codec, c.file, got, want)
			}
		}
	}
}

// A show went live in a long cut of its relays, so its feed begins amid a group of pictures. The promoted packets are saved last.
func TestAGroupOfPicturesThatSpansTheStartOfTheFeedIsShownOnce(t *testing.T) {
	s, packets := newShow(t), speak(1, -1500*time.Millisecond, 4*time.Second)
	seam := slices.IndexFunc(packets, func(p sent) bool { return p.Capture >= opening })
	s.addPart(chunksOf(1, packets[seam:]))
	s.addPart(chunksOf(1, packets[:seam]))
	var shown []uint32
	for _, name := range []string{"1-pcmu-h264-skip0.mkv", "1-pcmu-h264.mkv"} {
		for _, f := range parse(t, s.download(name)) {
			if f.Codec == media.H264 {
				shown = append(shown, stampOf(t, f).Index)
			}
		}
	}
	if len(shown) != 60 || !slices.IsSorted(shown) || len(slices.Compact(slices.Clone(shown))) != 60 {
		t.Errorf("the two files show the pictures %v", shown)
	}
}

func TestAListOfALongShowWithSkipsReadsLittle(t *testing.T) {
	s := newShow(t)
	s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: 1000, At: opening.Add(time.Hour)})
	for part := range feed.Part(7200) {
		p := trunk.Packet{Seq: int64(part), Payload: make([]byte, 160)}
		if p.Capture = s.head.CapturedAt(part); part == 3000 {
			p.Capture = opening.Add(time.Hour / 2)
		}
		s.addPart(chunksOf(1, []sent{{1, p}}))
	}
	files := s.files()
	if len(files) != 2 || files[0].Bytes != 7199*160 || files[1].Began != opening.Add(time.Hour/2) || s.reads.Load() > 300 {
		t.Errorf("after %d reads the files are %+v", s.reads.Load(), files)
	}
	t.Logf("%d reads", s.reads.Load())
}

// Its mixer could not know that the feed would skip a time that was still to come.
func TestASummaryThatCrossesASkipHidesNothing(t *testing.T) {
	s := newShow(t)
	s.addPart(chunksOf(1, slices.Concat(speak(1, 0, time.Second), speak(2, 10*time.Minute, time.Second))))
	for range 200 {
		s.addPart(nil)
	}
	s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: 100, At: opening.Add(time.Hour)})
	if frames := parse(t, s.download("1-pcmu-h264-skip1.mkv")); len(frames) != 65 {
		t.Errorf("the skip has %d frames", len(frames))
	}
}
