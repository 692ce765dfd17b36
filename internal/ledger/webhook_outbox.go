package ledger

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// A key GENERATION/ROOM under webhookOutboxPrefix names a room that has ended in a recovery, or so shortly before it that the webhook may
// not know. The keys are written first, and count only once the ledger has the recovery generation that the recovery gives it.
const webhookOutboxPrefix = "untold/"

// AddToWebhookOutbox records rooms whose end the webhook is to be told of in a recovery generation. It may be called again after an error.
func AddToWebhookOutbox(ctx context.Context, kv KV, generation uint64, ids []room.ID) error {
	for batch := range slices.Chunk(ids, RoomsPerTxn) {
		var puts []Op
		for _, id := range batch {
			puts = append(puts, Put(fmt.Sprintf("%s%d/%s", webhookOutboxPrefix, generation, id), nil))
		}
		if _, err := kv.Do(ctx, Txn{Then: puts}); err != nil {
			return fmt.Errorf("list the rooms that have ended, for the webhook: %w", err)
		}
	}
	return nil
}

// WebhookOutbox returns the rooms that were listed for any recovery generation that the ledger has had,
// with the steps that strike them off.
func WebhookOutbox(ctx context.Context, kv KV) (map[room.ID][]Op, error) {
	e, err := read(ctx, kv, IdentityKey)
	if err != nil {
		return nil, err
	}
	identity, err := Decode[Identity](e)
	if err != nil {
		return nil, err
	}
	unsentEnds := map[room.ID][]Op{}
	err = scan(ctx, kv, webhookOutboxPrefix, func(e Entry) error {
		number, id, _ := strings.Cut(strings.TrimPrefix(e.Key, webhookOutboxPrefix), "/")
		generation, err := strconv.ParseUint(number, 10, 64)
		if err == nil && generation <= identity.RecoveryGeneration {
			unsentEnds[room.ID(id)] = append(unsentEnds[room.ID(id)], Delete(e.Key))
		}
		return err
	})
	return unsentEnds, err
}
