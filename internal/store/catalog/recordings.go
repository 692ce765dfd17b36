package catalog

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// Recorded reports which of any number of rooms have a recording, wherever its head is.
func (c *Catalog) Recorded(ctx context.Context, kv ledger.KV, ids []room.ID) ([]bool, error) {
	heads, current, err := ledger.FindHeads(ctx, kv, ids)
	if err != nil {
		return nil, err
	}
	recorded := make([]bool, len(ids))
	for i, h := range heads {
		if h.Rev != 0 {
			recorded[i] = !h.Deleted
			continue
		}
		s, err := c.find(ctx, current.Root, ids[i])
		if err != nil {
			return nil, err
		}
		recorded[i] = s.recorded()
	}
	return recorded, nil
}
