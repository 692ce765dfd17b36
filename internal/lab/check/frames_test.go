package check

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/lab/record"
)

func TestFramesCountAsTheWholeRecordWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const packet = 20 * time.Millisecond
		var captured record.Timeline
		for _, number := range rapid.SliceOf(rapid.Uint32Range(0, 300)).Draw(t, "numbers") {
			captured.Set(number, time.Duration(number)*packet-time.Second)
		}
		moment := rapid.Map(rapid.IntRange(-1100, 5100), func(ms int) record.Time { return record.Time(ms) * time.Millisecond })
		span := record.Span{From: moment.Draw(t, "from"), To: moment.Draw(t, "to")}
		spans := record.Union(span).Without(record.Span{From: moment.Draw(t, "hole"), To: moment.Draw(t, "its end")})

		want := 0
		for _, at := range captured.All() {
			if spans.Has(at) {
				want++
			}
		}
		if got, _ := framesOf(&captured).within(spans); got != want {
			t.Errorf("counted %d frames in %v, want %d", got, spans, want)
		}
	})
}
