package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A key GENERATION/ROOM under webhookOutboxPrefix names a room that has ended in a recovery, or so shortly before it that the webhook may
// not know. The keys are written first, and count only once the ledger has the recovery generation that the recovery gives it.
// The value, if there is one, is the Ref of what else the webhook is owed of the room.
const webhookOutboxPrefix = "untold/"

// AddToWebhookOutbox records rooms whose end the webhook is to be told of in a recovery generation. It may be called again after an error.
func AddToWebhookOutbox(ctx context.Context, kv KV, generation uint64, unsent map[room.ID]feed.Ref) error {
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(unsent)), RoomsPerTxn) {
		var puts []Op
		for _, id := range batch {
			puts = append(puts, PutJSON(fmt.Sprintf("%s%d/%s", webhookOutboxPrefix, generation, id), unsent[id]))
		}
		if _, err := kv.Do(ctx, Txn{Then: puts}); err != nil {
			return fmt.Errorf("list the rooms that have ended, for the webhook: %w", err)
		}
	}
	return nil
}

// An UnsentEnd is a room in the webhook's outbox.
type UnsentEnd struct {
	// Unsent points at what else the webhook is owed of the room, by the latest recovery. It may be zero.
	Unsent    feed.Ref
	StrikeOff []Op

	generation uint64
}

// WebhookOutbox returns the rooms that were listed for any recovery generation that the ledger has had.
func WebhookOutbox(ctx context.Context, kv KV) (map[room.ID]*UnsentEnd, error) {
	e, err := read(ctx, kv, IdentityKey)
	if err != nil {
		return nil, err
	}
	identity, err := Decode[Identity](e)
	if err != nil {
		return nil, err
	}
	unsentEnds := map[room.ID]*UnsentEnd{}
	err = scan(ctx, kv, webhookOutboxPrefix, func(e Entry) error {
		number, id, _ := strings.Cut(strings.TrimPrefix(e.Key, webhookOutboxPrefix), "/")
		generation, err := strconv.ParseUint(number, 10, 64)
		if err != nil || generation > identity.RecoveryGeneration {
			return err
		}
		end := cmp.Or(unsentEnds[room.ID(id)], new(UnsentEnd))
		if unsentEnds[room.ID(id)], end.StrikeOff = end, append(end.StrikeOff, Delete(e.Key)); generation < end.generation || len(e.Value) == 0 {
			return nil
		}
		end.generation = generation
		end.Unsent, err = Decode[feed.Ref](e)
		return err
	})
	return unsentEnds, err
}
