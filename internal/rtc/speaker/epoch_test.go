package speaker

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestWithAnEpochTheReportsShowEachSamplesAge(t *testing.T) {
	const ms = time.Millisecond
	wall, began := time.Now(), clock.Time(time.Hour)
	e := &Encoder{Epoch: wall.Add(-time.Minute), Delay: time.Second}
	s := &speaker{Config: Config{Encoder: e}}
	e.captured.start(e.Epoch, began, wall)
	if offer := s.offerTo("relay", ""); *offer.EncodingMS != 0 || !offer.Muxed {
		t.Errorf("the offer is %+v", offer)
	}
	for i, c := range []struct{ late, reported time.Duration }{
		{700 * ms, 700 * ms}, {5 * time.Second, 5 * time.Second}, {0, 0},
		{-300 * ms, 0}, // No sample is from the future, so the epoch was 300 ms earlier.
		{0, 300 * ms},
	} {
		elapsed := time.Duration(i) * 10 * time.Second
		now := began.Add(elapsed)
		at, stepped := e.take(now, Sample{DTS: time.Minute + elapsed - c.late})
		for kind := range rtc.Kind(rtc.Kinds) {
			if reading, known := s.reading(kind, now); !known || reading.Time != encoderTicks(kind, at+c.reported) || stepped != (c.late < 0) {
				t.Errorf("a sample that is %v late is at %v, the report reads %+v, and has stepped: %v", c.late, at, reading, stepped)
			}
		}
	}
}
