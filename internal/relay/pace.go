package relay

import "time"

// A room's packets are collected for one tick and then sent. A longer tick makes larger GSO batches, so each packet
// costs less CPU but is delayed more. An idle loop therefore uses a short tick, and a busy one the longest that the
// 400 ms promise allows. journal/sending.md has the measurements.
const (
	shortTick = 10 * time.Millisecond
	longTick  = 80 * time.Millisecond
	// A client that sends no FEC, as no browser does, needs that slack for retransmissions. A browser also sizes its
	// jitter buffers for the longest wait, so all its packets pay it. stockTick bounds the tick of a room that has one.
	stockTick = 20 * time.Millisecond

	// The first milliseconds save the most. So the tick grows from shortTick at idleLoad to stockTick at lightLoad,
	// stays there up to easyLoad, and then grows to longTick at hardLoad. That is a full cell's load before any death,
	// so admission measures what rooms cost when CPU is short.
	idleLoad  = 0.06
	lightLoad = 0.12
	easyLoad  = 0.22
	hardLoad  = 0.38
	// averagingTime is the time constant of a loop's load and lateness. It lets the tick follow a failover within 1 s.
	averagingTime = 500 * time.Millisecond
)

// A load is the share of its time that a loop has lately spent working.
type load float64

// observe takes how long a step worked, and the time from that step to the next.
func (l *load) observe(worked, elapsed time.Duration) {
	*l = load(average(float64(*l), float64(worked)/float64(max(1, elapsed)), elapsed))
}

// tick returns the tick for this load.
func (l load) tick() time.Duration {
	grown := func(from, to load, by time.Duration) time.Duration {
		return time.Duration(max(0, min(1, (l-from)/(to-from))) * load(by))
	}
	return shortTick + grown(idleLoad, lightLoad, stockTick-shortTick) + grown(easyLoad, hardLoad, longTick-stockTick)
}

// tickFor returns the tick of one room on a loop whose tick is given.
func tickFor(tick time.Duration, stock bool) time.Duration {
	if stock {
		return min(tick, stockTick)
	}
	return tick
}

// listeners counts the listeners of the synthetic rooms, and those of them whose room has the stock tick.
// A real room's price assumes that tick, so admission needs no count of those.
func (c *core) listeners() (all, stock int) {
	for _, s := range c.rooms {
		if n := s.listeners(); !s.spec.real {
			if all += n; s.stock {
				stock += n
			}
		}
	}
	return all, stock
}

// average returns an exponential moving average after a sample that held for some time.
func average(mean, sample float64, held time.Duration) float64 {
	return mean + (sample-mean)*float64(held)/float64(averagingTime+held)
}
