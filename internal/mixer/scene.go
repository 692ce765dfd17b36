package mixer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/layout/art"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// renderer returns what draws a room's names and images.
func (m *mixer) renderer(id room.ID) layout.Renderer {
	return art.NewRenderer(m.fonts, func(ctx context.Context, image room.ImageID) ([]byte, error) {
		images, err := ledger.Images(ctx, m.node.Ledger, id)
		if ref, ok := images[image]; ok {
			return m.bucket.Read(ctx, ref)
		} else if err == nil {
			err = fmt.Errorf("room %s has no such image", id)
		}
		return nil, err
	})
}

// compose lays out the next part, which starts at a time, with all that it shows and says besides media.
func (r *Room) compose(now, start clock.Time) *media.Composition {
	end := r.start(r.turn.next + 1)
	var scene *media.Scene
	if _, draws := r.engine.(media.Layout); draws {
		scene = &media.Scene{Layout: r.aligner.Layout(end), Cast: r.aligner.Cast(end), Renderer: r.renderer}
		// Only the end's own revocations may be in the room's last thumbnail.
		scene.Closing = r.seats.Ended && !slices.ContainsFunc(r.seats.Revocations.Latest, func(x room.Revocation) bool {
			return x.Version < r.seats.Version && x.Relayed > start.Add(-2*end.Sub(start))
		})
	}
	c := r.aligner.Compose(now, r.turn.next, start)
	if c.Scene = scene; scene != nil {
		scene.Cast = slices.DeleteFunc(scene.Cast, func(m layout.Member) bool { return !r.aligner.Began(m.Seat, end) })
	}
	frame := 0
	for _, m := range r.unsent() {
		if m.At >= end && m.At <= now.Add(clock.MaxOffset) { // A later date is from a wrong clock, so it is due at once.
			break
		}
		// One that we have learned of too late for its own frame goes with the first that is left. So does
		// one that is dated before the last: each is dated by the control node that wrote it, before it had its place in the order.
		frame = max(frame, int(min(max(0, m.At.Sub(start)), end.Sub(start)-1)*time.Duration(len(c.Frames))/end.Sub(start)))
		c.Messages, r.turn.messaged = append(c.Messages, media.Message{Message: m, Frame: frame}), m.Version
	}
	return c
}

// unsent returns the application's messages that no part has yet. Each part is committed with the
// version of the last that was sent, so the feed has each once, whichever mixer composes it.
func (r *Room) unsent() []room.Message { return r.seats.MessagesAfter(r.turn.messaged) }

// owesFeed reports whether a room that has ended has anything for its next part. The feed closes only once it has not.
// Media is given up if the feed would have to jump past it. A message never is, since it has no other copy.
func (r *Room) owesFeed(now clock.Time) bool {
	mediaInReach := !r.adrift(now) || r.Replaying()
	return len(r.unsent()) > 0 || mediaInReach && r.aligner.Lingers(r.start(r.turn.next+1))
}
