// Package publish takes a mixer's parts from composed to announced: it packs
// them, makes the pack durable, and only then commits the rooms' heads.
//
// A room is claimed, and is then told where to resume. From there it adds parts
// in order, without waiting for each. If one is refused, those behind it are
// dropped, and the room is told again where to resume. So taking over and
// being refused are one and the same to a room.
//
// [Publisher] is the state machine, which is handed the time and does no I/O.
// [Service] drives it.
package publish

import (
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// Window is how many of a room's parts may await their commit. A room should
// wait when it has that many out. If it adds more they are dropped, and it is
// told to resume once the others are through.
const Window = 8

// A Part is one composed part, on its way to being saved.
type Part struct {
	Room room.ID
	// Turn is that of the room's last Resume. Parts of earlier turns are dropped.
	Turn   uint64
	Number feed.Part
	// SeatsRev is the revision of the seats under which the part was composed.
	SeatsRev int64
	// Data passes to the publisher, and is best taken from [Buffer]. With no
	// Data and Last set, the feed ends before Number.
	Data []byte
	// Anchor, unless zero, is when the part's first frame was captured. The
	// feed's first part must have one, and only a segment's first may.
	Anchor clock.Time
	// Cursors become the head's. They must not be changed afterwards.
	Cursors []byte
	// Last ends the feed.
	Last bool
}

// Kind says what has become of a room's claim or parts.
type Kind uint8

const (
	// Resume says that the room is ours and has no part under way. It must go on
	// from Head.Next with a keyframe, under seats at least as new as SeatsRev.
	Resume Kind = iota + 1
	// Committed says that all before Head.Next is announced. If the head has
	// ended, the publisher has forgotten the room.
	Committed
	// Deposed says that a later epoch has the room, or that its feed has ended.
	// The publisher has forgotten it.
	Deposed
)

// An Outcome is news for one room.
type Outcome struct {
	Room  room.ID
	Epoch uint64 // of the claim that this answers
	Kind  Kind
	Head  feed.Head // shares memory with the publisher, and must not be changed

	Turn     uint64 // for Resume
	SeatsRev int64  // for Resume; 0 after a claim
	Way      Way    // for Committed
}

// A Way is when a pack was sealed, when it was durable, and when its commit applied. If an
// answer was lost, it is not known which try that was, and the first is assumed.
type Way struct{ Sealed, Saved, Applied clock.Time }

// A Publisher publishes the feeds of one mixer. It is not safe for concurrent use.
type Publisher struct {
	writer  uint64
	feeds   map[room.ID]*feedState
	turns   uint64
	nextSeq uint64

	unclaimed []*feedState
	claimAt   clock.Time   // no claim is tried before this
	gathering []*feedState // those with parts that are in no pack yet,
	waiting   []*feedState // and those of them that may go in the next
	sealAt    clock.Time
	flights   []*flight // packs that are not through yet, oldest first

	checkpoints []checkpoint // heads that go in the next pack, whichever rooms it holds

	outcomes []Outcome
	counts   Counts
}

// A feedState is one claim's hold on a room's feed.
type feedState struct {
	bid  ledger.Bid
	init []byte
	head ledger.Head // as last committed
	// turn is 0 until the room is claimed, and again once it is forgotten.
	turn uint64

	// These describe the current turn.
	queue      []Part // not yet in a pack
	out        int    // parts added and not yet committed
	packedAt   clock.Time
	overflowed bool
	initPacked bool
	pagePacked bool
}

// Counts are a publisher's totals.
type Counts struct {
	Packs      uint64 // sealed
	Committed  uint64 // parts
	Refused    uint64 // advances
	Overflowed uint64 // parts beyond the window, or out of order
	Retried    uint64 // claims, writes and commits
}

// New returns a publisher whose packs carry writer, which no other may ever use.
func New(writer uint64) *Publisher {
	return &Publisher{writer: writer, feeds: map[room.ID]*feedState{}}
}

// Claim bids for a room, in place of any earlier claim of ours. The answer is
// Resume or Deposed. The initialization section is saved if the feed has none.
func (p *Publisher) Claim(bid ledger.Bid, init []byte) {
	p.Release(bid.Room)
	f := &feedState{bid: bid, init: init}
	p.feeds[bid.Room] = f
	p.unclaimed = append(p.unclaimed, f)
}

// Release forgets a room. A commit that is under way may still apply.
func (p *Publisher) Release(id room.ID) {
	if f := p.feeds[id]; f != nil {
		f.turn, f.queue = 0, nil
		delete(p.feeds, id)
	}
}

// Add queues a room's next part.
func (p *Publisher) Add(part Part) {
	f := p.feeds[part.Room]
	if f == nil || f.turn == 0 || f.turn != part.Turn {
		return
	}
	if f.overflowed || f.out == Window || part.Number != f.head.Next+feed.Part(f.out) {
		p.counts.Overflowed++
		if f.overflowed = true; f.out == 0 {
			p.resume(f, part.SeatsRev)
		}
		return
	}
	if len(f.queue) == 0 {
		p.gathering = append(p.gathering, f)
	}
	f.queue = append(f.queue, part)
	f.out++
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
	o.Room, o.Epoch, o.Head, o.Turn = f.bid.Room, f.bid.Epoch, f.head.Head, f.turn
	p.outcomes = append(p.outcomes, o)
}

// resume starts a new turn from the committed head, if that is still ours.
func (p *Publisher) resume(f *feedState, seatsRev int64) {
	if f.head.Epoch != f.bid.Epoch || f.head.Ended {
		p.Release(f.bid.Room)
		p.tell(f, Outcome{Kind: Deposed})
		return
	}
	p.turns++
	*f = feedState{bid: f.bid, init: f.init, head: f.head, turn: p.turns}
	p.tell(f, Outcome{Kind: Resume, SeatsRev: seatsRev})
}

// claims returns jobs for the rooms that await their claim.
func (p *Publisher) claims() (jobs []Job) {
	for feeds := range slices.Chunk(slices.DeleteFunc(p.unclaimed, p.released), ledger.HeadsPerTxn) {
		job := &claimJob{writer: p.writer, feeds: feeds}
		for _, f := range feeds {
			job.bids = append(job.bids, f.bid)
		}
		jobs = append(jobs, job)
	}
	p.unclaimed = nil
	return jobs
}

func (p *Publisher) released(f *feedState) bool { return p.feeds[f.bid.Room] != f }
