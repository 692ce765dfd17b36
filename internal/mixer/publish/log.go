package publish

import (
	"context"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A LogConfig is what a publisher needs in order to commit to a log.
type LogConfig struct {
	Holder ledger.Holder
	// Witness returns nil once the stores refuse any copy of the ledger that lacks this node's writes so far.
	Witness func(context.Context) error
	// ParallelReads is how many heads each claim reads from the stores at once.
	ParallelReads int
	// CheckpointLag is how many parts a room's head key may be behind. By default that is a minute's.
	CheckpointLag feed.Part
}

// A logCommitter commits packs to a log, and writes a room's head only at its claim, its release and its checkpoints.
// journal/commit-log.md has the protocol. Its steps are in log_claim.go, log_pack.go, log_append.go and log_revoke.go.
//
// If someone closes the log, the committer opens the next, and claims its rooms again. They keep their uncommitted parts.
type logCommitter struct {
	p      *Publisher
	config LogConfig

	log     ledger.Log // as of its last commit; until it is open, it has only its ID
	slots   uint64     // that have been given out
	tenures []*tenure  // those that the log has won and not released, in that order
	// formerly has where a closed log of ours may have left each room that awaits its claim.
	formerly map[*feedState][]position
	// The publisher is polled for each part, so no poll may look into every tenure. These say that one may await its witness or its release.
	unwitnessed, leaving reminder

	// At most one job of each kind is under way.
	opening, witnessing, appending attempt
	unanswered                     *appendJob // must be repeated unchanged
}

// A reminder is set whenever a tenure may have come to need something.
type reminder bool

// holdsFor reports whether any tenure has that need. It looks only if the reminder is set, and clears that if none has.
func (r *reminder) holdsFor(tenures []*tenure, needs func(*tenure) bool) bool {
	*r = *r && reminder(slices.ContainsFunc(tenures, needs))
	return bool(*r)
}

// An attempt paces one kind of job.
type attempt struct {
	running bool
	retryAt clock.Time
}

// start reports whether the job may run now, and notes that it does.
func (a *attempt) start(due func(clock.Time) bool) bool {
	if a.running || !due(a.retryAt) {
		return false
	}
	a.running = true
	return true
}

// end notes that the job has run, and reports whether it succeeded.
func (a *attempt) end(p *Publisher, now clock.Time, err error) bool {
	if a.running = false; err != nil {
		a.retryAt = now.Add(retryAfter)
		p.counts.Retried++
	}
	return err == nil
}

// UseLog has the publisher commit to a log from now on. Every control node of the ledger's format must await [Publisher.Confirm].
// It reports false, and changes nothing, while a seat check is under way. The caller then tries again.
func (p *Publisher) UseLog(config LogConfig) bool {
	if _, uses := p.committer.(*logCommitter); uses || p.checking {
		return uses
	}
	if config.CheckpointLag == 0 {
		config.CheckpointLag = 60 * feed.PartsPerSegment
	}
	for id, f := range p.feeds {
		if f.turn == 0 { // A claim of its head may be under way, and must find the room released.
			p.feeds[id] = new(*f)
		}
	}
	c := &logCommitter{p: p, config: config, log: ledger.Log{ID: ledger.LogID{Writer: p.writer}}, formerly: map[*feedState][]position{}}
	p.committer = c
	c.nextTerm()
	return true
}

// nextTerm gives up the log, which is closed, with all of its packs that are not committed. Every room awaits a claim by the next log.
func (c *logCommitter) nextTerm() {
	p := c.p
	if c.log.ID.Term > 0 {
		p.counts.Closed++
	}
	c.log = ledger.Log{ID: ledger.LogID{Writer: p.writer, Term: c.log.ID.Term + 1}}
	for _, t := range c.tenures {
		if t.over = true; !t.leaving {
			c.formerly[t.feed] = []position{t.committed, t.appended}
		}
	}
	if job := c.unanswered; job != nil {
		job.letGo()
	}
	c.tenures, c.unanswered, p.unclaimed = nil, nil, nil
	for _, id := range slices.Sorted(maps.Keys(p.feeds)) {
		f := p.feeds[id]
		if p.repack(f); f.turn != 0 && f.tenure != nil && f.tenure.floor > f.seatsRev {
			p.resume(f, 0) // It may be waiting for seats that a cold start has lost. The claim sets a new floor.
		}
		f.tenure, p.unclaimed = nil, append(p.unclaimed, f)
	}
}

func (c *logCommitter) poll(now clock.Time, due func(clock.Time) bool) (jobs []Job) {
	if !c.log.IsOpen() {
		if c.opening.start(due) { // even with no room, so that a takeover need not wait for that
			jobs = append(jobs, &openJob{c: c, log: c.log, holder: c.config.Holder})
		}
		return jobs
	}
	if !c.witnessing.running && c.unwitnessed.holdsFor(c.tenures, func(t *tenure) bool { return !t.witnessed }) && c.witnessing.start(due) {
		jobs = append(jobs, c.newWitnessJob())
	}
	if !c.appending.running && (c.unanswered != nil || c.hasNews(now)) && c.appending.start(due) {
		if c.unanswered == nil {
			c.unanswered = c.newAppendJob(now)
		}
		jobs = append(jobs, c.unanswered)
	}
	return jobs
}

func (c *logCommitter) commit(*flight, clock.Time) Job { return nil }

func (c *logCommitter) release(f *feedState) {
	if delete(c.formerly, f); f.tenure != nil {
		f.tenure.leaving, c.leaving = true, true
	}
}

type openJob struct {
	c      *logCommitter
	holder ledger.Holder

	log ledger.Log
	err error
}

func (j *openJob) Run(ctx context.Context, kv ledger.KV, _ bucket.Bucket) error {
	j.log, j.err = ledger.OpenLog(ctx, kv, j.log.ID, j.holder)
	return j.err
}

func (j *openJob) finish(p *Publisher, now clock.Time) {
	if !j.c.opening.end(p, now, j.err) {
		return
	}
	if j.c.log = j.log; !j.log.IsOpen() {
		j.c.nextTerm()
	}
}
