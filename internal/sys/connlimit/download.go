package connlimit

import (
	"net/http"
	"sync"
	"time"
)

// downloadUnsent is how many bytes of a download the kernel may hold beyond TCP's window. Its default is 4 MB, which the
// handler would read from the stores for each client that reads nothing, ahead of the clients that do.
const downloadUnsent = 128 << 10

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
	limitUnsent := func(bytes int) {
		if conn != nil && conn.socket != nil && r.ProtoMajor == 1 { // HTTP/2 has a limit of its own for the whole connection.
			LimitUnsent(conn.socket, bytes)
		}
	}
	limitUnsent(downloadUnsent)
	return progress, func() { deadline.detach(); slot.Release(); limitUnsent(0) }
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
