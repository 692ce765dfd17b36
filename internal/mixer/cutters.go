package mixer

import (
	"runtime"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// roomsPerCutter keeps a round from waking every core for a room or two each.
const roomsPerCutter = 8

// An order asks for a room's next part, for which the relays have delivered up to due.
type order struct {
	assignment *assignment
	due        clock.Time
	// adrift allows the room to skip time, as the relays have said what they have of it.
	adrift bool
	outage bool    // the ledger is out of reach
	lender *lender // only for a real room
	// deadline is for the part's pack, and rank for the cutters.
	deadline, rank clock.Time
}

// A receipt says that an order is done with.
type receipt struct {
	assignment *assignment
	cut        bool // unless the room had changed meanwhile
	due        clock.Time
	lag        time.Duration
	report     align.Report
	problems   []problem.Problem
	took       time.Duration // see Draft.took
	saved      int           // the part's bytes, with the speakers' own tracks
}

// cutters carry out orders, on as many cores as those are worth. Nobody waits for
// them, so one that loses its core for a while holds up only its own room.
type cutters struct {
	carryOut func(order)

	mu      sync.Mutex
	orders  []order
	next    int
	running int
}

// assign replaces the orders that have not been begun.
func (c *cutters) assign(orders []order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.orders, c.next = append(c.orders[:0], orders...), 0
	wanted := c.running + (len(orders)+roomsPerCutter-1)/roomsPerCutter
	for ; c.running < min(wanted, runtime.GOMAXPROCS(0)); c.running++ {
		go c.work()
	}
}

func (c *cutters) work() {
	for o, ok := c.take(); ok; o, ok = c.take() {
		c.carryOut(o)
		runtime.Gosched() // On one core, rounds, heartbeats and commits would otherwise wait to preempt us.
	}
}

// take returns the next order whose room is not being cut, and marks the room. A
// cutter that gets none must stop.
func (c *cutters) take() (order, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.next < len(c.orders) {
		o := c.orders[c.next]
		c.orders[c.next] = order{}
		if c.next++; o.assignment.cutting.CompareAndSwap(false, true) {
			return o, true
		}
	}
	c.running--
	return order{}, false
}
