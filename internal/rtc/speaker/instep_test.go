package speaker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// A source is a phone's microphone or camera. Given the time of a capture, it returns the sample's timestamp
// and for how long the encoder keeps the sample. A negative timestamp says that nothing is captured then.
type source func(captured time.Duration) (dts, kept time.Duration)

const (
	mishap    = 8 * time.Second
	phoneShow = 3 * time.Minute
)

func steadySource(captured time.Duration) (dts, kept time.Duration) { return captured, 0 }

// pausing stops for some time, and counts its samples.
func pausing(from, length time.Duration) source {
	return func(captured time.Duration) (dts, kept time.Duration) {
		switch {
		case captured < from:
			return captured, 0
		case captured < from+length:
			return -1, 0
		}
		return captured - length, 0
	}
}

func drifting(perMille time.Duration) source {
	return func(captured time.Duration) (dts, kept time.Duration) { return captured + captured*perMille/1000, 0 }
}

// queueing has true timestamps. From the mishap on it keeps its samples for some time, until it delivers them all at once.
func queueing(queue, until time.Duration) source {
	return func(captured time.Duration) (dts, kept time.Duration) {
		if captured < mishap {
			return captured, 0
		}
		return captured, min(queue, max(0, until-captured))
	}
}

func lookingAhead(s source, by time.Duration) source {
	return func(captured time.Duration) (dts, kept time.Duration) {
		dts, kept = s(captured)
		return dts, kept + by
	}
}

// A sent is a sample, and what a relay can tell of it.
type sent struct {
	Sample
	captured, came time.Duration
	at             time.Duration // its media time
	lag            time.Duration // behind its track's quickest
	age            time.Duration // by the sender reports
	sender         time.Duration // its time on their clock, but for the steps that both tracks share
}

// broadcast sends a phone's show through an edge's timeline. The link delays what is sent at some time, and keeps all in order.
func broadcast(audio, video source, link func(time.Duration) time.Duration, roundTrip time.Duration) (all []sent) {
	for kind, s := range [rtc.Kinds]source{rtc.Audio: audio, rtc.Video: video} {
		interval := [rtc.Kinds]time.Duration{rtc.Audio: 20 * ms, rtc.Video: time.Second / 15}[kind]
		for captured := time.Duration(0); captured < phoneShow; captured += interval {
			if dts, kept := s(captured); dts >= 0 {
				all = append(all, sent{Sample: Sample{Kind: rtc.Kind(kind), DTS: dts}, captured: captured, came: captured + kept})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b sent) int { return cmp.Compare(a.came, b.came) })
	e, came := &Encoder{Counted: true}, time.Duration(0)
	for i := range all {
		s := &all[i]
		came = max(came, s.came+link(s.came))
		if s.came = came; e.WantsRoundTrip() {
			s.RoundTrip = roundTrip
		}
		now := epoch.Add(came)
		s.at, _ = e.take(now, s.Sample)
		s.lag, s.age = now.Sub(e.timeline.tracks[s.Kind].epoch)-s.at, e.timeline.reading(s.Kind, now)-s.at
		s.sender = s.at + e.timeline.toSender(s.Kind) - e.timeline.toSender(rtc.Audio)
	}
	return all
}

func clearLink(time.Duration) time.Duration { return 0 }

// mobileLink adds up to 60 ms to each write, and stalls for 300 ms about every 10 s.
func mobileLink(seed uint64) func(time.Duration) time.Duration {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(time.Duration) time.Duration {
		if random.IntN(650) == 0 {
			return 300 * ms
		}
		return time.Duration(random.Float64() * random.Float64() * float64(60*ms))
	}
}

// expectOnTimeAndInStep checks the samples that come after some time.
func expectOnTimeAndInStep(t *testing.T, all []sent, after, lateBy, skew time.Duration) {
	t.Helper()
	var last [rtc.Kinds]sent
	for _, s := range all {
		if before := last[s.Kind]; before.came != 0 && s.at <= before.at {
			t.Fatalf("%+v follows %+v", s, before)
		}
		if last[s.Kind] = s; s.came < after || s.captured > phoneShow-5*time.Second {
			continue
		}
		audio, video := last[rtc.Audio], last[rtc.Video]
		if apart := (audio.sender - audio.captured) - (video.sender - video.captured); s.lag > lateBy || apart.Abs() > skew {
			t.Fatalf("at %v a sample of kind %d is %v late, and the sound is %v after its picture", s.came, s.Kind, s.lag, apart)
		}
	}
}

func TestATrackThatPausesIsSoonOnTimeAndInStepAgain(t *testing.T) {
	const s = time.Second
	for _, pause := range []time.Duration{100 * ms, 250 * ms, 500 * ms, 2 * s, 6 * s, 90 * s} {
		within := mishap + pause + 400*ms
		if pause < maxJitter {
			within += standingTime
		}
		paused := pausing(mishap, pause)
		for name, c := range map[string]struct {
			audio, video source
			after        time.Duration
		}{
			"microphone":                  {paused, steadySource, within},
			"camera":                      {steadySource, paused, within},
			"microphone beside lookahead": {paused, lookingAhead(steadySource, s), within},
			"camera with lookahead":       {steadySource, lookingAhead(paused, s), within + s},
			"one and then the other":      {paused, pausing(within, 3*s), within + 4*s},
			"both, for unequal times":     {paused, pausing(mishap, pause+s), within + 4*s},
		} {
			t.Run(name+" "+pause.String(), func(t *testing.T) {
				for _, roundTrip := range []time.Duration{0, 50 * ms} {
					expectOnTimeAndInStep(t, broadcast(c.audio, c.video, clearLink, roundTrip), c.after, maxJitter, 10*ms)
					expectOnTimeAndInStep(t, broadcast(c.audio, c.video, mobileLink(1), roundTrip), c.after+3*s, 400*ms, maxSkew+20*ms)
				}
			})
		}
	}
}

func TestTracksWhoseClocksDriftApartStayInStep(t *testing.T) {
	for _, perMille := range []time.Duration{-10, -5, -1, 1, 5, 10} {
		skew := 3*maxSkew/2 + 2*standingTime*perMille.Abs()/1000
		expectOnTimeAndInStep(t, broadcast(drifting(perMille), steadySource, clearLink, 0), time.Second, 2*maxSkew, skew)
		expectOnTimeAndInStep(t, broadcast(steadySource, drifting(perMille), clearLink, 0), time.Second, 2*maxSkew, skew)
	}
	// In dim light, a camera gives fewer frames than it counts.
	expectOnTimeAndInStep(t, broadcast(steadySource, drifting(-200), clearLink, 0), time.Second, maxJitter, 250*ms)
}

// A mixer would move the sound along with such a picture, and leave a gap when it moves back.
func TestAFastCamerasPicturesSoonStopSeemingQuickerThanTheSound(t *testing.T) {
	var sound sent
	for _, s := range broadcast(steadySource, drifting(10), clearLink, 0) {
		if s.Kind == rtc.Audio {
			sound = s
		} else if quicker := (s.sender - s.came) - (sound.sender - sound.came); s.came > 10*time.Second && quicker > 2*ms {
			t.Fatalf("at %v they seem %v quicker", s.came, quicker)
		}
	}
}

func TestATrackIsInStepAgainAfterItsOwnQueueHasDrained(t *testing.T) {
	const drained = 20 * time.Second
	queued := queueing(time.Second, drained)
	expectOnTimeAndInStep(t, broadcast(queued, steadySource, clearLink, 0), drained+standingTime+100*ms, 10*ms, 10*ms)
	expectOnTimeAndInStep(t, broadcast(steadySource, queued, clearLink, 0), drained+standingTime+100*ms, 10*ms, 10*ms)
}

func TestWhatBefallsTheCameraOrTheLinkLeavesTheSoundAlone(t *testing.T) {
	for seed := range uint64(20) {
		for name, video := range map[string]source{
			"steady": steadySource, "a pause": pausing(mishap, 6*time.Second), "a queue": queueing(time.Second, 20*time.Second),
			"a slow clock": drifting(-200), "lookahead": lookingAhead(steadySource, time.Second),
		} {
			for _, s := range broadcast(steadySource, video, mobileLink(seed), 0) {
				moved := s.at != s.DTS && (s.Kind == rtc.Audio || name == "steady" || name == "lookahead")
				if moved || s.Kind == rtc.Audio && s.age > s.came-s.captured {
					t.Fatalf("with %s and seed %d: %+v", name, seed, s)
				}
			}
		}
	}
}

// A relay lets a sample on air by its age, so one that seemed younger than it is could be from under a mute.
func TestNoCatchUpMakesASampleSeemYoungerThanItIs(t *testing.T) {
	const s = time.Second
	byDegrees := func(captured time.Duration) (dts, kept time.Duration) { return captured, min(captured/8, 10*s) }
	for name, c := range map[string]struct {
		queued    source
		roundTrip time.Duration
	}{
		"a standing queue":     {queueing(5*s, phoneShow), 0},
		"behind a full link":   {queueing(5*s, phoneShow), s},
		"one that drains":      {queueing(5*s, 30*s), 0},
		"one that grows":       {byDegrees, 50 * ms},
		"one after lookahead":  {lookingAhead(queueing(5*s, phoneShow), s), 0},
		"one that is not long": {queueing(150*ms, phoneShow), 50 * ms},
	} {
		for _, other := range []source{steadySource, pausing(mishap/2, 3*s), drifting(-5), c.queued} {
			for kind, sources := range [rtc.Kinds][2]source{rtc.Audio: {c.queued, other}, rtc.Video: {other, c.queued}} {
				all := broadcast(sources[0], sources[1], clearLink, c.roundTrip)
				for _, s := range all {
					// The quickest sample ever sets the age of 0, and the key's encoding time covers what that sample was kept for.
					age := s.came - s.captured - all[0].came
					if s.Kind == rtc.Kind(kind) && s.age < age-splice-min(s.came/maxDrift, maxJitter) {
						t.Fatalf("%s: %+v is %v old", name, s, age)
					}
				}
			}
		}
	}
}

func TestAPingRulesOutAQueueBehindOneTracksPause(t *testing.T) {
	const roundTrip = 50 * ms
	for _, pause := range []time.Duration{500 * ms, 90 * time.Second} {
		paused := pausing(mishap, pause)
		for _, sources := range [][2]source{{paused, steadySource}, {steadySource, paused}} {
			for _, s := range broadcast(sources[0], sources[1], clearLink, roundTrip) {
				if s.came > mishap+pause+3*time.Second && s.age > roundTrip+phoneShow/maxDrift {
					t.Fatalf("after a pause of %v: %+v", pause, s)
				}
			}
		}
	}
}

func TestACameraThatStartsAfterAPauseOfTheMicrophoneIsInStep(t *testing.T) {
	const start = 20 * time.Second
	late := func(captured time.Duration) (dts, kept time.Duration) {
		if captured < start {
			return -1, 0
		}
		return captured, 0
	}
	expectOnTimeAndInStep(t, broadcast(pausing(mishap, 2*time.Second), late, clearLink, 0), start+time.Second, 10*ms, splice)
}

// countingFrom has timestamps that begin at some value.
func countingFrom(first time.Duration) source {
	return func(captured time.Duration) (dts, kept time.Duration) { return first + captured, 0 }
}

func TestTracksWhoseTimestampsStartApartAreSoonFreshAndInStep(t *testing.T) {
	const s, roundTrip = time.Second, 50 * ms
	for name, c := range map[string]struct{ audio, video source }{
		"video by the uptime":          {steadySource, countingFrom(time.Hour)},
		"sound by the uptime":          {countingFrom(time.Hour), steadySource},
		"video from the app's start":   {steadySource, countingFrom(10 * s)},
		"sound from the app's start":   {countingFrom(10 * s), steadySource},
		"a microphone 500 ms late":     {pausing(0, s/2), steadySource},
		"a microphone 3.5 s late":      {pausing(0, 3500*ms), steadySource},
		"a microphone 40 s late":       {pausing(0, 40*s), steadySource},
		"a camera 20 s late":           {steadySource, pausing(0, 20*s)},
		"true timestamps, opened late": {func(at time.Duration) (dts, kept time.Duration) { return at - max(0, 5*s-at)*1000, 0 }, steadySource},
	} {
		t.Run(name, func(t *testing.T) {
			all := broadcast(c.audio, c.video, clearLink, roundTrip)
			expectOnTimeAndInStep(t, all, 45*s, maxSkew, 2*maxSkew)
			for _, sample := range all {
				if sample.came > 45*s && sample.age > maxJitter {
					t.Fatalf("at %v a fresh sample of kind %d is reported as %v old", sample.came, sample.Kind, sample.age)
				}
			}
		})
	}
}

// Without a round trip, that is the same as a microphone that opens late.
func TestSoundThatIsQueuedFromItsStartIsNeverReportedAsYoungerThanItIs(t *testing.T) {
	for _, s := range broadcast(lookingAhead(steadySource, 5*time.Second), steadySource, clearLink, 0) {
		if s.age < s.came-s.captured-2*splice {
			t.Fatalf("a sample that is %v old is reported as %v old", s.came-s.captured, s.age)
		}
	}
}
