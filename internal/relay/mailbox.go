package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Other goroutines reach a loop in two ways. A request goes into its mailbox, and the sender waits if that is full. The ledger's news goes
// into its newsbox, which never makes a sender wait, so a loop that is stuck holds up no other loop's changes of seats.

// A topic is a kind of news that supersedes earlier news of the same kind, about the same room.
type topic uint8

const (
	seatsTopic   topic = iota // a roomSpec that has the room's seats
	unheardTopic              // one that lacks them, and so must not supersede one that has them
	adoptionTopic
	commitTopic
	dropTopic
	farRelaysTopic // It concerns no room.
)

// A newsbox holds the latest news of each topic and room, so its size is bounded by the loop's rooms. The zero value is empty.
type newsbox struct {
	mu     sync.Mutex
	latest map[subject]news
	count  int
	rev    int64 // A loop that has applied all of latest obeys the ledger up to this revision.
}

type subject struct {
	topic
	room room.ID
}

type news struct {
	number int
	apply  func(now clock.Time)
}

// put has the loop call apply, after the news that is already in the box, and before any request that is posted later.
func (b *newsbox) put(about topic, id room.ID, apply func(now clock.Time)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.count++; b.latest == nil {
		b.latest = map[subject]news{}
	}
	b.latest[subject{about, id}] = news{b.count, apply}
}

// reach notes that the box has been given all the news up to a revision of the ledger.
func (b *newsbox) reach(rev int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rev = rev
}

// take empties the box. It returns the news in order, and the revision that it leads to.
func (b *newsbox) take() ([]news, int64) {
	b.mu.Lock()
	latest, rev := b.latest, b.rev
	b.latest = nil
	if b.mu.Unlock(); latest == nil {
		return nil, rev
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b news) int { return cmp.Compare(a.number, b.number) }), rev
}

// carry has the loop start a room, or bring it up to date.
func (l *loop) carry(spec roomSpec) {
	about := seatsTopic
	if spec.unheard() {
		about = unheardTopic
	}
	l.news.put(about, spec.room, func(now clock.Time) { l.core.carry(now, spec) })
}

// post has the loop call f, unless the relay is stopping.
func (l *loop) post(f func(now clock.Time)) {
	select {
	case l.mailbox <- f:
	case <-l.relay.ctx.Done():
	}
}

// ask calls f on a loop's goroutine, and returns its result.
func ask[T any](ctx context.Context, l *loop, f func(now clock.Time, c *core) T) (none T, _ error) {
	answer := make(chan T, 1)
	select {
	case l.mailbox <- func(now clock.Time) { answer <- f(now, l.core) }:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	select {
	case a := <-answer:
		return a, nil
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// openMailbox applies the news, calls the functions that wait in the mailbox, and returns the time that it has handed them all.
// A change of seats takes effect at that time. So the time is later than the change's arrival, and earlier than its confirmation,
// even if the thread is descheduled between any two lines.
func (l *loop) openMailbox() clock.Time {
	waiting := len(l.mailbox)
	all, rev := l.news.take()
	now := l.clock.Now()
	for _, n := range all {
		n.apply(now)
	}
	l.applied.Store(rev)
	for range waiting {
		(<-l.mailbox)(now)
	}
	return now
}
