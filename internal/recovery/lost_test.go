package recovery

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
)

func TestALedgerThatHasOutlivedSomePacksIsRebuiltByForce(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab.")
	c.publish("green", "cd.")
	backedUp := map[uint64]uint64{}
	for _, w := range must(ledger.Writers(t.Context(), c.kv)) {
		backedUp[w.ID] = w.Reach()
	}
	c.publish("blue", "ef.")
	for _, w := range must(ledger.Writers(t.Context(), c.kv)) {
		for seq := backedUp[w.ID]; seq < w.Reach(); seq++ {
			c.lose(feed.PackID{Writer: w.ID, Seq: seq}, 3)
		}
	}
	run := func(force bool) error {
		r := c.recovery()
		r.force = force
		err := r.run(t.Context())
		c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
		return err
	}
	if err := run(false); !errors.Is(err, errLost) {
		t.Fatalf("without force: %v", err)
	}
	check(run(true))
	if got := c.feeds("red", "green"); got != "red=ab green=cd" {
		t.Errorf("recovered %s", got)
	}
	if err := run(true); !errors.Is(err, errHealthy) {
		t.Errorf("the ledger still wants what is lost: %v", err)
	}
}
