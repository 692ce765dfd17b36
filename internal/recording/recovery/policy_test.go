package recovery

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func TestARecordingKeepsItsPolicyWhenOnlyTheStoresAreLeft(t *testing.T) {
	c, ctx := newCell(t), t.Context()
	first := &feed.Head{Profile: feed.Standard, Policy: feed.Policy{Private: true, Retention: time.Hour}}
	ids, registrar := []room.ID{"cataloged", "empty", "ended", "live"}, catalog.NewRegistrar(c.kv, c.Write)
	for i, letters := range []string{"abcd.", "", "ab.", "abcde"} {
		c.do(ledger.NewFeed(ids[i], first))
		if letters == "" {
			check(registrar.Register(ctx, ids[i], first))
			continue
		}
		c.publisher.Claim(ledger.Bid{Room: ids[i], Epoch: 1}, []byte("^"))
		c.settle()
		if c.publish(ids[i], letters); i == 0 {
			c.archive()
		}
	}
	c.publish("public", "ab.")
	c.replaceLedger(memory.New())
	check(c.recovery().run(ctx))

	tree, root := catalog.New(c.Read), must(ledger.ReadCatalog(ctx, c.kv)).Root
	for _, id := range append(ids, "public") {
		if head, found, err := tree.Head(ctx, root, id); !found || err != nil || (head.Policy == first.Policy) == (id == "public") {
			t.Errorf("room %s has the policy %+v: %v", id, head.Policy, err)
		}
	}
	expiring := must(tree.Expired(ctx, root, 1<<62, nil, func(*feed.Head) bool { return true }))
	if slices.Sort(expiring); !slices.Equal(expiring, ids) {
		t.Errorf("the retention would find %v", expiring)
	}
}
