package publish

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/pack"
)

const (
	// packInterval is how long a part may wait for company. Each pack costs three
	// synced files and a transaction, whatever it holds.
	packInterval = 100 * time.Millisecond
	// gatherTime is how long a room's further parts wait for its last pack to be through.
	// A commit must follow those of its rooms' earlier parts, so a thousand rooms that
	// catch up would otherwise chain every pack to the one before. Parts that are on
	// time come further apart than this.
	gatherTime = 300 * time.Millisecond
	// packFull closes a pack early. One more room's window still fits the format.
	packFull = pack.MaxSize / 4
	// maxFlights bounds the packs under way. Beyond it parts wait in their rooms'
	// windows, and leave in fuller packs.
	maxFlights = 32
	// maxWrites bounds those that are not durable yet, so that stores that come back
	// from an outage are met by a few large packs and not by a stampede.
	maxWrites = 8
	// retryAfter only keeps a job that fails at once from spinning.
	retryAfter = 20 * time.Millisecond
)

// A flight is one pack on its way: first to the stores, then to the ledger.
type flight struct {
	id     feed.PackID
	shares []share
	way    Way
	// checkpoints are the heads that the pack holds apart from its shares.
	checkpoints []checkpoint

	// job is what must be done next. It is nil between the write and the commit.
	job     Job
	running bool
	retryAt clock.Time
}

// A share is what a pack holds for one room.
type share struct {
	feed       *feedState
	turn       uint64
	parts      []Part // without their data
	refs       []feed.Ref
	init, page feed.Ref
	checkpoint feed.Part // the Next of the committed head that was packed with the parts
}

// stale reports whether the room has been refused or forgotten since.
func (s share) stale() bool { return s.turn != s.feed.turn }

// Poll returns the jobs to start now. The caller runs each, in any order or all
// at once, and hands it to Finish. It must poll again after any other call to
// the publisher, and at wake unless that is zero.
func (p *Publisher) Poll(now clock.Time) (jobs []Job, wake clock.Time) {
	due := func(at clock.Time) bool {
		if at.Sub(now) > packInterval {
			return true // No wait is this long, so the clock has stepped back.
		}
		if at > now && (wake == 0 || at < wake) {
			wake = at
		}
		return at <= now
	}
	if len(p.unclaimed) > 0 && due(p.claimAt) {
		jobs = p.claims()
	}
	p.flights = slices.DeleteFunc(p.flights, (*flight).pointless)
	if p.gather(now); len(p.gathering) > 0 {
		due(now.Add(packInterval))
	}
	for len(p.waiting)+len(p.checkpoints) > 0 && p.maySeal() && (len(p.waiting) >= ledger.HeadsPerTxn || due(p.sealAt)) {
		p.seal(now)
	}
	for i, fl := range p.flights {
		if fl.job == nil && !slices.ContainsFunc(p.flights[:i], fl.follows) {
			fl.job, fl.way.Applied = fl.commit(), now
		}
		if fl.job != nil && !fl.running && due(fl.retryAt) {
			fl.running = true
			jobs = append(jobs, fl.job)
		}
	}
	return jobs, wake
}

// gather moves the rooms that need wait no longer to those that await a pack.
func (p *Publisher) gather(now clock.Time) {
	p.gathering = slices.DeleteFunc(p.gathering, func(f *feedState) bool {
		if f.out > len(f.queue) && now.Sub(f.packedAt).Abs() < gatherTime {
			return false
		}
		p.waiting = append(p.waiting, f)
		return true
	})
}

func (p *Publisher) maySeal() bool {
	writes := 0
	for _, fl := range p.flights {
		if _, writing := fl.job.(*writeJob); writing {
			writes++
		}
	}
	return writes < maxWrites && len(p.flights) < maxFlights
}

// seal makes a pack of the rooms that have waited longest.
func (p *Publisher) seal(now clock.Time) {
	fl := &flight{id: feed.PackID{Writer: p.writer, Seq: p.nextSeq}, way: Way{Sealed: now}}
	job := &writeJob{flight: fl}
	b := pack.NewBuilder(fl.id)
	for len(p.waiting) > 0 && len(fl.shares) < ledger.HeadsPerTxn && b.Size() < packFull {
		if f := p.waiting[0]; len(f.queue) > 0 {
			fl.shares, f.packedAt = append(fl.shares, f.pack(b, &job.buffers)), now
		}
		p.waiting = p.waiting[1:]
	}
	if fl.checkpoints = p.packCheckpoints(b); len(fl.shares)+len(fl.checkpoints) == 0 {
		return
	}
	if len(p.waiting) == 0 {
		p.sealAt = now.Add(packInterval)
	}
	job.pack, fl.job = b.Finish(), job
	p.flights = append(p.flights, fl)
	p.nextSeq++
	p.counts.Packs++
}

// pack moves the room's queue into b, with whatever else its head needs saved.
func (f *feedState) pack(b *pack.Builder, buffers *[][]byte) share {
	s := share{feed: f, turn: f.turn, parts: f.queue, checkpoint: f.head.Next}
	f.checkpoint().pack(b)
	f.queue = nil
	if f.head.Init.Size == 0 && !f.initPacked {
		s.init, f.initPacked = b.Add(pack.Label{Room: f.bid.Room, Kind: pack.Init}, f.init), true
	}
	if !f.pagePacked {
		if page := f.head.NextPage(); page != nil {
			s.page, f.pagePacked = b.Add(pack.Label{Room: f.bid.Room, Kind: pack.IndexPage}, page), true
		}
	}
	for i, part := range s.parts {
		s.refs = append(s.refs, b.Add(pack.Label{Room: f.bid.Room, Kind: pack.Part, Part: part.Number}, part.Data))
		*buffers = append(*buffers, part.Data)
		s.parts[i].Data = nil
	}
	return s
}

// pointless reports whether no room is left to care for the flight.
func (fl *flight) pointless() bool {
	return !fl.running && len(fl.checkpoints) == 0 && !slices.ContainsFunc(fl.shares, func(s share) bool { return !s.stale() })
}

// follows reports whether fl holds parts that come after some in an earlier flight.
func (fl *flight) follows(earlier *flight) bool {
	for _, s := range fl.shares {
		// Turns are never shared between rooms.
		if !s.stale() && slices.ContainsFunc(earlier.shares, func(e share) bool { return e.turn == s.turn }) {
			return true
		}
	}
	return false
}

// commit returns the job that commits a durable pack whose rooms have nothing
// earlier under way.
func (fl *flight) commit() Job {
	fl.shares = slices.DeleteFunc(fl.shares, share.stale)
	job := &commitJob{flight: fl, id: fl.id, keep: len(fl.checkpoints) > 0}
	for _, s := range fl.shares {
		job.advances = append(job.advances, s.advance())
	}
	return job
}

func (s share) advance() ledger.Advance {
	h := s.feed.head.Head
	if s.init.Size > 0 {
		h.Init = s.init
	}
	if s.page.Size > 0 {
		h.Fold(s.page)
	}
	for i, part := range s.parts {
		h.Ended = part.Last
		if s.refs[i].Size == 0 {
			continue
		}
		if part.Anchor != 0 {
			h.Anchors = append(slices.Clip(h.Anchors), feed.Anchor{Segment: part.Number.Segment(), At: part.Anchor})
		}
		h.Recent = append(slices.Clip(h.Recent), s.refs[i])
		h.Next, h.Cursors = part.Number+1, part.Cursors
	}
	if h.Ended {
		h.Cursors = nil // the head stays for the replay, and nobody will resume it
	}
	// The first part has the oldest seats. If those still stand, all have the same.
	return ledger.Advance{Room: s.feed.bid.Room, From: s.feed.head.Rev, SeatsRev: s.parts[0].SeatsRev, Head: h}
}

// land ends a flight with the ledger's verdict on each of its shares.
func (p *Publisher) land(now clock.Time, fl *flight, verdicts []ledger.Verdict) {
	p.flights = slices.DeleteFunc(p.flights, func(other *flight) bool { return other == fl })
	for i, s := range fl.shares {
		if s.stale() {
			continue
		}
		f, v := s.feed, verdicts[i]
		f.head = v.Head
		if !v.Committed {
			p.counts.Refused++
			p.resume(f, v.SeatsRev)
			continue
		}
		p.counts.Committed += uint64(len(s.parts))
		p.checkpointIfBehind(f, s.checkpoint)
		f.out -= len(s.parts)
		f.pagePacked = f.pagePacked && s.page.Size == 0
		if v.Fresh {
			fl.way.Applied = now
		}
		p.tell(f, Outcome{Kind: Committed, Way: fl.way})
		if f.head.Ended {
			p.Release(f.bid.Room)
		} else if f.overflowed && f.out == 0 {
			p.resume(f, v.SeatsRev)
		}
	}
}
