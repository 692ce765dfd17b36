package packetlog

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// maxReads bounds the reads that wait for the disk. A replay that finds the queue full tries again later.
const maxReads = 32

// A Replay reads what a store has of one room, in steps and about in order of capture. It never waits for the disk.
// It is not safe for concurrent use.
type Replay struct {
	store  *Store
	room   room.ID
	covers func(source uint64) bool

	seen    uint64    // the serial of the last block that was looked at
	queue   []*block  // by First
	sent    []summary // of those that the reader may not have passed
	pending *read
	records sentRecords
	// unsaved has, for each source, the First of its earliest block that was not saved when it was queued.
	unsaved map[uint64]clock.Time
	// contexts has, for each source, from when its packets are needed to decode the span.
	contexts map[uint64]decodingContext
}

// A decodingContext is the earliest context of the blocks that a replay needs, and of the last block before them.
type decodingContext struct {
	from    clock.Time
	reached bool // there has been a block that is needed
}

func (c decodingContext) with(b *block, needed bool) decodingContext {
	if needed || c.reached {
		return decodingContext{min(c.from, b.context), true}
	}
	return decodingContext{from: b.context}
}

// scratch has the memory in which replays put the runs of an excerpt on the room clock.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// A read is some blocks' runs, once it is done.
type read struct {
	blocks  []*block
	offsets feed.Offsets
	runs    []blockData
	done    atomic.Bool
}

// A Span says what a replay is to have next.
type Span struct {
	// The replay has all unsaved packets and all that were captured from Since on, each with their context. It goes no further than Until.
	Since, Until clock.Time
	// Packets that came into the histories from HeldSince on may be left out, since the caller reads them there.
	HeldSince clock.Time
	// What had reached its source before ArrivedSince is left out.
	ArrivedSince clock.Time
	// Peer, unless 0, is the reader's own source. Packets that were fetched from that source are left out. Two relays that fetch each
	// other's logs would otherwise pass the same packets to and fro without end.
	Peer uint64
}

// Replay starts a replay of a room's sources for which covers is true. The store may be nil.
func (s *Store) Replay(id room.ID, covers func(source uint64) bool) *Replay {
	return &Replay{store: s, room: id, covers: covers, unsaved: map[uint64]clock.Time{}, contexts: map[uint64]decodingContext{}}
}

func byFirst(a, b *block) int { return cmp.Compare(a.First, b.First) }

// refresh queues the room's new blocks, and drops the first ones if they are not needed. The caller holds the store's lock.
func (r *Replay) refresh(span Span) {
	if log := r.store.rooms[r.room]; log != nil {
		first, queued := sort.Search(len(log.blocks), func(i int) bool { return log.blocks[i].serial > r.seen }), len(r.queue)
		for _, b := range log.blocks[first:] {
			r.seen, r.queue = b.serial, append(r.queue, b)
			if !b.quarantined() {
				c, known := r.contexts[b.Source]
				if !known {
					c.from = never
				}
				r.contexts[b.Source] = c.with(b, log.owes(b) || b.Last >= span.Since)
			}
			if log.owes(b) {
				r.unsaved[b.Source] = min(cmp.Or(r.unsaved[b.Source], never), b.First)
			}
		}
		if !slices.IsSortedFunc(r.queue[max(0, queued-1):], byFirst) {
			slices.SortStableFunc(r.queue, byFirst)
		}
	}
	for len(r.queue) > 0 && !r.needs(span, r.queue[0]) {
		shift(&r.queue)
	}
}

func (r *Replay) needs(span Span, b *block) bool {
	since := min(span.Since, cmp.Or(r.unsaved[b.Source], never))
	readerHas := b.Arrived < span.ArrivedSince || span.Peer != 0 && b.fetchedFrom == span.Peer
	from := max(since.Add(-Reach), min(since, r.contexts[b.Source].from))
	return !b.released && !readerHas && (b.Last >= from || b.room.owes(b))
}

// FirstSince returns the capture time of the first packet from a time on, or of somewhat before that, and whether there is any.
// Quarantined packets do not count. The time must not go back from call to call.
func (r *Replay) FirstSince(since clock.Time) (first clock.Time, ok bool) {
	if r.store == nil {
		return 0, false
	}
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.refresh(Span{Since: since})
	first, r.sent = never, slices.DeleteFunc(r.sent, func(s summary) bool { return s.Last < since })
	for _, s := range r.sent {
		first = min(first, s.First)
	}
	if i := slices.IndexFunc(r.queue, func(b *block) bool { return b.Last >= since && !b.released }); i >= 0 {
		first = min(first, r.queue[i].First)
	}
	return max(first, since), first != never
}

// Step calls send with some runs of the span, and reports whether it has now sent all that the store has of it.
// A run's records are valid only until send returns.
func (r *Replay) Step(span Span, send func(trunk.Run)) (done bool) {
	if r.store == nil {
		return true
	}
	if r.pending == nil {
		done = r.start(span)
	}
	if r.pending == nil || !r.pending.done.Load() {
		return done && r.pending == nil
	}
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	for i, runs := range r.pending.runs {
		data := runs.data
		if runs.excerpt != nil {
			data = r.appendUnsent((*buffer)[:0], runs.excerpt)
			*buffer = data
			runs.unref()
		}
		for run := range r.pending.blocks[i].runs(data) {
			run.Replay, run.Saved = true, run.Arrived <= r.pending.offsets.Of(run.Source)
			send(run)
		}
	}
	r.pending = nil
	return done
}

// start begins to read the span's next blocks, if it may, and reports whether there are no more after those.
func (r *Replay) start(span Span) (last bool) {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	r.refresh(span)
	next, onDisk, bytes := new(read), false, 0
	// We skip the blocks that the histories hold only if no other blocks are left, because the caller then reads the histories at once.
	wanted := func(b *block) bool {
		held := span.HeldSince != 0 && b.born >= span.HeldSince
		return !held && r.covers(b.Source) && r.needs(span, b)
	}
	if span.HeldSince != 0 && !slices.ContainsFunc(r.queue, wanted) {
		return true
	}
	more := func() bool { return len(r.queue) > 0 && r.queue[0].First <= span.Until }
	for ; more() && bytes < blockSize && (r.queue[0].size() > 0 || len(s.reads) < maxReads); r.refresh(span) {
		b := shift(&r.queue)
		if r.sent = append(r.sent, b.summary); r.covers(b.Source) {
			next.blocks, next.runs = append(next.blocks, b), append(next.runs, b.ref())
			onDisk, bytes = onDisk || b.size() == 0, bytes+max(b.size(), int(b.Size))
		}
	}
	if len(next.blocks) == 0 {
		return !more()
	}
	if r.pending, next.offsets = next, slices.Clone(next.blocks[0].room.offsets); onDisk {
		s.reads = append(s.reads, next)
		wake(s.wakeReader)
	} else {
		next.done.Store(true)
	}
	return !more()
}

// read does the reads that replays have asked for.
func (s *Store) read() {
	s.mu.Lock()
	reads := s.reads
	s.reads = nil
	s.mu.Unlock()
	for _, r := range reads {
		for i, b := range r.blocks {
			if r.runs[i].size() == 0 {
				r.runs[i].data = s.loadOrSkip(b)
			}
		}
		r.done.Store(true)
	}
}

// loadOrSkip is load for a replay. A feed does not wait for a failing disk, so after an error the replay skips the block. The block stays
// owed until it can be handed in.
func (s *Store) loadOrSkip(b *block) []byte {
	data, err := s.load(b)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		b.skipped, b.skippedAt = true, b.savedUpTo(b.room.offsets)
		b.segment.skipped = true
		wake(s.wakeWriter)
	}
	return data
}
