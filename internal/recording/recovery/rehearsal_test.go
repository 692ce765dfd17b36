package recovery

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func TestARecoveryGivesARehearsalNoRecordingAndKeepsItsIDUsed(t *testing.T) {
	c, ctx := newCell(t), t.Context()
	ids, registrar := []room.ID{"a", "b", "c", "d", "e", "live"}, catalog.NewRegistrar(c.kv, c.Write)
	for _, id := range ids {
		check(registrar.Register(ctx, id, &feed.Head{Profile: feed.Standard, Rehearsal: id != "live"}))
	}
	c.replaceLedger(memory.New())
	check(c.recovery().run(ctx))

	tree, root := catalog.New(c.Read), must(ledger.ReadCatalog(ctx, c.kv)).Root
	for _, id := range ids {
		if _, found, err := tree.Head(ctx, root, id); err != nil || found != (id == "live") || !must(tree.Knows(ctx, root, id)) {
			t.Errorf("room %s has a recording: %v, or is not known: %v", id, found, err)
		}
		if must(tree.Deleted(ctx, root, catalog.KeyOf(id))) {
			t.Errorf("room %s is deleted, though stores that turn up may have its show", id)
		}
	}
	for _, limit := range []int{1, 10} {
		if list := must(tree.List(ctx, c.kv, catalog.Cursor{}, limit, nil)); len(list) != 1 || list[0].Room != "live" {
			t.Errorf("a page of %d lists %v", limit, list)
		}
	}
}
