package store

import (
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/pack"
)

// drain returns once the cell can do without this store: new packs have stopped
// coming, and each that it holds and the ledger may keep is on a quorum of the others. It copies
// nothing, so an upgrade is quick. If the store stays away, the others make
// their third copies.
func (s *store) drain(ctx context.Context) {
	for clock.Sleep(ctx, round) { // the first is ample for every mixer to hear of the drain
		err := s.dispensable(ctx)
		if err == nil {
			return
		}
		s.warn("cannot stop yet", err)
	}
}

func (s *store) dispensable(ctx context.Context) error {
	need := min(bucket.Quorum, len(s.mirror.Nodes(ledger.Store))-1)
	shelves, err := s.disk.Shelves()
	if err != nil {
		return err
	}
	writers, err := ledger.Writers(ctx, s.kv)
	if err != nil {
		return err
	}
	for _, shelf := range shelves {
		// Nobody copies or collects the packs of a writer that the ledger does not list.
		if i := slices.IndexFunc(writers, func(w ledger.Writer) bool { return w.ID == shelf.Writer }); i >= 0 {
			if err := s.heldElsewhere(ctx, writers[i], shelf, need); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *store) heldElsewhere(ctx context.Context, w ledger.Writer, shelf pack.Shelf, need int) error {
	seqs, err := s.List(shelf)
	if err != nil {
		return err
	}
	holdings := s.listPeers(ctx, shelf)
	for _, seq := range seqs {
		copies := 0
		for _, theirs := range holdings {
			if has(theirs, seq) {
				copies++
			}
		}
		if copies < need && (seq < w.Settled || !w.Closed) {
			return fmt.Errorf("pack %s is on %d other stores that are up, and must be on %d", shelf.Pack(seq), copies, need)
		}
	}
	return nil
}
