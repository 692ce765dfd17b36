package recovery

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func TestABanAndAHostThatOnlyTheLedgerHasOutlastEveryRecovery(t *testing.T) {
	c, troll := newCell(t), room.KeyOf("troll")
	c.publish("red", "abcd")
	c.lose(feed.PackID{Writer: 1, Seq: 1}, 3)
	seats := room.Seats{Version: 9, Host: 2, Identities: room.Identities{Bans: []room.Ban{{Key: troll, Version: 8}}}}
	c.do(ledger.PutJSON(ledger.SeatsKey("red"), seats))
	for round := range 2 {
		r := c.recovery()
		r.force = true
		check(r.run(t.Context()))
		if air := c.airLogOf("red"); air.LastHost() != 2 || !slices.Contains(air.Banned(), troll) {
			t.Errorf("after recovery %d the recording has %+v", round+1, air.Participants)
		}
		c.replaceLedger(memory.New())
	}
}
