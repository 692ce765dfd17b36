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
