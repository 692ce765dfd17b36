package publish

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Job is a piece of a publisher's I/O.
type Job interface {
	// Run blocks on the ledger or the bucket, and touches nothing of the
	// publisher's. Its error is only for the log: the publisher tries again.
	Run(ctx context.Context, kv ledger.KV, b bucket.Bucket) error

	finish(p *Publisher, now clock.Time)
}

// Finish takes back a job that has run.
func (p *Publisher) Finish(now clock.Time, job Job) { job.finish(p, now) }

func (p *Publisher) retry(fl *flight, now clock.Time) {
	fl.running, fl.retryAt = false, now.Add(retryAfter)
	p.counts.Retried++
}

type writeJob struct {
	flight *flight
	// The builder becomes the pack once the unproven proposals are settled.
	builder  *pack.Builder
	unproven []proposal
	pack     pack.Pack
	reading  *atomic.Bool // it awaits the ledger, and not yet the stores

	err error
}

func (j *writeJob) Run(ctx context.Context, kv ledger.KV, b bucket.Bucket) error {
	if j.builder != nil {
		if j.err = j.finishPack(ctx, kv); j.err != nil {
			return j.err
		}
	}
	j.err = b.Write(ctx, j.pack)
	return j.err
}

func (j *writeJob) finish(p *Publisher, now clock.Time) {
	// A recovery has taken the pack's name, and has been given up for this ledger. The parts go into another.
	if errors.Is(j.err, bucket.ErrFenced) && !slices.ContainsFunc(j.flight.shares, func(s share) bool { return s.feed.committing }) {
		p.checkpoints = append(p.checkpoints, j.flight.checkpoints...)
		p.land(j.flight, nil)
		return
	}
	if j.err != nil {
		p.retry(j.flight, now)
		return
	}
	j.flight.job, j.flight.running, p.lastSave = nil, false, now.Sub(j.flight.sealed)
	p.latestSaved = max(p.latestSaved, j.flight.id.Seq)
	if p.savedAt, p.restraint = now, max(0, p.restraint-1); p.lastSave < quickSave {
		p.restraint = max(0, p.restraint-(slowSaves-1))
	}
	if p.lastSave > quickSave && p.voidedLately(now) && j.hadSpaceLeft() {
		p.restraint = fullRestraint
	}
	for _, s := range j.flight.shares {
		s.feed.saved = s.feed.saved || !s.stale()
	}
}

// hadSpaceLeft reports whether the pack took every room that was waiting. A second write beside it would then only share the link.
func (j *writeJob) hadSpaceLeft() bool {
	return len(j.flight.shares) < ledger.HeadsPerTxn && j.pack.Size() < packFull
}
