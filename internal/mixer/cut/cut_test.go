package cut

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// The mixer's tests have the single cases, over real trunks. These have what must hold in every state.

const due = clock.Time(time.Hour)

// eachState calls check with random parts and sources.
func eachState(check func(Part, []Source)) {
	random := rand.New(rand.NewPCG(1, 2))
	flip := func() bool { return random.IntN(2) == 0 }
	near := func() clock.Time { return due.Add(time.Duration(random.IntN(9)-6) * time.Second) }
	span := func() time.Duration { return 50 * time.Millisecond << random.IntN(13) }
	for range 50_000 {
		sources := make([]Source, 1+random.IntN(4))
		for i := range sources {
			sources[i] = Source{
				Source: room.Source{From: near(), Led: i == 0 || flip()}, Primary: i == 0, Watermark: near(), Covered: near(),
				Offers: flip(), InUse: flip(), Encoder: flip(), Alive: flip(), Removed: random.IntN(9) == 0, Quiet: span(), Late: span(),
			}
			if i > 0 && flip() {
				sources[i].To = max(sources[i].From, near())
			}
		}
		check(Part{Since: due.Add(-time.Second), Due: due, CatchingUp: flip(), Isolated: flip()}, sources)
	}
}

func TestNoPartIsCutWithoutALivePrimary(t *testing.T) {
	eachState(func(p Part, sources []Source) {
		s := sources[0]
		if lacks := max(s.Watermark, s.Covered) < due && !s.Removed; lacks && s.Alive && !Awaited(p, sources).Has(0) {
			t.Fatalf("%+v is cut with %+v", p, sources)
		}
	})
}

func TestEveryWaitThatControlWillNotEndHasABound(t *testing.T) {
	eachState(func(p Part, sources []Source) {
		bound := ReplayGrace
		if p.CatchingUp {
			bound = RestartGrace
		}
		for i, s := range sources {
			excused := s.To == 0 && s.Alive || p.Isolated
			waited := s.Late
			if s.Silent() {
				waited = min(waited, s.Quiet)
			}
			if Awaited(p, sources).Has(i) && !excused && waited > bound {
				t.Fatalf("%+v waits for source %d of %+v", p, i, sources)
			}
		}
	})
}

func TestASourceOfAnotherTimeChangesNothing(t *testing.T) {
	eachState(func(p Part, sources []Source) {
		for _, from := range []clock.Time{due.Add(-time.Minute), due.Add(time.Second)} {
			other := sources[len(sources)-1]
			other.From, other.To = from, from.Add(time.Second)
			if Awaited(p, append(slices.Clip(sources), other)) != Awaited(p, sources) {
				t.Fatalf("%+v matters to %+v, with %+v", other, p, sources)
			}
		}
	})
}
