package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// archiveEvery lets a few rooms share the pages that must be written anew, and the
// reading of every head in the ledger.
const archiveEvery = 30 * time.Second

// answersPerMove is about how many answers one move may delete. The ledger does nothing else meanwhile.
const answersPerMove = 2 * ledger.AnswersKept

// An archiver moves the heads of retired rooms from the ledger to the catalog. It
// writes packs as a mixer does, and they are settled, copied and repaired as a mixer's are.
type archiver struct {
	kv        ledger.KV
	bucket    bucket.Bucket
	catalog   *catalog.Catalog
	deleter   *catalog.Deleter
	time      *timekeeper
	now, wall func() clock.Time
	next      feed.PackID
	// uptimeSaved is the total of the uptime that this process last saved, or else of the first that it read.
	uptimeSaved time.Duration
}

func newArchiver(kv ledger.KV, b bucket.Bucket, c *catalog.Catalog, now func() clock.Time) *archiver {
	keeper := &timekeeper{kv: kv, catalog: c, now: now}
	return &archiver{kv, b, c, catalog.NewDeleter(kv, b.Write), keeper, now, now, feed.PackID{Writer: rand.Uint64()}, 0}
}

// onDuty returns a chore that runs c once a period on the first of the stores that are up. That one
// may be unable to, so the others run it too, more rarely. Two at once do no harm, but waste one's pack.
func (c chore) onDuty(name string, cell *ledger.Mirror, period time.Duration) chore {
	last := time.Now()
	return func(ctx context.Context) error {
		up := slices.DeleteFunc(cell.Nodes(ledger.Store), func(s ledger.Node) bool { return s.State != ledger.Up })
		rank := slices.IndexFunc(up, func(s ledger.Node) bool { return s.Name == name })
		if rank < 0 || time.Since(last) < period*time.Duration(1+4*rank) {
			return nil
		}
		last = time.Now()
		return c(ctx)
	}
}

func (a *archiver) archive(ctx context.Context) error {
	unordered := a.addTimeline(ctx) // Heads must leave the ledger even if this fails.
	ended, err := a.time.advance(ctx)
	if err != nil {
		return err
	}
	movable := slices.DeleteFunc(slices.Clone(ended), func(f ledger.Feed) bool {
		return !f.Ended || unordered != nil && f.Retention > 0 // Such a catalog has no place for an expiry.
	})
	// A move may fail for lack of the space that an expiry makes.
	return errors.Join(unordered, a.moveRetired(ctx, movable), a.expire(ctx, ended), ledger.ForgetRefusals(ctx, a.kv, a.now()))
}

func (a *archiver) moveRetired(ctx context.Context, feeds []ledger.Feed) error {
	for batch := range slices.Chunk(feeds, ledger.MovesPerTxn) {
		retired, err := a.retired(ctx, batch)
		if err == nil && len(retired) > 0 {
			err = a.move(ctx, retired)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retired leaves out the feeds whose rooms control has yet to retire, for which it needs
// their heads, those whose answers may still be asked for, and those beyond answersPerMove.
func (a *archiver) retired(ctx context.Context, feeds []ledger.Feed) (retired []ledger.Feed, err error) {
	ids := make([]room.ID, len(feeds))
	for i, f := range feeds {
		ids[i] = f.Room
	}
	files, err := ledger.ReadFiles(ctx, a.kv, ids)
	answers := 0
	for i, file := range files {
		if !file.Retired || !file.Tally.Old(a.now()) || answers >= answersPerMove {
			continue
		}
		if file.Tally.Kept() > answersPerMove {
			if err := ledger.TrimAnswers(ctx, a.kv, file.ID); err != nil {
				return nil, err
			}
		}
		retired, answers = append(retired, feeds[i]), answers+file.Tally.Kept()
	}
	return retired, err
}

func (a *archiver) move(ctx context.Context, feeds []ledger.Feed) error {
	current, err := ledger.ReadCatalog(ctx, a.kv)
	if err != nil {
		return err
	}
	b := pack.NewBuilder(a.next)
	if feeds, err = foldAnnexes(ctx, a.kv, feeds, b); err != nil {
		return err
	}
	root, err := a.catalog.Amend(ctx, current.Root, feeds, b)
	if err != nil {
		return err
	}
	return a.commit(ctx, b, feeds, current, root)
}

// commit saves the next pack, and has the ledger replace some heads and its catalog by the catalog at root.
func (a *archiver) commit(ctx context.Context, b *pack.Builder, feeds []ledger.Feed, current ledger.Catalog, root feed.Ref) error {
	if err := ledger.Enrol(ctx, a.kv, a.next.Writer); err != nil {
		return err
	}
	p := b.Finish()
	a.next.Seq++
	if err := a.bucket.Write(ctx, p); err != nil {
		return err
	}
	return ledger.MoveToCatalog(ctx, a.kv, feeds, current, root, p.ID)
}
