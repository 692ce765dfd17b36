package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// A recovery from a backup, or with --force, goes on without some stores. If one turns up later, it
// may hold segments and deletions that the rebuilt ledger lacks. It must not pass for whole then.
// So it is with the objects that are copied to a bucket after the cell has gone on from a replica.

// findings is what the packs that no recovery has read say.
type findings struct {
	segments map[room.ID]uint64 // how many of each room were committed
	deleted  []catalog.Key
}

// A recoveryCheck compares a disk or a bucket with a rebuilt ledger.
type recoveryCheck struct {
	storeName string
	medium    string // what the messages call the storage
	ledger    ledger.KV
	catalog   *catalog.Catalog
	logger    *slog.Logger
	packs     recoveredPacks

	unrecovered atomic.Pointer[error] // What the storage holds, and the ledger lacks.
	compared    atomic.Bool           // A check has finished.
}

// recoveredPacks is a storage as a recoveryCheck sees it. A pack that is gone gives fs.ErrNotExist, and a damaged one pack.ErrDamaged.
type recoveredPacks interface {
	// unread returns the packs that the last recovery did not find.
	unread(ctx context.Context) ([]feed.PackID, error)
	tail(ctx context.Context, id feed.PackID, size int) ([]byte, error)
	entry(ctx context.Context, ref feed.Ref) ([]byte, error)
}

// needsRecovery returns why the cell needs another recovery, or nil.
func (s *recoveryCheck) needsRecovery() error {
	if why := s.unrecovered.Load(); why != nil {
		return *why
	}
	return nil
}

// checkRecovery is the chore.
func (s *recoveryCheck) checkRecovery(ctx context.Context) error {
	found := findings{segments: map[room.ID]uint64{}}
	ids, err := s.packs.unread(ctx)
	for i := 0; i < len(ids) && err == nil; i++ {
		err = cmp.Or(ctx.Err(), s.readFindings(ctx, ids[i], &found))
	}
	var lacks string
	if err == nil {
		lacks, err = s.firstLacking(ctx, found)
	}
	if err == nil {
		err = ledger.NoteUnrecovered(ctx, s.ledger, s.storeName, lacks != "")
	}
	switch {
	case err != nil && len(found.segments)+len(found.deleted) > 0:
		why := fmt.Errorf("%s holds packs that the last recovery did not find, "+
			"and cannot compare them with its catalog; start the stores that it ran with: %w", s.medium, err)
		s.unrecovered.Store(&why)
	case err != nil:
	case lacks == "":
		s.unrecovered.Store(nil)
	default:
		why := fmt.Errorf("%s holds %s, which the last recovery did not find; keep it, "+
			"and run `kiteline recover` again with every store, which ends all live rooms", s.medium, lacks)
		s.logger.Error("the cell needs another recovery", "why", why)
		s.unrecovered.Store(&why)
	}
	s.compared.CompareAndSwap(false, err == nil)
	return err
}

// recoveredWriter returns a writer's record. No recovery has seen one that is not listed.
func recoveredWriter(writers []ledger.Writer, id uint64) ledger.Writer {
	if i, listed := slices.BinarySearchFunc(writers, id, func(w ledger.Writer, id uint64) int { return cmp.Compare(w.ID, id) }); listed {
		return writers[i]
	}
	return ledger.Writer{ID: id, Closed: true}
}

func (d *onDisk) unread(ctx context.Context) (ids []feed.PackID, _ error) {
	packRanges, err := d.disk.Ranges()
	if err != nil {
		return nil, err
	}
	writers, err := ledger.Writers(ctx, d.kv)
	if err != nil {
		return nil, err
	}
	for _, packRange := range packRanges {
		w := recoveredWriter(writers, packRange.Writer)
		if !w.Closed || len(w.Missing) == 0 && packRange.First+pack.RangeSize <= w.Settled {
			continue
		}
		seqs, err := d.disk.List(packRange)
		if err != nil {
			return nil, err
		}
		for _, seq := range seqs {
			if seq >= w.Settled || w.Misses(seq) {
				ids = append(ids, packRange.Pack(seq))
			}
		}
	}
	return ids, nil
}

func (d *onDisk) entry(_ context.Context, ref feed.Ref) ([]byte, error) {
	data := make([]byte, ref.Size)
	if d.disk.ReadAt(ref.Pack, data, ref.Offset) != nil || !ref.Proves(data) {
		return nil, pack.ErrDamaged
	}
	return data, nil
}

func (b *inBucket) unread(ctx context.Context) (ids []feed.PackID, _ error) {
	held, err := b.s3.Writers(ctx)
	if err != nil {
		return nil, err
	}
	writers, err := ledger.Writers(ctx, b.kv)
	for i := 0; i < len(held) && err == nil; i++ {
		if w := recoveredWriter(writers, held[i]); w.Closed {
			var more []feed.PackID
			more, err = b.s3.Unexpected(ctx, w)
			ids = append(ids, more...)
		}
	}
	return ids, err
}

func (b *inBucket) entry(ctx context.Context, ref feed.Ref) ([]byte, error) {
	return b.s3.Read(ctx, ref)
}

// readFindings adds what one pack says. One that is gone or damaged says nothing.
func (s *recoveryCheck) readFindings(ctx context.Context, id feed.PackID, found *findings) error {
	entries, err := pack.ReadTable(ctx, id, s.packs.tail)
	for _, e := range entries {
		switch e.Kind {
		case pack.Checkpoint:
			found.segments[e.Room] = max(found.segments[e.Room], e.Part.Segment())
		case pack.Tombstone:
			data, failure := s.packs.entry(ctx, e.Ref)
			keys, _ := catalog.DeletedKeys(e.Kind, data)
			found.deleted, err = append(found.deleted, keys...), cmp.Or(err, failure)
		default:
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pack.ErrDamaged) {
		return nil
	}
	return err
}

// firstLacking describes one of the findings that the ledger does not know, or returns "".
func (s *recoveryCheck) firstLacking(ctx context.Context, found findings) (string, error) {
	// A deletion moves from the first of these to the last, so it is missed in none.
	begun, err1 := ledger.BegunDeletions(ctx, s.ledger)
	feeds, err2 := ledger.Feeds(ctx, s.ledger)
	current, err3 := ledger.ReadCatalog(ctx, s.ledger)
	if err := errors.Join(err1, err2, err3); err != nil {
		return "", err
	}
	deleted := map[catalog.Key]bool{}
	for _, id := range begun {
		deleted[catalog.KeyOf(id)] = true
	}
	for _, f := range feeds {
		if f.Deleted {
			deleted[catalog.KeyOf(f.Room)] = true
		}
		if f.Deleted || f.Next.Segment() >= found.segments[f.Room] {
			delete(found.segments, f.Room)
		}
	}
	tree := s.catalog
	for _, key := range found.deleted {
		if gone, err := tree.Deleted(ctx, current.Root, key); err != nil || !gone && !deleted[key] {
			return "the deletion of a recording", err
		}
	}
	for id, segments := range found.segments {
		gone, err := tree.Deleted(ctx, current.Root, catalog.KeyOf(id))
		var head feed.Head
		if err == nil {
			head, _, err = tree.Head(ctx, current.Root, id)
		}
		if err != nil || !gone && head.Next.Segment() < segments {
			return "segments of room " + string(id), err
		}
	}
	return "", nil
}
