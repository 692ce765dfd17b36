// Package poll serves TCP connections without waking a thread for each request.
//
// The runtime's poller wakes a thread whenever bytes come to any socket, and that costs more than a viewer's request does. A [Conn]
// is kept out of that poller. It behaves like any net.Conn until it is relaxed. From then on it is looked at together with all
// other relaxed connections, at most once in each [Period], and it can wait without a goroutine (journal/cost-of-a-viewer.md).
//
// Only Linux has such connections.
package poll

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// Period is the longest that the bytes of a relaxed connection wait to be noticed, while the process has time.
const Period = 5 * time.Millisecond

// ErrWouldBlock says that a connection has nothing to read, or no space for more.
var ErrWouldBlock = errors.New("the socket is not ready")

// A Conn is a connection that can be used without blocking.
type Conn interface {
	net.Conn
	// These are like those of net.TCPConn. The raw connection is only for setting options.
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error

	// Relax says whether what the peer sends may wait for a Period. A write that has to wait ends that.
	Relax(bool)
	// TryRead is like Read, but returns ErrWouldBlock where that would wait.
	TryRead([]byte) (int, error)
	// WhenReadable wakes w once, when TryRead may have bytes or an error to return. It takes the place of a Read that waits.
	WhenReadable(w Waiter)
	// Warm prefetches the connection's memory.
	Warm()
	// WriteBuffers writes and consumes the buffers, with one system call if the socket has space.
	WriteBuffers(*net.Buffers) error
	// TryWriteBuffers is like WriteBuffers, but returns ErrWouldBlock where that would wait.
	TryWriteBuffers(*net.Buffers) error
}

// A Waiter waits for a connection without a goroutine.
type Waiter interface {
	// Wake must not block, since other waiters may be next.
	Wake()
	// Warm prefetches what Wake will touch. It may be called on any goroutine, until Wake is.
	Warm()
}

// Beneath returns the innermost Conn under a connection, or nil. It looks through wrappers that have a NetConn method, as tls.Conn does.
func Beneath(conn net.Conn) Conn {
	for {
		switch c := conn.(type) {
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		case Conn:
			return c
		default:
			return nil
		}
	}
}
