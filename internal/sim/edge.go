package sim

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// startEdge has a real follower poll the feeds over the network, now often and now seldom.
// Each answer must have all that was announced before its poll began, and only what was announced.
func (c *cell) startEdge() {
	c.newProcess(newHost("edge", "")).spawn(func(t *task) {
		follower := commitlog.Follower{Reader: commitlog.Reader{Read: c.bucket(t).Read}}
		for ; ; t.sleep(c.between(0, pick(c.world, []time.Duration{time.Second / 2, 2 * time.Second}))) {
			var ids []room.ID
			var before []feed.Head
			for _, s := range c.opened {
				ids, before = append(ids, s.id), append(before, s.head)
			}
			timeline := len(c.trial.timelines)
			found, err := follower.Poll(ctx, c.kv(t), ids)
			for i, h := range found {
				if s := c.shows[ids[i]]; err == nil && h.Err == nil {
					c.count(EdgePolls)
					s.checkServed(&h, &before[i], timeline == len(c.trial.timelines))
				}
			}
		}
	})
}

// checkServed checks a head that an edge has found. A cold start may undo a deletion that was not yet acknowledged.
func (s *show) checkServed(h *commitlog.Found, before *feed.Head, sameTimeline bool) {
	c := s.cell
	if wasDeleted := before.Ended && before.Profile == ""; h.Deleted || wasDeleted {
		if wasDeleted && !h.Deleted && sameTimeline {
			c.breach(Saved, "room %s: an edge serves it after its deletion", s.id)
		}
		return
	}
	if h.Next < before.Next || before.Ended && !h.Ended {
		c.breach(Progress, "room %s: an edge finds %d parts, where %d had been announced", s.id, h.Next, before.Next)
	}
	for i, ref := range h.Recent {
		if n := int(h.Next) - len(h.Recent) + i; n >= len(s.parts) || ref != s.parts[n].ref {
			c.breach(Saved, "room %s: an edge finds a part %d that was not announced", s.id, n)
		}
	}
}
