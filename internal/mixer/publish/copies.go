package publish

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/bucket"
)

// A relay can replay only a few seconds, so parts that await their commit for longer cannot
// be composed again. They are copied to a spool, which outlives their mixer. Whoever claims
// the room next adopts the copies that continue its head, and commits them as its own.
//
// A copy keeps the seats that it was composed under, so it is fenced like any other part.

const (
	// copyFrom is how many of a room's parts must await their commit for them to be copied.
	// With fewer, a successor gets all that it needs from the relay.
	copyFrom = 3
	// copyInterval is how long a part may wait for its copy.
	copyInterval = 250 * time.Millisecond
	// beyondReplay is the age of a head from which the relay may not be able to fill in, so that copies are worth waiting for.
	beyondReplay = 3 * time.Second
)

// A Copy is a part that awaits its commit, as a spool keeps it.
type Copy struct {
	Part
	// Epoch is that of the mixer that composed the part, whichever has copied it. With that mixer's turn, it tells the newest part of one number.
	Epoch uint64
	// Sum is the checksum of the part's bytes. Follows is that of the part before, or 0 for a feed's first.
	Sum, Follows uint32
	// The parts that lead up to this one are cleared before Cleared.
	Cleared feed.Part
}

// A Key names the bytes of a copy.
type Key struct {
	Room   room.ID
	Number feed.Part
	Sum    uint32
}

// Key returns the copy's.
func (c *Copy) Key() Key { return Key{c.Room, c.Number, c.Sum} }

// A Spool keeps copies where other mixers, and this one after a restart, can find them.
type Spool interface {
	// Put keeps copies until their rooms' heads have passed them. It takes over none of their memory.
	// It reports whether the disk is full, so that it holds these or earlier ones in memory.
	Put(copies []Copy) (full bool)
	// Load returns the bytes of copies, wherever they are, and whether a node that may have the others is away.
	Load(ctx context.Context, keys []Key) (found map[Key][]byte, away bool)
	// Get returns the copies that any mixer has of some rooms, each from a number on. Those beyond a [Window] have no Data. It waits for
	// up to patience for a mixer that should answer and does not. If copies may be on mixers that
	// are away, hope is for how long after a room's claim it is worth asking again.
	Get(ctx context.Context, from map[room.ID]feed.Part, patience time.Duration) (copies []Copy, hope time.Duration)
}

// UseSpool has the publisher copy its backlogs to s, and look there for those of the rooms that it claims.
func (p *Publisher) UseSpool(s Spool) { p.spool = s }

// lastChecksum returns that of the part before the room's i-th uncommitted one.
func (f *feedState) lastChecksum(i int) uint32 {
	switch recent := f.head.Recent; {
	case i > 0:
		return f.parts[i-1].checksum()
	case len(recent) > 0:
		return recent[len(recent)-1].CRC
	}
	return 0
}

// copyBacklogs returns the job that copies the held-up rooms' new parts, or nil if none is due.
func (p *Publisher) copyBacklogs(now clock.Time) Job {
	if p.spool == nil || p.copying || now.Sub(p.copiedAt).Abs() < copyInterval {
		return nil
	}
	job := &copyJob{spool: p.spool}
	for _, id := range slices.Sorted(maps.Keys(p.feeds)) {
		f := p.feeds[id]
		if len(f.parts) < copyFrom {
			continue
		}
		job.feeds, job.from = append(job.feeds, f), append(job.from, f.uncopied)
		job.copies = f.appendCopies(job.copies)
		p.wantLoad(f)
	}
	if p.copiedAt, p.copying = now, len(job.copies) > 0 || p.spoolFull; !p.copying {
		return nil
	}
	return job
}

// appendCopies adds those of the room's parts that are in memory and have none yet.
func (f *feedState) appendCopies(copies []Copy) []Copy {
	first := f.from(f.uncopied)
	f.uncopied = f.head.Next + feed.Part(first)
	for i := first; i < len(f.parts); i++ {
		part := &f.parts[i]
		if !part.copied && len(part.Data) > 0 {
			part.copied, part.lent = true, true
			copies = append(copies, Copy{*part, cmp.Or(part.epoch, f.bid.Epoch), part.checksum(), f.lastChecksum(i), min(f.cleared, part.Number+1)})
		}
		if part.copied && part.Number == f.uncopied {
			f.uncopied++
		}
	}
	return copies
}

type copyJob struct {
	spool  Spool
	copies []Copy
	feeds  []*feedState
	from   []feed.Part // no earlier part of each is among the copies

	full bool
}

func (j *copyJob) Run(context.Context, ledger.KV, bucket.Bucket) error {
	j.full = j.spool.Put(j.copies)
	return nil
}

func (j *copyJob) finish(p *Publisher, _ clock.Time) {
	p.copying, p.spoolFull = false, j.full
	for i, f := range j.feeds {
		if f.spill(j.from[i]); !j.full {
			p.noteSpooled(f)
		}
	}
}

// behind returns how old the room's head was when we claimed it.
func (f *feedState) behind() time.Duration { return f.claimedAt.Sub(f.head.End()) }

// lookForCopies reports whether a room that has just been claimed is far enough behind for its last mixer to have made copies.
// It is then resumed by an adoptJob.
func (p *Publisher) lookForCopies(f *feedState, now clock.Time) bool {
	if f.claimedAt = now; p.spool == nil || f.head.Epoch != f.bid.Epoch || f.head.Ended || f.bid.Epoch == 1 || f.behind() < feed.Replayable {
		return false
	}
	if p.searching = append(p.searching, f); f.behind() >= beyondReplay {
		p.tell(f, Outcome{Kind: Searching})
	}
	return true
}

// An adoptJob fetches the copies of rooms that have been claimed and not yet resumed.
type adoptJob struct {
	spool    Spool
	feeds    []*feedState
	from     map[room.ID]feed.Part
	patience time.Duration

	copies []Copy
	hope   time.Duration
}

// search returns the next adoptJob, or nil if none is due.
func (p *Publisher) search(now clock.Time) Job {
	j := &adoptJob{spool: p.spool}
	p.searching = slices.DeleteFunc(p.searching, func(f *feedState) bool {
		if wait := f.searchAt.Sub(now); wait > 0 && wait <= copyInterval {
			return false
		}
		j.feeds = append(j.feeds, f)
		return true
	})
	if len(j.feeds) == 0 {
		return nil
	}
	j.from = map[room.ID]feed.Part{}
	for _, f := range j.feeds {
		if j.from[f.bid.Room] = f.head.Next; f.behind() >= beyondReplay {
			j.patience = feed.Replayable
		}
	}
	return j
}

func (j *adoptJob) Run(ctx context.Context, _ ledger.KV, _ bucket.Bucket) error {
	j.copies, j.hope = j.spool.Get(ctx, j.from, j.patience)
	slices.SortStableFunc(j.copies, func(a, b Copy) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Turn, a.Turn), cmp.Compare(b.Cleared, a.Cleared))
	})
	return nil
}

func (j *adoptJob) finish(p *Publisher, now clock.Time) {
	byRoom := map[room.ID][]Copy{}
	for _, c := range j.copies {
		byRoom[c.Room] = append(byRoom[c.Room], c)
	}
	for _, f := range j.feeds {
		if p.released(f) {
			continue
		}
		for _, c := range byRoom[f.bid.Room] {
			if c.Number == f.next() && c.Follows == f.lastChecksum(len(f.parts)) {
				c.copied, c.lent, c.sum, c.epoch = false, true, c.Sum, c.Epoch
				f.parts, f.cleared = append(f.parts, c.Part), max(f.cleared, c.Cleared)
			}
		}
		if len(f.parts) == 0 && f.behind() >= 3*beyondReplay/2 && now.Sub(f.claimedAt).Abs() < j.hope {
			f.searchAt, p.searching = now.Add(copyInterval), append(p.searching, f)
			continue
		}
		// The room must not resume after parts that will be refused, or it would ask its relays for none of their input.
		f.parts = slices.Delete(f.parts, f.firstRefused(), len(f.parts))
		p.counts.Adopted += uint64(len(f.parts))
		f.spooled = f.next()
		p.enqueue(f)
		p.resume(f, 0)
	}
}

// HandOver is for a room that has been given to another mixer. That one may not have heard, or may be unable to claim it,
// so the room should go on adding parts until it is deposed. They are only copied: a commit would upset the other's claim.
func (p *Publisher) HandOver(id room.ID) {
	if f := p.feeds[id]; f != nil {
		f.leaving, p.leaving = true, append(p.leaving, f)
	}
}

// A handoverJob finds out which of the rooms that we hand over have been claimed.
type handoverJob struct {
	feeds []*feedState
	rooms []room.ID

	heads []ledger.Head
}

// watchHandovers returns the next handoverJob, or nil if none is due.
func (p *Publisher) watchHandovers(now clock.Time) Job {
	if p.leaving = slices.DeleteFunc(p.leaving, p.released); len(p.leaving) == 0 || p.watching || now.Sub(p.watchedAt).Abs() < copyInterval {
		return nil
	}
	job := &handoverJob{feeds: slices.Clone(p.leaving)}
	for _, f := range job.feeds {
		job.rooms = append(job.rooms, f.bid.Room)
	}
	p.watching, p.watchedAt = true, now
	return job
}

func (j *handoverJob) Run(ctx context.Context, kv ledger.KV, _ bucket.Bucket) (err error) {
	j.heads, err = ledger.Heads(ctx, kv, j.rooms)
	return err
}

func (j *handoverJob) finish(p *Publisher, _ clock.Time) {
	p.watching = false
	for i, head := range j.heads {
		if f := j.feeds[i]; !p.released(f) && (head.Epoch != f.bid.Epoch || head.Ended) {
			p.depose(f, head.Head)
		}
	}
}
