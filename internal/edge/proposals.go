package edge

import (
	"context"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// awaitBytes waits for a read that has begun. Any number of goroutines may call it.
type awaitBytes = func() ([]byte, error)

// proposals reads the heads that logs point to. Polls overlap while the stores are slow, and each would read the same heads again.
// So a read is shared for a second or two. Nobody needs a head for longer, which spares it the cache and a goroutine of its own.
type proposals struct {
	read func(context.Context, feed.Ref) awaitBytes

	mu            sync.Mutex
	recent, older map[feed.Ref]awaitBytes
	since         time.Time       // when recent was begun
	ctx           context.Context // of the reads in recent
}

func newProposals(read func(context.Context, feed.Ref) awaitBytes) *proposals {
	return &proposals{read: read}
}

// begin is a [commitlog.Reader.Begin]. A read that has failed is not shared any further.
func (p *proposals) begin(ref feed.Ref) awaitBytes {
	p.mu.Lock()
	defer p.mu.Unlock()
	if age := time.Since(p.since); age >= feed.SegmentDuration {
		if p.older = p.recent; age >= 2*feed.SegmentDuration {
			p.older = nil
		}
		ctx, cancel := context.WithCancel(context.Background())
		time.AfterFunc(flightTimeout, cancel)
		p.recent, p.since, p.ctx = make(map[feed.Ref]awaitBytes, len(p.older)), time.Now(), ctx
	}
	shared := p.recent[ref]
	if shared == nil {
		shared = p.older[ref]
	}
	if shared == nil {
		shared = p.read(p.ctx, ref)
		p.recent[ref] = shared
	}
	return func() ([]byte, error) {
		data, err := shared()
		if err != nil {
			p.forget(ref)
			return nil, storesFailed(err)
		}
		return data, nil
	}
}

func (p *proposals) forget(ref feed.Ref) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.recent, ref)
	delete(p.older, ref)
}
