package track_test

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// misdate saves a show in parts, after change has had each audio packet and when it was captured. It returns
// how late each is in the file: by its timestamp, and for a tool that only counts samples.
func misdate(t *testing.T, length time.Duration, change func(p *sent, at time.Duration)) (stamped, counted []time.Duration) {
	s, parts := newShow(t), make([][]sent, length/(time.Second/2)+4)
	for _, p := range speak(1, 0, length) {
		at := p.Capture.Sub(opening)
		if !p.Video {
			change(&p, at)
		}
		parts[at/(time.Second/2)] = append(parts[at/(time.Second/2)], p)
	}
	for _, packets := range parts {
		s.addPart(chunksOf(7, packets))
	}
	var start time.Duration
	for _, f := range parse(t, s.download("7-pcmu-h264.mkv")) {
		if f.Codec == media.PCMU {
			if len(stamped) == 0 {
				start = f.At
			}
			captured := clock.Time(stampOf(t, f).Captured).Sub(opening)
			stamped, counted = append(stamped, f.At-captured), append(counted, start-captured)
			start += f.Duration()
		}
	}
	if len(stamped) != int(length/(20*time.Millisecond)) {
		t.Fatalf("the file has %d packets of audio", len(stamped))
	}
	return stamped, counted
}

func wantInStep(t *testing.T, late []time.Duration, within time.Duration) {
	t.Helper()
	for i, d := range late {
		if d.Abs() > within {
			t.Fatalf("packet %d of %d is %v late", i, len(late), d)
		}
	}
}

// A relay dates a connection's first packets before it knows how long the path is.
func TestAudioIsInStepAgainAfterAStartThatWasDatedLate(t *testing.T) {
	for _, misdated := range []time.Duration{time.Second, 8 * time.Second} {
		stamped, counted := misdate(t, 20*time.Second, func(p *sent, at time.Duration) {
			if at < misdated {
				p.Capture = p.Capture.Add(650 * time.Millisecond)
			}
		})
		wantInStep(t, append(stamped, counted...), 20*time.Millisecond)
	}
}

// The start has been written by the time that the better dates are read.
func TestAudioThatWasDatedLateForLongCatchesUp(t *testing.T) {
	stamped, _ := misdate(t, time.Minute, func(p *sent, at time.Duration) {
		if at < 40*time.Second {
			p.Capture = p.Capture.Add(650 * time.Millisecond)
		}
	})
	wantInStep(t, stamped[40*50:], 60*time.Millisecond)
}

func TestAFastSoundCardDoesNotMakeItsTrackLate(t *testing.T) {
	const fast = 200 // one part in
	stamped, _ := misdate(t, time.Minute, func(p *sent, at time.Duration) { p.Capture = p.Capture.Add(-at / fast) })
	for i := range stamped {
		stamped[i] += time.Duration(i) * 20 * time.Millisecond / fast
	}
	wantInStep(t, stamped, 60*time.Millisecond)
}

func TestTimestampsThatSlipBackMoveNoEarlierAudio(t *testing.T) {
	stamped, _ := misdate(t, 10*time.Second, func(p *sent, at time.Duration) {
		if p.Capture = p.Capture.Add(time.Second); at >= 5*time.Second {
			p.Capture, p.Time = p.Capture.Add(-time.Second), p.Time-8000
		}
	})
	if stamped[0] != time.Second {
		t.Errorf("the first packet has moved by %v", stamped[0]-time.Second)
	}
}

func TestABacklogThatWasDatedByItsArrivalIsSpreadOut(t *testing.T) {
	const from, to = 4 * time.Second, 7 * time.Second
	stamped, counted := misdate(t, 10*time.Second, func(p *sent, at time.Duration) {
		if at >= from && at < to {
			p.Capture = p.Capture.Add((to - at) * 19 / 20)
		}
	})
	wantInStep(t, append(stamped, counted...), 20*time.Millisecond)
}
