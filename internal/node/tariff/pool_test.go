package tariff

import (
	"testing"
	"time"
)

const (
	reading = 250 * time.Millisecond
	price   = 1000
)

// use has each room use so many times its price for some time, and returns the worst standing of each.
func use(d time.Duration, meters []*Meter, times ...float64) []Standing {
	worst := make([]Standing, len(times))
	for range d / reading {
		for i, n := range times {
			worst[i] = max(worst[i], meters[i].Observe(time.Duration(n*price)*reading/1e6, 0, Cost{CPU: price, Bytes: 1}, reading))
		}
	}
	return worst
}

func onOneNode(rooms int, size int64) (meters []*Meter) {
	pools := NewPools()
	pools.Resize(Cost{CPU: size * price, Bytes: 100})
	for range rooms {
		meters = append(meters, &Meter{Pools: pools})
	}
	return meters
}

func TestALoanComesAtOnceAndStaysUntilThePricesNeedIt(t *testing.T) {
	m := onOneNode(12, 12)
	if got := use(20*time.Second, m, 4, 1); got[0] != Within {
		t.Fatal("a room was refused what its node could spare")
	}
	if got := use(20*time.Second, m, 4, 20); got[0] != Within || got[1] != Over {
		t.Errorf("beside a greedy room, the standings are %v", got)
	}
	if got := use(20*time.Second, m, 4, 20, 1, 1, 1, 1, 1); got[0] != Within {
		t.Error("new rooms recalled the older loan")
	}
	got := use(20*time.Second, m, 4, 20, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1.9)
	if got[0] != Over || got[2] != Within || got[11] != Within {
		t.Errorf("on a full node, the standings are %v", got)
	}
	for _, meter := range m {
		meter.Close()
		meter.Borrow(price, 2*price) // as by an encoder that is still running
	}
	if p := m[0].Pools.CPU; p.booked != 0 || len(p.loans) != 0 {
		t.Errorf("with no room left, %d is booked, with %d loans", p.booked, len(p.loans))
	}
}

func TestALoanThatIsNotUsedGoesToTheNextRoom(t *testing.T) {
	m := onOneNode(2, 7)
	use(20*time.Second, m, 5, 1)
	if got := m[0].Excess().CPU; got != 5*price {
		t.Errorf("admission is told of %d, and the loan is %d", got, 5*price)
	}
	use(20*time.Second, m, 1, 1)
	if got := use(20*time.Second, m, 1, 5); got[1] != Within {
		t.Error("the first room has kept its loan")
	}
}

func TestAStandbysPriceIsNotBooked(t *testing.T) {
	m := onOneNode(3, 4)
	m[0].Standby, m[1].Standby = true, true
	if got := use(20*time.Second, m, 0, 0, 3.5); got[2] != Within {
		t.Error("idle standbys took what the node could have lent")
	}
}
