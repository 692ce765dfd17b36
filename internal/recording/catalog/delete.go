package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// A Deleter deletes recordings. It saves a tombstone for each in the stores before it
// removes the head, so an acknowledged deletion outlasts the loss of the ledger, even if some store
// still has the recording's bytes. A deletion that fails halfway is finished by the stores. It is safe for concurrent use.
type Deleter struct {
	kv     ledger.KV
	write  func(context.Context, pack.Pack) error
	writer uint64
	packs  atomic.Uint64 // how many it has started
}

// NewDeleter returns a deleter that makes packs durable with write.
func NewDeleter(kv ledger.KV, write func(context.Context, pack.Pack) error) *Deleter {
	return &Deleter{kv: kv, write: write, writer: rand.Uint64()}
}

// Delete deletes a room's recording. It returns [ledger.ErrRecording] if the room has not ended.
func (d *Deleter) Delete(ctx context.Context, id room.ID) error {
	deleted, err := d.DeleteEnded(ctx, []room.ID{id})
	if err == nil && len(deleted) == 0 {
		return ledger.ErrRecording
	}
	return err
}

// DeleteEnded deletes the recordings of those among up to [ledger.DeletionsPerTxn] rooms
// that have ended, and returns them.
func (d *Deleter) DeleteEnded(ctx context.Context, ids []room.ID) (deleted []room.ID, _ error) {
	// Recovery believes any tombstone that it finds, so none is written for a live room.
	// A room that has ended never becomes live again.
	files, err := ledger.ReadFiles(ctx, d.kv, ids)
	var keys []byte
	for _, f := range files {
		if key := KeyOf(f.ID); f.SeatsRev == 0 || f.Seats.Ended {
			deleted, keys = append(deleted, f.ID), append(keys, key[:]...)
		}
	}
	if len(deleted) == 0 {
		return nil, err
	}
	unsentEnds, err := d.unsentEnds(ctx, files)
	if err != nil {
		return nil, err
	}
	if err := ledger.BeginDeletions(ctx, d.kv, d.writer, deleted); err != nil {
		return nil, err
	}
	b := pack.NewBuilder(feed.PackID{Writer: d.writer, Seq: d.packs.Add(1) - 1})
	b.Add(pack.Label{Kind: pack.Tombstone}, keys)
	for _, f := range unsentEnds {
		b.Add(pack.Label{Kind: pack.UnsentEnd, Part: feed.Part(f.Seats.EndedAt)}, []byte(f.ID))
	}
	tombstones := b.Finish()
	if err := d.write(ctx, tombstones); err != nil {
		return nil, fmt.Errorf("the deletion has begun, and will be finished once the stores can record it: %w", err)
	}
	if err := ledger.DeleteRecordings(ctx, d.kv, tombstones.ID, deleted...); err != nil {
		return nil, err
	}
	return deleted, nil
}

// unsentEnds returns the ended rooms whose end the webhook has yet to accept. A recovery must tell it, and a tombstone names no room.
func (d *Deleter) unsentEnds(ctx context.Context, files []ledger.File) (unsentEnds []ledger.File, _ error) {
	ended := slices.DeleteFunc(slices.Clone(files), func(f ledger.File) bool { return !f.Seats.Ended })
	if len(ended) == 0 {
		return nil, nil
	}
	controls, err := ledger.Nodes(ctx, d.kv, ledger.Control)
	if err != nil {
		return nil, err
	}
	webhook := slices.ContainsFunc(controls, func(n ledger.Node) bool { return n.Webhook })
	for _, f := range ended {
		told, err := ledger.ReadTold(ctx, d.kv, []room.ID{f.ID})
		if err != nil {
			return nil, err
		}
		if (webhook || told[0].Rev != 0) && told[0].Version < f.Seats.Version {
			unsentEnds = append(unsentEnds, f)
		}
	}
	return unsentEnds, nil
}

// DeletedKeys returns the keys that a pack's entry records as deleted. Tombstones and
// the catalog's pages do that, and no other kind of entry.
func DeletedKeys(kind pack.Kind, data []byte) (keys []Key, _ error) {
	switch {
	case kind == pack.Tombstone && len(data)%len(Key{}) == 0:
		for key := range slices.Chunk(data, len(Key{})) {
			keys = append(keys, Key(key))
		}
	case kind == pack.CatalogPage && len(data) >= pageSize:
		var p page
		_ = p.decode(data) // It fails only if data is too short.
		for _, s := range p {
			if s.deleted() {
				keys = append(keys, s.Key)
			}
		}
	default:
		return nil, fmt.Errorf("an entry of kind %d and %d bytes is no record of deletions", kind, len(data))
	}
	return keys, nil
}
