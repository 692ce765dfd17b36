package link

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

const (
	// segmentSize is what one TCP packet carries on an ordinary network.
	segmentSize = 1448
	// window is how many reads or writes may be in flight each way. When it is
	// full the sender waits, as it would for TCP.
	window = 32
	// A read buffer starts small, as signaling holds thousands open and says little.
	minRead, maxRead = 512, 64 << 10
)

// Dial opens a TCP connection that suffers the whole link. The kernel can't be
// made to lose a chosen packet, so a loss is paid as TCP would pay it at best:
// it and all behind it wait one more round trip. Dial suits http.Transport, and
// is safe for concurrent use. A cap applies to each connection on its own.
func (l *Link) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return l.dial(ctx, network, address, l.settings, nil)
}

// DialSignaling is like Dial, for a speaker's signaling, which suffers only the
// link's delay and outages.
func (l *Link) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	return l.dial(ctx, network, address, l.forSignaling(), nil)
}

func (l *Link) forSignaling() scenario.Link {
	return scenario.Link{Delay: l.settings.Delay, Jitter: l.settings.Jitter, Outage: l.settings.Break()}
}

func (l *Link) dial(ctx context.Context, network, address string, settings scenario.Link, across *border) (net.Conn, error) {
	var dialer net.Dialer
	if settings == (scenario.Link{}) && across == nil {
		return dialer.DialContext(ctx, network, address)
	}
	stream := firstConn + 2*l.dialed.Add(1)
	up := newPath(settings, l.outages, l.seed, stream)
	down := newPath(settings, l.outages, l.seed, stream+1)
	up.across, down.across = across, across
	if !sleepUntil(down.carry(up.carry(time.Now(), 1), 1), ctx.Done()) {
		return nil, ctx.Err()
	}
	inner, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: inner, up: up, inbound: make(chan chunk, window), closed: make(chan struct{})}
	go c.receive(down)
	return c, nil
}

// carry returns when the last of size bytes of a stream arrives.
func (p *Path) carry(now time.Time, size int) time.Time {
	const mostResends = 10 // keeps a link that loses everything from spinning here
	sent := now.Add(p.outages.remaining(now))
	sent = sent.Add(p.enqueue(sent, size))
	worst := 0
	for ; size > 0; size -= segmentSize {
		resends := 0
		for resends < mostResends && p.lose() {
			resends++
		}
		worst = max(worst, resends)
	}
	if p.across != nil {
		sent = p.across.carry(sent, &p.random)
	}
	return sent.Add(p.flight() * time.Duration(1+2*worst))
}

// A chunk is bytes in flight, or the error that follows the last of them.
type chunk struct {
	due  time.Time
	data []byte
	err  error
}

// A conn delays both directions of a stream, and keeps each in order. Deadlines
// act on the connection beneath it.
type conn struct {
	net.Conn
	inbound chan chunk
	unread  chunk
	closed  chan struct{}
	closing sync.Once

	mu       sync.Mutex
	up       *Path
	outbound []chunk // a goroutine sends these for as long as there are any
}

func (c *conn) receive(down *Path) {
	for buffer := make([]byte, minRead); ; {
		n, err := c.Conn.Read(buffer)
		select {
		case c.inbound <- chunk{down.carry(time.Now(), n), slices.Clone(buffer[:n]), err}:
		case <-c.closed:
			return
		}
		if err != nil {
			return
		}
		if n == len(buffer) && n < maxRead {
			buffer = make([]byte, 2*n)
		}
	}
}

func (c *conn) Read(b []byte) (int, error) {
	for len(c.unread.data) == 0 {
		if c.unread.err != nil {
			return 0, c.unread.err
		}
		select {
		case c.unread = <-c.inbound:
			if sleepUntil(c.unread.due, c.closed) {
				continue
			}
		case <-c.closed:
		}
		c.unread = chunk{err: net.ErrClosed}
	}
	n := copy(b, c.unread.data)
	c.unread.data = c.unread.data[n:]
	return n, nil
}

func (c *conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	next := chunk{due: c.up.carry(time.Now(), len(b)), data: slices.Clone(b)}
	c.outbound = append(c.outbound, next)
	waiting := len(c.outbound)
	c.mu.Unlock()
	if waiting == 1 {
		go c.send(next)
	}
	if waiting >= window && !sleepUntil(next.due, c.closed) {
		return 0, net.ErrClosed
	}
	return len(b), nil
}

func (c *conn) send(next chunk) {
	for more := true; more && sleepUntil(next.due, c.closed); {
		_, _ = c.Conn.Write(next.data) // the reader learns that the connection broke
		c.mu.Lock()
		c.outbound = slices.Delete(c.outbound, 0, 1)
		if more = len(c.outbound) > 0; more {
			next = c.outbound[0]
		}
		c.mu.Unlock()
	}
}

// Close drops whatever is in flight.
func (c *conn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// sleepUntil reports whether t came before stop.
func sleepUntil(t time.Time, stop <-chan struct{}) bool {
	wait := time.Until(t)
	if wait <= 0 {
		return true
	}
	select {
	case <-time.After(wait):
		return true
	case <-stop:
		return false
	}
}
