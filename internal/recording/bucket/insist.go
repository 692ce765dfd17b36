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

const (
	// stuckAfter is how long a request to S3 may go without a byte moving before it may be sent again.
	stuckAfter = time.Second
	// stalledAfter takes its place for a request that has not all arrived. On a full link, TCP waits for seconds between retransmissions.
	stalledAfter = 8 * time.Second
)

// A watchdog tells a request that S3 has forgotten from a service that is slow for all.
type watchdog struct {
	served atomic.Pointer[time.Time] // when the request that last succeeded had been sent
	busy   atomic.Pointer[time.Time] // when a slow upload last moved, which says that the link is full
	probes *rate.Limiter
}

func newWatchdog() *watchdog {
	w := &watchdog{probes: rate.NewLimiter(rate.Every(stuckAfter), 1)}
	w.served.Store(new(time.Now()))
	w.busy.Store(new(time.Time))
	return w
}

// insist returns the first answer to a request. If no try is still moving bytes, it sends the request again once a later
// one has been served, and still waits for the earlier tries. To find that out in an outage, a node repeats one request a second.
func insist[T any](ctx context.Context, w *watchdog, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	var tries traffic
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: tries.add, ConnectStart: tries.dial})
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
		if total, patience := tries.moved(); total != moved {
			if moved > 0 && patience == stalledAfter {
				w.busy.Store(new(time.Now()))
			}
			active, moved = time.Now(), total
		} else if time.Since(active) >= patience && time.Since(*w.busy.Load()) >= stuckAfter &&
			(w.served.Load().After(sent) || w.probes.Allow()) {
			sent, active = time.Now(), time.Now()
			go send(sent)
		}
	}
}

// traffic follows the connections of a request's tries. It asks the kernel, whose send buffer can swallow a whole pack.
type traffic struct {
	mu      sync.Mutex
	conns   []syscall.RawConn
	dialing bool // the latest try has no connection yet
}

func (t *traffic) dial(_, _ string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dialing = true
}

func (t *traffic) add(info httptrace.GotConnInfo) {
	if secure, ok := info.Conn.(*tls.Conn); ok {
		info.Conn = secure.NetConn()
	}
	if tcp, ok := info.Conn.(*net.TCPConn); ok {
		raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
		t.mu.Lock()
		defer t.mu.Unlock()
		t.conns, t.dialing = append(t.conns, raw), false
	}
}

// moved returns the bytes so far, and for how long there may be no more.
func (t *traffic) moved() (total uint64, patience time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	sending := t.dialing
	for _, conn := range t.conns {
		moved, more := bytesMoved(conn)
		total, sending = total+moved, sending || more
	}
	if sending {
		return total, stalledAfter
	}
	return total, stuckAfter
}
