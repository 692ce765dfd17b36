package connlimit

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/sys/poll"
)

const (
	// A tenth of the process's open files, and at least minReserve, are kept from strangers.
	reserveShare, minReserve = 10, 256
	// maxConns bounds memory where the limit on open files is very high.
	maxConns = 200_000
)

// The time limits of every TCP port. The pool is what protects a node from a flood, so
// they only have to free the connections of clients that have gone.
const (
	// HandshakeTimeout bounds a TLS handshake, and the arrival of each request.
	HandshakeTimeout = 10 * time.Second
	// WriteTimeout is how long a client may leave a response unread. A handler that streams renews it with each write.
	WriteTimeout = time.Minute
	// IdleTimeout is how long a connection may carry no request. It outlasts that of common load balancers.
	IdleTimeout = 2 * time.Minute
)

// Process returns the pool that all of this process's listeners share. Its size
// follows from RLIMIT_NOFILE, which Go raises to the hard limit at start-up.
var Process = sync.OnceValue(func() *Pool { return NewPool(sizeFor(int(min(openFiles(), 2*maxConns)))) })

// usualFiles is the traditional limit on open files, for a system that states none.
const usualFiles = 1024

func sizeFor(files int) int {
	reserve := min(max(files/reserveShare, minReserve), files/2)
	return min(files-reserve, maxConns)
}

// Listen opens a TCP port whose connections count against the [Process] pool.
func Listen(addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return Process().Limit(l.(*net.TCPListener)), nil
}

// ListenPolled is like Listen, but each connection is a [poll.Conn] where the system has those.
func ListenPolled(addr string) (net.Listener, error) {
	l, err := poll.Listen(addr)
	if err != nil {
		return nil, err
	}
	return listener{l, Process()}, nil
}

// Limit returns a listener that yields a [*Conn] with a slot in p for each connection to l.
func (p *Pool) Limit(l *net.TCPListener) net.Listener { return listener{l, p} }

type listener struct {
	net.Listener
	pool *Pool
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if polled, ok := conn.(poll.Conn); ok {
		return &polledConn{polled, l.admit(polled)}, nil
	}
	tcp := conn.(*net.TCPConn)
	return &Conn{tcp, l.admit(tcp)}, nil
}

type resettable interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
}

func (l listener) admit(conn resettable) *Slot {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	source := Source{Network(remote.AddrPort().Addr()), l.Addr().(*net.TCPAddr).AddrPort().Port()}
	slot := l.pool.Admit(source, func() {
		_ = conn.SetLinger(0) // A reset also frees whatever the kernel has queued for the client.
		_ = conn.Close()
	})
	slot.socket = conn
	return slot
}

// A polledConn is to a [poll.Conn] what a [Conn] is to a TCP connection.
type polledConn struct {
	poll.Conn
	slot *Slot
}

// NetConn returns the connection underneath.
func (c *polledConn) NetConn() net.Conn { return c.Conn }

func (c *polledConn) Close() error {
	c.slot.Release()
	return c.Conn.Close()
}

// A Conn is a TCP connection that is reset if its slot is evicted. Its server reports
// the client's [Slot.Progress], or calls [Slot.Release] once it has authenticated a peer.
//
// Reads and writes, writev included, go straight to the embedded connection.
type Conn struct {
	*net.TCPConn
	*Slot
}

// Close closes the connection and frees its slot.
func (c *Conn) Close() error {
	c.Release()
	return c.TCPConn.Close()
}

// SlotOf returns the slot of a connection, or nil if it has none. It looks through
// wrappers that have a NetConn method, as tls.Conn does.
func SlotOf(conn net.Conn) *Slot {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c.Slot
		case *polledConn:
			return c.slot
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

type slotKey struct{}

// ConnContext is for the field of that name in http.Server. It makes [FromContext] work.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, slotKey{}, SlotOf(conn))
}

// FromContext returns the slot of the connection on which a request came, or nil.
func FromContext(ctx context.Context) *Slot {
	slot, _ := ctx.Value(slotKey{}).(*Slot)
	return slot
}
