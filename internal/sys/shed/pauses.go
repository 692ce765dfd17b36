package shed

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// shortestPause is well over what a starved process waits for a CPU.
	shortestPause = time.Second
	// afterPause is time enough to read all that has waited in the sockets.
	afterPause = time.Second
)

// Pauses notices that the process has stood still. What it reads just afterwards may be of any age,
// and its sender may long since have had it done elsewhere. It is safe for concurrent use.
type Pauses struct{ ran, resumed atomic.Pointer[time.Time] }

// Watch looks out for pauses until ctx ends.
func (p *Pauses) Watch(ctx context.Context) {
	for tick := time.Tick(shortestPause / 10); ctx.Err() == nil; <-tick {
		p.run(time.Now())
	}
}

func (p *Pauses) run(now time.Time) {
	if p.overdue(now) {
		p.resumed.Store(&now)
	}
	p.ran.Store(&now)
}

func (p *Pauses) overdue(now time.Time) bool {
	ran := p.ran.Load()
	return ran != nil && now.Sub(*ran) > shortestPause
}

// JustResumed reports whether a pause has just ended, even if Watch has not run since.
func (p *Pauses) JustResumed(now time.Time) bool {
	if p.overdue(now) {
		return true
	}
	resumed := p.resumed.Load()
	return resumed != nil && now.Sub(*resumed) < afterPause
}
