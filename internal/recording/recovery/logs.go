package recovery

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// raiseLogs commits to each open log all of its saved packs, and closes it. The ledger may lack the commits of some that were announced.
// The others do no harm: each extends heads that were committed, by parts that no acknowledged revocation refuses.
func (u *unfinished) raiseLogs(ctx context.Context, kv ledger.KV) error {
	view, err := ledger.ReadLogs(ctx, kv)
	for _, l := range view.Logs {
		if err == nil && l.IsOpen() {
			err = u.raise(ctx, kv, &l)
		}
	}
	return err
}

func (u *unfinished) raise(ctx context.Context, kv ledger.KV, l *ledger.Log) error {
	ofOtherLog := func(e pack.Entry) bool { return commitlog.LogOf(e) != l.ID }
	var mu sync.Mutex
	var durable []feed.Ref
	err := inParallel(ctx, slices.DeleteFunc(slices.Clone(u.directories), ofOtherLog), func(ctx context.Context, e pack.Entry) error {
		err := u.secure(ctx, e.Ref.Pack)
		if errors.Is(err, errUnreadable) {
			return nil // Its write was cut short.
		}
		mu.Lock()
		defer mu.Unlock()
		durable = append(durable, e.Ref)
		return err
	})
	if err != nil {
		return err
	}
	if len(durable) > 0 {
		slog.Info("committing packs that were saved as the ledger stopped", "log", l.ID, "packs", len(durable))
	}
	slices.SortFunc(durable, func(a, b feed.Ref) int { return cmp.Compare(a.Pack.Seq, b.Pack.Seq) })
	return ledger.RaiseLog(ctx, kv, l, durable)
}
