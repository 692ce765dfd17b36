package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// restartWithABacklog restarts both relays of a room that has had no mixer for a minute, and has each fetch the other's log.
// It calls started before they get the room again, and returns the bytes on their disks before and after.
func restartWithABacklog(t *testing.T, started func(*cell), midway ...func(*cell)) (before, after [2]int64) {
	c, guests := withStores(t, 1<<30)
	since := c.now
	for _, fault := range midway {
		c.after(30*time.Second, func() { fault(c) })
	}
	c.run(time.Minute)
	until := c.now.Add(-600 * ms)
	for i, r := range c.relays {
		r.epoch++
		if r.restart(); !r.diskHangs {
			r.core.store.Work() // The last seconds of its own source were only in the tail.
		}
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
		if once := max(before[primary], before[standby]); has > once*11/10 || has < once*9/10 {
			t.Errorf("the %s holds %d bytes, where the larger log had %d", relayNames[i], has, once)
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
	before, after := restartWithABacklog(t, func(*cell) {})
	if grown := float64(after[standby]) / float64(before[standby]); grown > 1.1 {
		t.Errorf("the standby's log has grown %.1f-fold", grown)
	}
}

func TestARestartedRelayFetchesWhatItsCopyOfTheOthersLogLacks(t *testing.T) {
	t.Parallel()
	toggleDisk := func(c *cell) { c.relays[standby].diskHangs = !c.relays[standby].diskHangs }
	before, after := restartWithABacklog(t, toggleDisk, toggleDisk)
	if before[standby] > before[primary]*2/3 || after[standby] > before[primary]*5/4 {
		t.Errorf("the logs have gone from %v bytes to %v", before, after)
	}
}
