// Package cork joins TLS records into one system call.
//
// crypto/tls writes each record of 16 KB to its socket by itself, and for a part of
// a feed those calls cost more than the encryption does (journal/edge-http2.md).
package cork

import (
	"net"
	"sync"
	"sync/atomic"
)

const (
	// Size is the most that a connection holds back.
	Size = 196 << 10
	// A client that does not read keeps its batch's buffer. Past maxBatches at once, writes are passed straight on.
	maxBatches = 512
)

var (
	buffers = sync.Pool{New: func() any { return new([Size]byte) }}
	batches atomic.Int32
)

// Listener returns a listener whose connections can be corked. TLS goes on top of it.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: conn}, nil
}

// A Conn passes writes straight on, except during [Conn.Batch].
type Conn struct {
	net.Conn
	mu   sync.Mutex // TLS also writes when it reads
	held []byte     // nil outside a batch
}

// Beneath returns the Conn under a connection, or nil. It looks through wrappers that have a NetConn method, as tls.Conn does.
func Beneath(conn net.Conn) *Conn {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// NetConn returns the connection underneath.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Batch sends what write writes in as few calls as it can, and returns once the socket has all of it.
// Batches must not overlap. On a nil Conn it only calls write.
func (c *Conn) Batch(write func() error) error {
	if c == nil {
		return write()
	}
	defer batches.Add(-1)
	if batches.Add(1) > maxBatches {
		return write()
	}
	buffer := buffers.Get().(*[Size]byte)
	defer buffers.Put(buffer)
	c.mu.Lock()
	c.held = buffer[:0]
	c.mu.Unlock()

	err := write()

	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		err = c.flush()
	}
	c.held = nil
	return err
}

func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held)+len(b) > Size {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	if c.held == nil || len(b) > Size {
		return c.Conn.Write(b)
	}
	c.held = append(c.held, b...)
	return len(b), nil
}

func (c *Conn) flush() (err error) {
	if len(c.held) > 0 {
		_, err = c.Conn.Write(c.held)
		c.held = c.held[:0]
	}
	return err
}
