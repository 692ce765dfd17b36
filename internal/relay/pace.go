package relay

import (
	"time"
)

// A room's packets gather for a tick before they are sent. A longer tick makes
// longer trains, and so costs less for each packet, but adds to their delay. A loop
// with time to spare buys a short delay with it, and a busy one spends the slack
// that the promise leaves. journal/sending.md has the figures.
const (
	shortTick = 10 * time.Millisecond
	longTick  = 80 * time.Millisecond

	// The tick lengthens between these shares of a loop's time.
	easyLoad = 0.2
	hardLoad = 0.55
	// loadMemory is short enough to meet a failover's load within a second.
	loadMemory = 500 * time.Millisecond
)

// A load is the share of its time that a loop has lately spent working.
type load float64

func (l *load) observe(worked, elapsed time.Duration) {
	*l += load(float64(worked)-float64(*l)*float64(elapsed)) / load(loadMemory+elapsed)
}

func (l load) strain() load { return max(0, min(1, (l-easyLoad)/(hardLoad-easyLoad))) }

func (l load) tick() time.Duration {
	return shortTick + time.Duration(l.strain()*load(longTick-shortTick))
}
