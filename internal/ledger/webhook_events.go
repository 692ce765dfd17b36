package ledger

import (
	"context"
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/room"
)

// eventKeysPerRead bounds one read of a room's outbox.
const eventKeysPerRead = 64

// outboxOf begins the keys that hold the events of a room which the webhook has yet to accept. A room's history has only its latest
// events, so a receiver that is further behind is served from here. Each transaction that changes the seats adds one key.
func outboxOf(id room.ID) string { return toldKey(id) + "/" }

// outboxKey holds the events of the transaction that led to a version.
func outboxKey(id room.ID, version uint64) string {
	return fmt.Sprintf("%s%016x", outboxOf(id), version)
}

// QueueEvents returns the steps that add consecutive events to a room's outbox. They belong in the transaction that writes the seats.
func QueueEvents(id room.ID, events []room.Event) []Op {
	if len(events) == 0 {
		return nil
	}
	return []Op{PutJSON(outboxKey(id, events[len(events)-1].Version), events)}
}

// ErrToldMore says that the webhook has accepted more of a room since its [Told] was read.
var ErrToldMore = errors.New("another control node has delivered more of the room")

// QueuedEvents returns the next events in a room's outbox that follow what was told with no gap.
// There is a gap where a control node that has no webhook made a change.
func QueuedEvents(ctx context.Context, kv KV, id room.ID, told Told) (next []room.Event, _ error) {
	version := told.Version
	res, err := kv.Do(ctx, Txn{
		If:   []Compare{Unchanged(toldKey(id), told.Rev)},
		Then: []Op{GetRange(outboxKey(id, version+1), PrefixEnd(outboxOf(id)), eventKeysPerRead)},
	})
	if err != nil {
		return nil, fmt.Errorf("read the webhook's outbox of room %s: %w", id, err)
	}
	if !res.OK {
		return nil, ErrToldMore
	}
	for _, entry := range res.Ops[0].Entries {
		events, err := Decode[[]room.Event](entry)
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			if e.Version == version+1 {
				next, version = append(next, e), e.Version
			}
		}
	}
	return next, nil
}
