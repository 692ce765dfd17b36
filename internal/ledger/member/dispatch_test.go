package member

import (
	"context"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

func TestARelayFollowsItsShareThroughTheLedgersFaults(t *testing.T) {
	c := newCell(t)
	place := func(id room.ID, relay string) ledger.Op {
		return ledger.PutJSON(ledger.PlaceKey(id), room.Placement{Relay: room.Assignment{Node: relay}})
	}
	var version uint64
	// kick changes the seats of both rooms, and expects the relay to hear of its own within the promised second.
	kick := func(when string, mirror *ledger.Mirror, more ...ledger.Op) {
		t.Helper()
		version++
		seats := room.Seats{Version: version}
		var res ledger.Result
		c.eventually("the ledger takes a write", func() bool {
			var err error
			res, err = c.client.Do(t.Context(), ledger.Txn{
				Then: append(more, ledger.PutJSON(ledger.SeatsKey("ours"), seats), ledger.PutJSON(ledger.SeatsKey("theirs"), seats)),
			})
			return err == nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := mirror.WaitFor(ctx, res.Rev)
		if rooms := mirror.Rooms(); err != nil || len(rooms) != 1 || rooms[0].ID != "ours" || rooms[0].Seats.Version != version {
			t.Fatalf("%s, the relay holds %v: %v", when, rooms, err)
		}
	}
	follow := func() *ledger.Mirror {
		mirror := ledger.NewMirror()
		go mirror.FollowShare(t.Context(), c.dial(c.endpoints...), "relay-0")
		c.must(mirror.WaitFor(t.Context(), 1))
		return mirror
	}
	mirror := follow()
	kick("at first", mirror, place("ours", "relay-0"), place("theirs", "relay-1"))

	leader, _, _ := c.roles()
	c.signal(syscall.SIGSTOP, leader)
	kick("after the leader fell silent", mirror)

	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	kick("after a cold start", mirror)
	kick("after the relay's restart", follow())
}
