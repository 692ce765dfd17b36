package ledger

import (
	"context"
	"fmt"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room's [room.FiledLooks] are in its annex, as ROOM/looks/UNTIL.VERSION. Each key has the looks of one write.
// Those that the feed has passed are deleted with the next write, or else with the annex.

func looksKey(id room.ID, until clock.Time) string {
	return annexKey(id, fmt.Sprintf("looks/%016x", uint64(until)))
}

// fileLooks returns the steps that write a room's new looks.
func fileLooks(id room.ID, filed *room.FiledLooks) []Op {
	if len(filed.New) == 0 {
		return nil
	}
	steps := []Op{PutJSON(fmt.Sprintf("%s.%016x", looksKey(id, filed.Until), filed.Version), filed.New)}
	if filed.Saved > 0 {
		steps = append(steps, DeleteRange(looksKey(id, 0), looksKey(id, min(filed.Saved, filed.Until))))
	}
	return steps
}

// ReadLooks returns a room's filed looks, oldest first. It may include some that the feed has passed.
func ReadLooks(ctx context.Context, kv KV, id room.ID) (looks room.Looks, _ error) {
	err := scan(ctx, kv, annexKey(id, "looks/"), func(e Entry) error {
		more, err := Decode[room.Looks](e)
		looks = append(looks, more...)
		return err
	})
	return looks, err
}
