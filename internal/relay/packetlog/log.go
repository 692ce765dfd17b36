// Package packetlog keeps speakers' packets on a relay until they are saved in a recording. Until then, the logs of a room's two relays are
// the only copies of that media.
//
// As far as memory and the disk allow (see [Store]), it guarantees that:
//   - a packet is released only when it is saved, and no mixer needs it as context;
//   - a packet outlives the process once it is in the [Tail];
//   - a packet that is not saved within [Overdue] is synced to disk, in the Tail or in the Store's segments.
//
// A [Log] belongs to one room, and is a state machine that is handed the time. While commits keep up it does little: it notes positions
// in the packet histories that forwarding keeps anyway, and holds copies of the other relay's streams. Once a source's commits are
// overdue, the Log shares that source's pages with the relay's [Store], which writes what the Tail does not cover. The Store serves
// long replays, a new standby, and uploads.
//
// The package uses these words:
//   - A source is one relay process's share of a room: the packets that it received from the speakers themselves.
//   - A source's offset is an arrival time in the feed's head. All of the source's packets that arrived before it are saved.
//   - A room's safe time is a capture time, before which no mixer needs packets for the mix.
//   - A frame's context is the video back to its keyframe, without which it does not decode.
//   - A packet is handed in when it is uploaded to a store node, because the feed has passed it without saving it. That saves it too.
//   - A packet is owed until it is saved in either way.
//   - "The store" is the type Store, on the relay's own disk, and not a node of the role store.
//
// A Log's times are on its loop's clock, which never steps. Watermarks, offsets and all of a Store's times are on the room clock.
package packetlog

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// Overdue is how long a packet may be unsaved before its source's log goes to disk. The relay hears of a healthy commit sooner than
	// that, and the write then has 400 ms to make the packet durable within 2 s. See journal/packet-log.md.
	Overdue = 1600 * time.Millisecond
	// Window is how long a stream's history holds a packet. The history also reaches back to the keyframe
	// before that, if one is within Reach.
	Window = 4 * time.Second
	// Reach is the longest stretch of decoding context that is kept.
	Reach = 8 * time.Second
	// RepairTime is how far apart the packets of one frame may arrive. It leaves time for three rounds of retransmission.
	RepairTime = 700 * time.Millisecond

	// grain is the least time between two checkpoints of a log, and between two syncs.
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

	epoch   uint64     // of the latest mixer that has reported a commit
	safe    clock.Time // no mixer needs what was captured earlier
	offsets feed.Offsets

	lead          time.Duration // as of the last Moment
	began, marked clock.Time
	spilled       clock.Time // when the store was last given any packets
	ticks         int
	overdue       []uint64 // the sources whose packets all go to the store
}

// New returns a room's log. One with no store, like the benchmark's, waits for no mixer.
func New(now clock.Time, id room.ID, pool *Pool, tail *Tail, store *Store) *Log {
	return &Log{room: id, pool: pool, tail: tail, store: store, began: now, safe: now.Add(-Overdue), copies: map[trunk.Source]*History{}}
}

// Begin says that the room's feed starts now, after a rehearsal. No commit is overdue yet.
func (l *Log) Begin(now clock.Time) { l.safe = max(l.safe, now.Add(-Overdue)) }

// lastHistory is the id of the latest history.
var lastHistory atomic.Uint64

// Open makes h an empty history that belongs to the log. The caller appends to h and calls its Forget, until it calls Close.
func (l *Log) Open(h *History, origin Origin) {
	*h = History{pool: l.pool, room: l.room, Origin: origin, unmarked: noCaptures, id: lastHistory.Add(1)}
	if origin.OffAir {
		return
	}
	if origin.Local {
		h.tail = l.tail
	}
	l.histories = append(l.histories, h)
}

// Copy keeps a run of packets from the room's other relay that no listener here is to get. Its capture times are on the loop's clock.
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
	l.Move(h, run.Source)
	h.appendCopies(now, run.Records)
	h.Checkpoint(now, run.Arrived)
}

// Move gives a history to another source, since an encoder's stream may outlast its source. The history's records must all have
// checkpoints, which [Log.MarkOwn] makes for the relay's own source.
//
// A record belongs to one source for good, as only that source's offset can show it to be saved. So the store takes the unsaved records
// under the old source, and owes them. To the new source they are only context.
func (l *Log) Move(h *History, source uint64) {
	if source == h.Source {
		return
	}
	if h.pass(l.offsets.Of(h.Source)); !h.OffAir && !h.Unwanted && len(h.unstored()) > 0 {
		(&spill{log: l, source: h.Source, lead: l.lead}).run()
	}
	h.pass(never)
	h.Source, h.stored, h.untailed = source, 0, h.end
}

// Restore keeps a run of packets that the other relay has read from its own Store. peer is that relay's source. The run's
// capture times are on the room clock.
func (l *Log) Restore(peer uint64, run trunk.Run) {
	takes := func(d *draft) bool {
		return d.Source == run.Source && d.fetchedFrom == peer && d.quarantined() == run.Stream.Quarantined() && !d.full()
	}
	if n := len(l.fetched); n == 0 || !takes(&l.fetched[n-1]) {
		l.fetched = append(l.fetched, draft{fetchedFrom: peer})
	}
	l.fetched[len(l.fetched)-1].add(run)
}

// Commit records a room's committed head, as reported by the mixer of an epoch or read from the ledger. It does nothing if a later mixer
// has reported one. safe is the head's safe time, on the room clock. The room clock is ahead of the loop's clock by lead.
func (l *Log) Commit(epoch uint64, safe clock.Time, offsets feed.Offsets, lead time.Duration) {
	if epoch >= l.epoch {
		l.epoch, l.safe, l.offsets = epoch, safe.Add(-lead), raise(l.offsets, offsets)
		for _, h := range l.histories {
			h.pass(l.offsets.Of(h.Source))
		}
		l.store.hear(l.room, safe, l.offsets, l.reviewContext(lead))
		for _, h := range slices.Backward(l.histories) {
			if h.tail != nil {
				h.tail.commit(l.room, safe, feed.Offset{Source: h.Source, Before: l.offsets.Of(h.Source)})
				break
			}
		}
	}
}

// CommitAsTold is Commit for a head that another relay has passed on. That relay has checked the mixer's epoch.
func (l *Log) CommitAsTold(safe clock.Time, offsets feed.Offsets, lead time.Duration) {
	l.Commit(l.epoch, safe, offsets, lead)
}

// Offsets returns the committed offsets. They change with the next commit.
func (l *Log) Offsets() feed.Offsets { return l.offsets }

// raise advances offsets to any later ones in to. Like a head, it forgets the oldest sources.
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

// Closed yields the histories whose streams have ended, and the copies of the other relay's streams.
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

// HeldSince returns the time since which every unsaved packet that arrived is still in the histories.
func (l *Log) HeldSince(now clock.Time) clock.Time { return max(l.began, now.Add(-Window)) }

// A Moment is what a log is told of the present.
type Moment struct {
	Now    clock.Time
	Lead   time.Duration // how far the room clock is ahead of Now
	Own    uint64        // this relay's own source
	Ticked clock.Time    // the last watermark that any subscriber may have been given
}

// Tick must be called about once in 50 ms, and just before any history is told to forget.
func (l *Log) Tick(at Moment) {
	now, lead, own := at.Now, at.Lead, at.Own
	if now.Sub(l.marked) < grain {
		return
	}
	// The new records may be as old as the last tick, which after a pause of the loop is long ago.
	made, paused := max(l.marked, l.began), now.Sub(l.marked) > checkpointsPerBlock*grain
	l.lead, l.marked, l.ticks = lead, now, l.ticks+1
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
			(&spill{log: l, source: source, lead: lead}).run()
		}
	}
	if periodic {
		l.storeFetched()
		l.release(now)
	}
}

// isOverdue reports whether a history has a packet that has been unsaved for too long. It also checks the age of the safe time, because an
// offset seems to cover packets that arrived after the room clock was set back.
func (l *Log) isOverdue(now clock.Time, h *History) bool {
	if l.store == nil || h.Unwanted || h.Empty() {
		return false
	}
	return len(h.checkpoints) > 0 && now.Sub(h.checkpoints[0].made) >= Overdue || now.Sub(l.safe) >= 2*Overdue
}

func (l *Log) storeFetched() {
	for i := range l.fetched {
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

// MarkOwn gives all records of the relay's own source a checkpoint. Call it before the relay becomes another source, since no later
// Tick would.
func (l *Log) MarkOwn(at Moment) {
	l.lead = at.Lead
	for _, h := range l.histories {
		if h.Source == at.Own {
			h.Checkpoint(max(l.marked, l.began), h.Arrived(at.Ticked, at.Lead))
		}
	}
}

// Flush has the store write all that is not saved, as the relay lets the room go or stops.
func (l *Log) Flush(at Moment) {
	l.MarkOwn(at)
	for _, h := range l.histories {
		h.pass(l.offsets.Of(h.Source))
	}
	for _, h := range l.histories {
		if len(h.checkpoints) > 0 && !h.Unwanted {
			(&spill{log: l, source: h.Source, lead: at.Lead, urgent: true}).run()
		}
	}
	l.storeFetched()
}
