package bucket

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// stuckAfter is how long a request to S3 may go without a byte moving before it may be sent again.
const stuckAfter = time.Second

// A watchdog tells a request that S3 has forgotten from a service that is slow for all.
type watchdog struct {
	served atomic.Pointer[time.Time] // when the request that last succeeded had been sent
	probes *rate.Limiter
}

func newWatchdog() *watchdog {
	w := &watchdog{probes: rate.NewLimiter(rate.Every(stuckAfter), 1)}
	w.served.Store(new(time.Now()))
	return w
}

// insist returns the first answer to a request. If no try is still moving bytes, it sends the request again once a later
// one has been served, and still waits for the earlier tries. To find that out in an outage, a node repeats one request a second.
func insist[T any](ctx context.Context, w *watchdog, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	var tries traffic
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: tries.add})
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, 1+s3Timeout/stuckAfter)
	send := func(now time.Time) {
		value, err := request(ctx)
		if err == nil {
			w.served.Store(&now)
		}
		answers <- answer{value, err}
	}
	sent, look := time.Now(), time.NewTicker(stuckAfter/4)
	defer look.Stop()
	go send(sent)
	for active, moved := sent, uint64(0); ; {
		select {
		case a := <-answers:
			return a.value, a.err
		case <-look.C:
		}
		if total := tries.moved(); total != moved {
			active, moved = time.Now(), total
		} else if time.Since(active) >= stuckAfter && (w.served.Load().After(sent) || w.probes.Allow()) {
			sent, active = time.Now(), time.Now()
			go send(sent)
		}
	}
}

// traffic follows the connections of a request's tries. It asks the kernel, whose send buffer can swallow a whole pack.
type traffic struct {
	mu    sync.Mutex
	conns []syscall.RawConn
}

func (t *traffic) add(info httptrace.GotConnInfo) {
	if secure, ok := info.Conn.(*tls.Conn); ok {
		info.Conn = secure.NetConn()
	}
	if tcp, ok := info.Conn.(*net.TCPConn); ok {
		raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
		t.mu.Lock()
		defer t.mu.Unlock()
		t.conns = append(t.conns, raw)
	}
}

func (t *traffic) moved() (total uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, conn := range t.conns {
		total += bytesMoved(conn)
	}
	return total
}
