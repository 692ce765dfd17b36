package publish

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// In a long outage only the first of a room's uncommitted parts stay in memory. A later one is spilled: the publisher keeps
// its description, by which it is fenced, and loads its bytes from the spool when its commit draws near.
//
// The spool is a cache that saves encoding twice. The relays keep all packets until the commit, so a part that is lost is composed again.

// nearParts is how many of a room's first uncommitted parts are not spilled.
const nearParts = Window / 2

// A Spool is a mixer's private space for spilled parts, in numbered batches. Its methods are called one at a time.
type Spool interface {
	// Write makes a batch of some chunks, end to end. It keeps none of their memory.
	Write(batch uint64, chunks [][]byte) error
	// Read returns some bytes of a batch.
	Read(batch uint64, offset, size int) ([]byte, error)
	// Erase removes the batches before a number.
	Erase(before uint64)
}

// A place is where the spool has a part's bytes. Batch 0 is none.
type place struct {
	batch        uint64
	offset, size int
	sum          uint32
}

// spooling is the publisher's state for its spool.
type spooling struct {
	spool Spool
	// The batches after erased and up to written may exist.
	erased, written uint64
	busy            bool
	startedAt       clock.Time // of the last job
}

// UseSpool has the publisher spill long backlogs to s.
func (p *Publisher) UseSpool(s Spool) { p.spooling.spool = s }

func (part *Part) spilled() bool { return len(part.Data) == 0 && (!part.Last || part.isAddendum()) }

// checksum returns that of the part's Ref.
func (part *Part) checksum() uint32 {
	if part.Table != nil {
		return feed.Checksum(part.Table.Encode())
	}
	if part.spilled() {
		return part.place.sum
	}
	return feed.Checksum(part.Data)
}

// from returns the index of the room's first uncommitted part whose number is at least n.
func (f *feedState) from(n feed.Part) int {
	return int(min(max(n, f.head.Next), f.next()) - f.head.Next)
}

// A spoolJob loads the spilled parts whose commit is near, spills the new ones, and erases the batches that no part is in.
type spoolJob struct {
	spool         Spool
	loads, spills []transfer
	batch, oldest uint64

	writeErr error
}

// A transfer is one part on its way to or from the spool.
type transfer struct {
	feed   *feedState
	turn   uint64
	number feed.Part
	place  place
	data   []byte
}

// index returns the part's among its room's uncommitted ones, unless it has been committed or dropped meanwhile.
func (t *transfer) index() (int, bool) {
	i, parts := t.feed.from(t.number), t.feed.parts
	return i, i < len(parts) && parts[i].Number == t.number && parts[i].Turn == t.turn
}

// spill returns the next spoolJob, or nil if none is due.
func (p *Publisher) spill(now clock.Time) Job {
	s := &p.spooling
	if s.spool == nil || s.busy || now.Sub(s.startedAt).Abs() < packInterval {
		return nil
	}
	s.startedAt = now
	job := &spoolJob{spool: s.spool, batch: s.written + 1, oldest: s.written + 1}
	var long []*feedState
	for _, f := range p.feeds {
		if len(f.parts) > nearParts || f.spooled > f.head.Next {
			long = append(long, f)
		}
	}
	slices.SortFunc(long, func(a, b *feedState) int { return cmp.Compare(a.bid.Room, b.bid.Room) })
	for _, f := range long {
		job.take(f)
	}
	if len(job.spills) > 0 {
		s.written = job.batch
	}
	if s.busy = len(job.loads)+len(job.spills) > 0 || job.oldest > s.erased+1; !s.busy {
		return nil
	}
	return job
}

// take adds what one room needs of the spool.
func (j *spoolJob) take(f *feedState) {
	near := min(len(f.parts), max(nearParts, f.packed))
	transferOf := func(part *Part) transfer { return transfer{f, part.Turn, part.Number, part.place, part.Data} }
	for i := range f.parts {
		if part := &f.parts[i]; part.spilled() {
			if j.oldest = min(j.oldest, part.place.batch); i >= near {
				break // The later parts are in no earlier batch.
			}
			j.loads = append(j.loads, transferOf(part))
		}
	}
	for i := max(near, f.from(f.spooled)); i < len(f.parts); i++ {
		if part := &f.parts[i]; len(part.Data) > 0 {
			part.lent, j.spills = true, append(j.spills, transferOf(part))
		}
	}
}

func (j *spoolJob) Run(context.Context, ledger.KV, bucket.Bucket) (err error) {
	j.spool.Erase(j.oldest)
	for i := range j.loads {
		t := &j.loads[i]
		data, readErr := j.spool.Read(t.place.batch, t.place.offset, t.place.size)
		if readErr == nil && feed.Checksum(data) == t.place.sum {
			t.data = data
		} else {
			err = fmt.Errorf("the spool has lost part %d of a room, which is composed again", t.number)
		}
	}
	if len(j.spills) == 0 {
		return err
	}
	var chunks [][]byte
	offset := 0
	for i := range j.spills {
		t := &j.spills[i]
		t.place = place{j.batch, offset, len(t.data), feed.Checksum(t.data)}
		chunks, offset = append(chunks, t.data), offset+len(t.data)
	}
	if j.writeErr = j.spool.Write(j.batch, chunks); j.writeErr != nil {
		return fmt.Errorf("the spool takes no more, so mixing waits for the commits: %w", j.writeErr)
	}
	return err
}

func (j *spoolJob) finish(p *Publisher, _ clock.Time) {
	p.spooling.busy, p.spooling.erased = false, j.oldest-1
	for _, t := range j.loads {
		switch i, ok := t.index(); {
		case !ok:
		case t.data != nil:
			t.feed.parts[i].Data = t.data
			p.enqueue(t.feed)
		default:
			f := t.feed
			f.parts = slices.Delete(f.parts, i, len(f.parts))
			f.cleared = min(f.cleared, f.next())
			p.resume(f, 0)
		}
	}
	if j.writeErr != nil {
		return
	}
	for _, t := range j.spills {
		if i, ok := t.index(); ok && i >= max(nearParts, t.feed.packed) {
			t.feed.parts[i].place, t.feed.parts[i].Data, t.feed.spooled = t.place, nil, t.number+1
			p.tell(t.feed, Outcome{Kind: Spooled})
		}
	}
}
