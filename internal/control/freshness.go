package control

import (
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/heartbeat"
)

const (
	// staleNews is longer than a beat takes between distant sites.
	staleNews = 150 * time.Millisecond
	// stalePatience is longer than an election.
	stalePatience = 500 * time.Millisecond
)

// freshness is how promptly the ledger's news reaches this node. One whose network
// has turned bad still hears everything, seconds late, and its speakers would be
// better off at another. When the ledger is slow for all, they would not.
type freshness struct {
	promptAt atomic.Int64 // when a beat last came promptly
	behind   atomic.Bool  // another control node has been hearing promptly since
	outrun   func() bool  // if set, whether the node's own disk or network is far slower than another's
}

// lags reports whether the node's speakers should go elsewhere. The beat that puts it behind
// comes by the bad link itself, and can take seconds; its own timing of that link is sooner.
func (f *freshness) lags(now clock.Time) bool {
	return f.behind.Load() || now.Sub(clock.Time(f.promptAt.Load())) > stalePatience && f.outrun != nil && f.outrun()
}

// prompt is what this node says of itself in its beat.
func (f *freshness) prompt(now clock.Time) bool {
	return now.Sub(clock.Time(f.promptAt.Load())) < staleNews
}

func (f *freshness) hear(now clock.Time, beat heartbeat.Report) {
	if now.Sub(beat.At) <= staleNews {
		f.promptAt.Store(int64(now))
		f.behind.Store(false)
	} else if beat.Prompt && beat.At.Sub(clock.Time(f.promptAt.Load())) > stalePatience {
		f.behind.Store(true)
	}
}
