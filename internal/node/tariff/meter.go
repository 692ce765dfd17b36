package tariff

import (
	"sync/atomic"
	"time"
)

const (
	// Guarantee is how many times its price a room may cost on a node that has nothing to lend. A price is a
	// mean, and this covers the ordinary rooms that talk most and lose most. It shrinks towards 1 on a node
	// whose rooms use more than it has ([Pool.Ration]). See journal/allowance.md.
	Guarantee = 2
	// burst is for how long a room may save up its allowance, for keyframes and for catching up.
	burst = 1500 * time.Millisecond
	// headroom is how many times its mean cost a room asks for, once that is more than its guarantee.
	headroom = 1.25

	// estimateError is the part of its margin that a room keeps if its CPU is only estimated. It covers speakers who all talk at once.
	estimateError = 0.25

	// tolerance is how many times its price a room may cost before admission is told.
	tolerance = 1.5
	// averagingTime is a Meter's time constant. It hides the handshakes and replays of a failover, in which no guest may be refused.
	averagingTime = 5 * time.Second
)

// A Standing is how a room's use compares with its allowance.
type Standing uint8

// The standings, from the best to the worst.
const (
	Within   Standing = iota
	Repaying          // it has used too much, and now uses less than it is allowed
	Over              // it has used too much, and still does
)

// A Meter compares what one room costs with its allowance: [Guarantee] times its price, or what its node lends it if
// that is more. The zero value is for a new room on a node that has nothing to lend. It must not be copied once it is used.
type Meter struct {
	Pools Pools
	// Standby says that the room's price is booked on another node, so that only what it uses counts here.
	Standby bool
	// Capped says that the room may borrow nothing, because a node further on could not carry it.
	Capped bool
	// Timed says that the room's CPU is measured. Otherwise it is an estimate, which is rationed only while Saturated.
	Timed bool
	// Saturated says that the node has no CPU to spare, by its own clock. A benchmark that came out low cannot feign that.
	Saturated bool
	// Speech is traffic that the room is sure of besides, in bytes a second.
	Speech int64

	cpu, bytes account
}

// Observe takes the CPU time and the bytes that the room used in some time, and its price meanwhile.
func (m *Meter) Observe(cpu time.Duration, bytes int, price Cost, over time.Duration) Standing {
	m.bytes.extra = float64(m.Speech)
	return max(
		m.settle(&m.cpu, m.Pools.CPU, float64(cpu.Microseconds()), float64(price.CPU), over),
		m.settle(&m.bytes, m.Pools.Bytes, float64(bytes), float64(price.Bytes), over),
	)
}

// Excuse takes CPU time that will be part of the next observation, and is to count for admission but not against the room.
func (m *Meter) Excuse(cpu time.Duration) { m.cpu.excused += float64(cpu.Microseconds()) }

// OverInBytes reports whether the room has had more traffic than it is allowed.
func (m *Meter) OverInBytes() bool { return m.bytes.spent > m.bytes.depth() }

// OverRation reports whether the room is one of the costliest on cores that cannot bear them all.
// It goes by the mean as well as the bucket, so that the burst of a codec that catches up is not enough.
func (m *Meter) OverRation() bool {
	a := &m.cpu
	return a.withheld > 0 && a.spent > a.depth() && a.cost > a.allowance()
}

// OverRationInBytes reports whether the room is one of the costliest on a link that cannot bear them all.
func (m *Meter) OverRationInBytes() bool { return m.bytes.withheld > 0 && m.OverInBytes() }

// Borrow asks for CPU ahead of its use, and returns how much of the total that the room wants it may have.
// Unlike the other methods, it may be called on any goroutine.
func (m *Meter) Borrow(owned, want int64) int64 {
	asked := headroom * float64(want)
	m.cpu.ahead.Store(&request{float64(owned), asked})
	return min(want, max(owned, m.Pools.CPU.book(&m.cpu.booking, owned, int64(asked), 0)))
}

// Excess returns what admission should add to the room's price.
func (m *Meter) Excess() Cost { return Cost{m.cpu.excess(), m.bytes.excess()} }

// Close gives back all that the room has booked.
func (m *Meter) Close() {
	m.Pools.CPU.close(&m.cpu.booking)
	m.Pools.Bytes.close(&m.bytes.booking)
}

// An account is of one resource.
type account struct {
	// These are moving averages. The price rises at once and falls no faster than the cost can, so speakers who leave make no excess.
	cost, price float64
	extra       float64 // see Meter.Speech
	withheld    float64 // see rationing
	// spent is the level of a leaky bucket, which drains at the rate of the allowance.
	spent   float64
	excused float64
	granted float64                 // the booking's total, as of the last reading
	ahead   atomic.Pointer[request] // by Borrow, since then
	booking booking
}

type request struct{ owned, want float64 }

func (m *Meter) settle(a *account, pool *Pool, used, price float64, over time.Duration) Standing {
	weight := over.Seconds() / (averagingTime + over).Seconds()
	a.cost += used/(averagingTime+over).Seconds() - a.cost*weight
	a.price = max(price, a.price+(price-a.price)*weight)
	c := claim{cost: a.cost, price: a.price, margin: a.margin()}
	if m.Standby {
		c.price = min(c.price, c.cost)
	}
	switch measured := m.Timed || a == &m.bytes; {
	case measured:
		a.withheld = pool.claim(&a.booking, c)
	case m.Saturated:
		a.withheld = min(pool.claim(&a.booking, c), 1-estimateError)
	default: // With no margin, it counts against the others for no more than its price.
		pool.claim(&a.booking, claim{cost: c.cost, price: c.price})
		a.withheld = max(0, a.withheld-release)
	}
	used, a.excused = used-a.excused, 0
	earned := a.allowance() * over.Seconds()
	a.spent = max(0, a.spent+used-earned)

	owned := min(a.cost, a.guarantee())
	if !m.Standby {
		owned = max(owned, price)
	}
	// It asks for enough to leave its bucket half empty, so a room loses nothing while its node can lend.
	want, payback := max(headroom*a.cost, 2*a.spent/burst.Seconds()), weight
	if m.Capped {
		want, payback = 0, 1
	} else if want <= a.guarantee() {
		want = 0
	}
	if r := a.ahead.Swap(nil); r != nil {
		owned, want = max(owned, r.owned), max(want, r.want)
	}
	a.granted = float64(pool.book(&a.booking, int64(owned), int64(want), payback))

	switch a.spent = min(a.spent, 3*a.depth()); {
	case a.spent <= a.depth():
		return Within
	case used <= earned:
		return Repaying
	}
	return Over
}

func (a *account) margin() float64 { return (Guarantee-1)*a.price + a.extra }

func (a *account) guarantee() float64 { return a.price + (1-a.withheld)*a.margin() }

func (a *account) allowance() float64 { return max(a.guarantee(), a.granted) }

func (a *account) depth() float64 { return a.allowance() * burst.Seconds() }

// excess covers the whole of a lasting loan, or admission would let in the rooms for which it is recalled.
func (a *account) excess() int64 {
	if a.cost <= tolerance*a.price {
		return 0
	}
	return int64(max(a.cost-tolerance*a.price, a.granted-a.price))
}
