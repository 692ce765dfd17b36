package catalog

import (
	"context"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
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
	if last == d.last { // That catalog was read before, so it has no deletion that is not in view.
		d.begun, d.root = true, current.Root
		return nil, nil
	}
	// A deletion moves from the ledger to the catalog, so they are read in that order.
	feeds, err := ledger.Feeds(ctx, d.kv)
	if err == nil {
		current, err = ledger.ReadCatalog(ctx, d.kv)
	}
	var moved []slot
	if err == nil && d.begun {
		leadsToDeletion := func(s slot) bool { return s.isPage() || s.deleted() }
		moved, err = d.catalog.changes(ctx, []slot{{Ref: d.root}}, []slot{{Ref: current.Root}}, leadsToDeletion)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range moved {
		deleted = append(deleted, s.Key)
	}
	inLedger := map[Key]bool{}
	for _, f := range feeds {
		if f.Deleted {
			inLedger[KeyOf(f.Room)] = true
		}
		if f.Deleted && d.begun {
			deleted = append(deleted, KeyOf(f.Room))
		}
	}
	d.begun, d.last, d.inLedger, d.root = true, last, inLedger, current.Root
	return deleted, nil
}

// Among returns those of some recordings that are deleted in this view. One that the cell does not know is not.
func (d *Deletions) Among(ctx context.Context, keys []Key) (map[Key]bool, error) {
	deleted := map[Key]bool{}
	if d.last == 0 {
		return deleted, nil
	}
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
