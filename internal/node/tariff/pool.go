package tariff

import (
	"slices"
	"sync"
)

// These are the most that rooms may book of a node's resources. Admission goes by them too, and gives the reasons.
const (
	RelayShare = 0.59
	MixerShare = 0.94
	LinkShare  = 0.9
	// RelayRoomShare is the part of RelayShare that new rooms may book. The rest is for the guests of those that are open.
	RelayRoomShare = 0.54
)

// regrowth is by what factor a loan must grow to count as a new one.
const regrowth = 1.5

// A Pool is one resource of a node. It books each room's price, whether that fits or not, and lends out the rest. A loan
// stays for as long as it is wanted, unless the prices come to need it. Then the newest loans are recalled first.
//
// It is safe for concurrent use. A nil Pool has nothing to lend.
type Pool struct {
	mu           sync.Mutex
	size, booked int64
	loans        []*booking // oldest first
	rationing    rationing
}

// Pools are the resources that a room draws on.
type Pools struct {
	CPU, Bytes *Pool
	Gauge      *Gauge // may be nil
}

// NewPools returns pools that are empty until they are resized.
func NewPools() Pools { return Pools{CPU: new(Pool), Bytes: new(Pool)} }

// Resize sets how much may be booked of each.
func (p Pools) Resize(to Cost) {
	p.CPU.resize(to.CPU)
	p.Bytes.resize(to.Bytes)
}

func (p *Pool) resize(to int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size = to
}

// A booking is one room's part of a pool, whose lock guards it.
type booking struct {
	owned  int64 // what cannot be recalled
	total  int64 // with the loan, or 0 if there is none
	ranked int64 // the least total since it took its place among the loans
	closed bool
}

func (b *booking) held() int64 { return max(b.owned, b.total) }

// book sets what a room owns, and returns how much it may have of the total that it wants. That is 0 if it has no loan.
// Of a loan that is more than it wants, a share is paid back.
func (p *Pool) book(b *booking, owned, want int64, payback float64) int64 {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.closed {
		return 0
	}
	total := want + int64(float64(b.total-want)*(1-payback))
	if want > b.total {
		total = max(b.total, min(want, p.size-p.booked+b.held()))
	}
	p.set(b, owned, total)
	for p.booked > p.size && len(p.loans) > 0 {
		newest := p.loans[len(p.loans)-1]
		p.set(newest, newest.owned, newest.total-(p.booked-p.size))
	}
	return b.total
}

func (p *Pool) set(b *booking, owned, total int64) {
	if total <= owned {
		total = 0
	}
	grown := float64(total) > regrowth*float64(b.ranked)
	if b.total > 0 && (total == 0 || grown) {
		p.loans = slices.DeleteFunc(p.loans, func(other *booking) bool { return other == b })
	}
	if b.ranked = min(b.ranked, total); grown {
		p.loans, b.ranked = append(p.loans, b), total
	}
	p.booked += max(owned, total) - b.held()
	b.owned, b.total = owned, total
}

func (p *Pool) close(b *booking) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.set(b, 0, 0)
		delete(p.rationing.claims, b)
		b.closed = true
	}
}
