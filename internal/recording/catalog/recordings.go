package catalog

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// Status says whether a room has a recording.
type Status uint8

const (
	// Unknown says that neither the ledger nor the catalog mentions the room. That is
	// no evidence of a deletion: the ledger may be the wrong one, or may have lost it.
	Unknown Status = iota
	// Recorded says that the room has a head.
	Recorded
	// Deleted says that its recording was deleted.
	Deleted
)

// Statuses returns the status of each of any number of rooms, wherever its head is.
func (c *Catalog) Statuses(ctx context.Context, kv ledger.KV, ids []room.ID) ([]Status, error) {
	heads, current, err := ledger.FindHeads(ctx, kv, ids)
	if err != nil {
		return nil, err
	}
	statuses := make([]Status, len(ids))
	for i, h := range heads {
		var s slot
		if h.Rev == 0 {
			if s, err = c.find(ctx, current.Root, ids[i]); err != nil {
				return nil, err
			}
		}
		switch {
		case h.Deleted || s.deleted():
			statuses[i] = Deleted
		case h.Rev != 0 || s.recorded():
			statuses[i] = Recorded
		}
	}
	return statuses, nil
}
