package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// A recovery from a backup, or with --force, goes on without some stores. If one turns up later, it
// may hold segments and deletions that the rebuilt ledger lacks. It must not pass for whole then.

// findings is what the packs that no recovery has read say.
type findings struct {
	segments map[room.ID]uint64 // how many of each room were committed
	deleted  []catalog.Key
}

// checkRecovery is the chore that compares the disk with a rebuilt ledger, once in each run.
func (s *store) checkRecovery(ctx context.Context) error {
	if s.recoveryChecked {
		return nil
	}
	found, err := s.readUnrecovered(ctx)
	var lacks string
	if err == nil {
		lacks, err = s.firstLacking(ctx, found)
	}
	if err == nil {
		err = ledger.NoteUnrecovered(ctx, s.kv, s.name, lacks != "")
	}
	switch s.recoveryChecked = err == nil; {
	case err != nil && len(found.segments)+len(found.deleted) > 0:
		why := fmt.Errorf("this disk holds packs that the last recovery did not find, "+
			"and cannot compare them with its catalog; start the stores that it ran with: %w", err)
		s.unrecovered.Store(&why)
	case err != nil:
	case lacks == "":
		s.unrecovered.Store(nil)
	default:
		why := fmt.Errorf("this disk holds %s, which the last recovery did not find; keep it, "+
			"and run `kiteline recover` again with every store, which ends all live rooms", lacks)
		s.log.Error("the cell needs another recovery", "why", why)
		s.unrecovered.Store(&why)
	}
	return err
}

func (s *store) readUnrecovered(ctx context.Context) (findings, error) {
	found := findings{segments: map[room.ID]uint64{}}
	packRanges, err := s.disk.Ranges()
	if err != nil {
		return found, err
	}
	writers, err := ledger.Writers(ctx, s.kv)
	if err != nil {
		return found, err
	}
	for _, packRange := range packRanges {
		w := ledger.Writer{Closed: true} // No recovery has seen a writer that is not listed.
		if i := slices.IndexFunc(writers, func(w ledger.Writer) bool { return w.ID == packRange.Writer }); i >= 0 {
			w = writers[i]
		}
		if !w.Closed || len(w.Missing) == 0 && packRange.First+pack.RangeSize <= w.Settled {
			continue
		}
		seqs, err := s.disk.List(packRange)
		for _, seq := range seqs {
			if err == nil && (seq >= w.Settled || w.Misses(seq)) {
				err = cmp.Or(ctx.Err(), s.readFindings(ctx, packRange.Pack(seq), &found))
			}
		}
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

// readFindings adds what one pack says. One that is gone or damaged says nothing.
func (s *store) readFindings(ctx context.Context, id feed.PackID, found *findings) error {
	entries, err := pack.ReadTable(ctx, id, s.tail)
	for _, e := range entries {
		switch e.Kind {
		case pack.Checkpoint:
			found.segments[e.Room] = max(found.segments[e.Room], e.Part.Segment())
		case pack.Tombstone:
			if data := make([]byte, e.Ref.Size); s.disk.ReadAt(id, data, e.Ref.Offset) == nil && e.Ref.Proves(data) {
				keys, _ := catalog.DeletedKeys(e.Kind, data)
				found.deleted = append(found.deleted, keys...)
			}
		default:
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pack.ErrDamaged) {
		return nil
	}
	return err
}

// firstLacking describes one of the findings that the ledger does not know, or returns "".
func (s *store) firstLacking(ctx context.Context, found findings) (string, error) {
	// A deletion moves from the first of these to the last, so it is missed in none.
	begun, err1 := ledger.BegunDeletions(ctx, s.kv)
	feeds, err2 := ledger.Feeds(ctx, s.kv)
	current, err3 := ledger.ReadCatalog(ctx, s.kv)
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
	tree := s.eraser.catalog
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
