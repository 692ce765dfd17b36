package ledger

import (
	"context"
	"encoding/json"
	"fmt"

	"kiteline.dev/kiteline/internal/room"
)

// The ledger's keys fall under these prefixes. Control mirrors the state, and every other node
// its share of it. The state changes at the pace of people. Heads change many times a
// second, and are read only by those who need them.
const (
	StatePrefix       = "state/"
	NodesPrefix       = StatePrefix + "nodes/"
	SeatsPrefix       = StatePrefix + "seats/"
	PlacePrefix       = StatePrefix + "place/"
	HeadsPrefix       = "heads/"
	RevocationsPrefix = "exits/"
)

// NodeKey holds a [Node].
func NodeKey(name string) string { return NodesPrefix + name }

// SeatsKey holds a room's [room.Seats].
func SeatsKey(id room.ID) string { return SeatsPrefix + string(id) }

// PlaceKey holds a room's [room.Placement].
func PlaceKey(id room.ID) string { return PlacePrefix + string(id) }

// runKey has no value. Each registration writes it, and takes the revision as its [Node.Run].
const runKey = "run"

// HeadKey holds the head of a room's feed.
func HeadKey(id room.ID) string { return HeadsPrefix + string(id) }

// RevocationKey is written by each change that takes someone off the air in a room, or
// ends it. It has no value: its revision fences the commits of the room's feed.
func RevocationKey(id room.ID) string { return RevocationsPrefix + string(id) }

func read(ctx context.Context, kv KV, key string) (Entry, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(key)}})
	if err != nil {
		return Entry{}, fmt.Errorf("read ledger key %s: %w", key, err)
	}
	return res.Ops[0].Entry(), nil
}

// CountRooms returns how many rooms have a placement, as those that ended a moment ago still do. It transfers only one of them.
func CountRooms(ctx context.Context, kv KV) (int, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(PlacePrefix, PrefixEnd(PlacePrefix), 1)}})
	if err != nil {
		return 0, fmt.Errorf("count the rooms: %w", err)
	}
	return len(res.Ops[0].Entries) + res.Ops[0].Omitted, nil
}

// scan visits every entry under a prefix, a page at a time, until visit fails.
func scan(ctx context.Context, kv KV, prefix string, visit func(Entry) error) error {
	const page = 1000 // of heads, about 400 KB
	for from := prefix; ; {
		res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(from, PrefixEnd(prefix), page)}})
		if err != nil {
			return fmt.Errorf("list ledger keys %s: %w", prefix, err)
		}
		for _, e := range res.Ops[0].Entries {
			if from, err = e.Key+"\x00", visit(e); err != nil {
				return err
			}
		}
		if len(res.Ops[0].Entries) < page {
			return nil
		}
	}
}

// PutJSON writes v under key as JSON, the form of all state, so
// that an operator can read them with etcd's own tools.
func PutJSON(key string, v any) Op {
	value, err := json.Marshal(v)
	if err != nil {
		// Only a type that JSON cannot express fails, and it always does.
		panic(fmt.Sprintf("ledger: encode %s: %v", key, err))
	}
	return Put(key, value)
}

// Decode returns the value that [PutJSON] wrote, or the zero value for an
// absent key.
func Decode[T any](e Entry) (T, error) {
	var v T
	if e.Rev == 0 {
		return v, nil
	}
	if err := json.Unmarshal(e.Value, &v); err != nil {
		return *new(T), fmt.Errorf("decode ledger key %s: %w", e.Key, err)
	}
	return v, nil
}
