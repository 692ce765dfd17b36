package speaker

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAnEncoderIsOnTimeAgainAndNeverSeemsYoungerThanItIs(t *testing.T) {
	const event, s = 6 * time.Second, time.Second
	// At the event the timestamps step, the link stalls, and a queue begins to stand.
	for name, c := range map[string]struct{ step, stall, queue, wantQueue time.Duration }{
		"steady":             {},
		"restart":            {step: -event},
		"step back":          {step: -s / 2},
		"jump":               {step: 60 * s},
		"stall":              {stall: 8 * s},
		"restart in a stall": {step: -event, stall: 8 * s},
		"jump in a stall":    {step: 60 * s, stall: 8 * s},
		"pause or queue":     {queue: 3 * s / 2, wantQueue: 3 * s / 2},
		"pause and restart":  {step: -event, queue: 4 * s, wantQueue: 4 * s},
	} {
		var line timeline
		start, last := clock.At(time.Unix(2e9, 0)), -splice
		for captured := time.Duration(0); captured < 30*s; captured += splice {
			dts, came := captured, captured
			if captured >= event {
				dts, came = dts+c.step, max(captured+c.queue, event+c.stall)
			}
			now := start.Add(came)
			at := line.place(now, rtc.Audio, dts)
			if video := line.place(now, rtc.Video, dts); video != at || at <= last {
				t.Fatalf("%s: after %v come sound at %v and its picture at %v", name, last, at, video)
			}
			if age := line.reading(rtc.Audio, now) - at; age < came-captured-2*splice {
				t.Fatalf("%s: a sample that is %v old is reported as %v old", name, came-captured, age)
			}
			if lag := now.Sub(line.tracks[rtc.Audio].epoch) - at; came > event+c.stall+c.queue+3*s && lag > splice {
				t.Fatalf("%s: at %v it is still %v late", name, came, lag)
			}
			line.catchUp(rtc.Audio, false)
			line.catchUp(rtc.Video, false)
			last = at
		}
		for _, track := range line.tracks {
			if (track.queue - c.wantQueue).Abs() > splice {
				t.Errorf("%s: it allows for a queue of %v, want %v", name, track.queue, c.wantQueue)
			}
		}
	}
}

func TestARoundTripTellsAPauseFromAQueue(t *testing.T) {
	const event, s, idle = 6 * time.Second, time.Second, 100 * ms
	standing := func(time.Duration) time.Duration { return 3 * s }
	for name, c := range map[string]struct {
		lag       func(since time.Duration) time.Duration
		roundTrip time.Duration
		pause     bool
	}{
		"a pause":                      {standing, idle, true},
		"a queue in the link":          {standing, 3 * s, false},
		"a queue behind a full link":   {standing, s, false},
		"no answer":                    {standing, 0, false},
		"a backlog that drains slowly": {func(since time.Duration) time.Duration { return 3*s - since/25 }, idle, false},
		"an encoder that is too slow":  {func(since time.Duration) time.Duration { return min(3*s, since/4) }, idle, false},
	} {
		e := &Encoder{Counted: true}
		var age time.Duration
		for dts := time.Duration(0); dts < 30*s; dts += splice {
			sample, lag := Sample{DTS: dts}, time.Duration(0)
			if dts >= event {
				lag = c.lag(dts - event)
			}
			if e.WantsRoundTrip() {
				sample.RoundTrip = c.roundTrip
			}
			now := epoch.Add(dts + lag)
			at, _ := e.take(now, sample)
			if age = e.timeline.reading(rtc.Audio, now) - at; !c.pause && age < lag-2*splice {
				t.Fatalf("%s: a sample that is %v old is reported as %v old", name, lag, age)
			}
		}
		if c.pause && (age > idle || e.WantsRoundTrip()) {
			t.Errorf("%s: fresh samples are still reported as %v old", name, age)
		}
	}
}

func TestAPacersDelayIsMadeUpAtOnceAndCountsAsAQueue(t *testing.T) {
	const burst = time.Second
	e, began := &Encoder{Counted: true}, clock.Time(time.Hour)
	for dts := time.Duration(0); dts <= burst; dts += splice {
		e.take(began, Sample{DTS: dts})
	}
	now, dts := began.Add(burst+splice), burst+splice
	e.take(now, Sample{DTS: dts, Paced: true})
	at, _ := e.take(now.Add(splice), Sample{DTS: dts + splice, Paced: true})
	if age := e.timeline.reading(rtc.Audio, now.Add(splice)) - at; (at-dts-burst).Abs() > 2*splice || (age-burst).Abs() > splice {
		t.Errorf("the sample of %v is at %v, and reports show it to be %v old", dts, at, age)
	}
}
