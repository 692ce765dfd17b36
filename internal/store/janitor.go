package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// revisitAfter is how often a janitor starts over, for the packs that a paused
// mixer sent after their time. S3 charges for each request, so it is seldom.
// It also paces the other chores that can wait: the rounds of a long retention, and the copies of the uptime.
const revisitAfter = time.Hour

// A janitor is a store in a cell whose packs are in S3, which keeps copies and
// finds rot by itself. What is left is to settle, collect, erase and audit, and no feed
// waits for that.
type janitor struct {
	*inBucket
	witness witness
	visits  map[uint64]*visit
	started time.Time
	voids   []feed.PackID // those deleted since then
}

func newJanitor(kv ledger.KV, s3 *bucket.S3, team func() team, limits eraseLimits, generation uint64, log *slog.Logger) *janitor {
	b := &inBucket{kv: kv, s3: s3, team: team, erased: map[time.Time][]feed.PackID{}}
	b.eraser = newEraser(kv, catalog.New(s3.Read), b, limits, generation, log)
	return &janitor{inBucket: b}
}

// A visit is what a janitor knows of one writer.
type visit struct {
	collected uint64 // the void packs before this have been deleted
	listed    bool   // S3 has been searched since that last moved
	reach     uint64 // one past the highest pack found
}

func janitorDuties(n *node.Node, cfg Config) (duties, error) {
	s3, err := bucket.OpenS3(n)
	if err != nil {
		return duties{}, err
	}
	team := func() team { return teamOf(n.Name, n.Mirror) }
	j := newJanitor(n.Ledger, s3, team, cfg.limit(bucketLimits), n.Ledger.Superblock().RecoveryGeneration, n.Log)
	j.witness, j.eraser.witness = n.CallStores, n.CallStores
	j.eraser.publish(n.Metrics)
	settler := newSettler(n.Ledger, func(writer uint64) uint64 { return j.visit(writer).reach })
	// These two share the visits, so they take turns.
	tidy := func(ctx context.Context) error { return errors.Join(j.collect(ctx), settler.settle(ctx)) }
	// A bucket that has gone back may also hold what was erased, and so may packs that return to it.
	auditor := newBucketAuditor(n.Ledger, s3, n.Log, newWantingGauge(n.Metrics), func() { j.distrusted.Store(true) })
	recovered := j.newRecoveryCheck(n.Name)
	n.Unready, auditor.inTurn = func() error { return cmp.Or(auditor.unready(), recovered.needsRecovery()) }, j.revisit
	chores := []chore{
		tidy, j.eraser.erase,
		auditor.report, auditor.auditing(chore(auditor.audit).onDuty(n.Name, n.Mirror, bucketAuditEvery)),
		chore(auditor.baseline).onDuty(n.Name, n.Mirror, baselineEvery),
	}
	if n.Superblock().RecoveryGeneration > 1 {
		chores = append(chores, recovered.watchForUnrecovered())
	}
	return duties{
		chores: chores, bucket: s3, catalog: j.eraser.catalog,
		report: func() heartbeat.Report { return heartbeat.Report{} },
		drain:  func(context.Context) {},
		finish: func(context.Context) {},
	}, nil
}

func (j *janitor) newRecoveryCheck(name string) *recoveryCheck {
	return &recoveryCheck{
		storeName: name, medium: "the bucket", ledger: j.kv, catalog: j.eraser.catalog, logger: j.eraser.log, packs: j.inBucket,
	}
}

func (j *janitor) visit(writer uint64) *visit {
	if j.visits[writer] == nil {
		j.visits[writer] = &visit{}
	}
	return j.visits[writer]
}

func (j *janitor) collect(ctx context.Context) error {
	if time.Since(j.started) > revisitAfter {
		if err := j.delete(ctx, j.voids); err != nil {
			j.eraser.log.Warn("void packs that were saved late may stay until their rooms are deleted", "err", err)
		}
		j.visits, j.voids, j.started = map[uint64]*visit{}, nil, time.Now()
	}
	writers, err := ledger.Writers(ctx, j.kv)
	team := j.team()
	for _, w := range slices.DeleteFunc(writers, func(w ledger.Writer) bool { return !team.owns(pack.Range{Writer: w.ID}) }) {
		if v := j.visit(w.ID); v.collected < w.Settled {
			err = errors.Join(err, j.deleteVoids(ctx, w, v))
		} else if !v.listed {
			err = errors.Join(err, j.search(ctx, w, v))
		}
	}
	return err
}

// deleteVoids first records the packs as void in the bucket.
// S3 may carry out a DELETE late, and a recovery must not build on them meanwhile.
// They are confirmed before that, since the record is final, and again after it, which shows that no recovery has begun without it.
func (j *janitor) deleteVoids(ctx context.Context, w ledger.Writer, v *visit) error {
	voids, err := ledger.Voids(ctx, j.kv, w.ID, v.collected, w.Settled)
	if err == nil && len(voids) > 0 {
		if err = j.witness.confirmVoids(ctx, j.kv, w.ID, voids); err == nil {
			err = j.s3.NoteVoid(ctx, w.ID, voids)
		}
		if err == nil {
			err = j.witness.confirmVoids(ctx, j.kv, w.ID, voids)
		}
	}
	if err != nil {
		return err
	}
	ids := make([]feed.PackID, len(voids))
	for i, seq := range voids {
		ids[i] = feed.PackID{Writer: w.ID, Seq: seq}
	}
	if err := j.delete(ctx, ids); err != nil {
		return err
	}
	if err := ledger.ForgetVoids(ctx, j.kv, ids); err != nil {
		return err
	}
	v.collected, v.listed, j.voids = w.Settled, false, append(j.voids, ids...)
	return nil
}

// search looks for what a writer that has fallen quiet left after its last commit.
func (j *janitor) search(ctx context.Context, w ledger.Writer, v *visit) error {
	seqs, err := j.s3.List(ctx, w.ID, w.Settled, math.MaxUint64)
	if v.listed = err == nil; len(seqs) > 0 {
		v.reach = seqs[len(seqs)-1] + 1
	}
	return err
}
