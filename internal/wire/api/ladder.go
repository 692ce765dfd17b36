package api

import (
	"cmp"
	"errors"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// CheckLadder says what is wrong with the renditions that are asked for.
func (r *NewRoom) CheckLadder() error {
	switch {
	case r.Engine == room.Synthetic && (r.Ladder != nil || r.Portrait):
		return errors.New("a synthetic room has one rendition, which is landscape; leave out ladder and portrait")
	case r.Ladder == nil:
		return nil
	}
	if err := r.Ladder.Check(cmp.Or(r.Profile, feed.Standard)); err != nil {
		return err
	}
	if r.Portrait && r.Ladder[0].Width >= r.Ladder[0].Height {
		return errors.New("the room is to be portrait, and its ladder is not; swap each rung's width and height")
	}
	return nil
}
