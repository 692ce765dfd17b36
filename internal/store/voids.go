package store

import (
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// forgetEvery lets many void packs share the syncs that it takes to forget them.
const forgetEvery = 15 * time.Second

// forgetVoids is the chore that takes the keys of void packs out of the ledger. Such a pack then counts as kept, so each
// store first puts an empty one in its place. A store that is down meanwhile may keep the real one, until its rooms are deleted.
func (a *auditor) forgetVoids(ctx context.Context) error {
	voids, err := ledger.ReadVoids(ctx, a.kv)
	if err != nil || len(voids.Packs) == 0 {
		return err
	}
	stores := a.mirror.Nodes(ledger.Store)
	for _, s := range stores {
		if fromEarlierRun := voids.Emptied[s.Name] < int64(s.Run); fromEarlierRun { // That may have had another disk.
			delete(voids.Emptied, s.Name)
		}
	}
	packRanges := map[pack.Range][]uint64{}
	for _, v := range voids.Packs {
		if v.Rev > voids.Emptied[a.name] {
			packRanges[pack.RangeOf(v.ID)] = append(packRanges[pack.RangeOf(v.ID)], v.ID.Seq)
		}
	}
	for packRange, seqs := range packRanges {
		if err := a.emptyVoids(ctx, packRange, seqs); err != nil {
			return err
		}
	}
	voids.Emptied[a.name] = voids.Rev
	up, upTo := slices.DeleteFunc(slices.Clone(stores), func(s ledger.Node) bool { return s.State == ledger.Down }), voids.Rev
	for _, s := range up {
		upTo = min(upTo, voids.Emptied[s.Name])
	}
	if len(up) > 0 && ledger.QuorumOf(stores).MetBy(up) {
		err = ledger.ForgetVoids(ctx, a.kv, voids.UpTo(upTo))
	}
	if err != nil || len(packRanges) == 0 {
		return err
	}
	return voids.NoteEmptied(ctx, a.kv, a.name, stores)
}

func (a *auditor) emptyVoids(ctx context.Context, packRange pack.Range, seqs []uint64) error {
	if err := a.witness.confirmVoids(ctx, a.kv, packRange.Writer, seqs); err != nil {
		return err
	}
	for _, seq := range seqs {
		if a.disk.HasFile(packRange.Pack(seq)) { // The audit has not come to it yet.
			a.metrics.collected.Inc()
		}
	}
	return a.disk.Empty(packRange, seqs...)
}

// every returns a chore that runs c once a period.
func (c chore) every(period time.Duration) chore {
	last := time.Now()
	return func(ctx context.Context) error {
		if time.Since(last) < period {
			return nil
		}
		last = time.Now()
		return c(ctx)
	}
}
