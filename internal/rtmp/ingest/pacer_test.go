package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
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
	for _, burst := range []time.Duration{128 * time.Millisecond, time.Second / 2, time.Second} {
		paced(t, func(dts time.Duration) time.Duration { return dts.Truncate(burst) + burst }, func(s speaker.Sample, at time.Duration) {
			if s.DTS >= burst && (at-s.DTS-burst).Abs() > opusTime {
				t.Fatalf("in bursts of %v, the sample of %v is sent at %v", burst, s.DTS, at)
			}
		})
	}
}

func TestBurstsOfSoundAreEvenedOutThoughTheCameraHasPaused(t *testing.T) {
	const burst, pause = 200 * time.Millisecond, 6 * time.Second
	var p pacer
	for now := time.Duration(0); now < 10*burst; now += time.Millisecond {
		if now%burst == 0 {
			p.add(epoch.Add(now), speaker.Sample{Kind: rtc.Video, DTS: now})
			for dts := now; dts < now+burst; dts += opusTime {
				p.add(epoch.Add(now), speaker.Sample{Kind: rtc.Audio, DTS: dts + pause})
			}
		}
		p.release(epoch.Add(now), func(s speaker.Sample) {
			if s.Kind == rtc.Audio && now > 2*burst && s.DTS-pause != now {
				t.Fatalf("the sound of %v is sent at %v", s.DTS-pause, now)
			}
		})
	}
}

func TestBurstsOfTwoSecondsAreEvenedOutForTheMixer(t *testing.T) {
	bug := knownbug.Expect(t, "An RTMP encoder's bursts of over 1.1 s are only in its track")
	const burst = 2 * time.Second
	var last, longestGap time.Duration
	paced(t, func(dts time.Duration) time.Duration { return dts.Truncate(burst) + burst }, func(s speaker.Sample, at time.Duration) {
		if s.DTS > 2*burst {
			longestGap = max(longestGap, at-last)
		}
		last = at
	})
	if longestGap > burst {
		t.Errorf("nothing is sent for %v, which is longer than a burst", longestGap)
	} else if longestGap > 2*opusTime {
		bug.Errorf("nothing is sent for %v", longestGap)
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

func TestALinkThatKeepsStallingForSecondsIsNotHeld(t *testing.T) {
	came := func(dts time.Duration) time.Duration { return dts.Truncate(4*time.Second) + 4*time.Second }
	paced(t, came, func(s speaker.Sample, at time.Duration) {
		if at != came(s.DTS) {
			t.Fatalf("%+v came at %v, and is sent at %v", s, came(s.DTS), at)
		}
	})
}

// heldAfter returns how many frames the speaker has not got, if a change follows two bursts of ten.
func heldAfter(t *testing.T, op room.Op) (held int) {
	synctest.Test(t, func(t *testing.T) {
		const frames = 20
		s, samples := newSession(t.Context(), nil, nil, token.StreamKey{Speaker: 2}), make(chan speaker.Sample, frames)
		s.packets = make(chan rtmp.Packet)
		signals := newListener(s)
		go func() { _ = s.forward(newConverter(nil), samples, signals) }()
		for i := range frames {
			if i == frames/2 {
				time.Sleep(time.Second)
			}
			s.packets <- rtmp.Packet{Video: true, DTS: time.Duration(i) * time.Second / 10, Data: []byte{0, 0, 0, 2, 0x41, 0x9a}}
		}
		synctest.Wait()
		signals.Told(api.Signal{Event: &room.Event{Version: 1, Op: op, Speaker: 2}}, time.Now())
		synctest.Wait()
		held = frames - len(samples)
		s.hangUp(nil)
		time.Sleep(2 * lastSampleTime)
	})
	return held
}

func TestABurstIsSentAtOnceWhenItsSpeakerGoesOffAir(t *testing.T) {
	for _, op := range []room.Op{room.Mute, room.Backstage, room.VideoOff, room.MuteVideo, room.Kick, room.Leave, room.End, room.Rename} {
		if held := heldAfter(t, op); (held > 0) != (op == room.Rename) {
			t.Errorf("after a %s, %d frames are held", op, held)
		}
	}
}
