package relay

import (
	"testing"
	"time"
)

func TestTwoRelaysThatFetchEachOthersBacklogGetItOnce(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	since := c.now
	c.run(time.Minute)
	until := c.now.Add(-600 * ms)
	var both int64
	for _, r := range c.relays {
		r.epoch++
		r.restart()
		both += bytesIn(r.dir)
	}
	for i, r := range c.relays {
		r.core.carry(c.now, roomSpec{
			room: testRoom, primary: i == primary, epoch: r.epoch, source: uint64(3 + i), peer: relayNames[1-i], peerSource: uint64(4 - i),
		})
	}
	c.run(10 * time.Second)
	for i, r := range c.relays {
		if has := bytesIn(r.dir); has > both*11/10 || has < both*9/10 || r.core.roomsByID[testRoom].fetch != nil {
			t.Fatalf("the %s holds %d bytes, where the two logs had %d, or still fetches", relayNames[i], has, both)
		}
		mixer := r.mixer(2, since)
		mixer.catchUp()
		mixer.expectAll(since, until, guests...)
	}
}
