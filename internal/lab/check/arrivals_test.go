package check

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestArrivalsAreCountedForTheSecondsOfAFault(t *testing.T) {
	var captured, played record.Timeline
	for frame := range uint32(100) {
		at := time.Duration(frame) * 100 * time.Millisecond
		switch captured.Set(frame, at); {
		case frame >= 30 && frame < 35:
			played.Set(frame, at+1100*time.Millisecond)
		case frame < 40 || frame >= 45:
			played.Set(frame, at+900*time.Millisecond)
		}
	}
	var room, all arrivals
	room.count(int(rtc.Audio), &captured, &played, record.Spans{during(0, 10)})
	all.merge(room)
	for span, want := range map[record.Span]float64{
		during(0, 3.01): 100, during(3.01, 5.02): 50, during(4.1, 4.3): 50, {From: sec(2), To: record.Never}: 87.5,
	} {
		if got := all.during(span).Audio; got != want {
			t.Errorf("in %v, %v%% of the audio arrived within 1 s, want %v", span, got, want)
		}
	}
}
