package capture

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// playEncoder has an encoder keep each track for so long, and report every 5 s. Its reports give as being
// captured what was at the age that reported returns. The result is how late each track is placed, at worst, from 6 s on.
func playEncoder(keeps [rtc.Kinds]time.Duration, reported func(rtc.Kind, time.Duration) time.Duration) (late [rtc.Kinds]time.Duration) {
	const flight = 50 * ms
	c := NewConnection(epoch, rtc.PCMU, 2*flight)
	c.SendOnly()
	for age := time.Duration(0); age < 30*time.Second; age += 20 * ms {
		now := epoch.Add(age + flight)
		c.SentReport(false)
		for kind := range rtc.Kind(rtc.Kinds) {
			ticks := func(d time.Duration) uint32 { return uint32(c.tracks[kind].codec.Ticks(epoch.Add(d))) }
			if age%(5*time.Second) == time.Duration(2+kind)*time.Second {
				c.RTCP(now, []Report{report(kind, epoch.Add(age+time.Hour), ticks(reported(kind, age)))}, nil)
			}
			_, s := c.Packet(now, kind, rtc.Header{SSRC: uint32(kind), Seq: rtc.Seq(age / ms), Time: ticks(age - keeps[kind])}, false)
			if by := s.Capture.Add(c.LipSync(kind)).Sub(epoch.Add(age - keeps[kind])); age >= 6*time.Second && by.Abs() > late[kind].Abs() {
				late[kind] = by
			}
		}
	}
	return late
}

func TestAnEncodersTracksArePutInStepByItsReports(t *testing.T) {
	for _, keeps := range [][rtc.Kinds]time.Duration{{0, 0}, {20 * ms, 140 * ms}, {0, 540 * ms}, {20 * ms, 3500 * ms}, {400 * ms, 0}} {
		late := playEncoder(keeps, func(_ rtc.Kind, age time.Duration) time.Duration { return age })
		if (late[rtc.Audio]-late[rtc.Video]).Abs() > 20*ms || late[rtc.Audio] > max(keeps[0], keeps[1])+20*ms {
			t.Errorf("tracks that are kept for %v are placed %v late", keeps, late)
		}
	}
}

func TestAnEncodersWrongReportsDelayNothing(t *testing.T) {
	for name, reported := range map[string]func(rtc.Kind, time.Duration) time.Duration{
		"at twice the rate":     func(_ rtc.Kind, age time.Duration) time.Duration { return 2 * age },
		"of video that is sent": func(kind rtc.Kind, age time.Duration) time.Duration { return age - time.Duration(kind)*2*time.Second },
		"a minute ahead":        func(kind rtc.Kind, age time.Duration) time.Duration { return age + time.Duration(kind)*time.Minute },
	} {
		if late := playEncoder([rtc.Kinds]time.Duration{}, reported); max(late[rtc.Audio].Abs(), late[rtc.Video].Abs()) > 20*ms {
			t.Errorf("with reports %s, the tracks are placed %v late", name, late)
		}
	}
}

// playStarved has an encoder send prompt audio, and video that is as far behind as lag says. The encoder's reports are right,
// and it answers an ICE check every 100 ms. each is given the bounds of every packet of audio, with its delay for lip sync.
func playStarved(lag func(age time.Duration) time.Duration, each func(age time.Duration, s Bounds, delay time.Duration)) {
	c := NewConnection(epoch, rtc.PCMU, 2*ms)
	c.SendOnly()
	for age := time.Duration(0); age < 5*time.Second; age += 20 * ms {
		now := epoch.Add(age + ms)
		if c.SentReport(false); age%(100*ms) == 0 {
			c.Answered(now, 2*ms)
		}
		for kind, behind := range [rtc.Kinds]time.Duration{rtc.Video: lag(age)} {
			ticks := func(d time.Duration) uint32 { return uint32(c.tracks[kind].codec.Ticks(epoch.Add(d))) }
			if age%time.Second == 400*ms {
				c.RTCP(now, []Report{report(rtc.Kind(kind), epoch.Add(age+time.Hour), ticks(age))}, nil)
			}
			h := rtc.Header{SSRC: uint32(kind), Seq: rtc.Seq(age / ms), Time: ticks(age - behind)}
			if _, s := c.Packet(now, rtc.Kind(kind), h, false); rtc.Kind(kind) == rtc.Audio {
				each(age, s, c.LipSync(rtc.Audio))
			}
		}
	}
}

func TestAnEncodersAudioIsNotDelayedForVideoThatFallsEverFurtherBehind(t *testing.T) {
	lag := func(age time.Duration) time.Duration { return time.Second + max(0, age-200*ms)*3/5 }
	playStarved(lag, func(age time.Duration, _ Bounds, delay time.Duration) {
		if delay != 0 {
			t.Fatalf("at %v the audio is delayed by %v, which leaves a gap, though the video is %v behind", age, delay, lag(age))
		}
	})
}

func TestAnEncodersAudioIsPlacedThoughItsVideoIsUnsteady(t *testing.T) {
	fitful := func(age time.Duration) time.Duration { return when(age%(80*ms) == 40*ms, 100*ms) }
	playStarved(fitful, func(age time.Duration, s Bounds, _ time.Duration) {
		if age > 300*ms && (s.Unbounded || s.Capture.Sub(epoch.Add(age)).Abs() > 10*ms) {
			t.Fatalf("the audio of %v has the bounds %+v", age, s)
		}
	})
}
