package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// A Backlog counts the bytes that changes have put in a room's outbox, oldest first. It is part of the room's [Tally].
type Backlog []BacklogSpan

// A BacklogSpan is consecutive keys of an outbox. It counts in full until the webhook has accepted the last of them.
type BacklogSpan struct {
	Through uint64 `json:"through"` // a version of the seats
	Bytes   int    `json:"bytes"`
}

// spanBytes is where a span stops growing.
const spanBytes = 32 << 10

// Bytes returns about how large the outbox is.
func (b Backlog) Bytes() (n int) {
	for _, span := range b {
		n += span.Bytes
	}
	return n
}

// after returns what is left once the webhook has accepted a version.
func (b Backlog) after(told uint64) Backlog {
	return slices.DeleteFunc(b, func(span BacklogSpan) bool { return span.Through <= told })
}

// with returns a copy of b that has one more key.
func (b Backlog) with(version uint64, size int) Backlog {
	if last := len(b) - 1; last >= 0 && b[last].Bytes < spanBytes {
		b, size = b[:last], size+b[last].Bytes
	}
	return append(slices.Clip(b), BacklogSpan{version, size})
}

// QueuedThrough returns the latest version that the webhook has accepted, or that the room's backlog counts.
func (f *File) QueuedThrough() uint64 {
	if b := f.Tally.Backlog; len(b) > 0 {
		return b[len(b)-1].Through
	}
	return f.told
}

// ErrToldMore says that the webhook has accepted more of a room since its [Told] was read, or that the room is retired.
var ErrToldMore = errors.New("another control node has delivered more of the room")

// QueuedEvents returns the next events in a room's outbox that follow what was told, in order.
// There is a gap where control nodes that have no webhook made more changes than a room's history holds.
func QueuedEvents(ctx context.Context, kv KV, id room.ID, told Told) (next []room.Event, _ error) {
	version := told.Version
	res, err := kv.Do(ctx, Txn{
		If:   []Compare{Present(SeatsKey(id)), Unchanged(toldKey(id), told.Rev)},
		Then: []Op{GetRange(outboxKey(id, version+1), postponedKey(id), eventKeysPerRead)},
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
			if e.Version > version {
				next, version = append(next, e), e.Version
			}
		}
	}
	return next, nil
}
