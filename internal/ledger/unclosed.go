package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A feed closes only once its last parts are saved, which full disks prevent until a retention has made space.
// So the recording of a room that has ended expires even if its feed is unclosed. It is dated by when a store first saw it so.
func unclosedKey(id room.ID) string { return annexKey(id, "unclosed") }

// UnclosedFeeds returns those of some open feeds whose rooms have ended. Each has the EndedAt that [DateUnclosed] gave it, or 0.
func UnclosedFeeds(ctx context.Context, kv KV, open []Feed) (unclosed []Feed, _ error) {
	for batch := range slices.Chunk(open, (MaxOps-fenceOps)/2) {
		var gets []Op
		for _, f := range batch {
			gets = append(gets, Get(SeatsKey(f.Room)), Get(unclosedKey(f.Room)))
		}
		res, err := kv.Do(ctx, Txn{Then: gets})
		if err != nil {
			return nil, fmt.Errorf("read whether %d rooms have ended: %w", len(batch), err)
		}
		for i, f := range batch {
			seats, seatsErr := Decode[room.Seats](res.Ops[2*i].Entry())
			date, dateErr := Decode[clock.Time](res.Ops[2*i+1].Entry())
			if f.EndedAt = date; seats.Ended && errors.Join(seatsErr, dateErr) == nil {
				unclosed = append(unclosed, f)
			}
		}
	}
	return unclosed, nil
}

// DateUnclosed gives a date to those of some [UnclosedFeeds] that have none, there and in the ledger.
func DateUnclosed(ctx context.Context, kv KV, unclosed []Feed, now clock.Time) error {
	var txns []Txn
	for i, f := range unclosed {
		if key := unclosedKey(f.Room); f.EndedAt == 0 {
			unclosed[i].EndedAt = now
			txns = append(txns, Txn{If: []Compare{Present(SeatsKey(f.Room)), Absent(key)}, Then: []Op{PutJSON(key, now)}})
		}
	}
	for batch := range slices.Chunk(txns, RoomsPerTxn) {
		if _, _, err := DoEach(ctx, kv, batch); err != nil {
			return fmt.Errorf("date the ends of %d rooms: %w", len(batch), err)
		}
	}
	return nil
}
