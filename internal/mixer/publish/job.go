package publish

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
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

type claimJob struct {
	feeds  []*feedState
	writer uint64
	bids   []ledger.Bid

	heads []ledger.Head
	err   error
}

func (j *claimJob) Run(ctx context.Context, kv ledger.KV, _ bucket.Bucket) error {
	j.heads, j.err = ledger.Claim(ctx, kv, j.writer, j.bids)
	return j.err
}

func (j *claimJob) finish(p *Publisher, now clock.Time) {
	if j.err != nil {
		p.unclaimed, p.claimAt = append(p.unclaimed, j.feeds...), now.Add(retryAfter)
		p.counts.Retried++
		return
	}
	for i, f := range j.feeds {
		if !p.released(f) {
			if f.head = j.heads[i]; f.head.Ended {
				p.checkpointIfBehind(f, 0) // its mixer may have died just after the last commit
			}
			p.resume(f, 0)
		}
	}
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

type commitJob struct {
	flight   *flight
	id       feed.PackID
	advances []ledger.Advance
	keep     bool    // the pack is needed even if every advance is refused
	checks   []check // what each advance also clears
	began    clock.Time
	previous time.Duration // the publisher's lastCommit at that time

	tries    int
	verdicts []ledger.Verdict
	err      error
}

func (j *commitJob) Run(ctx context.Context, kv ledger.KV, _ bucket.Bucket) error {
	j.tries++
	j.verdicts, j.err = ledger.Commit(ctx, kv, j.id, j.advances)
	if j.err == nil && j.tries == 1 && !j.keep && !slices.ContainsFunc(j.verdicts, func(v ledger.Verdict) bool { return v.Committed }) {
		// If this fails, a useless pack is kept, and that is all.
		return ledger.Disown(ctx, kv, j.id)
	}
	return j.err
}

func (j *commitJob) finish(p *Publisher, now clock.Time) {
	switch {
	case j.err == nil:
		p.lastCommit = now.Sub(j.began)
		p.steadyCommit = min(j.previous, p.lastCommit)
		p.land(j.flight, j.verdicts)
		j.clearLaterParts()
	case errors.Is(j.err, ledger.ErrVoid):
		p.checkpoints = append(p.checkpoints, j.flight.checkpoints...)
		p.restraint, p.voidAt = fullRestraint, now
		p.land(j.flight, nil)
	default:
		// The commit may have applied. Only the same one again can tell.
		p.retry(j.flight, now)
	}
}
