// Package h2 serves HTTP/2 to clients that only download. It stands in for net/http's
// server on an edge, which takes far more CPU for a feed's bytes (journal/edge-http2.md).
//
// Frames and the decoding of HPACK are x/net's. What is ours is who writes: a handler writes its own frames to the
// socket, several to a system call, where net/http hands each to two other goroutines. So nothing is queued.
// A client that does not read blocks its own handlers, and then the reading of its requests, until a timeout.
//
// Request bodies are discarded, and there is no push, priority or trailer.
package h2

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The defaults of RFC 9113, which we never ask a client to change.
const (
	defaultWindow = 65535
	maxFrameSize  = 16 << 10
	tableSize     = 4096
)

// Configure has a server speak HTTP/2 by this package. The server's ReadTimeout,
// WriteTimeout, IdleTimeout, MaxHeaderBytes and HTTP2.MaxConcurrentStreams must be set, and apply.
func Configure(server *http.Server) {
	stopping, stop := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stop)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(server *http.Server, socket *tls.Conn, handler http.Handler) {
			// net/http passes the connection's context this way to every HTTP/2 server.
			c := newConn(handler.(interface{ BaseContext() context.Context }).BaseContext(), server, socket, handler)
			defer context.AfterFunc(stopping, c.drain)()
			c.serve()
		},
	}
}

// A conn is one client's connection. One goroutine reads it, and each request has one for its handler.
type conn struct {
	ctx     context.Context
	server  *http.Server
	socket  net.Conn
	handler http.Handler
	out     *output
	idle    *time.Timer

	mu       sync.Mutex
	streams  map[uint32]*stream // those whose handlers have not returned
	lastID   uint32             // of the newest that the client has opened
	draining bool
	// window is how many more bytes of DATA the client takes on the connection, and firstWindow on a new stream.
	window, firstWindow int64
	widened             chan struct{} // closed, and replaced, when a window grows; nil if nobody waits
}

func newConn(ctx context.Context, server *http.Server, socket net.Conn, handler http.Handler) *conn {
	c := &conn{
		ctx: ctx, server: server, socket: socket, handler: handler, out: newOutput(socket, server.WriteTimeout),
		streams: map[uint32]*stream{}, window: defaultWindow, firstWindow: defaultWindow,
	}
	c.idle = time.AfterFunc(server.IdleTimeout, func() {
		c.mu.Lock()
		idle := len(c.streams) == 0
		c.mu.Unlock()
		if idle {
			c.drain()
		}
	})
	return c
}

// serve reads frames until the connection fails, and then ends its streams.
func (c *conn) serve() {
	defer c.idle.Stop()
	defer c.out.close()
	var end context.CancelFunc
	c.ctx, end = context.WithCancel(c.ctx)
	defer end()

	in := http2.NewFramer(nil, c.socket)
	in.SetMaxReadFrameSize(maxFrameSize)
	in.ReadMetaHeaders, in.MaxHeaderListSize = hpack.NewDecoder(tableSize, nil), uint32(c.server.MaxHeaderBytes)
	err := c.greet(in)
	for err == nil {
		var frame http2.Frame
		if frame, err = in.ReadFrame(); err == nil {
			err = c.handle(frame)
		}
		if bad, ok := errors.AsType[http2.StreamError](err); ok {
			err = c.reset(bad.StreamID, bad.Code)
		}
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.goAway(http2.ErrCode(code))
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		c.goAway(http2.ErrCodeFrameSize)
	}
}

// greet exchanges prefaces.
func (c *conn) greet(in *http2.Framer) error {
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.ReadTimeout)) // If it is closed, the read says so.
	defer func() { _ = c.socket.SetReadDeadline(time.Time{}) }()
	err := c.out.control(func(f *http2.Framer) error {
		return f.WriteSettings(
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.server.HTTP2.MaxConcurrentStreams)},
			http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.server.MaxHeaderBytes)})
	})
	if err != nil {
		return err
	}
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.socket, preface); err != nil || string(preface) != http2.ClientPreface {
		return errProtocol
	}
	frame, err := in.ReadFrame()
	if settings, ok := frame.(*http2.SettingsFrame); err == nil && ok {
		return c.handle(settings)
	}
	return errProtocol
}

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

func (c *conn) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.open(f)
	case *http2.WindowUpdateFrame:
		return c.widen(f.StreamID, int64(f.Increment))
	case *http2.RSTStreamFrame:
		if !c.cancel(f.StreamID) {
			return errProtocol
		}
	case *http2.DataFrame:
		if f.Length > 0 { // Its stream gets no more window, but the others must not suffer.
			return c.out.control(func(out *http2.Framer) error { return out.WriteWindowUpdate(0, f.Length) })
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.settle(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return c.out.control(func(out *http2.Framer) error { return out.WritePing(true, f.Data) })
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// open starts a request's handler.
func (c *conn) open(f *http2.MetaHeadersFrame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case f.StreamID%2 == 0:
		return errProtocol
	case f.StreamID <= c.lastID: // Trailers.
		return nil
	// A stream counts until its handler returns, so resetting streams gains a client nothing.
	// An honest one can be a little ahead of that.
	case c.draining || len(c.streams) >= 2*c.server.HTTP2.MaxConcurrentStreams:
		return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	r, ok := requestOf(f)
	if !ok {
		return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeProtocol}
	}
	s := &stream{conn: c, id: f.StreamID, window: c.firstWindow, header: http.Header{}, isHead: r.Method == http.MethodHead}
	s.ctx, s.cancel = context.WithCancelCause(c.ctx)
	c.lastID, c.streams[s.id] = s.id, s
	go s.run(r.WithContext(s.ctx))
	return nil
}

// forget ends a stream whose handler has returned.
func (c *conn) forget(s *stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.streams, s.id); len(c.streams) > 0 || c.ctx.Err() != nil {
		return
	}
	if c.draining {
		c.out.finish()
	} else {
		c.idle.Reset(c.server.IdleTimeout)
	}
}

// cancel stops a stream's handler and all its frames. It reports whether the client has ever opened that stream.
func (c *conn) cancel(id uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.streams[id]; s != nil {
		s.cancel(errReset)
	}
	return id <= c.lastID
}

// reset answers an error that concerns only one stream.
func (c *conn) reset(id uint32, code http2.ErrCode) error {
	c.cancel(id)
	c.mu.Lock()
	c.lastID = max(c.lastID, id)
	c.mu.Unlock()
	return c.out.control(func(f *http2.Framer) error { return f.WriteRSTStream(id, code) })
}

// settle applies a client's settings, and acknowledges them. Our frames never grow past the least size that it must take.
func (c *conn) settle(f *http2.SettingsFrame) error {
	const mostSettings = 100 // Each may cost a pass over the streams.
	if f.NumSettings() > mostSettings {
		return errProtocol
	}
	// No DATA that was sized by an old window may follow the acknowledgement, so this holds the output.
	return c.out.control(func(out *http2.Framer) error {
		err := f.ForeachSetting(func(s http2.Setting) error {
			switch err := s.Valid(); {
			case err != nil:
				return err
			case s.ID == http2.SettingInitialWindowSize:
				c.resize(int64(s.Val))
			}
			return nil
		})
		if err != nil {
			return err
		}
		return out.WriteSettingsAck()
	})
}

// resize changes the first window of every stream, those that are open too.
func (c *conn) resize(firstWindow int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		s.window += firstWindow - c.firstWindow
	}
	c.firstWindow = firstWindow
	c.wake()
}

// widen adds to the window of a stream, or with id 0 to that of the connection.
func (c *conn) widen(id uint32, by int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	window := &c.window
	switch s := c.streams[id]; {
	case id > c.lastID:
		return errProtocol
	case s != nil:
		window = &s.window
	case id != 0:
		return nil
	}
	if *window += by; *window > math.MaxInt32 {
		return errFlowControl
	}
	c.wake()
	return nil
}

func (c *conn) wake() {
	if c.widened != nil {
		close(c.widened)
		c.widened = nil
	}
}

// take uses up to most bytes of a stream's window. If there are none, it returns a channel that closes when there may be.
func (c *conn) take(s *stream, most int) (int, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := max(0, min(int64(most), c.window, s.window))
	c.window, s.window = c.window-n, s.window-n
	if n > 0 || most == 0 {
		return int(n), nil
	}
	if c.widened == nil {
		c.widened = make(chan struct{})
	}
	return 0, c.widened
}

// drain tells the client to take new requests elsewhere, and ends the connection once the old ones are answered.
func (c *conn) drain() {
	c.goAway(http2.ErrCodeNo)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.streams) == 0 {
		c.out.finish()
	}
}

func (c *conn) goAway(code http2.ErrCode) {
	// The connection is ending, whether or not the client hears why.
	_ = c.out.control(func(f *http2.Framer) error {
		c.mu.Lock()
		last := c.lastID
		c.draining = true
		c.mu.Unlock()
		return f.WriteGoAway(last, code, nil)
	})
}
