package ledger

import (
	"context"
	"fmt"
	"strings"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

// An uploaded image is in a pack, under its room's label, so it is erased with the recording.
// The ledger has only its Ref, in the room's annex, which no mirror follows.
func imageKey(id room.ID, image room.ImageID) string { return annexKey(id, "image/"+string(image)) }

// Images returns where each of a room's images is. None is ever changed or removed while the room is live.
func Images(ctx context.Context, kv KV, id room.ID) (map[room.ImageID]feed.Ref, error) {
	images, prefix := map[room.ImageID]feed.Ref{}, imageKey(id, "")
	err := scan(ctx, kv, prefix, func(e Entry) (err error) {
		images[room.ImageID(strings.TrimPrefix(e.Key, prefix))], err = Decode[feed.Ref](e)
		return err
	})
	return images, err
}

// CommitImage adds an image in a durable pack, of a writer that is enrolled, to a room.
// It returns [room.ErrEnded] if the room has been retired or its recording deleted. The pack is then collected.
func CommitImage(ctx context.Context, kv KV, id room.ID, image room.ImageID, ref feed.Ref) error {
	res, err := commitPack(ctx, kv, ref.Pack, Txn{
		If:   []Compare{Present(SeatsKey(id)), ValueIs(HeadKey(id), Greater, []byte{0})}, // A deletion empties the head.
		Then: []Op{PutJSON(imageKey(id, image), ref), Put(packKey(keptPrefix, ref.Pack), nil)},
	})
	if err != nil {
		return fmt.Errorf("commit the image in pack %s: %w", ref.Pack, err)
	}
	if !res.OK {
		return room.ErrEnded
	}
	return nil
}
