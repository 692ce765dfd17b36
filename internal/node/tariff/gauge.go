package tariff

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"
)

const (
	// gaugeMemory is over how many readings, a second apart, a speed is averaged while the node's work stays the same.
	// A flood that asks again and again fills a cell to the highest figure, so that must not follow each garbage collection.
	gaugeMemory = 8
	// likeness is the power of the ratio of two loads by which readings at the one count at the other.
	// In an even ramp, that leaves about the last fifth of the readings.
	likeness = 3
	// mostSetup is the most that setting rooms up is credited with, as a share of their work. Its price is only an estimate,
	// and must not hide what the rooms cost. A ramp of 15 s ends with about that share.
	mostSetup = 0.4
	// mostFixed is the most of a node's CPU time that counts as its fixed cost, for the same reason.
	mostFixed = 1.0 / 3
	// A speed counts for less by half of its relative change from one reading to the next, beyond the usualWavering of a quiet host.
	usualWavering = 0.05
	// loadedShare is the share of its cores from which a node's cost is that of a full one. An emptier node looks slower than
	// it is, because of mostFixed, and because a relay spends spare time on a shorter tick.
	loadedShare = 0.4
	// suddenGrowth is a rise in a loaded node's work from one reading to the next, as when it inherits a dead node's rooms.
	// Those have no standbys yet, so for a moment all rooms look cheap.
	suddenGrowth = 1.15
	// leastSpeed is the least share of its benchmark that a node reports, whatever else has kept it busy.
	leastSpeed = 0.25
	// speedStep is the least change of a speed that is reported. Control works out its limits anew for each.
	speedStep = 0.015
	// Guests go by the highest speed, up to guestTolerance times the present one. That limit is averaged over gaugeMemory readings
	// once more, so the replays and handshakes of a failover refuse nobody.
	guestTolerance = 1.12
	// stealReadings is over how many readings steal is averaged, and usualSteal the share that admission's slack allows for.
	// A host that takes more for so long has slowed the node, though its CPU time does not show that.
	stealReadings = 30
	usualSteal    = 0.1
)

// A Speed says how many standard rooms of six one core of a relay or a mixer counts for. It is zero until that has been gauged.
type Speed struct {
	// Now is for admitting rooms.
	Now float64 `json:"now"`
	// Guests is for admitting guests. It rises with Now, and follows only a fall that lasts. It is zero on a node of format 9.
	Guests float64 `json:"guests,omitempty"`
	// Best is the most that Now has been. It is for placement, so that the rooms of a node that dies always have somewhere to go.
	Best float64 `json:"best"`
}

// A Gauge finds a node's [Speed] by comparing the prices of the work that it does with the CPU time that this takes.
// So admission follows the real cost of this build, on this host, with these clients. See journal/what-a-full-relay-costs.md.
//
// Press, Exclude and the methods that credit work may be called on any goroutine, and on a nil Gauge. Read must be called on one.
type Gauge struct {
	// Benchmark is the speed that holds until the node has shown another.
	Benchmark float64
	// Price is the CPU price of a standard room of six.
	Price int64
	// Fixed is the share of its cores that a node with rooms spends however many it has, mostly on waking up.
	// A speed leaves that out, so a node that is booked to some share of its cores is busy for that share and Fixed.
	Fixed float64
	// Full is the share of its cores that a full node keeps busy. A reading from beyond that counts only if it is under the speed for guests.
	Full  float64
	Speed Speed

	work, setup atomic.Int64 // in nanoseconds of a typical core, since the last reading
	excluded    atomic.Int64 // in nanoseconds of our CPU time, likewise
	pressed     atomic.Bool
	latest      gaugeReading
	sum         gaugeReading // of all readings, each weighted by its age and its likeness to the latest
	best        float64      // the highest speed since the start
	guests      float64      // Speed.Guests, before it is rounded to steps
	steal       float64
}

// A gaugeReading is in nanoseconds.
type gaugeReading struct {
	work, setup    float64 // of a typical core
	cpu, available float64 // of ours
	wavering       float64 // cpu, times the relative change of the yield since the reading before
}

// yield returns the work that was done for each unit of CPU time.
func (r gaugeReading) yield() float64 { return (r.work + r.setup) / r.cpu }

// speedOf returns the speed that a reading shows, or 0 if it is empty.
func (g *Gauge) speedOf(r gaugeReading) float64 {
	marginal := r.cpu - min(g.Fixed*r.available, mostFixed*r.cpu)
	return (r.work + r.setup) / max(1, marginal) * 1e6 / float64(g.Price)
}

// Credit notes that a room with a CPU price has been in full use for some time.
func (g *Gauge) Credit(price int64, over time.Duration) {
	if g != nil {
		g.work.Add(price * int64(over) / 1e6)
	}
}

// CreditUse notes that a room with a CPU price has been served for some time, in which its counted cost was cpu. A room that is in
// full use counts at least the usual share of its price. One that counts less, because it is muted or still connecting, earns less.
func (g *Gauge) CreditUse(price int64, over, cpu time.Duration, usual float64) {
	if g != nil {
		g.work.Add(int64(min(float64(price)*float64(over)/1e6, float64(cpu)/usual)))
	}
}

// CreditSetup notes work, in a typical core's time, that went into setting a room up, and that the room will not go on needing.
// A node that is filling up therefore shows the speed that it will have once it is full.
func (g *Gauge) CreditSetup(work time.Duration) {
	if g != nil {
		g.setup.Add(int64(work))
	}
}

// Exclude notes CPU time that the node has spent once, on something other than its rooms, such as fresh memory.
// No price can stand for that time, since it differs tenfold between hosts that carry the same number of rooms.
func (g *Gauge) Exclude(cpu time.Duration) {
	if g != nil {
		g.excluded.Add(int64(cpu))
	}
}

// Press notes that the node is nearly late, and saves CPU in ways that delay its rooms. That saving is the slack
// which admission must leave, so the next reading counts only if it is under the speed for guests.
func (g *Gauge) Press() {
	if g != nil {
		g.pressed.Store(true)
	}
}

// Stolen takes the share of the machine's cores that its host has taken since the last reading. Call it before each Read.
func (g *Gauge) Stolen(share float64) { g.steal += (share - g.steal) / stealReadings }

// Read takes the CPU time that the node has used since the last reading, and how much its cores had. A node that is late
// leaves work undone, and so shows nothing.
func (g *Gauge) Read(used, available time.Duration, late bool) Speed {
	used -= time.Duration(g.excluded.Swap(0))
	work, setup := float64(g.work.Swap(0)), float64(g.setup.Swap(0))
	r := gaugeReading{work: work, setup: min(setup, mostSetup*work), cpu: float64(used), available: float64(available)}
	inherited := r.cpu >= loadedShare*r.available && r.work > suddenGrowth*g.latest.work
	mayFlatter := g.pressed.Swap(false) || r.cpu > g.Full*r.available || inherited
	if late || used <= 0 {
		return g.Speed
	}
	if mayFlatter && g.speedOf(r) > cmp.Or(g.guests, g.Benchmark) {
		g.latest = r
		return g.Speed
	}
	g.add(r)

	speed := g.speedOf(g.sum) * (1 - max(0, g.sum.wavering/g.sum.cpu-usualWavering)/2)
	if g.sum.cpu >= loadedShare*g.sum.available {
		speed = max(speed, leastSpeed*g.Benchmark)
	} else {
		speed = max(speed, g.Benchmark)
	}
	g.best = max(g.best, speed)
	g.guests = max(speed, g.guests+(min(g.best, guestTolerance*speed)-g.guests)/gaugeMemory)
	g.report(&g.Speed.Now, speed*min(1, (1-g.steal)/(1-usualSteal)))
	g.report(&g.Speed.Guests, g.guests)
	g.Speed.Guests = max(g.Speed.Guests, g.Speed.Now)
	g.Speed.Best = max(g.Speed.Best, g.Speed.Guests, g.Benchmark)
	return g.Speed
}

// add weighs a reading in. What a room costs depends on the node's load, so readings at another load are soon forgotten.
func (g *Gauge) add(r gaugeReading) {
	kept := 0.0
	if last := g.latest; last.work > 0 && r.work > 0 {
		r.wavering = r.cpu * min(math.Abs(math.Log(r.yield()/last.yield())), 1-leastSpeed)
		kept = (1 - 1.0/gaugeMemory) * math.Pow(min(r.work/last.work, last.work/r.work), likeness)
	}
	s := g.sum
	g.latest, g.sum = r, gaugeReading{
		kept*s.work + r.work, kept*s.setup + r.setup, kept*s.cpu + r.cpu, kept*s.available + r.available, kept*s.wavering + r.wavering,
	}
}

// report updates one of the figures of g.Speed, if it has changed by a step.
func (g *Gauge) report(figure *float64, speed float64) {
	if speed == g.Benchmark || math.Abs(speed-*figure) > speedStep*speed {
		*figure = math.Ceil(speed)
	}
}
