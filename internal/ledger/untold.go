package ledger

import (
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// A key under untoldIn names a room that has ended in a recovery, or so shortly before it that the webhook may
// not know. The keys are written first, and count only once the ledger has the lineage that the recovery gives it.
func untoldIn(lineage uint64) string { return fmt.Sprintf("untold/%d/", lineage) }

// ListUntold records rooms whose end the webhook is to be told of in a lineage. It may be called again after an error.
func ListUntold(ctx context.Context, kv KV, lineage uint64, ids []room.ID) error {
	for batch := range slices.Chunk(ids, RoomsPerTxn) {
		var puts []Op
		for _, id := range batch {
			puts = append(puts, Put(untoldIn(lineage)+string(id), nil))
		}
		if _, err := kv.Do(ctx, Txn{Then: puts}); err != nil {
			return fmt.Errorf("list the rooms that have ended, for the webhook: %w", err)
		}
	}
	return nil
}

// Untold returns the rooms that were listed for any lineage that the ledger has had, with the steps that strike them off.
func Untold(ctx context.Context, kv KV) (map[room.ID][]Op, error) {
	e, err := read(ctx, kv, IdentityKey)
	if err != nil {
		return nil, err
	}
	identity, err := Decode[Identity](e)
	untold := map[room.ID][]Op{}
	for lineage := identity.Lineage; lineage > 1 && err == nil; lineage-- {
		err = scan(ctx, kv, untoldIn(lineage), func(e Entry) error {
			id := room.ID(e.Key[len(untoldIn(lineage)):])
			untold[id] = append(untold[id], Delete(e.Key))
			return nil
		})
	}
	return untold, err
}
