package ingest

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/speaker"
)

// paced sends 20 s of sound and pictures through a pacer, and tells sent when each leaves it. came says when each arrives.
func paced(t *testing.T, came func(dts time.Duration) time.Duration, sent func(s speaker.Sample, at time.Duration)) {
	const length = 20 * time.Second
	var p pacer
	var dts time.Duration
	var next [rtc.Kinds]time.Duration
	for now := time.Duration(0); now < 2*length; now += time.Millisecond {
		for ; dts < length && came(dts) <= now; dts += opusTime {
			for kind := range rtc.Kind(rtc.Kinds) {
				p.add(time.Unix(0, int64(now)), speaker.Sample{Kind: kind, DTS: dts, RoundTrip: time.Millisecond})
			}
		}
		p.release(time.Unix(0, int64(now)), func(s speaker.Sample) {
			if s.DTS != next[s.Kind] || s.RoundTrip < now-came(s.DTS) {
				t.Fatalf("at %v comes %+v, where %v is next", now, s, next[s.Kind])
			}
			next[s.Kind] += opusTime
			sent(s, now)
		})
	}
	if next != [rtc.Kinds]time.Duration{length, length} {
		t.Errorf("the media ends at %v", next)
	}
}

func TestBurstsArePlayedOutAtAnEvenPace(t *testing.T) {
	for _, burst := range []time.Duration{128 * time.Millisecond, time.Second, 4 * time.Second} {
		paced(t, func(dts time.Duration) time.Duration { return dts.Truncate(burst) + burst }, func(s speaker.Sample, at time.Duration) {
			if s.DTS >= burst && (at-s.DTS-burst).Abs() > opusTime {
				t.Fatalf("in bursts of %v, the sample of %v is sent at %v", burst, s.DTS, at)
			}
		})
	}
}

func TestASteadyStreamAndTheBacklogsOfItsStallsAreNotHeld(t *testing.T) {
	came := func(dts time.Duration) time.Duration {
		switch second := dts / time.Second; {
		case second < 3:
			return (second + 1) * time.Second
		case second%4 >= 2 && second > 8:
			return dts.Truncate(4*time.Second) + 4*time.Second
		}
		return dts + 100*time.Millisecond
	}
	paced(t, came, func(s speaker.Sample, at time.Duration) {
		if s.DTS > 5*time.Second && (at != came(s.DTS) || s.RoundTrip != time.Millisecond) {
			t.Fatalf("%+v came at %v, and is sent at %v", s, came(s.DTS), at)
		}
	})
}
