package ingest

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// AAC at 8 kHz comes so, as does the sound of a microphone with large buffers. A relay takes such bursts for a link that keeps stalling.
func TestBurstsOfSoundAreEvenedOutThoughPicturesComeSteadily(t *testing.T) {
	bug := knownbug.Expect(t, "An RTMP encoder whose sound comes in large pieces is only in its track")
	const burst, picture = 200 * time.Millisecond, 40 * time.Millisecond
	var p pacer
	var last, longestGap time.Duration
	for now := time.Duration(0); now < 20*burst; now += time.Millisecond {
		if now%picture == 0 {
			p.add(epoch.Add(now), speaker.Sample{Kind: rtc.Video, DTS: now})
		}
		for dts := now - burst; now%burst == 0 && 0 <= dts && dts < now; dts += opusTime {
			p.add(epoch.Add(now), speaker.Sample{Kind: rtc.Audio, DTS: dts})
		}
		p.release(epoch.Add(now), func(s speaker.Sample) {
			if s.Kind != rtc.Audio {
				return
			}
			if now > 5*burst {
				longestGap = max(longestGap, now-last)
			}
			last = now
		})
	}
	if longestGap == 0 || longestGap > burst {
		t.Errorf("the longest gap in the sound is %v", longestGap)
	} else if longestGap > 2*opusTime {
		bug.Errorf("no sound is sent for %v", longestGap)
	}
}
