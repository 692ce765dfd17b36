package store

import (
	"context"
	"fmt"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// addTimeline gives a catalog of format 5 or before its order by time. If another store amends it meanwhile, the work is done again.
func (a *archiver) addTimeline(ctx context.Context) error {
	current, err := ledger.ReadCatalog(ctx, a.kv)
	if err != nil || catalog.HasTimeline(current.Root) {
		return err
	}
	// Each pack is committed before the next is begun, or it would become void. The last is committed with the root.
	saved := false
	root, err := a.catalog.AddTimeline(ctx, current.Root, func(ctx context.Context, fill func(*pack.Builder) error) (err error) {
		if previous := a.next; saved {
			previous.Seq--
			_, err = ledger.Commit(ctx, a.kv, previous, nil)
		} else {
			err = ledger.Enrol(ctx, a.kv, a.next.Writer)
		}
		b := pack.NewBuilder(a.next)
		if err == nil {
			err = fill(b)
		}
		if err != nil {
			return err
		}
		saved = true
		a.next.Seq++
		return a.bucket.Write(ctx, b.Finish())
	})
	if err != nil {
		return fmt.Errorf("order the catalog of an older format by time: %w", err)
	}
	return ledger.MoveToCatalog(ctx, a.kv, nil, current, root, root.Pack)
}
