// Package retry keeps retries and hedges from multiplying the load on a server that is already slow.
//
// The first try of a call is always made. A further try is made promptly only if a [Budget] allows it.
// Otherwise the caller waits for a [Backoff], or for the try that is already under way.
package retry

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// share is how many extra tries one success pays for.
	share = 0.2
	// memory is the time constant with which a budget forgets both its successes and its spending.
	memory = 10 * time.Second
	// The ceiling of a backoff doubles from minBackoff to maxBackoff. The first spreads the clients of a dead
	// node, and the second still brings them all back within seconds of an outage's end.
	minBackoff = 400 * time.Millisecond
	maxBackoff = 3 * time.Second
)

// LogInterval is the least time between two log lines about one failure that keeps recurring.
const LogInterval = 10 * time.Second

// A Budget limits extra tries to a fifth of the recent successes, plus a reserve. With no successes at
// all, it allows the reserve at once and then as many again every 10 s. It is safe for concurrent use.
type Budget struct {
	reserve       float64
	now           func() time.Time
	spent, denied atomic.Uint64

	mu      sync.Mutex
	balance float64
	updated time.Time
}

// NewBudget returns a budget whose reserve should cover the calls that are in flight when one server dies.
func NewBudget(reserve int) *Budget { return NewBudgetOn(reserve, time.Now) }

// NewBudgetOn returns a budget that reads another clock, such as a simulation's.
func NewBudgetOn(reserve int, now func() time.Time) *Budget {
	return &Budget{reserve: float64(reserve), now: now, balance: float64(reserve), updated: now()}
}

// Earn records a success.
func (b *Budget) Earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.decay()
	b.balance += share
}

// Spend reports whether an extra try may be made now, and if so charges for it.
func (b *Budget) Spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.decay(); b.balance < 1 {
		b.denied.Add(1)
		return false
	}
	b.balance--
	b.spent.Add(1)
	return true
}

// Spent returns how many extra tries have been allowed.
func (b *Budget) Spent() uint64 { return b.spent.Load() }

// Denied returns how many extra tries have been denied.
func (b *Budget) Denied() uint64 { return b.denied.Load() }

// decay moves the balance towards the reserve, from above or from below.
func (b *Budget) decay() {
	now := b.now()
	b.balance = b.reserve + (b.balance-b.reserve)*math.Exp(-now.Sub(b.updated).Seconds()/memory.Seconds())
	b.updated = now
}

// Backoff returns a random wait, so that clients that failed together do not return together.
// failures is how many waits in a row have gone before.
func Backoff(failures int) time.Duration { return rand.N(BackoffLimit(failures)) }

// BackoffLimit returns the longest wait that [Backoff] may draw.
func BackoffLimit(failures int) time.Duration { return min(doubled(failures), maxBackoff) }

// BackoffUpTo is [Backoff] with another ceiling, for a server that need not be found again within seconds.
func BackoffUpTo(ceiling time.Duration, failures int) time.Duration {
	return rand.N(min(doubled(failures), ceiling))
}

func doubled(failures int) time.Duration {
	const maxDoublings = 8 // keeps the shift from overflowing
	return minBackoff << min(failures, maxDoublings)
}
