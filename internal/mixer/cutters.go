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

// Rooms that are catching up get at least one of every catchUpShare parts that are cut, however late the others are.
const catchUpShare = 4

// An order asks for a room's next part, for which the relays have delivered up to due.
type order struct {
	assignment *assignment
	due        clock.Time
	real       bool
	// adrift allows the room to skip time, as the relays have said what they have of it.
	adrift     bool
	outage     bool // the ledger is out of reach
	lender     lender
	catchingUp bool // see Urgency
}

// A receipt says that an order is done with.
type receipt struct {
	assignment *assignment
	cut        bool // unless the room had changed meanwhile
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
	behind  int // no order before this is for a room that is catching up
	passed  int // how many orders have been taken since the last for such a room
	running int
}

// assign replaces the orders that have not been begun.
func (c *cutters) assign(orders []order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.orders, c.next, c.behind = append(c.orders[:0], orders...), 0, 0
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
	for ; c.passed >= catchUpShare-1 && c.behind < len(c.orders); c.behind++ {
		if o := c.orders[c.behind]; o.catchingUp && c.begin(c.behind) {
			return o, true
		}
	}
	for ; c.next < len(c.orders); c.next++ {
		if o := c.orders[c.next]; c.begin(c.next) {
			return o, true
		}
	}
	c.running--
	return order{}, false
}

// begin uses up the order at an index, and reports whether it is to be carried out.
func (c *cutters) begin(i int) bool {
	o := c.orders[i]
	if c.orders[i] = (order{}); o.assignment == nil || !o.assignment.cutting.CompareAndSwap(false, true) {
		return false
	}
	if c.passed++; o.catchingUp {
		c.passed = 0
	}
	return true
}
