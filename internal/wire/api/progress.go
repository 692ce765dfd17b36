package api

import (
	"io"
	"sync/atomic"
	"time"
)

// A progress follows the bodies of an upload's tries. If the client's own link is what slows a try, a second try only takes
// half of that link. If it is the node's, a second try is the way out. The client cannot tell which, so it goes by the deadline.
type progress struct {
	deadline time.Time
	// onPace is when a body was last read at a pace that would send all of it by the deadline.
	onPace atomic.Pointer[time.Time]
}

// patienceLeft returns for how much longer a hedge should wait: until patience has passed since the last read on pace, and at most
// until patience before the deadline. That limit is needed because buffers on the way make a try seem faster than it is.
// It is 0 for a nil progress.
func (p *progress) patienceLeft(patience time.Duration) time.Duration {
	if p == nil || p.onPace.Load() == nil {
		return 0
	}
	return min(patience-time.Since(*p.onPace.Load()), time.Until(p.deadline)-patience)
}

// follow returns a try's body of some size, which notes its reads.
func (p *progress) follow(body io.ReadCloser, size int) io.ReadCloser {
	return &followedBody{ReadCloser: body, progress: p, began: time.Now(), size: size}
}

type followedBody struct {
	io.ReadCloser
	*progress
	began      time.Time
	read, size int // bytes
}

func (b *followedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if float64(b.read)/float64(b.size) >= float64(time.Since(b.began))/float64(b.deadline.Sub(b.began)) {
		b.onPace.Store(new(time.Now()))
	}
	return n, err
}
