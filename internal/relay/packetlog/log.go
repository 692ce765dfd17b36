// Package packetlog keeps speakers' packets on a relay until they are saved in a recording. Until then, the logs of a
// room's two relays are the only copies of that media. A source is one relay's share of a room: the packets that it received itself.
//
// As far as memory and the disk allow (see [Store]), it guarantees that:
//   - a packet is let go only when no mixer needs it for decoding, and it is saved: the feed's committed offset
//     for its source has passed it, or a store has taken it as an addendum;
//   - a packet outlives the process once it is in the [Tail];
//   - a packet that is not saved within [Overdue] is synced to disk.
//
// A [Log] belongs to one room, and is a state machine that is handed the time. While commits keep up it does little: it notes positions
// in the packet histories that forwarding keeps anyway, and holds copies of the other relay's streams. Once a source's commits are
// overdue, it copies that source's packets to the relay's [Store]. The Store serves long replays, a new standby, and uploads of addenda.
//
// A Log's times are on its loop's clock, which never steps. Watermarks, offsets and all of a Store's times are on the room clock.
package packetlog

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// Overdue is how long a packet may be unsaved before its source's log goes to disk. A healthy commit is heard of
	// sooner, and what is left of 2 s is for the write. See journal/packet-log.md.
	Overdue = 1600 * time.Millisecond
	// Window is for how long a stream's history holds a packet. It reaches back to the keyframe before that, if one is within Reach.
	Window = 4 * time.Second
	// Reach is the most decoding context that is kept.
	Reach = 8 * time.Second
	// RepairTime is how far apart the packets of one frame may arrive. It leaves time for three rounds of retransmission.
	RepairTime = 700 * time.Millisecond

	// grain is how finely places in a log are noted, and the least time between two syncs.
	grain = 50 * time.Millisecond
	// An overdue source gets a new block in the store after every checkpointsPerBlock grains.
	checkpointsPerBlock = 4

	never = clock.Time(math.MaxInt64)
)

// A Log is what one relay holds of one room, from all sources. It is not safe for concurrent use.
type Log struct {
	room  room.ID
	pool  *Pool
	tail  *Tail
	store *Store

	histories []*History
	copies    map[trunk.Source]*History // those that Copy has made
	fetched   []draft

	epoch   uint64     // of the latest mixer that has spoken
	safe    clock.Time // no mixer needs what was captured earlier
	offsets feed.Offsets

	began, marked clock.Time
	ticks         int
	overdue       []uint64 // the sources whose packets all go to the store
}

// New returns a room's log. One with no store, like the benchmark's, waits for no mixer.
func New(now clock.Time, id room.ID, pool *Pool, tail *Tail, store *Store) *Log {
	return &Log{room: id, pool: pool, tail: tail, store: store, began: now, safe: now.Add(-Overdue), copies: map[trunk.Source]*History{}}
}

// Begin says that the room's feed starts now, after a rehearsal. No commit is overdue yet.
func (l *Log) Begin(now clock.Time) { l.safe = max(l.safe, now.Add(-Overdue)) }

// Open makes h an empty history of the log's. Its owner appends to it and has it forget, until it closes it.
func (l *Log) Open(h *History, origin Origin) {
	if *h = (History{pool: l.pool, room: l.room, Origin: origin}); origin.OffAir {
		return
	}
	if origin.Local {
		h.tail = l.tail
	}
	l.histories = append(l.histories, h)
}

// Copy keeps a run from the room's other relay that no listener is to get. Its capture times are the loop's.
func (l *Log) Copy(now clock.Time, run trunk.Run) {
	var p trunk.Packet
	if p.Read(run.Records) == 0 {
		return
	}
	key := trunk.Source{Stream: run.Stream, Layer: p.Layer}
	h := l.copies[key]
	if h == nil {
		h = new(History)
		l.Open(h, Origin{Source: run.Source, Speaker: run.Speaker, Stream: run.Stream})
		h.closed, l.copies[key] = true, h
	}
	for p := range run.Packets() {
		h.Append(now, &p)
	}
	h.SetSource(run.Source)
	h.Checkpoint(now, run.Arrived)
}

// Restore keeps a run that the other relay, which is the source peer, has read from its store. Its capture times are on the room clock.
func (l *Log) Restore(peer uint64, run trunk.Run) {
	takes := func(d *draft) bool {
		return d.Source == run.Source && d.fetchedFrom == peer && d.quarantined() == run.Stream.Quarantined() && !d.full()
	}
	if n := len(l.fetched); n == 0 || !takes(&l.fetched[n-1]) {
		l.fetched = append(l.fetched, draft{fetchedFrom: peer})
	}
	l.fetched[len(l.fetched)-1].add(run, 0)
}

// Commit takes the word of a room's head, from the mixer of an epoch or from the ledger, unless a later mixer has spoken.
// No mixer needs what was captured before safe, which is on the room clock, and that is ahead of the loop's by lead.
func (l *Log) Commit(epoch uint64, safe clock.Time, offsets feed.Offsets, lead time.Duration) {
	if epoch >= l.epoch {
		l.epoch, l.safe, l.offsets = epoch, safe.Add(-lead), raise(l.offsets, offsets)
		l.store.hear(l.room, safe, l.offsets)
		for _, h := range l.histories {
			h.pass(l.offsets.Of(h.Source))
		}
		for _, h := range slices.Backward(l.histories) {
			if h.tail != nil {
				h.tail.commit(l.room, safe, feed.Offset{Source: h.Source, Before: l.offsets.Of(h.Source)})
				break
			}
		}
	}
}

// CommitAsTold is Commit for a word that another relay has passed on. That relay has checked the mixer's epoch.
func (l *Log) CommitAsTold(safe clock.Time, offsets feed.Offsets, lead time.Duration) {
	l.Commit(l.epoch, safe, offsets, lead)
}

// Offsets returns the committed offsets. They change with the next commit.
func (l *Log) Offsets() feed.Offsets { return l.offsets }

// raise moves offsets on to any later ones. A head forgets its oldest sources, and so do they.
func raise(offsets, to feed.Offsets) feed.Offsets {
	for _, o := range to {
		if i := slices.IndexFunc(offsets, func(known feed.Offset) bool { return known.Source == o.Source }); i >= 0 {
			offsets[i].Before = max(offsets[i].Before, o.Before)
		} else {
			offsets = append(offsets, o)
		}
	}
	return offsets.Latest(2 * room.MaxSources)
}

// Safe returns the capture time before which no mixer needs packets.
func (l *Log) Safe() clock.Time { return l.safe }

// Closed yields the histories that are no stream's any more, and the copies.
func (l *Log) Closed() iter.Seq[*History] {
	return func(yield func(*History) bool) {
		for _, h := range l.histories {
			if h.closed && !h.Unwanted && !yield(h) {
				return
			}
		}
	}
}

// FirstSince returns the capture time of the first packet in memory from a time on, or now if there is none.
// Quarantined packets do not count, since no feed shows them.
func (l *Log) FirstSince(now, since clock.Time) clock.Time {
	first := now
	for _, h := range l.histories {
		if records, _, _ := h.After(h.Seek(since)); records != nil && !h.Stream.Quarantined() {
			first = min(first, FirstCapture(records))
		}
	}
	return first
}

// HeldSince returns since when all that has arrived, and is not saved, is still in the histories.
func (l *Log) HeldSince(now clock.Time) clock.Time { return max(l.began, now.Add(-Window)) }

// A Moment is what a log is told of the present.
type Moment struct {
	Now    clock.Time
	Lead   time.Duration // of the room clock
	Own    uint64        // the source that the relay is
	Ticked clock.Time    // the last watermark that any subscriber may have been given
}

// Tick must be called about once in 50 ms, and just before any history is told to forget.
// It reports whether the relay's own source has just become overdue.
func (l *Log) Tick(at Moment) (fellDue bool) {
	now, lead, own := at.Now, at.Lead, at.Own
	if now.Sub(l.marked) < grain {
		return false
	}
	// The new records may be as old as the last tick, which after a pause of the loop is long ago.
	made, paused := max(l.marked, l.began), now.Sub(l.marked) > checkpointsPerBlock*grain
	l.marked, l.ticks = now, l.ticks+1
	was, periodic := l.overdue, paused || l.ticks%checkpointsPerBlock == 0
	l.overdue = nil
	l.warm()
	for _, h := range l.histories {
		if h.Source == own {
			h.Checkpoint(made, h.Arrived(at.Ticked, lead))
		}
		h.pass(l.offsets.Of(h.Source))
		if h.overdue = l.isOverdue(now, h); h.overdue && !slices.Contains(l.overdue, h.Source) {
			l.overdue = append(l.overdue, h.Source)
		}
	}
	for _, source := range l.overdue {
		if periodic || !slices.Contains(was, source) {
			l.spill(lead, source)
		}
	}
	if periodic {
		l.storeFetched()
		l.release(now)
	}
	return slices.Contains(l.overdue, own) && !slices.Contains(was, own)
}

// isOverdue also goes by the head's end, since an offset says nothing of the packets that came after the room clock was set back.
func (l *Log) isOverdue(now clock.Time, h *History) bool {
	if l.store == nil || h.Unwanted || h.Empty() {
		return false
	}
	return len(h.checkpoints) > 0 && now.Sub(h.checkpoints[0].made) >= Overdue || now.Sub(l.safe) >= 2*Overdue
}

// spill copies to the store all that it has not had of a source, and that is not saved or is needed as context.
// Quarantined streams get blocks of their own. Those come first, so that [Store.Watermark] can go by the others.
func (l *Log) spill(lead time.Duration, source uint64) {
	l.spillStreams(lead, source, true)
	l.spillStreams(lead, source, false)
}

func (l *Log) spillStreams(lead time.Duration, source uint64, quarantined bool) {
	d := drafts.Get().(*draft)
	defer drafts.Put(d)
	for _, h := range l.histories {
		if h.Source != source || h.Stream.Quarantined() != quarantined || h.Unwanted || h.Empty() {
			continue
		}
		if h.stored < h.saved.end {
			h.stored = max(h.stored, h.needed(l.safe))
		}
		d.original = h.Local
		copyUpTo := func(m checkpoint) {
			run := trunk.Run{Speaker: h.Speaker, Stream: h.Stream, Source: source, Arrived: m.arrived}
			for run.Records, h.stored = h.between(h.stored, m.end); run.Records != nil; run.Records, h.stored = h.between(h.stored, m.end) {
				run.Slack = h.SlackBefore(h.stored)
				if d.add(run, lead); m != h.saved {
					d.born = min(d.born, m.made.Add(lead))
				}
				if d.full() {
					l.store.add(l.room, d)
				}
			}
		}
		copyUpTo(h.saved)
		for _, m := range h.checkpoints {
			copyUpTo(m)
		}
	}
	l.store.add(l.room, d)
}

func (l *Log) storeFetched() {
	for i := range l.fetched {
		l.fetched[i].born = 0
		l.store.add(l.room, &l.fetched[i])
	}
	l.fetched = nil
}

// release drops what no mixer needs of the closed histories, and what has been in the store for seconds.
func (l *Log) release(now clock.Time) {
	emptied := false
	for _, h := range l.histories {
		if !h.closed {
			continue
		}
		if h.Forget(now.Add(-Reach)); h.Unwanted {
			h.drop(len(h.pages))
		} else if !h.Empty() {
			h.trim(l.safe)
		}
		emptied = emptied || h.Empty()
	}
	if emptied {
		l.histories = slices.DeleteFunc(l.histories, func(h *History) bool { return h.closed && h.Empty() })
		maps.DeleteFunc(l.copies, func(_ trunk.Source, h *History) bool { return h.Empty() })
	}
}

// Flush copies to the store all that is not saved, as the relay lets the room go or stops.
func (l *Log) Flush(at Moment) {
	for _, h := range l.histories {
		if h.Source == at.Own {
			h.Checkpoint(at.Now, h.Arrived(at.Ticked, at.Lead))
		}
		h.pass(l.offsets.Of(h.Source))
	}
	for _, h := range l.histories {
		if len(h.checkpoints) > 0 && !h.Unwanted {
			l.spill(at.Lead, h.Source)
		}
	}
	l.storeFetched()
}
