package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/room"
)

// restartWithABacklog restarts both relays of a room that has had no mixer for a minute, and has each fetch the other's log.
// It calls started before they get the room again, and returns the bytes on their disks before and after.
func restartWithABacklog(t *testing.T, started func(*cell)) (before, after [2]int64) {
	c, guests := withStores(t, 1<<30)
	since := c.now
	c.run(time.Minute)
	until := c.now.Add(-600 * ms)
	for i, r := range c.relays {
		r.epoch++
		r.restart()
		before[i] = bytesIn(r.dir)
	}
	started(c)
	for i, r := range c.relays {
		r.core.carry(c.now, roomSpec{
			room: testRoom, primary: i == primary, epoch: r.epoch, source: uint64(3 + i), peer: relayNames[1-i], peerSource: uint64(4 - i),
		})
	}
	c.run(10 * time.Second)
	for i, r := range c.relays {
		if after[i] = bytesIn(r.dir); r.core.roomsByID[testRoom].fetch != nil {
			t.Fatalf("the %s still fetches, with %d bytes", relayNames[i], after[i])
		}
		mixer := r.mixer(2, since)
		mixer.catchUp()
		mixer.expectAll(since, until, guests...)
	}
	return before, after
}

func TestTwoRelaysThatFetchEachOthersBacklogGetItOnce(t *testing.T) {
	t.Parallel()
	before, after := restartWithABacklog(t, func(*cell) {})
	for i, has := range after {
		if both := before[primary] + before[standby]; has > both*11/10 || has < both*9/10 {
			t.Errorf("the %s holds %d bytes, where the two logs had %d", relayNames[i], has, both)
		}
	}
}

func TestARestartedRelayKeepsNoSecondCopyOfItsOwnLog(t *testing.T) {
	t.Parallel()
	before, after := restartWithABacklog(t, func(c *cell) {
		c.relays[primary].core.roomsByID[testRoom].coverEarlierRuns("primary", []room.Source{{ID: 1, Node: "primary"}})
	})
	if after[primary] > before[primary]*11/10 {
		t.Errorf("its log has grown from %d bytes to %d", before[primary], after[primary])
	}
}

func TestARestartedRelayKeepsNoSecondCopyOfTheOthersLog(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "Each restart in an outage adds a copy of the other relay's backlog")
	before, after := restartWithABacklog(t, func(*cell) {})
	if grown := float64(after[standby]) / float64(before[standby]); grown > 2.2 {
		t.Errorf("the standby's log has grown %.1f-fold", grown)
	} else if grown > 1.1 {
		bug.Errorf("the standby's log has grown %.1f-fold", grown)
	}
}
