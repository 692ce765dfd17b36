package publish

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// maxUnpassed is how many of the revocations, video pauses and looks in a room's seats may lie after the head in its key.
// Control forgets them by that head, and refuses to put a speaker on air while it remembers too many.
const maxUnpassed = 8

// An appendJob is one commit of the log, with all that was waiting for one when it began.
type appendJob struct {
	c       *logCommitter
	append  ledger.Append
	flights []*flight
	clears  []clearance
	began   clock.Time

	verdict ledger.AppendVerdict
	err     error
}

// A clearance covers the parts of one turn that had been composed when a commit began.
type clearance struct {
	feed   *feedState
	turn   uint64
	before feed.Part
}

// awaitsAppend reports whether the pack is durable, and still of use.
func (fl *flight) awaitsAppend() bool { return fl.job == nil && !fl.running && !fl.pointless() }

// awaitsClearance reports whether the log has the room, and the room can pack none of its parts until a commit has cleared them.
func (f *feedState) awaitsClearance() bool {
	return f.packed == 0 && len(f.parts) > 0 && f.announceable() == 0 && f.tenure != nil && f.tenure.committed.head != nil
}

// hasNews reports whether anything waits for a commit.
func (c *logCommitter) hasNews(now clock.Time) bool {
	p := c.p
	return slices.ContainsFunc(p.flights, (*flight).awaitsAppend) ||
		slices.ContainsFunc(p.gathering, (*feedState).awaitsClearance) ||
		c.leaving.holdsFor(c.tenures, func(t *tenure) bool { return t.leaving }) ||
		len(c.log.Directories) > 0 && p.storesAreOut(now)
}

// storesAreOut reports whether the stores have saved none of our packs for quickSave, although one has been waiting that long.
func (p *Publisher) storesAreOut(now clock.Time) bool {
	return now.Sub(p.savedAt).Abs() > quickSave && slices.ContainsFunc(p.flights, func(fl *flight) bool {
		_, writing := fl.job.(*writeJob)
		return writing && now.Sub(fl.sealed).Abs() > quickSave
	})
}

// newAppendJob takes durable packs, then releases, and then checkpoints, for as long as one transaction has space.
func (c *logCommitter) newAppendJob(now clock.Time) *appendJob {
	j := &appendJob{c: c, append: ledger.Append{Log: c.log, Next: c.log.LogState}, began: now}
	for _, fl := range c.p.flights {
		if fl.awaitsAppend() && j.space() > fl.listing.endings() {
			j.takePack(fl)
		}
	}
	for _, t := range c.tenures {
		if t.leaving && !t.appended.released && j.space() > 0 {
			j.copyHead(t, true)
		}
	}
	listed, outage := map[feed.Ref]bool{}, c.p.storesAreOut(now)
	for _, t := range c.tenures {
		at, f := &t.appended, t.feed
		if outage && at.isListed() && j.space() > 0 {
			j.leaveToKey(t)
		}
		if at.inKey != at.head && at.head != t.committed.head && j.space() > 0 && c.checkpointIsDue(at, f) {
			j.copyHead(t, false)
		}
		if at.isListed() {
			listed[at.directory] = true
		}
		if f.clearedParts() < len(f.parts) {
			j.clears = append(j.clears, clearance{f, f.turn, f.next()})
		}
	}
	if next := &j.append.Next; j.space() < ledger.WritesPerAppend {
		next.Commits++
		next.Directories = slices.SortedFunc(maps.Keys(listed), func(a, b feed.Ref) int { return cmp.Compare(a.Pack.Seq, b.Pack.Seq) })
	}
	return j
}

func (j *appendJob) space() int {
	return ledger.WritesPerAppend - len(j.append.Packs) - len(j.append.Heads)
}

// endings counts the feeds that a pack ends.
func (l *listing) endings() (n int) {
	for _, row := range l.rows {
		if row.head != nil && row.head.Ended {
			n++
		}
	}
	return n
}

// takePack adds a pack to the commit. Readers follow its rows for as long as their tenures last, even those of rooms that are leaving.
// A feed's end is written to its key at once, since the mixer then forgets the room, and control waits for that key.
func (j *appendJob) takePack(fl *flight) {
	fl.running, j.flights, j.append.Packs = true, append(j.flights, fl), append(j.append.Packs, fl.id.Seq)
	for _, row := range fl.listing.rows {
		switch t, at := row.tenure, &row.tenure.appended; {
		case t.over:
		case row.head != nil:
			if at.head, at.proposal, at.directory = row.head, row.proposal, fl.listing.directory; at.head.Ended {
				j.copyHead(t, true)
			}
		case row.proposal == at.proposal:
			at.directory = fl.listing.directory
		}
	}
}

func (j *appendJob) copyHead(t *tenure, release bool) {
	t.appended.inKey, t.appended.released = t.appended.head, release
	j.append.Heads = append(j.append.Heads, ledger.HeadCopy{Room: t.feed.bid.Room, Slot: t.slot, Head: *t.appended.head, Release: release})
	if release {
		j.append.Next.NoteRelease(t.slot)
	}
}

// leaveToKey writes a room's head to its key, and has readers look for it there. Edges and a successor can then do without the stores.
func (j *appendJob) leaveToKey(t *tenure) {
	j.copyHead(t, false)
	j.append.Next.NoteRelease(t.slot)
	t.appended.directory, t.appended.proposal = feed.Ref{}, feed.Ref{}
}

// checkpointIsDue reports whether a room's key is too far behind for those who read only the key.
func (c *logCommitter) checkpointIsDue(at *position, f *feedState) bool {
	return at.head.Next-at.inKey.Next >= c.config.CheckpointLag || at.head.Messaged != at.inKey.Messaged ||
		countUnpassed(&f.seats, at.inKey.End()) >= maxUnpassed || at.passesDismissal(f.dismissal)
}

// passesDismissal reports whether the key should show that the feed has passed the packets of a relay that was dismissed at a time.
// That is so once its speakers have left it. A relay that heard of its dismissal late waits for a later head,
// so it is so again whenever the time since the dismissal has doubled.
func (at *position) passesDismissal(dismissal clock.Time) bool {
	since := at.head.End().Sub(dismissal)
	return dismissal != 0 && since > room.MoveTime+feed.SegmentDuration && since/2 >= at.inKey.End().Sub(dismissal)
}

// countUnpassed returns how many revocations, video pauses and looks the seats remember from after a time.
func countUnpassed(seats *room.Seats, end clock.Time) int {
	unpassed := len(seats.Looks.From(end))
	for _, revocation := range seats.Revocations.Latest {
		if revocation.Relayed > end {
			unpassed++
		}
	}
	for _, pause := range seats.VideoPauses {
		if pause.To > end {
			unpassed++
		}
	}
	return unpassed
}

func (j *appendJob) Run(ctx context.Context, kv ledger.KV, _ bucket.Bucket) error {
	j.verdict, j.err = commitlog.SequencerIn(kv).Append(ctx, &j.append)
	return j.err
}

func (j *appendJob) finish(p *Publisher, now clock.Time) {
	c := j.c
	switch answered := c.appending.end(p, now, j.err); {
	case c.unanswered != j: // A claim has found the log closed meanwhile.
	case errors.Is(j.err, ledger.ErrLogClosed):
		c.nextTerm()
	case !answered:
	case j.verdict.Committed:
		p.lastCommit, p.steadyCommit = now.Sub(j.began), min(p.lastCommit, now.Sub(j.began))
		c.unanswered = nil
		j.apply()
	default:
		c.unanswered = nil
		j.undo(now)
	}
}

// apply takes in a commit that has succeeded.
func (j *appendJob) apply() {
	c := j.c
	c.log.LogState, c.log.StateRev = j.append.Next, j.verdict.StateRev
	c.tenures = slices.DeleteFunc(c.tenures, func(t *tenure) bool {
		t.committed, t.over = t.appended, t.appended.released
		return t.over
	})
	for _, cl := range j.clears {
		if cl.turn == cl.feed.turn {
			cl.feed.cleared = max(cl.feed.cleared, cl.before)
		}
	}
	for _, fl := range j.flights {
		verdicts := make([]ledger.Verdict, len(fl.shares))
		for i, row := range fl.listing.rows {
			if row.head != nil {
				verdicts[i] = ledger.Verdict{Committed: true, Head: ledger.Head{Head: *row.head}}
			}
		}
		c.p.land(fl, verdicts)
	}
}

// undo takes in a commit that was refused, because the stores had made some of its packs void. Their parts go into new packs.
//
// Those wait for the witnesses. A cold start on a ledger from before the void could otherwise announce the old pack,
// and a recovery would then follow the new one, which may have fewer parts.
func (j *appendJob) undo(now clock.Time) {
	c, p := j.c, j.c.p
	for _, t := range c.tenures {
		t.appended = t.committed
	}
	j.letGo()
	for _, fl := range j.flights {
		if fl.id.Seq >= j.verdict.Settled {
			continue
		}
		for _, row := range fl.listing.rows {
			row.tenure.witnessed = row.tenure.witnessed && row.head == nil
		}
		c.unwitnessed = true
		p.checkpoints, p.restraint, p.voidAt = append(p.checkpoints, fl.checkpoints...), fullRestraint, now
		p.land(fl, nil)
	}
}

// letGo leaves the job's packs to another commit.
func (j *appendJob) letGo() {
	for _, fl := range j.flights {
		fl.running = false
	}
}
