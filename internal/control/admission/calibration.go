package admission

import (
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
)

const (
	// meterInterval is how often the meter is read, and meterMemory how long it
	// takes to follow a change: long enough to average out who is talking.
	meterInterval = cell.MeasureInterval
	meterMemory   = 3 * time.Second
	// meterDelay is how long a seat takes to show in a beat: its speaker connects, and
	// the node averages over a second. Without it, a flood would make rooms look cheap
	// just when it matters.
	meterDelay = 1500 * time.Millisecond
	// meterRest is how long the meter looks away when a node comes or goes. What
	// the others spend on catching up is not what their rooms cost.
	meterRest = 3 * time.Second
	// idleCores is what a node uses with no rooms at all.
	idleCores = 0.02
	// listWeight is the load, in cores, at which the measurement and the list price
	// count alike. It is a dozen rooms.
	listWeight = 0.05
	// leastMarkup keeps seats that send nothing from making rooms look free.
	leastMarkup = 0.4
	// A reading is taken at its word if openings can explain no more of it than mostDoubt.
	mostDoubt = 0.05
)

// dearestOpening is how many seconds of a room's running cost its opening may add.
// On a relay that is the handshakes, and on both it is memory that is touched for the first time.
var dearestOpening = [goods]float64{relayTime: 5, mixerTime: 2.5}

// A meter compares the CPU that the nodes use with the list price of their rooms.
type meter struct {
	delayed [meterDelay / meterInterval]price // What was seated at the last readings, oldest first.
	rest    time.Duration
	// What is seated, and how fast that grows, smoothed in step with the members' busy.
	seated, growth [goods]float64
	// settled is how far the markup was above 1 when there was last little doubt of it.
	settled [goods]float64
}

// Measure implements [cell.Capacity]. It takes one reading. It is called every meterInterval.
func (c *Controller) Measure() {
	defer c.Resize()
	seated := c.meter.delayed[0]
	copy(c.meter.delayed[:], append(c.meter.delayed[1:], c.seated))
	if c.meter.rest > 0 {
		c.meter.rest -= meterInterval
		return
	}
	smooth := func(mean *float64, x float64) { *mean += (x - *mean) * float64(meterInterval) / float64(meterMemory) }
	for g := range goods {
		smooth(&c.meter.seated[g], float64(seated[g]))
		smooth(&c.meter.growth[g], float64(c.meter.delayed[0][g]-seated[g])/meterInterval.Seconds())
	}
	for _, role := range cell.Roles {
		for _, m := range c.cell.Nodes(role) {
			// A dead node's share fades as that of its heirs grows, so the sum holds.
			busy := c.busy[m.Name]
			if m.State == ledger.Down {
				smooth(&busy, 0)
			} else {
				smooth(&busy, max(0, m.Report.Busy-m.Report.Luxury))
			}
			c.busy[m.Name] = busy
		}
	}
	for role, g := range timeOf {
		if least, most := c.markups(role); least >= (1-mostDoubt)*most && microsecond*c.meter.seated[g] > 2*listWeight {
			c.meter.settled[g] = most - 1
		}
	}
}

// microsecond is the unit of a role's time, as a share of a core.
const microsecond = 1e-6

// markups returns the least and the most that a role's real cost can be, as multiples
// of the list price. They differ while rooms are opening, since that work passes, and
// nobody can tell how much of the CPU it took.
func (c *Controller) markups(role ledger.Role) (least, most float64) {
	busy, g := listWeight, timeOf[role]
	for _, m := range c.cell.Nodes(role) {
		busy += max(0, c.busy[m.Name]-idleCores)
	}
	running := microsecond*c.meter.seated[g] + listWeight
	opening := microsecond * max(0, c.meter.growth[g]) * dearestOpening[g]
	return busy / (running + opening), busy / running
}

// coresPer returns the cores that a role really spends on one unit of its time. It
// keeps to what was last known, for as long as the readings allow that.
func (c *Controller) coresPer(role ledger.Role) float64 {
	least, most := c.markups(role)
	return microsecond * max(leastMarkup, least, min(most, 1+c.meter.settled[timeOf[role]]))
}
