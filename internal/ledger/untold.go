package ledger

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// A key LINEAGE/ROOM under untoldPrefix names a room that has ended in a recovery, or so shortly before it that the webhook may
// not know. The keys are written first, and count only once the ledger has the lineage that the recovery gives it.
const untoldPrefix = "untold/"

// ListUntold records rooms whose end the webhook is to be told of in a lineage. It may be called again after an error.
func ListUntold(ctx context.Context, kv KV, lineage uint64, ids []room.ID) error {
	for batch := range slices.Chunk(ids, RoomsPerTxn) {
		var puts []Op
		for _, id := range batch {
			puts = append(puts, Put(fmt.Sprintf("%s%d/%s", untoldPrefix, lineage, id), nil))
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
	if err != nil {
		return nil, err
	}
	untold := map[room.ID][]Op{}
	err = scan(ctx, kv, untoldPrefix, func(e Entry) error {
		number, id, _ := strings.Cut(strings.TrimPrefix(e.Key, untoldPrefix), "/")
		lineage, err := strconv.ParseUint(number, 10, 64)
		if err == nil && lineage <= identity.Lineage {
			untold[room.ID(id)] = append(untold[room.ID(id)], Delete(e.Key))
		}
		return err
	})
	return untold, err
}
