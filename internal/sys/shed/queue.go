// Package shed keeps the requests of clients from crowding out the other work of their process.
//
// Go's scheduler has no priorities. When a thousand connections are readable, a goroutine that must commit to the ledger
// waits behind all of them, at each of its steps. So requests pass through a [Queue], which lets only a few start in each
// round of the scheduler. An idle process makes a round in microseconds, and the queue stays empty. In a process that is
// short of CPU the rounds take longer, and fewer requests start each second. There is no rate or threshold to tune.
package shed

import (
	"container/list"
	"context"
	"errors"
	"sync"
)

// A Class says how urgent a piece of work is. None starts while work of an earlier class waits.
// Work that never enters the queue comes before all of them: commits, and the signaling of running rooms.
type Class int

// The classes, most urgent first.
const (
	Speaker    Class = iota // seat changes, and speakers who have no relay or no signaling
	Standby                 // connections to a standby relay
	Background              // new rooms, listings and webhooks
	Classes
)

func (c Class) String() string { return [Classes]string{"speaker", "standby", "background"}[c] }

// RequestsPerRound is how many API requests take about a millisecond of CPU.
const RequestsPerRound = 4

// maxWaiting bounds each class. Further work is refused at once.
const maxWaiting = 4096

// ErrFull says that too much work of the same class is waiting.
var ErrFull = errors.New("too many requests are waiting")

// A Queue starts work in order of class, and within a class in order of arrival. It is safe for concurrent use.
type Queue struct {
	awaitRound func()
	perRound   int

	mu      sync.Mutex
	credit  int // how many may still start in this round; while it is 0, dispatch is running
	waiting [Classes]list.List
}

// NewQueue returns a queue that starts perRound pieces of work in each round of this process's scheduler.
func NewQueue(perRound int) *Queue {
	return &Queue{awaitRound: newRounds().await, perRound: perRound, credit: perRound}
}

// Wait returns nil when work of the class may start. Otherwise it returns [ErrFull] or the error of ctx.
func (q *Queue) Wait(ctx context.Context, class Class) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.credit > 0 {
		if q.credit--; q.credit == 0 {
			go q.dispatch()
		}
		return nil
	}
	line := &q.waiting[class]
	if line.Len() >= maxWaiting {
		return ErrFull
	}
	start := make(chan struct{})
	defer line.Remove(line.PushBack(start)) // This does nothing if dispatch has removed it.
	q.mu.Unlock()
	defer q.mu.Lock()
	select {
	case <-start:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// dispatch starts the most urgent work after each round, until a round leaves credit unused.
func (q *Queue) dispatch() {
	for usedUp := true; usedUp; {
		q.awaitRound()
		q.mu.Lock()
		q.credit = q.perRound
		for class := range q.waiting {
			for line := &q.waiting[class]; q.credit > 0 && line.Len() > 0; q.credit-- {
				close(line.Remove(line.Front()).(chan struct{}))
			}
		}
		usedUp = q.credit == 0
		q.mu.Unlock()
	}
}
