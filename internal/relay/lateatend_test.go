package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
)

// A stall leaves 300 ms at the primary and the rest at the standby, and a mute overtakes both. The room ends as the link drains.
func TestABacklogThatDrainsAsItsRoomEndsIsInItsTrackAtItsOwnTime(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "Part of a stalled link's backlog can be only in the quarantine, or late in its track")
	c, guests := start(t, clean, clean)
	g, mixer, stalled := guests[1], c.bothSources(), c.now
	g.answersRequests(g.ends[standby])
	g.up.gap = ms
	g.stall(15 * time.Second)
	c.run(300 * ms)
	g.move(standby)
	c.run(6 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(8750 * ms)
	g.move(primary)
	c.run(500 * ms)
	c.endRoom()
	c.run(consentLife)

	mixer.expectNoneOnAir(g, muted.Add(ms), c.now)
	until := muted.Add(-1500 * ms)
	mixer.expectSaved(g, false, stalled, until)
	inTrack, late := mixer.share(g, false, stalled, until)
	bug.Measure("the seconds that are only in the quarantine", (1-inTrack)*until.Sub(stalled).Seconds(), 0, 0.4)
	bug.Measure("the seconds by which the rest is late", late.Seconds(), 0.3, 4.5)
}
