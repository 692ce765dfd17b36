package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// drain returns once the cell can do without this store: new packs have stopped
// coming, and each that it holds and the ledger may keep is on a quorum of the others. It copies
// only what a home lacks, so an upgrade is quick. If the store stays away, the others
// make their third copies.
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
	if err := s.needsRecovery(); err != nil {
		return err // No other store copies what the ledger does not know.
	}
	if s.mustCompare() && !s.compared.Load() {
		return errors.New("this disk has yet to be compared with what the last recovery found")
	}
	need := ledger.QuorumWithoutOne(s.mirror.Nodes(ledger.Store))
	packRanges, err := s.disk.Ranges()
	if err != nil {
		return err
	}
	writers, err := ledger.Writers(ctx, s.kv)
	if err != nil {
		return err
	}
	for _, packRange := range packRanges {
		// Nobody copies or collects the packs of a writer that the ledger does not list.
		if i := slices.IndexFunc(writers, func(w ledger.Writer) bool { return w.ID == packRange.Writer }); i >= 0 {
			err = cmp.Or(s.heldElsewhere(ctx, writers[i], packRange, need), err)
		}
	}
	return err
}

func (s *store) heldElsewhere(ctx context.Context, w ledger.Writer, packRange pack.Range, need ledger.Quorum) error {
	seqs, err := s.List(packRange)
	holdings, stores := s.listPeers(ctx, packRange), s.mirror.Nodes(ledger.Store)
	for _, seq := range seqs {
		holders := holdersOf(seq, stores, holdings)
		if need.MetBy(holders) || seq >= w.Settled && w.Closed {
			continue
		}
		var lacking []string
		for _, other := range stores {
			if _, answered := holdings[other.Name]; answered && need.HelpedBy(holders, other) {
				lacking = append(lacking, other.Name)
			}
		}
		id := packRange.Pack(seq)
		err = errors.Join(fmt.Errorf("pack %s is on %d other stores that are up, and must be on %v", id, len(holders), need),
			s.passOn(ctx, id, lacking))
	}
	return err
}

// passOn gives a pack to one of some stores that is not its home. A home fetches its own packs, unless it is full.
func (s *store) passOn(ctx context.Context, id feed.PackID, names []string) (err error) {
	homes := bucket.Homes(id, s.mirror.Nodes(ledger.Store))
	for _, name := range names {
		if slices.ContainsFunc(homes, func(home ledger.Node) bool { return home.Name == name }) {
			continue
		}
		unread := s.Fetch(id, func(data []byte) { err = s.peers.Pass(ctx, name, pack.Pack{ID: id, Chunks: [][]byte{data}}) })
		if err = cmp.Or(unread, err); err == nil {
			break
		}
	}
	return err
}
