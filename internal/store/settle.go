package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// graceRounds is how long a pack may stay uncommitted, at least, before it is
// made void. A mixer needs a tenth of a second. Rounds count only while the
// ledger answers, and if the guess is wrong the parts are mixed again.
const graceRounds = 5

// A settler has the ledger decide the fate of the packs that it knows of. Every
// store has one, and leaves a writer to any other that it finds settling it.
type settler struct {
	kv ledger.KV
	// reachOf returns one past the highest of a writer's packs that has been seen saved.
	reachOf func(writer uint64) uint64
	// sightings holds, for each writer with unsettled packs, how far they reached
	// in the last rounds, oldest first.
	sightings map[uint64][]uint64
	// upTo holds, for the same writers, how far they can be settled unless another store has been at work.
	upTo map[uint64]uint64
}

func newSettler(kv ledger.KV, reachOf func(writer uint64) uint64) *settler {
	return &settler{kv, reachOf, map[uint64][]uint64{}, map[uint64]uint64{}}
}

func (s *settler) settle(ctx context.Context) error {
	// Settling can wait, so it keeps a request at the ledger for a quarter of the time at most.
	defer func(began time.Time) { clock.Sleep(ctx, 3*time.Since(began)) }(time.Now())
	writers, err := ledger.Writers(ctx, s.kv)
	for _, w := range writers {
		reach := max(w.Reach(), s.reachOf(w.ID))
		if reach <= w.Settled {
			delete(s.sightings, w.ID)
			delete(s.upTo, w.ID)
			continue
		}
		seen := s.sightings[w.ID]
		if seen == nil {
			seen = make([]uint64, graceRounds)
		}
		// Even a marked pack waits a round. By then its third copy has landed, or its
		// writer has disowned it.
		if w.Settled > s.upTo[w.ID] {
			s.upTo[w.ID] = w.Settled
		} else {
			err = errors.Join(err, ledger.Settle(ctx, s.kv, w, seen[graceRounds-1], seen[0]))
			s.upTo[w.ID] = max(w.Settled, seen[graceRounds-1])
		}
		s.sightings[w.ID] = append(seen[1:], reach)
	}
	return err
}

// A witness reports whether superblocks are saved that refuse any copy of the ledger from before the call.
type witness func(context.Context) bool

var errUnwitnessed = errors.New("void packs are kept until the superblocks show that they are void")

// confirmVoids returns nil if some of a writer's packs, which were read as void, are so in every ledger that can still be served.
// In a copy from a moment before, a mixer could commit them.
func (hasSuperblock witness) confirmVoids(ctx context.Context, kv ledger.KV, writer uint64, seqs []uint64) error {
	if !hasSuperblock(ctx) {
		return errUnwitnessed
	}
	voids, err := ledger.Voids(ctx, kv, writer, seqs[0], seqs[len(seqs)-1]+1)
	if err == nil && slices.ContainsFunc(seqs, func(seq uint64) bool { return !has(voids, seq) }) {
		return errUnwitnessed
	}
	return err
}
