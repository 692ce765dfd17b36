package catalog

import (
	"context"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// Deletions is a view of which recordings are deleted. It is brought up to date at a cost that follows
// the live rooms and what has changed, whatever the size of the catalog. It is not safe for concurrent use.
type Deletions struct {
	kv      ledger.KV
	catalog *Catalog

	begun    bool
	last     int64 // the revision of the last deletion in view
	inLedger map[Key]bool
	root     feed.Ref // has all the others
}

// NewDeletions returns a view in which nothing is deleted.
func NewDeletions(kv ledger.KV, c *Catalog) *Deletions { return &Deletions{kv: kv, catalog: c} }

// Update returns the recordings that have been deleted since the last call that succeeded, and perhaps some that were before.
// The first call returns none.
func (d *Deletions) Update(ctx context.Context) (deleted []Key, _ error) {
	current, err := ledger.ReadCatalog(ctx, d.kv)
	if err != nil {
		return nil, err
	}
	last, err := ledger.LastDeletion(ctx, d.kv)
	if err != nil {
		return nil, err
	}
	inLedger := d.inLedger
	if !d.begun || last != d.last {
		// A deletion moves from the ledger to the catalog, so they are read in that order.
		if inLedger, err = d.readLedger(ctx); err != nil {
			return nil, err
		}
		if current, err = ledger.ReadCatalog(ctx, d.kv); err != nil {
			return nil, err
		}
		if d.begun {
			deleted = slices.Collect(maps.Keys(inLedger))
		}
	}
	// An older build ends a rehearsal without a tombstone, so the catalog is the first record of that deletion.
	if d.begun && current.Root != d.root {
		leadsToDeletion := func(s slot) bool { return s.isPage() || s.deleted() }
		moved, err := d.catalog.changes(ctx, []slot{{Ref: d.root}}, []slot{{Ref: current.Root}}, leadsToDeletion)
		if err != nil {
			return nil, err
		}
		for _, s := range moved {
			deleted = append(deleted, s.Key)
		}
	}
	d.begun, d.last, d.inLedger, d.root = true, last, inLedger, current.Root
	return deleted, nil
}

// readLedger returns the rooms with an empty head, but for those whose tombstone is yet to be saved.
func (d *Deletions) readLedger(ctx context.Context) (map[Key]bool, error) {
	feeds, err := ledger.Feeds(ctx, d.kv)
	if err != nil {
		return nil, err
	}
	unfinished, err := ledger.BegunDeletions(ctx, d.kv)
	deleted := map[Key]bool{}
	for _, f := range feeds {
		if _, waits := slices.BinarySearch(unfinished, f.Room); f.Deleted && !waits {
			deleted[KeyOf(f.Room)] = true
		}
	}
	return deleted, err
}

// Among returns those of some recordings that are deleted in this view. One that the cell does not know is not.
func (d *Deletions) Among(ctx context.Context, keys []Key) (map[Key]bool, error) {
	deleted := map[Key]bool{}
	slots, err := d.catalog.findAll(ctx, d.root, keys)
	if err != nil {
		return nil, err
	}
	for _, k := range keys {
		if d.inLedger[k] || slots[k].deleted() {
			deleted[k] = true
		}
	}
	return deleted, nil
}
