package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// keysPerList bounds the pages that one call reads from the stores, at about 1,500.
	keysPerList = 4096
	// copyPrefix begins the key of a tombstone that was copied from another cell. A tombstone looks like
	// a deleted recording, so it must not have the key of a room, which may come back to its own cell.
	copyPrefix = "copied"
)

func (k Key) copied() (c Key) {
	if bytes.HasPrefix(k[:], []byte(copyPrefix)) {
		return k
	}
	copy(c[copy(c[:], copyPrefix):], k[:])
	return c
}

// Compare orders keys.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Tombstones hands the ids that one cell has used over to the catalog of another.
type Tombstones struct {
	kv      ledger.KV
	catalog *Catalog
	write   func(context.Context, pack.Pack) error
	next    feed.PackID
}

// NewTombstones returns the tombstones of a cell that makes packs durable with write.
func NewTombstones(kv ledger.KV, c *Catalog, write func(context.Context, pack.Pack) error) *Tombstones {
	return &Tombstones{kv, c, write, feed.PackID{Writer: rand.Uint64()}}
}

// List returns some keys of the cell's rooms and tombstones, and where to go on. Both after and next are zero at the ends.
// A head moves to the catalog, so they are read in that order and none is missed.
func (m *Tombstones) List(ctx context.Context, after Key) (keys []Key, next Key, _ error) {
	if after == (Key{}) {
		ids, err := ledger.UsedIDs(ctx, m.kv)
		if err != nil {
			return nil, Key{}, err
		}
		for _, id := range ids {
			keys = append(keys, KeyOf(id))
		}
	}
	current, err := ledger.ReadCatalog(ctx, m.kv)
	if err != nil {
		return nil, Key{}, err
	}
	cataloged, err := m.catalog.appendKeys(ctx, nil, slot{Ref: current.Root}, 0, after)
	if len(cataloged) == keysPerList {
		next = cataloged[keysPerList-1]
	}
	return append(keys, cataloged...), next, err
}

// appendKeys appends, in order, the keys behind s that follow after, until there are keysPerList.
func (c *Catalog) appendKeys(ctx context.Context, keys []Key, s slot, depth int, after Key) ([]Key, error) {
	if !s.isPage() {
		if s.Key.Compare(after) > 0 {
			keys = append(keys, s.Key)
		}
		return keys, nil
	}
	p, err := c.page(ctx, s.Ref)
	for digit := after.digit(depth); err == nil && digit < pageSlots && len(keys) < keysPerList; digit++ {
		keys, err = c.appendKeys(ctx, keys, p[digit], depth+1, after)
		after = Key{}
	}
	return keys, err
}

// Copy enters a tombstone for each of the keys that another cell has listed. The namings, without which a room's tombstone
// cannot be found, are saved beside them for a recovery. It is not safe for concurrent use.
func (m *Tombstones) Copy(ctx context.Context, keys []Key, namings ...ledger.Naming) error {
	tombstones := make([]Key, len(keys))
	for i, k := range keys {
		tombstones[i] = k.copied()
	}
	slices.SortFunc(tombstones, Key.Compare)
	for batch := range slices.Chunk(slices.Compact(tombstones), recordsPerPack) {
		for done := false; !done; {
			var err error
			if done, err = m.enter(ctx, batch, namings); err != nil {
				return err
			}
		}
	}
	return nil
}

// enter reports whether the catalog has all the tombstones, and otherwise tries once to amend it.
func (m *Tombstones) enter(ctx context.Context, tombstones []Key, namings []ledger.Naming) (done bool, _ error) {
	current, err := ledger.ReadCatalog(ctx, m.kv)
	if err != nil {
		return false, err
	}
	var missing []Record
	for _, k := range tombstones {
		if s, err := m.catalog.findKey(ctx, current.Root, k); err != nil {
			return false, err
		} else if s.empty() {
			missing = append(missing, Record{Key: k})
		}
	}
	if len(missing) == 0 {
		return true, nil
	}
	b := pack.NewBuilder(m.next)
	text, _ := json.Marshal(namings) // Namings always encode.
	b.Add(pack.Label{Kind: pack.Namings}, text)
	root, err := m.catalog.Enter(ctx, current.Root, missing, b)
	if err == nil {
		err = ledger.Enrol(ctx, m.kv, m.next.Writer)
	}
	if err != nil {
		return false, err
	}
	p := b.Finish()
	m.next.Seq++
	if err := m.write(ctx, p); err != nil {
		return false, err
	}
	return false, ledger.MoveToCatalog(ctx, m.kv, nil, current, root, p.ID)
}

// Copied reports whether a tombstone was copied for any of the ids.
func (m *Tombstones) Copied(ctx context.Context, ids []room.ID) (found bool, _ error) {
	current, err := ledger.ReadCatalog(ctx, m.kv)
	for i := 0; i < len(ids) && err == nil && !found; i++ {
		found, err = m.catalog.Deleted(ctx, current.Root, KeyOf(ids[i]).copied())
	}
	return found, err
}
