package connlimit

import (
	"net/http"
	"sync"
	"time"
)

// AdmitDownload counts a long response among the pool's. It may be evicted, and
// its writes then fail, unless it calls progress now and then. The handler must call release before it returns.
func (p *Pool) AdmitDownload(w http.ResponseWriter, r *http.Request) (progress, release func()) {
	conn, deadline := FromContext(r.Context()), &writeDeadline{w: w}
	slot := p.Admit(conn.Source(), deadline.expire)
	progress = func() {
		slot.Progress(Anonymous)
		conn.Progress(Anonymous)
		deadline.renew()
	}
	return progress, func() { deadline.detach(); slot.Release() }
}

// A writeDeadline lets another goroutine interrupt a response that is blocked in a write.
type writeDeadline struct {
	mu sync.Mutex
	w  http.ResponseWriter // nil once the deadline is final, or the handler has returned
}

func (d *writeDeadline) renew()  { d.set(time.Now().Add(WriteTimeout), false) }
func (d *writeDeadline) expire() { d.set(time.Unix(0, 0), true) }
func (d *writeDeadline) detach() { d.set(time.Now().Add(WriteTimeout), true) }

func (d *writeDeadline) set(t time.Time, final bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.w != nil {
		_ = http.NewResponseController(d.w).SetWriteDeadline(t) // If the connection has gone, the write says so.
	}
	if final {
		d.w = nil
	}
}
