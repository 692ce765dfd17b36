package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A head is made with its room, before any of its parts. Some time after the room
// has been retired it moves to the catalog, which is in packs, and whose root is under
// catalogKey. A recording is deleted by putting an empty head in the ledger, which
// leaves only a tombstone in the catalog when it moves in its turn.
//
// The stores erase a room's bytes only when they find that empty head or that tombstone. A
// room that is in neither place is left alone. The revision of deletionsKey tells them
// when to look.
//
// A recovery believes a tombstone on any store, also one whose write failed. So a deletion is
// first noted under deletingPrefix, and from then on it is finished whoever dies.
const (
	catalogKey     = "catalog"
	deletionsKey   = "deletions"
	deletingPrefix = "deleting/"
)

// HeadLease is how long an edge may serve a feed after it began the read that found its head. That holds for
// the edges of other cells too, which are given what is left of it. Each counts on its monotonic clock.
const HeadLease = 3 * time.Second

// AwaitLeases returns nil once no edge serves a recording that had been deleted by a time. The margin is for clocks that differ in rate.
func AwaitLeases(ctx context.Context, deleted time.Time) error {
	select {
	case <-time.After(HeadLease + HeadLease/32 - time.Since(deleted)):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the recording is deleted, but edges may serve it for %v more: %w", HeadLease, ctx.Err())
	}
}

// Catalog is one state of the catalog. It is zero until a head has moved there.
type Catalog struct {
	Root feed.Ref
	Rev  int64
}

func decodeCatalog(e Entry) (c Catalog, err error) {
	c.Root, c.Rev, err = decodeWithRev[feed.Ref](e)
	return c, err
}

// ReadCatalog returns the state of the catalog.
func ReadCatalog(ctx context.Context, kv KV) (Catalog, error) {
	e, err := read(ctx, kv, catalogKey)
	if err != nil {
		return Catalog{}, err
	}
	return decodeCatalog(e)
}

// FindHeads is [Heads] for rooms that may have ended long ago. If any is not in the
// ledger, it also returns the catalog in which to look for them. That is read second,
// so a head that moves meanwhile is not missed.
func FindHeads(ctx context.Context, kv KV, ids []room.ID) (heads []Head, c Catalog, err error) {
	heads, err = Heads(ctx, kv, ids)
	if slices.ContainsFunc(heads, func(h Head) bool { return h.Rev == 0 }) {
		c, err = ReadCatalog(ctx, kv)
	}
	return heads, c, err
}

// A Feed is a room's head, with its name.
type Feed struct {
	Room room.ID
	Head
}

// Feeds returns the feeds whose heads are in the ledger, the deleted ones too.
func Feeds(ctx context.Context, kv KV) (feeds []Feed, err error) {
	err = scan(ctx, kv, HeadsPrefix, func(e Entry) error {
		feeds = append(feeds, Feed{room.ID(strings.TrimPrefix(e.Key, HeadsPrefix)), headOf(e)})
		return nil
	})
	return feeds, err
}

// EndedFeeds returns those of [Feeds] that have ended.
func EndedFeeds(ctx context.Context, kv KV) ([]Feed, error) {
	feeds, err := Feeds(ctx, kv)
	return slices.DeleteFunc(feeds, func(f Feed) bool { return !f.Ended }), err
}

// MovesPerTxn keeps MoveToCatalog within [MaxOps].
const MovesPerTxn = HeadsPerTxn / 2

// MoveToCatalog replaces the heads of up to [MovesPerTxn] retired rooms by a catalog
// that has been amended for them, in a durable pack of a writer that is enrolled. It does nothing
// if a head or the catalog is not as it was read, or if the pack is void.
func MoveToCatalog(ctx context.Context, kv KV, feeds []Feed, from Catalog, root feed.Ref, pack feed.PackID) error {
	t := Txn{
		If:   []Compare{Unchanged(catalogKey, from.Rev)},
		Then: []Op{PutJSON(catalogKey, root), Put(packKey(keptPrefix, pack), nil)},
	}
	for _, f := range feeds {
		t.If = append(t.If, Unchanged(HeadKey(f.Room), f.Rev))
		t.Then = append(t.Then, Nest(Txn{Then: []Op{Delete(HeadKey(f.Room)), forgetAnswers(f.Room), forgetAnnex(f.Room)}}))
	}
	if _, err := commitPack(ctx, kv, pack, t); err != nil && !errors.Is(err, ErrVoid) {
		return fmt.Errorf("move %d heads to the catalog: %w", len(feeds), err)
	}
	return nil
}

// ErrRecording is the refusal to delete the recording of a room that has not ended.
var ErrRecording = errors.New("the room is live; end it first")

// DeletionsPerTxn keeps DeleteRecordings within [MaxOps].
const DeletionsPerTxn = RoomsPerTxn / 2

// BeginDeletions notes that up to [DeletionsPerTxn] recordings are to be deleted, and enrols the writer
// of their tombstones. The caller must have seen that the rooms have ended, which is final.
func BeginDeletions(ctx context.Context, kv KV, writer uint64, ids []room.ID) error {
	t := Txn{Then: []Op{enrol(writer)}}
	for _, id := range ids {
		t.Then = append(t.Then, beginDeletion(id))
	}
	if _, err := kv.Do(ctx, t); err != nil {
		return fmt.Errorf("begin to delete %d recordings: %w", len(ids), err)
	}
	return nil
}

// BeginUnknownDeletion begins to delete a room that a catalog does not list, and keeps its id from being opened.
// It fails if the room has been opened since, or may have been.
func BeginUnknownDeletion(ctx context.Context, kv KV, id room.ID, searched Catalog) error {
	res, err := kv.Do(ctx, Txn{
		If:   []Compare{Absent(HeadKey(id)), Unchanged(catalogKey, searched.Rev)},
		Then: []Op{Put(HeadKey(id), nil), beginDeletion(id)},
	})
	if err == nil && !res.OK {
		err = errors.New("the recordings have changed meanwhile")
	}
	if err != nil {
		return fmt.Errorf("begin to delete room %s: %w", id, err)
	}
	return nil
}

func beginDeletion(id room.ID) Op { return Put(deletingPrefix+string(id), nil) }

// DeletionBegun reports whether a room is among the [BegunDeletions].
func DeletionBegun(ctx context.Context, kv KV, id room.ID) (bool, error) {
	e, err := read(ctx, kv, deletingPrefix+string(id))
	return e.Rev != 0, err
}

// BegunDeletions returns, in order, the rooms whose deletion has begun and is not finished.
func BegunDeletions(ctx context.Context, kv KV) (ids []room.ID, err error) {
	err = scan(ctx, kv, deletingPrefix, func(e Entry) error {
		ids = append(ids, room.ID(strings.TrimPrefix(e.Key, deletingPrefix)))
		return nil
	})
	return ids, err
}

// DeleteRecordings finishes what [BeginDeletions] began, wherever the rooms' heads are.
// Their mixers may still be trying to save the last segments, and are fenced by the new heads.
//
// The pack with the rooms' tombstones must be durable. It is kept if the deletion applies,
// and is otherwise collected.
func DeleteRecordings(ctx context.Context, kv KV, tombstones feed.PackID, ids ...room.ID) error {
	t := Txn{
		Then: []Op{Put(deletionsKey, nil), Put(packKey(keptPrefix, tombstones), nil)},
	}
	for _, id := range ids {
		t.Then = append(t.Then, Put(HeadKey(id), nil), Delete(deletingPrefix+string(id)))
	}
	if _, err := commitPack(ctx, kv, tombstones, t); err != nil {
		return fmt.Errorf("delete %d recordings, with their tombstones in pack %s: %w", len(ids), tombstones, err)
	}
	return nil
}

// LastDeletion returns the revision at which a recording was last deleted, or 0.
func LastDeletion(ctx context.Context, kv KV) (int64, error) {
	e, err := read(ctx, kv, deletionsKey)
	return e.Rev, err
}
