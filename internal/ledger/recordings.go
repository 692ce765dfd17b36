package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// A recording is deleted by deleting its head, which leaves no tombstone. A head
// is made with its room, before any of its parts, so saved bytes whose room has
// no head are those of a deleted recording. The stores erase them, and learn
// from the revision of deletionsKey when to look.
const deletionsKey = "deletions"

// The refusals of DeleteRecording.
var (
	ErrNoRecording = errors.New("there is no such recording")
	ErrRecording   = errors.New("the room is live, or is still saving its last segment")
)

// DeleteRecording deletes the feed of a room that has been retired.
func DeleteRecording(ctx context.Context, kv KV, id room.ID) error {
	res, err := kv.Do(ctx, Txn{
		If:   []Compare{Present(HeadKey(id)), Absent(SeatsKey(id))},
		Then: []Op{Delete(HeadKey(id)), Put(deletionsKey, nil)},
		Else: []Op{Get(SeatsKey(id))},
	})
	switch {
	case err != nil:
		return fmt.Errorf("delete the recording of room %s: %w", id, err)
	case res.OK:
		return nil
	case res.Ops[0].Entry().Rev != 0:
		return ErrRecording
	}
	return ErrNoRecording
}

// LastDeletion returns the revision at which a recording was last deleted, or 0.
func LastDeletion(ctx context.Context, kv KV) (int64, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(deletionsKey)}})
	if err != nil {
		return 0, fmt.Errorf("look for deleted recordings: %w", err)
	}
	return res.Ops[0].Entry().Rev, nil
}

// EachHead calls visit with every feed, live or ended, until it returns an error.
func EachHead(ctx context.Context, kv KV, visit func(room.ID, Head) error) error {
	const page = 1000 // about 400 KB
	for from := HeadsPrefix; ; {
		res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(from, PrefixEnd(HeadsPrefix), page)}})
		if err != nil {
			return fmt.Errorf("list the feeds: %w", err)
		}
		for _, e := range res.Ops[0].Entries {
			h, err := decodeHead(e)
			if err == nil {
				err = visit(room.ID(strings.TrimPrefix(e.Key, HeadsPrefix)), h)
			}
			if err != nil {
				return err
			}
			from = e.Key + "\x00"
		}
		if len(res.Ops[0].Entries) < page {
			return nil
		}
	}
}
