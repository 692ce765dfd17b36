package recovery

import (
	"errors"
	"os"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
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

func TestAPackWhoseEveryCopyIsDamagedCanBeGivenUp(t *testing.T) {
	bug, c := knownbug.Expect(t, "A pack whose every copy is damaged cannot be given up"), newCell(t)
	c.publish("red", "abcd.")
	for _, d := range c.disks {
		path := d.Path(feed.PackID{Writer: 1, Seq: 1})
		if data, err := os.ReadFile(path); err == nil {
			data[0] ^= 1
			check(os.WriteFile(path, data, 0o600))
		}
	}
	r := c.recovery()
	r.force = true
	if err := r.run(t.Context()); errors.Is(err, errHealthy) {
		bug.Errorf("with --force: %v", err)
	} else if err != nil {
		t.Error(err)
	}
}

func TestLostPacksAreGivenUpWithoutAStoreThatIsDownButNotWithoutOneThatIsUp(t *testing.T) {
	c, ctx := newCell(t), t.Context()
	c.publish("red", "abcd.")
	c.lose(feed.PackID{Writer: 1, Seq: 1}, 3)
	run := func() error {
		r := c.recovery()
		r.force, r.absent = true, []string{"other"}
		return r.run(ctx)
	}
	other := must(ledger.Register(ctx, c.kv, ledger.Node{Name: "other", Addr: "other", Role: ledger.Store}))
	if err := run(); !errors.Is(err, errHealthy) {
		t.Fatalf("while it is up: %v", err)
	}
	must(c.kv.Do(ctx, ledger.SetState(other, ledger.Down)))
	if err := run(); err != nil {
		t.Errorf("once it is down: %v", err)
	}
}

func TestAForcedRecoveryLeavesNoAbsentStoresForWhichItsLedgerWouldWait(t *testing.T) {
	c, ctx := newCell(t), t.Context()
	c.publish("red", "abcd.")
	c.lose(feed.PackID{Writer: 1, Seq: 1}, 3)
	for _, name := range []string{"gone", "lost"} {
		must(c.kv.Do(ctx, ledger.SetState(must(ledger.Register(ctx, c.kv, ledger.Node{Name: name, Role: ledger.Store})), ledger.Down)))
	}
	c.superblock.Name, c.superblock.Stores = "restored", 5
	r := c.recovery()
	r.force = true
	check(r.run(ctx))
	if listed := must(ledger.Nodes(ctx, c.kv, ledger.Store)); len(listed) != 1 || listed[0].Name != "restored" {
		t.Errorf("the ledger lists %+v", listed)
	}
}
