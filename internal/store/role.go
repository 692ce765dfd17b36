// Package store is the role that keeps packs on a disk.
//
// A store acknowledges a pack only once it is synced, and serves only bytes that match their checksum. Readers learn from the ledger
// what exists, and ask a store only for those bytes.
// So a disk that comes back old, empty or corrupt can delay an answer, but not change it.
//
// In the background a store:
//   - has the ledger decide whether each pack is kept, or void because it was never committed, and deletes the void ones;
//   - copies from its peers the kept packs that it lacks, and scrubs its disk for corruption;
//   - moves the heads of ended rooms from the ledger to the catalog;
//   - has the ledger forget the mixers' logs that no head names any more;
//   - erases deleted recordings from their packs.
//
// In a cell on S3 a store has no disk, and does only background work.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// Config holds the store's own flags.
type Config struct {
	KeepFree float64 `default:"2" placeholder:"PERCENT" help:"Refuse media once less than this much of the file system's bytes or inodes is free (${default})."`
	// Retention frees 367 MB on each of three disks for every hour of a standard room. It is off because a deletion cannot be undone.
	// Turn it on when recordings need not outlive a known time. See journal/deleting-recordings.md.
	Retention time.Duration `placeholder:"DURATION" help:"Delete each recording this long after its room ended, such as 720h. By default nothing is deleted. The shortest setting of any store holds for the cell."`
	EraseRate uint          `placeholder:"MIB" help:"Erase deleted recordings at up to this many MiB a second (64 on a disk, 768 on S3)."`
}

// limit returns a storage's limits, with the operator's rate if there is one.
func (c *Config) limit(l eraseLimits) eraseLimits {
	l.rate = cmp.Or(rate.Limit(c.EraseRate)*(1<<20), l.rate)
	return l
}

// Validate refuses settings that cannot work.
func (c *Config) Validate() error {
	if c.KeepFree < 0 || c.KeepFree > 100 {
		return fmt.Errorf("--keep-free must be from 0 to 100, not %v", c.KeepFree)
	}
	if c.Retention < 0 {
		return errors.New("--retention cannot be negative")
	}
	return nil
}

// A chore is background work that is done again after each round.
type chore func(context.Context) error

const round = time.Second

// duties are all that differs between a store on a disk and one on S3.
type duties struct {
	chores  []chore
	bucket  bucket.Bucket
	catalog *catalog.Catalog
	report  func() heartbeat.Report
	drain   func(context.Context)
	// finish ends a drain, once the chores have stopped.
	finish func(context.Context)
}

// Run plays the store until ctx ends or it has been drained.
func Run(ctx context.Context, n *node.Node, cfg Config) error {
	var chores sync.WaitGroup
	defer chores.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	var d duties
	var err error
	if n.S3 != "" {
		d, err = janitorDuties(n, cfg)
	} else {
		d, err = diskDuties(ctx, n, cfg)
	}
	if err != nil {
		return err
	}
	intake := newIntake(n.Ledger, d, n.Clock.Now, n.Log, n.Metrics)
	intake.awaitWitnesses = n.AwaitWitnesses
	n.Mesh.Mux.Handle("POST "+addendum.Route, addendum.Handler(intake.save))
	if err := n.Announce(ctx, d.report); err != nil {
		return err
	}
	working, stopChores := context.WithCancel(ctx)
	defer stopChores()
	archiver := newArchiver(n.Ledger, d.bucket, d.catalog, n.Clock.Now)
	archiver.wall = func() clock.Time { return clock.At(n.Wall()) }
	deleter := archiver.deleter
	archive := chore(archiver.archive).onDuty(n.Name, n.Mirror, archiveEvery)
	sweepLogs := chore(func(ctx context.Context) error { return ledger.SweepLogs(ctx, n.Ledger) }).onDuty(n.Name, n.Mirror, archiveEvery)
	finish := finishDeletions(n.Ledger, deleter).onDuty(n.Name, n.Mirror, round)
	for _, c := range append(d.chores, archive, archiver.time.watch, finish, sweepLogs) {
		chores.Go(func() { c.repeat(working, n) })
	}
	if cfg.Retention > 0 {
		chores.Go(func() { retain(working, n, archiver.time, d.catalog, deleter, cfg.Retention) })
	}
	select {
	case <-ctx.Done():
	case <-n.Draining():
		d.drain(ctx)
		stopChores()
		chores.Wait()
		d.finish(ctx)
	}
	return nil
}

func diskDuties(ctx context.Context, n *node.Node, cfg Config) (duties, error) {
	var s *store
	err := n.AwaitSpace(ctx, func() (err error) {
		s, err = open(ctx, n, n.Ledger, cfg)
		return err
	})
	if err != nil {
		return duties{}, err
	}
	if err := s.tendDisk(ctx); err != nil {
		s.log.Warn("cannot write to the disk, and will only serve what it holds", "err", err)
	}
	n.Unready, n.Disk = s.unready, node.Disk{ID: s.disk.ID(), HoldsPacks: s.diskState.hasHeldPacks()}
	auditor := newAuditor(s, n.CallStores)
	s.eraser.witness = n.CallStores
	auditor.zones = zoneAudit{record: n.Ledger}
	publishZoneAudit(n)
	chores := []chore{newSettler(s.kv, s.diskState.reachOf).settle, auditor.audit, newScrubber(s).scrub, s.eraser.erase, s.tendDisk}
	chores = append(chores, chore(auditor.forgetVoids).every(forgetEvery), s.declareDisk(n.CurrentRun))
	s.eraser.publish(n.Metrics)
	// This comes before the store is listed, so that it cannot be removed if it dies before its comparison is done.
	for s.noteComparison(ctx, n.FolderIsNew()) != nil {
		if !clock.Sleep(ctx, ledger.ProbeInterval) {
			return duties{}, ctx.Err()
		}
	}
	if s.mustCompare() {
		chores = append(chores, s.watchForUnrecovered())
	}
	return duties{chores, s.peers, s.eraser.catalog, s.report, s.drain, auditor.finish}, nil
}

// sparingly returns a chore that runs c for at most a hundredth of the time, and rests for at least a period after each success.
func (c chore) sparingly(period time.Duration) chore {
	var next time.Time
	return func(ctx context.Context) (err error) {
		if began := time.Now(); began.After(next) {
			if err = c(ctx); err == nil {
				next = time.Now().Add(max(period, 100*time.Since(began)))
			}
		}
		return err
	}
}

func (c chore) repeat(ctx context.Context, n *node.Node) {
	warnings := rate.Sometimes{Interval: retry.LogInterval}
	for again := true; again; again = clock.Sleep(ctx, round) {
		if err := c(ctx); err != nil && ctx.Err() == nil {
			warnings.Do(func() { n.Log.Warn("a chore failed, and will be tried again", "err", err) })
		}
	}
}

// parallelPacks is how many packs a chore works on at once. That hides the latency
// of a disk's syncs, and of requests to S3.
const parallelPacks = 8

// inParallel does all of n jobs, whichever fail, and returns the first error.
func inParallel(n int, do func(i int) error) error { return atOnce(parallelPacks, n, do) }

// eachAtOnce is atOnce for jobs that keep their own errors.
func eachAtOnce[T any](limit int, items []T, do func(T)) {
	_ = atOnce(limit, len(items), func(i int) error {
		do(items[i])
		return nil
	})
}

// atOnce is inParallel with another limit.
func atOnce(limit, n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
