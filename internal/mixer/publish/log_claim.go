package publish

import (
	"context"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A tenure is a log's hold on one room, from its first bid. It outlasts its feedState until the ledger has its release.
type tenure struct {
	feed *feedState
	slot uint64
	wait commitlog.Wait // for another log that has the room

	inDoubt bool // a bid may have won, or may yet
	// witnessed says that no ledger can be verified that lacks the claim, or that could still commit a pack that the room has given up.
	witnessed bool
	leaving   bool // the publisher has forgotten the room
	over      bool // it has been released, or its log is closed

	// floor is the revision of the oldest seats under which the room may compose. See log_revoke.go.
	floor int64
	// committed is where the log has the room, and appended where it will once the append under way has applied.
	committed, appended position
}

// A position is a room's head, and the way by which a reader finds it.
type position struct {
	head *feed.Head
	// inKey is the head in the room's key.
	inKey *feed.Head
	// directory leads to proposal, which is head. Both are zero until the tenure's first commit, and after leaveToKey.
	directory, proposal feed.Ref
	// released says that the key names the tenure no longer.
	released bool
}

// isListed reports whether readers need a directory to find the head.
func (at *position) isListed() bool { return at.directory != (feed.Ref{}) && !at.released }

func (c *logCommitter) claims(now clock.Time) (jobs []Job) {
	p := c.p
	if !c.log.IsOpen() {
		return nil
	}
	// A bid that is in doubt is followed up even if its room is gone, or the log might keep a room that it never releases.
	pointless := func(f *feedState) bool { return p.released(f) && (f.tenure == nil || !f.tenure.inDoubt) }
	// A transaction may write a key only once. Of two bids for a room, the later waits for the next round.
	var bidders, postponed []*feedState
	bidFor := map[room.ID]bool{}
	for _, f := range slices.DeleteFunc(p.unclaimed, pointless) {
		if bidFor[f.bid.Room] {
			postponed = append(postponed, f)
		} else {
			bidders, bidFor[f.bid.Room] = append(bidders, f), true
		}
	}
	for feeds := range slices.Chunk(bidders, ledger.HeadsPerTxn) {
		job := &logClaimJob{c: c, log: c.log, parallelReads: c.config.ParallelReads, feeds: feeds, known: map[feed.Ref]*feed.Head{}}
		for _, f := range feeds {
			for _, at := range c.formerly[f] {
				job.known[at.proposal] = at.head
			}
			if f.tenure == nil {
				c.slots++
				f.tenure = &tenure{feed: f, slot: c.slots}
			}
			t := f.tenure
			job.bids = append(job.bids, commitlog.Bid{
				Bid: f.bid, Slot: t.slot, Overdue: t.wait.Overdue(now), Slow: t.wait.Slow(now), Withdrawn: t.leaving,
			})
		}
		jobs = append(jobs, job)
	}
	p.unclaimed = postponed
	return jobs
}

type logClaimJob struct {
	c             *logCommitter
	feeds         []*feedState
	log           ledger.Log
	parallelReads int
	bids          []commitlog.Bid
	// known has proposals of our last log, which need not be read back from the stores.
	known map[feed.Ref]*feed.Head

	answers []commitlog.Answer
	err     error
}

func (j *logClaimJob) Run(ctx context.Context, kv ledger.KV, b bucket.Bucket) error {
	read := func(ctx context.Context, ref feed.Ref) ([]byte, error) {
		if head := j.known[ref]; head != nil {
			return head.Encode(), nil
		}
		return b.Read(ctx, ref)
	}
	j.answers, j.err = commitlog.Claim(ctx, kv, &commitlog.Reader{Read: read, Parallel: j.parallelReads}, &j.log, j.bids)
	return j.err
}

func (j *logClaimJob) finish(p *Publisher, now clock.Time) {
	c := j.c
	if j.log.ID != c.log.ID {
		return
	}
	if errors.Is(j.err, ledger.ErrLogClosed) {
		c.nextTerm()
		return
	}
	if j.err != nil {
		p.counts.Retried++
	}
	for i, f := range j.feeds {
		t, answer := f.tenure, &j.answers[i]
		switch t.inDoubt = answer.Standing == commitlog.Undecided; answer.Standing {
		case commitlog.Won:
			c.begin(t, &answer.Claimed)
		case commitlog.Lost:
			if f.head = answer.Head; !p.released(f) {
				if f.head.Ended {
					p.checkpointIfBehind(f, 0) // Its mixer may have died just after the last commit.
				}
				p.depose(f, f.head.Head)
			}
		case commitlog.Held:
			t.wait.Note(now, answer.Tenure.Log)
			fallthrough
		default:
			p.unclaimed, p.claimAt = append(p.unclaimed, f), now.Add(retryAfter)
		}
	}
}

// begin starts a tenure that has been won. A room that an earlier log of ours had goes on with the parts that it has.
func (c *logCommitter) begin(t *tenure, claimed *ledger.Claimed) {
	p, f := c.p, t.feed
	delete(c.formerly, f)
	p.counts.Claimed++
	t.floor = max(t.floor, claimed.RevocationRev)
	t.committed = position{head: &claimed.Head.Head, inKey: &claimed.Head.Head}
	t.appended, c.tenures = t.committed, append(c.tenures, t)
	c.unwitnessed, c.leaving = true, true
	switch before := f.head.Next; {
	case t.leaving:
		return
	case f.turn != 0 && claimed.Next == before:
		f.head = claimed.Head
	case f.turn != 0 && f.reachedBy(claimed.Head): // Our last commit applied, or a cold start has made it.
		f.head, f.packed = claimed.Head, int(claimed.Next-before)
		p.committed(share{feed: f, checkpoint: before}, f.packed)
	default:
		f.head, f.parts, f.cleared = claimed.Head, nil, 0
		p.resume(f, t.floor)
	}
	c.refuseStale(f, f.clearedParts())
}

// A witnessJob has the stores witness what the ledger has told us of some tenures.
type witnessJob struct {
	c       *logCommitter
	witness func(context.Context) error
	tenures []*tenure

	err error
}

func (c *logCommitter) newWitnessJob() Job {
	witnessed := func(t *tenure) bool { return t.witnessed }
	return &witnessJob{c: c, witness: c.config.Witness, tenures: slices.DeleteFunc(slices.Clone(c.tenures), witnessed)}
}

func (j *witnessJob) Run(ctx context.Context, _ ledger.KV, _ bucket.Bucket) error {
	j.err = j.witness(ctx)
	return j.err
}

func (j *witnessJob) finish(p *Publisher, now clock.Time) {
	if j.c.witnessing.end(p, now, j.err) {
		for _, t := range j.tenures {
			t.witnessed = true
		}
	}
}
