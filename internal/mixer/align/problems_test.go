package align

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// having returns the speaker of each problem that has a reason.
func (r *rig) having(reason problem.Reason) (speakers []room.Speaker) {
	for _, p := range r.aligner.Problems() {
		if p.Reason == reason {
			speakers = append(speakers, p.Speaker)
		}
	}
	return speakers
}

func (r *rig) late() []room.Speaker { return slices.Compact(r.having(problem.Late)) }

func TestWhatIsLeftOutIsReportedInTimeAndClearedWhenItEnds(t *testing.T) {
	during := func(s *sending) bool { return s.truth.At >= 5*second && s.truth.At < 12*second }
	for reason, spoil := range map[problem.Reason]func(*sending){
		problem.Late: func(s *sending) { s.arrives += second },
		problem.NoKeyframe: func(s *sending) {
			if s.truth.Key, s.Key = false, false; s.Video && s.truth.At < 5200*ms {
				s.copies = 0
			}
		},
	} {
		r := newRig(t, feed.Standard, new(guest), &guest{link: func(s *sending, _ *rand.Rand) {
			if during(s) {
				spoil(s)
			}
		}})
		// Control needs up to 0.6 s of the five to pass it on.
		for i, at := range []time.Duration{5 * second, 9400 * ms, 12 * second, 16400 * ms} {
			r.runTo(at)
			want := [][]room.Speaker{nil, {2}, {2}, nil}[i]
			if got := r.having(reason); !slices.Equal(slices.Compact(got), want) || len(got) != len(r.aligner.Problems()) {
				t.Errorf("%s: at %v the problems are %v", reason, at, r.aligner.Problems())
			}
		}
	}
}

// stalling delays all that is sent in the first part of each period until that part's end.
func stalling(period, stall time.Duration) func(*sending, *rand.Rand) {
	return func(s *sending, _ *rand.Rand) { s.arrives += max(0, stall-s.truth.At%period) }
}

// losing drops a share of the audio for good, in runs of some packets.
func losing(share float64, run int) func(*sending, *rand.Rand) {
	left := 0
	return func(s *sending, random *rand.Rand) {
		if !s.Video && left == 0 && random.Float64() < share/float64(run) {
			left = run
		}
		if !s.Video && left > 0 {
			s.copies, left = 0, left-1
		}
	}
}

// talkSpurts leaves a guest silent for 6 s of every 10.
func talkSpurts(at time.Duration) bool { return at%(10*second) >= 4*second }

// listedDuring plays a guest whose link is troubled from second 5 to second 90. It returns each time at which they were listed as late,
// or no longer were, and the share of that time's speech which the feed has missed.
func listedDuring(t *testing.T, stalls func(time.Duration) bool, trouble func(*sending, *rand.Rand)) (changes []time.Duration, _ float64) {
	troubled, spoken := between(5*second, 90*second), 0
	g := &guest{stalls: stalls, link: func(s *sending, random *rand.Rand) {
		if !s.Video {
			s.Time = int64(s.truth.At * 8000 / second) // Its timestamps run on through a silence.
		} else if stalls != nil {
			s.copies = 0
		}
		if troubled(s.truth.At) {
			if trouble(s, random); !s.Video {
				spoken++
			}
		}
	}}
	r := newRig(t, feed.Standard, g)
	for at := time.Duration(0); at < 130*second; at += second / 2 {
		if r.runTo(at); len(r.late()) != len(changes)%2 {
			changes = append(changes, at)
		}
	}
	audio, _ := g.missed()
	return changes, float64(audio) / float64(spoken)
}

func TestASpeakerWhoLosesATwentiethOfTheirSpeechIsListedOnceAndThenCleared(t *testing.T) {
	for name, c := range map[string]struct {
		stalls  func(time.Duration) bool
		trouble func(*sending, *rand.Rand)
		within  time.Duration
	}{
		"short stalls":            {nil, stalling(1700*ms, 700*ms), 12 * second},
		"rare stalls":             {nil, stalling(12*second, 1500*ms), 25 * second},
		"stalls and talk spurts":  {talkSpurts, stalling(1700*ms, 700*ms), 25 * second},
		"bursts that are lost":    {nil, losing(0.08, 5), 15 * second},
		"a third lost one by one": {nil, losing(0.33, 1), 6 * second},
		"repairs that are too slow": {nil, func(s *sending, random *rand.Rand) {
			if random.Float64() < 0.3 {
				s.arrives += second
			}
		}, 6 * second},
	} {
		changes, missed := listedDuring(t, c.stalls, c.trouble)
		if missed < 0.05 || len(changes) != 2 || changes[0] > 5*second+c.within || changes[1] < 88*second || changes[1] > 125*second {
			t.Errorf("%s: %.3f is missed, and the problem comes and goes at %v", name, missed, changes)
		}
	}
}

func TestAnOrdinarySpeakerIsNeverListed(t *testing.T) {
	repaired := func(s *sending, random *rand.Rand) {
		for random.Float64() < 0.05 {
			s.arrives += 150 * ms
		}
	}
	for name, trouble := range map[string]func(*sending, *rand.Rand){
		"5% loss that is repaired":   repaired,
		"5% loss that is concealed":  losing(0.05, 1),
		"a short stall now and then": stalling(10*second, 500*ms),
		"one long stall": func(s *sending, random *rand.Rand) {
			repaired(s, random)
			if s.truth.At >= 40*second {
				s.arrives += max(0, 42*second-s.truth.At)
			}
		},
	} {
		for _, stalls := range []func(time.Duration) bool{nil, talkSpurts} {
			if changes, missed := listedDuring(t, stalls, trouble); len(changes) > 0 {
				t.Errorf("%s: %.3f is missed, and the problem comes and goes at %v", name, missed, changes)
			}
		}
	}
}
