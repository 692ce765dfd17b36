package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// stepTolerance is how far the room clock may seem to have stepped although it has not. A store sees another's write up to a round late.
const stepTolerance = 2 * round

// A timekeeper adds to the ledger's [ledger.Uptime] the time for which it has seen that unchanged, by its
// monotonic clock. So no time is counted twice, and any one store that runs is enough to count it.
type timekeeper struct {
	kv      ledger.KV
	catalog *catalog.Catalog
	now     func() clock.Time

	mu    sync.Mutex
	rev   int64     // of the uptime, as it was last read
	since time.Time // when that was first read
}

// watch is the chore that notes when the uptime changes.
func (k *timekeeper) watch(ctx context.Context) error {
	_, rev, _, err := ledger.ReadUptime(ctx, k.kv)
	if err == nil {
		k.watched(rev)
	}
	return err
}

// watched returns how long ago the uptime was first read at rev.
func (k *timekeeper) watched(rev int64) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	if rev != k.rev || k.since.IsZero() {
		k.rev, k.since = rev, time.Now()
	}
	return time.Since(k.since)
}

// stalledAfter is how far a feed must be from live before its room is asked whether it has ended.
// A checkpoint in a head key is mostly that old. Asking costs less than finding the committed head would, and gives the same answer.
const stalledAfter = 5 * time.Second

// readEnded returns the feeds in the ledger that have closed, and the stalled ones whose rooms have ended.
func (k *timekeeper) readEnded(ctx context.Context) (closed, unclosed []ledger.Feed, _ error) {
	feeds, err := ledger.Feeds(ctx, k.kv)
	if err != nil {
		return nil, nil, err
	}
	var stalled []ledger.Feed
	for _, f := range feeds {
		if f.Ended {
			closed = append(closed, f)
		} else if !f.Rehearsal && !f.Damaged && k.now().Sub(f.End()).Abs() > stalledAfter {
			stalled = append(stalled, f)
		}
	}
	unclosed, err = ledger.UnclosedFeeds(ctx, k.kv, stalled)
	return closed, unclosed, err
}

// wasCataloged reports whether late media has brought a head back from the catalog. The uptime covered it before it went there.
func (k *timekeeper) wasCataloged(ctx context.Context, f ledger.Feed) bool {
	if len(f.Addenda) == 0 {
		return false
	}
	current, err := ledger.ReadCatalog(ctx, k.kv)
	if err != nil {
		return false
	}
	known, _ := k.catalog.Knows(ctx, current.Root, f.Room)
	return known
}

// advance brings the uptime up to the present, and returns the feeds of the ended rooms in the ledger, which it then covers.
// No other may move to the catalog.
func (k *timekeeper) advance(ctx context.Context) ([]ledger.Feed, error) {
	for {
		u, rev, ledgerRev, err := ledger.ReadUptime(ctx, k.kv)
		if err != nil {
			return nil, err
		}
		ended, unclosed, err := k.readEnded(ctx)
		if err != nil {
			return nil, err
		}
		watched, now := k.watched(rev), k.now()
		switch last := len(u.Intervals) - 1; {
		case rev == 0: // The cell is new, or its recordings are of an older format and have only their dates.
			u.Add(ledger.Interval{To: now})
		case last >= 0 && (now.Sub(u.Intervals[last].To)-watched).Abs() <= stepTolerance:
			u.Intervals[last].To = now
		default:
			u.Add(ledger.Interval{From: now.Add(-watched), To: now})
		}
		// A feed may have been dated by a room clock that no store saw. One that is new here and seems old counts from now.
		earliest := now
		for _, f := range ended {
			if dated := !f.Deleted && f.RetainedFrom() > 0; f.Rev > u.HeadsRev && dated && !k.wasCataloged(ctx, f) {
				earliest = min(earliest, f.RetainedFrom())
			}
		}
		if now.Sub(earliest) > min(watched, archiveEvery)+stepTolerance {
			u.Add(ledger.Interval{From: earliest, To: earliest})
			u.Add(ledger.Interval{From: now, To: now})
		}
		u.HeadsRev = ledgerRev
		if err = ledger.WriteUptime(ctx, k.kv, rev, u); err == nil {
			err = ledger.DateUnclosed(ctx, k.kv, unclosed, now)
		}
		if !errors.Is(err, ledger.ErrChanged) {
			return append(ended, unclosed...), errors.Join(err, k.watch(ctx))
		}
	}
}
