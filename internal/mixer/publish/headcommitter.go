package publish

import (
	"context"
	"errors"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A headCommitter writes each room's head to the ledger with each of its packs, and compares the room's revocations there.
// It is the only committer that a cell of format 9 can use. This file, proposal.go and seatcheck.go serve it alone.
type headCommitter struct{ p *Publisher }

func (c headCommitter) claims(clock.Time) []Job { return c.p.claims() }

func (c headCommitter) poll(now clock.Time, _ func(clock.Time) bool) []Job {
	if job := c.p.seatCheck(now); job != nil {
		return []Job{job}
	}
	return nil
}

func (c headCommitter) admit(f *feedState) { c.p.dropRefused(f) }

func (c headCommitter) review(f *feedState) { c.p.dropRefused(f) }

func (c headCommitter) holdsBack(f *feedState, now clock.Time) bool { return f.awaitsEarlierPack(now) }

func (c headCommitter) shareOf(f *feedState) int { return c.p.shareOf(f) }

func (c headCommitter) propose(job *writeJob, s share) { job.propose(s) }

func (c headCommitter) seal(*writeJob) {}

func (c headCommitter) commit(fl *flight, now clock.Time) Job { return fl.commit(now, c.p.lastCommit) }

func (c headCommitter) release(*feedState) {}

// claims returns jobs for the rooms that await their claim.
func (p *Publisher) claims() (jobs []Job) {
	for feeds := range slices.Chunk(slices.DeleteFunc(p.unclaimed, p.released), ledger.HeadsPerTxn) {
		job := &claimJob{writer: p.writer, feeds: feeds}
		for _, f := range feeds {
			job.bids = append(job.bids, f.bid)
		}
		jobs = append(jobs, job)
	}
	p.unclaimed = nil
	return jobs
}

type claimJob struct {
	feeds  []*feedState
	writer uint64
	bids   []ledger.Bid

	heads []ledger.Claimed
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
			if f.head, f.headSeatsRev = j.heads[i].Head, j.heads[i].RevocationRev; f.head.Ended {
				p.checkpointIfBehind(f, 0) // its mixer may have died just after the last commit
			}
			p.resume(f, 0)
		}
	}
}

// awaitsEarlierPack reports whether the room's next part must wait until the room's last pack is through.
//
// While that pack awaits the ledger, the wait gives a slow ledger several parts in one write of the head. One commit for each part
// would fall ever further behind once a commit took longer than a part lasts.
//
// A commit must follow those of its rooms' earlier parts, so a thousand late rooms that did not wait would chain every pack to the
// one before. Only a part that was cut on time may follow a pack that the stores are slow to save.
func (f *feedState) awaitsEarlierPack(now clock.Time) bool {
	if f.packed == 0 {
		return false
	}
	slowSave := now.Sub(f.packedAt).Abs() >= deadline.Tolerance
	return f.awaitsLedger() || !slowSave || f.packable() && f.parts[f.packed].Late
}

// awaitsLedger reports whether a pack of the room waits for its commit, or for the read before its write.
func (f *feedState) awaitsLedger() bool {
	return f.saved || f.committing || f.reading != nil && f.reading.Load()
}

// commit returns the job that commits a durable pack whose rooms have nothing
// earlier under way.
func (fl *flight) commit(now clock.Time, previous time.Duration) Job {
	fl.shares = slices.DeleteFunc(fl.shares, share.stale)
	job := &commitJob{flight: fl, id: fl.id, keep: len(fl.checkpoints) > 0, began: now, previous: previous}
	for _, s := range fl.shares {
		job.advances, s.feed.committing = append(job.advances, s.advance()), true
		job.checks = append(job.checks, check{s.feed, s.feed.turn, s.feed.next()})
	}
	return job
}

func (s share) advance() ledger.Advance {
	f := s.feed
	return ledger.Advance{Room: f.bid.Room, From: f.head.Rev, SeatsRev: s.fence, Head: s.extend(f.head.Head, f.parts)}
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

// landRefused takes the verdict on a share whose commit the ledger has refused.
func (p *Publisher) landRefused(s share, v *ledger.Verdict) {
	switch f := s.feed; {
	case f.reachedBy(v.Head):
		n := int(v.Head.Next - f.head.Next)
		p.repack(f)
		f.head, f.packed = v.Head, n
		p.committed(s, n)
	case v.Head.Rev != f.head.Rev:
		f.head, f.cleared, f.headSeatsRev = v.Head, 0, unknownSeats // None of the parts continues this head.
		p.refuse(f, v.Revocation.Rev)
	case f.clear(s.first+feed.Part(len(s.refs)), &v.Revocation):
		p.repack(f)
	default:
		p.refuse(f, v.Revocation.Rev)
	}
}

// refuse drops the room's parts that have passed no seat check, and has it compose them again.
func (p *Publisher) refuse(f *feedState, seatsRev int64) {
	p.counts.Refused++
	if f.packed > f.clearedParts() && f.head.Epoch == f.bid.Epoch {
		p.retract(f)
	}
	f.parts = slices.Delete(f.parts, f.clearedParts(), len(f.parts))
	p.repack(f)
	p.resume(f, seatsRev)
}
