package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A ledger may outlive packs that it has committed, as when every store is restored from a backup. The stores want those for ever.

var errLost = errors.New("is on none of the stores that answer")

// acceptLostPacks returns nil if a ledger that is otherwise sound has lost packs, and the operator agrees to go on without them.
func (r *recovery) acceptLostPacks(ctx context.Context) error {
	mayRun := func(addr string) bool {
		return !slices.ContainsFunc(r.remains.Stores, func(s ledger.Node) bool { return s.Addr == addr && s.State == ledger.Down })
	}
	if r.storage != ledger.OnDisks {
		return errHealthy
	}
	if i := slices.IndexFunc(r.absent, mayRun); i >= 0 {
		return fmt.Errorf("%w; lost packs were not looked for, since %s neither answers nor is listed as down", errHealthy, r.absent[i])
	}
	for _, store := range r.remains.Stores {
		answers := slices.ContainsFunc(r.superblocks, func(s ledger.Superblock) bool { return s.Name == store.Name })
		if !answers && store.State != ledger.Down { // It may have what the others lack.
			return fmt.Errorf("%w; to look for lost packs, name every store that runs, as %s does", errHealthy, store.Name)
		}
	}
	switch err := r.findLostPack(ctx); {
	case err == nil:
		return errHealthy
	case !errors.Is(err, errLost):
		return fmt.Errorf("compare the stores with the ledger: %w; nothing was changed", err)
	case !r.force && !r.dryRun:
		return fmt.Errorf("%w. Nothing was changed. If no disk that has it can be brought back, "+
			"pass --force to rebuild the ledger from the packs that are left, which ends all rooms", err)
	}
	return nil
}

// findLostPack returns errLost if every store says that it lacks some pack that the ledger keeps.
func (r *recovery) findLostPack(ctx context.Context) error {
	if root := r.remains.Catalog.Root; root != (feed.Ref{}) {
		if err := r.findLostAmong(ctx, pack.RangeOf(root.Pack), func(seq uint64) bool { return seq == root.Pack.Seq }); err != nil {
			return fmt.Errorf("the ledger's catalog of recordings: %w", err)
		}
	}
	writers := map[uint64]ledger.Writer{}
	var packRanges []pack.Range
	for _, w := range r.remains.Writers {
		writers[w.ID] = w
		for first := uint64(0); first < w.Reach(); first += pack.RangeSize {
			packRanges = append(packRanges, pack.Range{Writer: w.ID, First: first})
		}
	}
	return inParallel(ctx, packRanges, func(ctx context.Context, packRange pack.Range) error {
		// These are read before the listings, since a void pack gets a tombstone before the ledger forgets it.
		w := writers[packRange.Writer]
		voids, err := ledger.Voids(ctx, r.kv, w.ID, packRange.First, packRange.First+pack.RangeSize)
		if err != nil {
			return err
		}
		return r.findLostAmong(ctx, packRange, func(seq uint64) bool {
			return seq < w.Settled && !w.Misses(seq) && !slices.Contains(voids, seq) || slices.Contains(w.Marked, seq)
		})
	})
}

func (r *recovery) findLostAmong(ctx context.Context, packRange pack.Range, kept func(seq uint64) bool) error {
	held := map[uint64]bool{}
	for _, s := range r.sources {
		seqs, err := s.List(ctx, packRange)
		if err != nil {
			return err
		}
		for _, seq := range seqs {
			held[seq] = true
		}
	}
	for seq := packRange.First; seq < packRange.First+pack.RangeSize; seq++ {
		if !held[seq] && kept(seq) {
			return fmt.Errorf("pack %s %w", packRange.Pack(seq), errLost)
		}
	}
	return nil
}
