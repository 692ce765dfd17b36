package ledger

import (
	"context"
	"fmt"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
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

// A room keeps at most so many images, of so many bytes together as they are saved.
const (
	MaxImages      = 128
	maxImagesBytes = 64 << 20
)

// ErrTooManyImages refuses one more.
var ErrTooManyImages = fmt.Errorf("the room has as many images as it may: %d, or 64 MB as they are saved", MaxImages)

// CheckImageFits returns [ErrTooManyImages] unless a room that has saved may have another of that size.
func CheckImageFits(saved map[room.ImageID]feed.Ref, size int) error {
	for _, ref := range saved {
		size += int(ref.Size)
	}
	if len(saved) >= MaxImages || size > maxImagesBytes {
		return ErrTooManyImages
	}
	return nil
}

// imagesFenceKey is written with each of a room's images, so its revision fences their count. It goes with the room's answers.
func imagesFenceKey(id room.ID) string { return answersOf(id) + "images" }

// CommitImage adds an image in a durable pack, of a writer that is enrolled, to a room, unless that has it already.
// It returns [room.ErrEnded] if the room has been retired or its recording deleted. A pack that is not needed is collected.
func CommitImage(ctx context.Context, kv KV, id room.ID, image room.ImageID, ref feed.Ref) error {
	for tried := int64(-1); ; {
		res, err := kv.Do(ctx, Txn{Then: []Op{Get(imagesFenceKey(id))}})
		if err != nil {
			return fmt.Errorf("count the images of room %s: %w", id, err)
		}
		fence := res.Ops[0].Entry().Rev
		if fence == tried { // So it was no other image that made the last try fail.
			return room.ErrEnded
		}
		saved, err := Images(ctx, kv, id)
		if _, known := saved[image]; known || err != nil {
			return err
		}
		if err := CheckImageFits(saved, int(ref.Size)); err != nil {
			return err
		}
		res, err = commitPack(ctx, kv, ref.Pack, Txn{
			If: []Compare{
				Present(SeatsKey(id)), Unchanged(imagesFenceKey(id), fence),
				ValueIs(HeadKey(id), Greater, []byte{0}), // A deletion empties the head.
			},
			Then: []Op{PutJSON(imageKey(id, image), ref), Put(imagesFenceKey(id), nil), Put(packKey(keptPrefix, ref.Pack), nil)},
		})
		if err != nil {
			return fmt.Errorf("commit the image in pack %s: %w", ref.Pack, err)
		}
		if tried = fence; res.OK {
			return nil
		}
	}
}
