package tariff

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// gaugeReadings is how many readings, a second apart, make one figure. Fewer would show each garbage collection.
	gaugeReadings = 3
	// loadedShare is the share of its cores from which a node's cost is that of a full one. An emptier node looks slower than
	// it is, because its idle cost falls on few rooms, and because a relay spends spare time on a shorter tick.
	loadedShare = 0.4
	// readingBias is how much faster than its reading a loaded node may yet be, while rooms open and before a death has filled it.
	// A benchmark within that is not refuted.
	readingBias = 1.12
	// leastSpeed is the least share of its benchmark that a node reports, whatever else has kept it busy.
	leastSpeed = 0.25
	// speedStep is the least change of a speed that is reported. Control works out its limits anew for each.
	speedStep = 0.015
	// stealReadings is over how many readings steal is averaged, and usualSteal the share that admission's slack allows for.
	// A host that takes more for so long has slowed the node, though its CPU time does not show that.
	stealReadings = 30
	usualSteal    = 0.1
)

// A Speed says how many standard rooms of six one core of a relay or a mixer counts for. It is zero until that has been gauged.
type Speed struct {
	// Now is for admitting rooms.
	Now float64 `json:"now"`
	// Best is the most that Now has been. It is for placement and for guests, so that a slow moment
	// does not take from rooms the space that they were admitted with.
	Best float64 `json:"best"`
}

// A Gauge finds a node's [Speed] by comparing the prices of the work that it does with the CPU time that this takes.
// So admission follows the real cost of this build, on this host, with these clients. See journal/admission.md.
//
// Credit and Exclude may be called on any goroutine, and on a nil Gauge. Read must be called on one.
type Gauge struct {
	// Benchmark is the speed that holds until the node has shown another.
	Benchmark float64
	// Price is the CPU price of a standard room of six.
	Price int64
	// Trust is what a measured speed counts for on a host that is perfectly steady. It is over 1,
	// because the shares that admission books leave space for a benchmark's error.
	Trust float64
	Speed Speed

	work, excluded atomic.Int64 // in nanoseconds of a typical core and of ours, since the last reading
	readings       [gaugeReadings]gaugeReading
	unsteadiness   float64 // the mean relative change of speed from one reading to the next
	steal          float64
}

type gaugeReading struct{ work, cpu, available float64 }

// Credit notes that a room with a CPU price has been served for some time, in which its counted cost was cpu. A room that is in
// full use counts at least the usual share of its price.
// One that counts less, because it is muted or still connecting, earns that much less.
func (g *Gauge) Credit(price int64, over, cpu time.Duration, usual float64) {
	if g != nil {
		g.work.Add(int64(min(float64(price)*float64(over)/1e6, float64(cpu)/usual)))
	}
}

// Exclude notes CPU time that went into setting rooms up, which they will not go on using.
func (g *Gauge) Exclude(cpu time.Duration) {
	if g != nil {
		g.excluded.Add(int64(cpu))
	}
}

// Stolen takes the share of the machine's cores that its host has taken since the last reading. Call it before each Read.
func (g *Gauge) Stolen(share float64) { g.steal += (share - g.steal) / stealReadings }

// Read takes the CPU time that the node has used since the last reading, and how much its cores had. A node that is late
// leaves work undone, and so shows nothing.
func (g *Gauge) Read(used, available time.Duration, late bool) Speed {
	const mostExcluded = 0.15 // It is an estimate, and must not hide what the rooms cost.
	excluded := min(float64(g.excluded.Swap(0)), mostExcluded*float64(used))
	latest := gaugeReading{float64(g.work.Swap(0)), float64(used) - excluded, float64(available)}
	if late || latest.cpu <= 0 {
		return g.Speed
	}
	if last := g.readings[0]; last.work > 0 && latest.work > 0 {
		change := math.Abs(math.Log(g.speedOf(latest) / g.speedOf(last)))
		g.unsteadiness += (min(change, 1-leastSpeed) - g.unsteadiness) / (gaugeReadings + 1)
	}
	copy(g.readings[1:], g.readings[:])
	g.readings[0] = latest
	var sum gaugeReading
	for _, r := range g.readings {
		sum = gaugeReading{sum.work + r.work, sum.cpu + r.cpu, sum.available + r.available}
	}
	measured, believed := g.speedOf(sum)*(g.Trust-g.unsteadiness/2), g.Benchmark
	if sum.cpu >= loadedShare*sum.available {
		believed = max(leastSpeed*believed, min(believed, readingBias*measured))
	}
	left := min(1, (1-g.steal)/(1-usualSteal))
	if now := left * max(believed, measured); now == g.Benchmark || math.Abs(now-g.Speed.Now) > speedStep*now {
		g.Speed.Now = math.Ceil(now)
	}
	g.Speed.Best = max(g.Speed.Best, g.Speed.Now, g.Benchmark)
	return g.Speed
}

func (g *Gauge) speedOf(r gaugeReading) float64 { return r.work / r.cpu * 1e6 / float64(g.Price) }
