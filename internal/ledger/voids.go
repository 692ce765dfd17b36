package ledger

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// emptiedPrefix has a key for each store with a disk. It holds a revision up to which that store
// has put an empty pack in the place of every void one.
const emptiedPrefix = "packs/emptied/"

// A VoidPack is one whose key has not been forgotten yet.
type VoidPack struct {
	ID  feed.PackID
	Rev int64 // at which it became void
}

// A VoidList has all the void packs up to a revision, in order, and how far each store has emptied them.
type VoidList struct {
	Rev     int64
	Packs   []VoidPack
	Emptied map[string]int64
}

// ReadVoids returns the list as it is now.
func ReadVoids(ctx context.Context, kv KV) (VoidList, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(emptiedPrefix)}})
	if err != nil {
		return VoidList{}, fmt.Errorf("read which void packs the stores have emptied: %w", err)
	}
	list := VoidList{Rev: res.Rev, Emptied: map[string]int64{}}
	for _, e := range res.Ops[0].Entries {
		if list.Emptied[strings.TrimPrefix(e.Key, emptiedPrefix)], err = Decode[int64](e); err != nil {
			return VoidList{}, err
		}
	}
	err = scan(ctx, kv, voidPrefix, func(e Entry) error {
		id, err := parsePackKey(voidPrefix, e.Key)
		list.Packs = append(list.Packs, VoidPack{id, e.Rev})
		return err
	})
	return list, err
}

// UpTo returns the packs that were void at a revision.
func (l VoidList) UpTo(rev int64) (ids []feed.PackID) {
	for _, v := range l.Packs {
		if v.Rev <= rev {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

// NoteEmptied records that a store has emptied all of l, and drops the records of those that are not among the cell's stores.
func (l VoidList) NoteEmptied(ctx context.Context, kv KV, store string, stores []Node) error {
	steps := []Op{PutJSON(emptiedPrefix+store, l.Rev)}
	for name := range l.Emptied {
		if name != store && !slices.ContainsFunc(stores, func(n Node) bool { return n.Name == name }) {
			steps = append(steps, Delete(emptiedPrefix+name))
		}
	}
	if _, err := kv.Do(ctx, Txn{Then: steps[:min(len(steps), voidsPerTxn)]}); err != nil {
		return fmt.Errorf("note the void packs that %s has emptied: %w", store, err)
	}
	return nil
}

// ForgetVoids drops the keys of void packs. They can still never be committed, but they count as kept from now on.
// So a quorum of the stores must hold an empty pack for each, or S3 a record of its absence.
func ForgetVoids(ctx context.Context, kv KV, ids []feed.PackID) error {
	for batch := range slices.Chunk(ids, voidsPerTxn) {
		var t Txn
		for _, id := range batch {
			t.Then = append(t.Then, Delete(packKey(voidPrefix, id)))
		}
		if _, err := kv.Do(ctx, t); err != nil {
			return fmt.Errorf("forget the void packs from %s on: %w", batch[0], err)
		}
	}
	return nil
}
