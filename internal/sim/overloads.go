package sim

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// The costs of work, at full speed. A simulated room stands for about a hundred real ones, so
// they are chosen for the load that they add up to, and not to match single operations.
const (
	// The ledger is about a third busy.
	ledgerReadCost  = 2 * time.Millisecond
	ledgerWriteCost = 12 * time.Millisecond
	// messageCost is for a heartbeat, an update of a mirror or an answer of the ledger.
	messageCost = 300 * time.Microsecond
	planCost    = time.Millisecond
	// Every API request costs acceptCost, and requestCost too unless it is shed.
	acceptCost  = 3 * time.Millisecond
	requestCost = 25 * time.Millisecond
	packCost    = 15 * time.Millisecond
	// A move costs the new relay a handshake for each speaker.
	handshakeCost = 10 * time.Millisecond
	// fullLoad is how busy a relay or a mixer is with as many rooms as it may have.
	fullLoad = 0.5
)

const (
	maxOverloads = 4
	// An overload leaves its victims between these shares of their speed.
	slowest, fastest = 0.01, 0.5
)

// planOverloads draws the times at which hosts are slow. They may overlap, and one lasts until
// all is healed, so that the checks come exactly recoveryTime after an overload's end.
func (c *cell) planOverloads() {
	one := func(role ledger.Role) []*host { return []*host{pick(c.world, c.hostsOf(role))} }
	// The ledger's members run inside the control nodes, unless the operator has an etcd.
	victims := [][]*host{
		{c.etcd.host}, one(ledger.Control), append(one(ledger.Control), c.etcd.host),
		c.hostsOf(ledger.Control), append(c.hostsOf(ledger.Control), c.etcd.host),
	}
	if c.chance(0.6) {
		for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer, ledger.Store} {
			victims = append(victims, one(role), one(role), c.hostsOf(role)[1:], c.hostsOf(role))
		}
	}
	for i := range 1 + c.IntN(maxOverloads) {
		from, until := c.between(0, troubleTime), troubleTime
		if i > 0 {
			until = c.between(from, troubleTime)
		}
		hosts, speed := pick(c.world, victims), slowest*math.Pow(fastest/slowest, c.Float64())
		c.after(from, func() {
			c.result.Overloads++
			for _, h := range hosts {
				c.after(until-from, slowDown(c, h, speed))
			}
		})
	}
}

func slowDown(c *cell, h *host, speed float64) (undo func()) {
	c.note("%s runs at %.1f%% of its speed", h.name, 100*speed)
	h.slowdowns, h.wasSlow = append(h.slowdowns, speed), true
	return func() {
		c.note("a slowdown of %s ends", h.name)
		h.speedUp(speed)
	}
}

// speedUp ends the slowdown that left the host this speed.
func (h *host) speedUp(speed float64) {
	i := slices.Index(h.slowdowns, speed)
	h.slowdowns = slices.Delete(h.slowdowns, i, i+1)
}

// speed returns the share of its full speed at which the host works now.
func (h *host) speed() float64 {
	if len(h.slowdowns) == 0 {
		return 1
	}
	return slices.Min(h.slowdowns)
}

// costOfRoom returns what one room costs its relay or its mixer in this time.
func (c *cell) costOfRoom(d time.Duration) time.Duration {
	return time.Duration(float64(d) * fullLoad / float64(c.nodeRooms))
}
