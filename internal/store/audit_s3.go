package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// S3 charges for each listing, so an audit lists only the pack ranges that are new or were short, and a few of the others.
const (
	bucketAuditEvery = 2 * time.Second
	// newestAudited is how many writers' last pack ranges are listed although nothing was added.
	newestAudited = 2
	// oldAudited is how many of all the pack ranges are listed in their turn, and shortAudited how many of those that were short.
	oldAudited, shortAudited = 2, 16
	// firstPassAudited is how many more each audit lists, until the store has listed every pack range once.
	firstPassAudited = 1024
	// offDutyAuditEvery is how often a store audits although another is on duty, whose audits may be failing.
	offDutyAuditEvery = 30 * time.Second
	// maxShort bounds the pack ranges that the ledger lists as short.
	maxShort = 1000
)

// A bucketAuditor checks that S3 has the packs that the ledger keeps. It cannot restore one. It notes what it finds
// in the ledger, so that all stores say so until the bucket is whole or a recovery has accepted the loss.
// Feeds go on meanwhile: what is said now can still be saved.
type bucketAuditor struct {
	kv      ledger.KV
	s3      *bucket.S3
	log     *slog.Logger
	wanting prometheus.Gauge
	// changed is called when the bucket is found to lack more packs, or fewer.
	changed func()
	// inTurn is called with each old pack range whose turn has come.
	inTurn func(pack.Range)
	why    atomic.Pointer[error]
	// unaudited is why this store's last audit did not finish, or nil if it did.
	unaudited atomic.Pointer[error]

	audited time.Time         // when the last audit ended
	reached map[uint64]uint64 // each writer's Reach at the last audit that was finished; nil before the first
	// unlisted counts each writer's first packs, to which this store has yet to come; nil before the first audit.
	unlisted map[uint64]uint64
	turn     pack.Range // the next of the old pack ranges
}

var errUnaudited = errors.New("this store has yet to check whether the bucket lacks any packs")

func newBucketAuditor(kv ledger.KV, s3 *bucket.S3, log *slog.Logger, wanting prometheus.Gauge, changed func()) *bucketAuditor {
	a := &bucketAuditor{kv: kv, s3: s3, log: log, wanting: wanting, changed: changed, turn: pack.Range{Writer: rand.Uint64()}}
	a.inTurn = func(pack.Range) {}
	a.why.Store(&errUnaudited)
	a.unaudited.Store(&errUnaudited)
	return a
}

// unready returns why the bucket cannot be relied on, or nil.
func (a *bucketAuditor) unready() error { return *a.why.Load() }

// report is the chore that takes up what any store's audit has found.
// The ledger also lists nothing if nobody has looked, so only a store whose own audit has finished says that nothing lacks.
func (a *bucketAuditor) report(ctx context.Context) (why error) {
	short, err := ledger.Lacking(ctx, a.kv)
	if err != nil {
		a.wanting.Set(math.NaN())
		return err
	}
	total := 0
	for _, count := range short {
		total += count
	}
	if total > 0 {
		why = fmt.Errorf("the bucket lacks at least %d packs that were saved in it; %s", total, ledger.LackingAdvice)
	} else if unaudited := a.unaudited.Load(); *unaudited != nil {
		a.wanting.Set(math.NaN())
		a.why.Store(unaudited)
		return nil // The audit logs its own failures.
	}
	a.wanting.Set(float64(total))
	a.why.Store(&why)
	return why
}

// auditing returns the chore that audits: as often as onDuty does, and whenever this store has no recent audit of its own.
func (a *bucketAuditor) auditing(onDuty chore) chore {
	return func(ctx context.Context) error {
		if *a.unaudited.Load() != nil || time.Since(a.audited) > offDutyAuditEvery {
			return a.audit(ctx)
		}
		return onDuty(ctx)
	}
}

func (a *bucketAuditor) audit(ctx context.Context) error {
	err := a.auditDue(ctx)
	if err != nil {
		err = fmt.Errorf("this store cannot check whether the bucket lacks any packs: %w", err)
	}
	if a.audited = time.Now(); err == nil && len(a.unlisted) > 0 {
		a.unaudited.Store(&errUnaudited)
	} else {
		a.unaudited.Store(&err)
	}
	return err
}

func (a *bucketAuditor) auditDue(ctx context.Context) error {
	writers, err := ledger.AuditedWriters(ctx, a.kv)
	if err != nil || len(writers) == 0 {
		return err
	}
	newest, err := ledger.NewestPacks(ctx, a.kv, writers, newestAudited)
	if err != nil {
		return err
	}
	short, err := ledger.Lacking(ctx, a.kv)
	if err != nil {
		return err
	}
	due, reached := map[pack.Range]bool{}, map[uint64]uint64{}
	for _, id := range slices.Concat(newest, someOf(short)) {
		due[pack.RangeOf(id)] = true
	}
	for _, w := range writers {
		reached[w.ID] = w.Reach()
		from := w.Reach()
		if a.reached != nil {
			if from = a.reached[w.ID]; from == w.Reach() {
				continue
			}
		}
		for packRange := pack.RangeOf(
			feed.PackID{Writer: w.ID, Seq: max(from, 1) - 1}); packRange.First < w.Reach(); packRange.First += pack.RangeSize {
			due[packRange] = true
		}
	}
	for range oldAudited {
		packRange := a.takeTurn(writers)
		due[packRange] = true
		a.inTurn(packRange)
	}
	unlisted := maps.Clone(a.unlisted)
	if unlisted == nil {
		unlisted = maps.Clone(reached)
	}
	takeUnlisted(unlisted, due)
	if err := a.check(ctx, slices.Collect(maps.Keys(due)), short); err != nil {
		return err
	}
	a.reached, a.unlisted = reached, unlisted
	return nil
}

// takeUnlisted moves up to firstPassAudited pack ranges from unlisted to due.
func takeUnlisted(unlisted map[uint64]uint64, due map[pack.Range]bool) {
	taken := 0
	for writer, count := range unlisted {
		for ; count > 0 && taken < firstPassAudited; taken++ {
			packRange := pack.RangeOf(feed.PackID{Writer: writer, Seq: count - 1})
			due[packRange], count = true, packRange.First
		}
		if unlisted[writer] = count; count == 0 {
			delete(unlisted, writer)
		}
	}
}

// someOf draws shortAudited of the pack ranges that were short.
func someOf(short map[feed.PackID]int) []feed.PackID {
	ids := slices.Collect(maps.Keys(short))
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(len(ids), shortAudited)]
}

// takeTurn returns the next of all the writers' pack ranges.
func (a *bucketAuditor) takeTurn(writers []ledger.Writer) pack.Range {
	i, same := slices.BinarySearchFunc(writers, a.turn.Writer, func(w ledger.Writer, id uint64) int { return cmp.Compare(w.ID, id) })
	if same && a.turn.First >= writers[i].Reach() {
		i, same = i+1, false
	}
	if !same {
		a.turn = pack.Range{Writer: writers[i%len(writers)].ID}
	}
	packRange := a.turn
	a.turn.First += pack.RangeSize
	return packRange
}

// check lists some pack ranges, and then those before any that it newly finds short, since a replica lacks a run of packs.
func (a *bucketAuditor) check(ctx context.Context, packRanges []pack.Range, short map[feed.PackID]int) (failure error) {
	for len(packRanges) > 0 {
		lacking, errs := make([][]feed.PackID, len(packRanges)), make([]error, len(packRanges))
		failure = cmp.Or(failure, inParallel(len(packRanges), func(i int) error {
			lacking[i], errs[i] = a.s3.Lacks(ctx, a.kv, packRanges[i])
			return errs[i]
		}))
		var earlier []pack.Range
		for i, packRange := range packRanges {
			first, count := packRange.Pack(packRange.First), len(lacking[i])
			noted := short[first]
			if errs[i] != nil || count == noted || noted == 0 && len(short) >= maxShort {
				continue
			}
			if count > noted {
				a.log.Error("the bucket lacks packs that were saved in it", "count", count, "first", lacking[i][0], "last", lacking[i][count-1])
			}
			a.changed()
			if err := ledger.NoteLacking(ctx, a.kv, first, count); err != nil {
				return err
			}
			if short[first] = count; noted == 0 && packRange.First > 0 {
				earlier = append(earlier, pack.RangeOf(packRange.Pack(packRange.First-1)))
			}
		}
		packRanges = earlier
	}
	return failure
}
