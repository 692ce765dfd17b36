// Package publish takes a mixer's parts from composed to announced: it packs
// them, makes the pack durable, and only then commits the rooms' heads.
//
// The publisher first claims a room's head in the ledger, and tells the room at which part to resume. The room then adds parts
// in order, without waiting for each commit. The publisher keeps every part until it is committed, so an outage of
// the ledger or the stores only delays them. All but the first parts of a long backlog wait in a spool on disk.
//
// A speaker may be kicked or muted after a part was composed with them in it. Unless the part can be shown to precede that
// revocation, it is dropped with all later ones, and the room is told again where to resume. So a room handles a refused commit
// exactly as it does a takeover from another mixer.
//
// [Publisher] is the state machine, which is handed the time and does no I/O.
// [Service] drives it. Its side of the ledger is a committer, which writes heads, or after [Publisher.UseLog] commits to a log.
package publish

import (
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Window is how many of a room's parts may be neither committed nor spooled. It bounds the memory
// that an outage takes once the spool's disk is full. A room should stop cutting when it has that many out: any
// more are dropped.
const Window = int(feed.MaxBacklog/feed.SegmentDuration) * feed.PartsPerSegment

// A Part is one composed part, on its way to being saved.
type Part struct {
	Room room.ID
	// Turn is that of the room's last Resume. Parts of earlier turns are dropped.
	Turn   uint64
	Number feed.Part
	// SeatsRev and SeatsVersion name the seats under which the part was composed.
	SeatsRev     int64
	SeatsVersion uint64
	// Position is when the part was due, and its place among those that its mixer has composed.
	Position room.Position
	// Deadline is the one by which the part was cut, and Late says that it was not cut on time. See package deadline.
	// They decide only when the part is packed.
	Deadline clock.Time
	Late     bool
	// Data passes to the publisher, and is best taken from [Buffer].
	Data []byte
	// Table, unless nil, lists the tracks that lie end to end in Data, the mix first.
	Table feed.Bundle
	// Anchor, unless zero, is when the part's first frame was captured. The
	// feed's first part must have one, and only a segment's first may.
	Anchor clock.Time
	// These become the head's, and must not be changed afterwards. With Last set there are only Offsets.
	Cursors, Settled []byte
	Offsets          feed.Offsets
	Messaged         uint64
	Overdraft        feed.Overdraft
	// Last ends the feed before Number, of a room that ended at EndedAt. There is then no mix, and any tracks become an addendum.
	Last    bool
	EndedAt clock.Time

	lent  bool  // an abandoned pack or the spool may still be reading Data
	place place // of Data, once that has been spilled
}

func (part *Part) isAddendum() bool { return part.Last && part.Table != nil }

// Mix returns the bytes that viewers get of the part.
func (part *Part) Mix() []byte {
	if part.Table == nil {
		return part.Data
	}
	return part.Data[:part.Table[0].Ref.Size]
}

// Kind says what has become of a room's claim or parts.
type Kind uint8

const (
	// Resume says that the room is ours. It must go on
	// from Head.Next with a keyframe, under seats at least as new as SeatsRev.
	Resume Kind = iota + 1
	// Committed says that all before Head.Next is announced. If the head has
	// ended, the publisher has forgotten the room.
	Committed
	// Deposed says that a later epoch has the room, or that its feed has ended.
	// The publisher has forgotten it.
	Deposed
	// Spooled says that the room's [Window] has moved on, although nothing has been committed.
	Spooled
)

// An Outcome is news for one room.
type Outcome struct {
	Room  room.ID
	Epoch uint64 // of the claim that this answers
	Kind  Kind
	Head  feed.Head // shares memory with the publisher, and must not be changed
	// Spooled is the number before which the uncommitted parts do not count toward the [Window].
	Spooled feed.Part

	// These are for Resume.
	Turn     uint64
	SeatsRev int64 // 0 after a claim
	// Pending is how many of the parts before Head.Next still await their commit. Head
	// then gives only their numbers, times and cursors.
	Pending int
}

// A Publisher publishes the feeds of one mixer. It is not safe for concurrent use.
type Publisher struct {
	writer  uint64
	feeds   map[room.ID]*feedState
	turns   uint64
	nextSeq uint64

	committer committer

	unclaimed []*feedState
	claimAt   clock.Time   // no claim is tried before this
	gathering []*feedState // those with parts that are in no pack yet,
	waiting   []*feedState // and those of them that may go in the next
	sealAt    clock.Time
	flights   []*flight // packs that are not through yet, oldest first

	backlogged []*feedState // rooms that await their turn to drain; see drain.go
	drainAt    clock.Time   // when the next may start

	checkedAt clock.Time // when the last seat check began
	checking  bool

	// lastCommit is how long the last commit took. steadyCommit is the lesser of that and of one that ended before it began,
	// so an outage does not raise it.
	lastCommit, steadyCommit time.Duration

	spooling spooling

	checkpoints []checkpoint // heads that go in the next pack, whichever rooms it holds

	lastSave    time.Duration // how long the last pack took to become durable
	savedAt     clock.Time    // and when it did
	restraint   int           // how many slow saves it takes until maxWrites are allowed again
	voidAt      clock.Time    // when a pack was last found void
	latestSaved uint64        // the highest number of a pack that is durable
	outcomes    []Outcome
	counts      Counts
}

// A feedState is one claim's hold on a room's feed.
type feedState struct {
	bid    ledger.Bid
	init   []byte
	ladder []feed.Opening
	head   ledger.Head // as last committed
	// Every revocation after headSeatsRev follows the head's last part. proposed is the head after all the packed parts. See proposal.go.
	headSeatsRev int64
	proposed     feed.Head
	// turn is 0 until the room is claimed, and again once it is forgotten.
	turn uint64

	// parts await their commit, starting with head.Next. The first packed are in flights.
	parts  []Part
	packed int
	// The parts before cleared have passed a seat check, and those before overdue were
	// already waiting at the last one. See seatcheck.go.
	cleared, overdue feed.Part
	// seats are the latest that the mixer has heard of, as of seatsRev.
	seats    room.Seats
	seatsRev int64

	spooled feed.Part // follows the last part that was spilled

	// packing changes whenever the room's flights are abandoned.
	packing    uint64
	packedAt   clock.Time
	deadline   clock.Time   // of its next part, while it is in the publisher's waiting
	draining   bool         // it has had its turn among the backlogged, and has not caught up yet
	drainTurns int          // that its present backlog has had
	queued     bool         // it is in the publisher's gathering, waiting or backlogged
	saved      bool         // a pack of it is durable, and has not been committed
	committing bool         // a commit has been sent, and its outcome is not known
	reading    *atomic.Bool // that of the last write that had to read its revocations
	initPacked bool
	pagePacked bool
	airPacked  uint64 // the version of the seats up to which the packs have the air log

	samples sampleTables
	tenure  *tenure // in the publisher's open log, if it has asked for one
	// dismissal is when the room last lost a relay, or 0.
	dismissal clock.Time
}

// next returns the number of the part that the room should add.
func (f *feedState) next() feed.Part { return f.head.Next + feed.Part(len(f.parts)) }

// clearedParts returns how many of the room's uncommitted parts are cleared.
func (f *feedState) clearedParts() int { return int(max(f.cleared, f.head.Next) - f.head.Next) }

// Counts are a publisher's totals.
type Counts struct {
	Packs      uint64 // sealed
	Committed  uint64 // parts
	Refused    uint64 // times that a room had to compose parts again
	Overflowed uint64 // parts beyond the window, or out of order
	Retried    uint64 // claims, writes and commits
	Closed     uint64 // logs of ours that we found closed
	Claimed    uint64 // rooms, into a log
}

// New returns a publisher whose packs carry writer, which no other may ever use.
func New(writer uint64) *Publisher {
	p := &Publisher{writer: writer, feeds: map[room.ID]*feedState{}}
	p.committer = headCommitter{p}
	return p
}

// Claim bids for a room, in place of any earlier claim of ours. The answer is
// Resume or Deposed. The initialization section is saved if the feed has none.
// A room that has a ladder also gives the openings of all its renditions, of which the first has that section.
func (p *Publisher) Claim(bid ledger.Bid, init []byte, ladder ...feed.Opening) {
	p.Release(bid.Room)
	f := &feedState{bid: bid, init: init, ladder: ladder, headSeatsRev: unknownSeats}
	p.feeds[bid.Room] = f
	p.unclaimed = append(p.unclaimed, f)
}

// Release forgets a room. A commit that is under way may still apply.
func (p *Publisher) Release(id room.ID) {
	if f := p.feeds[id]; f != nil {
		f.turn, f.parts, f.packed = 0, nil, 0
		f.packing++
		delete(p.feeds, id)
		p.committer.release(f)
	}
}

// Add queues a room's next part.
func (p *Publisher) Add(part Part) {
	f := p.feeds[part.Room]
	if f == nil || f.turn == 0 || f.turn != part.Turn {
		return
	}
	if len(f.parts)-f.from(f.spooled) == Window || part.Number != f.next() {
		p.counts.Overflowed++
		p.resume(f, part.SeatsRev)
		return
	}
	f.parts = append(f.parts, part)
	p.enqueue(f)
	p.committer.admit(f)
}

// Seat takes a room's seats as the mixer has just learned them.
func (p *Publisher) Seat(id room.ID, seats room.Seats, rev int64) {
	if f := p.feeds[id]; f != nil && rev > f.seatsRev {
		f.seats, f.seatsRev = seats, rev
		p.committer.review(f)
	}
}

// NoteDismissal says when a room last lost a relay. That relay keeps the room's packets, and stays among its sources, until
// the head in the room's key has passed them. So a log writes that head more often for a while.
func (p *Publisher) NoteDismissal(id room.ID, at clock.Time) {
	if f := p.feeds[id]; f != nil {
		f.dismissal = max(f.dismissal, at)
	}
}

// HoldsRooms reports whether the publisher has a room, or one whose release the ledger has yet to hear of.
// If the mixer stopped before that, the room's next mixer would have to wait until it was marked down.
func (p *Publisher) HoldsRooms() bool {
	c, usesLog := p.committer.(*logCommitter)
	return len(p.feeds) > 0 || usesLog && len(c.tenures) > 0
}

// Backlog returns the bytes of memory taken by the parts that await their commit.
func (p *Publisher) Backlog() (bytes int) {
	for _, f := range p.feeds {
		for _, part := range f.parts {
			bytes += cap(part.Data)
		}
	}
	return bytes
}

// Outcomes returns, in order, the news since the last call.
func (p *Publisher) Outcomes() []Outcome {
	outcomes := p.outcomes
	p.outcomes = nil
	return outcomes
}

// Counts returns the totals so far.
func (p *Publisher) Counts() Counts { return p.counts }

func (p *Publisher) tell(f *feedState, o Outcome) {
	o.Room, o.Epoch, o.Turn, o.Spooled = f.bid.Room, f.bid.Epoch, f.turn, f.spooled
	p.outcomes = append(p.outcomes, o)
}

// resume starts a new turn after the room's last part, if its head is still ours.
func (p *Publisher) resume(f *feedState, seatsRev int64) {
	if f.head.Epoch != f.bid.Epoch || f.head.Ended {
		p.depose(f, f.head.Head)
		return
	}
	p.turns++
	f.turn, f.spooled = p.turns, min(f.spooled, f.next())
	head := f.head.Head
	for _, part := range f.parts {
		if !part.Last {
			extend(&head, part)
		}
	}
	p.tell(f, Outcome{Kind: Resume, Head: head, SeatsRev: seatsRev, Pending: int(head.Next - f.head.Next)})
}

func (p *Publisher) depose(f *feedState, head feed.Head) {
	p.Release(f.bid.Room)
	p.tell(f, Outcome{Kind: Deposed, Head: head})
}

// extend moves a head's number, time and cursors past a part. It writes to no memory that the head shares.
func extend(h *feed.Head, part Part) {
	if part.Anchor != 0 {
		h.Anchors = append(slices.Clip(h.Anchors), feed.Anchor{Segment: part.Number.Segment(), At: part.Anchor})
	}
	h.Next, h.Cursors, h.Settled, h.Offsets = part.Number+1, part.Cursors, part.Settled, part.Offsets
	h.Messaged, h.Overdraft = part.Messaged, part.Overdraft
}

// repack abandons the room's flights, so that its parts go into new packs.
func (p *Publisher) repack(f *feedState) {
	for i := range f.parts[:min(f.packed, len(f.parts))] {
		f.parts[i].lent = true
	}
	f.packing++
	f.packed, f.saved, f.initPacked, f.pagePacked, f.airPacked = 0, false, false, false, 0
	p.enqueue(f)
}

func (p *Publisher) released(f *feedState) bool { return p.feeds[f.bid.Room] != f }
