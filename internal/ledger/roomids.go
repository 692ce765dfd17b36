package ledger

import (
	"context"
	"fmt"
)

// roomIDSaltKey holds the HMAC key that turns an opening's idempotency key into its room's id.
const roomIDSaltKey = "room-id-salt"

// RoomIDSalt returns the cell's salt for room ids, which is initial if it had none. It never
// changes after that, so an idempotency key names the same room however the secret is rotated.
func RoomIDSalt(ctx context.Context, kv KV, initial []byte) ([]byte, error) {
	// A ledger that is out of space refuses any transaction that might write.
	if e, err := read(ctx, kv, roomIDSaltKey); err != nil || e.Rev != 0 {
		return e.Value, err
	}
	res, err := kv.Do(ctx, Txn{If: []Compare{Absent(roomIDSaltKey)}, Then: []Op{Put(roomIDSaltKey, initial)}, Else: []Op{Get(roomIDSaltKey)}})
	switch {
	case err != nil:
		return nil, fmt.Errorf("save the salt for room ids: %w", err)
	case res.OK:
		return initial, nil
	}
	return res.Ops[0].Entry().Value, nil
}
