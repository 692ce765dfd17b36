package publish

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/bucket"
)

// Only the first [Window] of a room's uncommitted parts stay in memory. A later one is spilled once it has been copied:
// the publisher keeps its description, by which it is fenced, and loads its bytes from a spool when its commit draws near.

const (
	// recopyShare is how many of a room's adopted and spilled parts are loaded for each copyInterval, to be
	// copied again. Their last mixer has probably taken one of their copies with it.
	recopyShare = 4
	// missingFor is how long every spool must answer without a spilled part before it is given up.
	missingFor = 5 * time.Second
)

func (part *Part) spilled() bool { return len(part.Data) == 0 && !part.Last }

func (part *Part) checksum() uint32 {
	if part.spilled() {
		return part.sum
	}
	return feed.Checksum(part.Data)
}

// from returns the index of the room's first uncommitted part whose number is at least n.
func (f *feedState) from(n feed.Part) int {
	return int(min(max(n, f.head.Next), f.next()) - f.head.Next)
}

// spill lets go of the bytes of the copied parts from a number on, unless their commit is near.
func (f *feedState) spill(from feed.Part) {
	for i := max(f.from(from), f.packed, Window); i < len(f.parts); i++ {
		if part := &f.parts[i]; part.copied {
			part.sum, part.Data = part.checksum(), nil
		}
	}
}

// noteSpooled lets the room cut a window of parts beyond those that are in a spool.
func (p *Publisher) noteSpooled(f *feedState) {
	was, i := f.spooled, f.from(f.spooled)
	for i < len(f.parts) && (f.parts[i].copied || f.parts[i].spilled()) {
		i++
	}
	if f.spooled = f.head.Next + feed.Part(i); f.spooled > was && len(f.parts) > Window/2 {
		p.tell(f, Outcome{Kind: Spooled})
	}
}

// wanted returns the indexes of the spilled parts to load: those whose commit is near, and the next to be copied again.
func (f *feedState) wanted() (indexes []int) {
	uncopied := f.from(f.uncopied)
	for _, span := range [...][2]int{{0, Window}, {max(uncopied, Window), uncopied + recopyShare}} {
		for i := span[0]; i < min(span[1], len(f.parts)); i++ {
			if f.parts[i].spilled() {
				indexes = append(indexes, i)
			}
		}
	}
	return indexes
}

// wantLoad lines a room up for a loadJob, if it needs one.
func (p *Publisher) wantLoad(f *feedState) {
	if !f.loading && len(f.wanted()) > 0 {
		f.loading, p.unloaded = true, append(p.unloaded, f)
	}
}

// A loadJob fetches the bytes of spilled parts.
type loadJob struct {
	spool Spool
	feeds []*feedState
	keys  []Key

	found map[Key][]byte
	away  bool
}

// load returns the next loadJob, or nil if none is due. Each is as large as a pack may be, so that none delays a commit for long.
func (p *Publisher) load(now clock.Time) Job {
	if wait := p.loadAt.Sub(now); p.loading || wait > 0 && wait <= copyInterval {
		return nil
	}
	job := &loadJob{spool: p.spool}
	for ; len(p.unloaded) > 0 && len(job.keys) < ledger.HeadsPerTxn*maxShare; p.unloaded = p.unloaded[1:] {
		f := p.unloaded[0]
		f.loading, job.feeds = false, append(job.feeds, f)
		for _, i := range f.wanted() {
			job.keys = append(job.keys, f.parts[i].key())
		}
	}
	if p.loading = len(job.keys) > 0; !p.loading {
		return nil
	}
	return job
}

func (part *Part) key() Key { return Key{part.Room, part.Number, part.sum} }

func (j *loadJob) Run(ctx context.Context, _ ledger.KV, _ bucket.Bucket) error {
	j.found, j.away = j.spool.Load(ctx, j.keys)
	if i := slices.IndexFunc(j.keys, func(k Key) bool { return j.found[k] == nil }); i >= 0 {
		return fmt.Errorf("no spool in reach has part %d of room %s; start the nodes that are down, or remove them if they are lost", j.keys[i].Number, j.keys[i].Room)
	}
	return nil
}

// finish gives a part up only if no node is away that might have it. Until then the feed holds, and the room records on.
func (j *loadJob) finish(p *Publisher, now clock.Time) {
	if p.loading = false; len(j.found) == 0 {
		p.loadAt = now.Add(copyInterval)
	}
	for _, f := range j.feeds {
		missing := -1
		for _, i := range f.wanted() {
			part := &f.parts[i]
			if data := j.found[part.key()]; data != nil {
				part.Data = data
			} else if missing < 0 && slices.Contains(j.keys, part.key()) {
				missing = i
			}
		}
		switch {
		case missing < 0 || j.away:
			f.missingSince = 0
		case f.missingSince == 0:
			f.missingSince = now
		case now.Sub(f.missingSince) >= missingFor:
			f.parts, f.missingSince = slices.Delete(f.parts, missing, len(f.parts)), 0
			f.cleared = min(f.cleared, f.next())
			p.resume(f, 0)
		}
		p.enqueue(f)
		p.wantLoad(f)
	}
}
