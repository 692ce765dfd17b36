package mesh

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"
)

// corkSize is how much is gathered for one write: enough that the trip through
// the kernel costs little beside the bytes, and little enough to stay in cache.
const corkSize = 256 << 10

var corkBuffers = sync.Pool{New: func() any { return new([corkSize]byte) }}

// Send writes chunks to a stream, one after another. TLS by itself makes a
// system call, and wakes the peer, for each chunk and for every 16 KiB.
func Send(stream net.Conn, chunks ...[]byte) error {
	if secure, ok := stream.(*tls.Conn); ok {
		if wire, ok := secure.NetConn().(*corked); ok {
			wire.cork()
			return cmp.Or(writeAll(stream, chunks), wire.uncork())
		}
	}
	return writeAll(stream, chunks)
}

func writeAll(stream net.Conn, chunks [][]byte) error {
	for _, chunk := range chunks {
		if _, err := stream.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// A corked connection lies under TLS, and can gather its records.
type corked struct {
	net.Conn
	mu   sync.Mutex // TLS may write an alert from any goroutine
	held []byte     // nil unless corked
}

// NetConn returns the connection underneath.
func (c *corked) NetConn() net.Conn { return c.Conn }

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = corkBuffers.Get().(*[corkSize]byte)[:0]
}

func (c *corked) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(record)
	}
	if len(c.held)+len(record) > corkSize {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	c.held = append(c.held, record...)
	return len(record), nil
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.flush()
	corkBuffers.Put((*[corkSize]byte)(c.held[:corkSize]))
	c.held = nil
	return err
}

func (c *corked) flush() error {
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return err
}
