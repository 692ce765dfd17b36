package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// saveUnsent saves in one entry all that the webhook is owed of each room in r.unsentEnds, and notes there where it is.
// It takes a few rooms at a time, since each may be owed megabytes.
func (r *recovery) saveUnsent(ctx context.Context, inv *inventory, recordings []*recording, save catalog.Saver) error {
	var owed []*recording
	for _, rec := range recordings {
		if _, due := r.unsentEnds[rec.room]; due && len(inv.rooms[rec.room].unsent) > 0 {
			owed = append(owed, rec)
		}
	}
	for batch := range slices.Chunk(owed, parallelReads) {
		merged := make(map[room.ID]*catalog.Unsent, len(batch))
		for _, rec := range batch {
			merged[rec.room] = new(catalog.Unsent)
		}
		err := inParallel(ctx, batch, func(ctx context.Context, rec *recording) (err error) {
			*merged[rec.room], err = inv.readUnsent(ctx, inv.rooms[rec.room].unsent)
			return err
		})
		if err != nil {
			return fmt.Errorf("read the webhook's backlog: %w", err)
		}
		readable := func(rec *recording) bool { return merged[rec.room].Room != nil }
		err = saveEach(ctx, batch, save, readable, func(rec *recording, b *pack.Builder) {
			r.unsentEnds[rec.room] = b.Add(merged[rec.room].Entry(rec.room))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readUnsent merges a room's entries. The state that ends the room stands for the events of any that is lost.
func (inv *inventory) readUnsent(ctx context.Context, refs []feed.Ref) (catalog.Unsent, error) {
	entries := make([]catalog.Unsent, len(refs))
	for i, ref := range refs {
		text, err := inv.read(ctx, ref)
		if err == nil {
			err = json.Unmarshal(text, &entries[i])
		}
		if err != nil && !errors.Is(err, errUnreadable) {
			return catalog.Unsent{}, err
		}
	}
	return catalog.MergeUnsent(entries), nil
}
