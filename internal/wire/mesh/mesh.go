// Package mesh is how nodes talk to each other: HTTP and raw streams, on one
// port, under TLS in which both ends prove that they hold the cell's secret.
package mesh

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/dial"
	"kiteline.dev/kiteline/internal/sys/retry"
)

// idlePerPeer keeps enough connections that a burst of reads needs no handshakes.
const idlePerPeer = 64

// A Mesh is one node's way to and from the others.
type Mesh struct {
	// Mux holds this node's HTTP routes. They may be added at any time.
	Mux *http.ServeMux
	// HTTP reaches the others at https://ADDR/. It has no timeout of its own: a
	// dead peer is silent, so every request needs a deadline.
	HTTP *http.Client
	// Multiplexed is HTTP on one HTTP/2 connection to each node, for requests that are many or long.
	Multiplexed *http.Client
	// Bulk is Multiplexed on other connections, for large answers that can wait. On a path that is long and lossy,
	// one TCP connection carries a few Mbit/s, and all that shares it waits in one queue.
	Bulk *http.Client
	// Spilling is HTTP until many requests wait for a node, and Multiplexed for the rest. It is for requests that are repeated until answered.
	Spilling *http.Client

	identity *Identity
	streams  sync.Map // protocol name to func(net.Conn)
}

// New returns a mesh that can dial at once, and answers once it is served.
func New(id *Identity) *Mesh {
	m := &Mesh{
		Mux: http.NewServeMux(),
		HTTP: &http.Client{Transport: &http.Transport{
			DialContext:         dialForRequests,
			TLSClientConfig:     id.TLS(),
			TLSHandshakeTimeout: connlimit.HandshakeTimeout,
			MaxIdleConnsPerHost: idlePerPeer,
			IdleConnTimeout:     connlimit.IdleTimeout / 2, // The client closes first, so it never writes to a closed connection.
			DisableCompression:  true,
		}},
		Multiplexed: newMultiplexed(id),
		Bulk:        newMultiplexed(id),
		identity:    id,
	}
	m.Spilling = &http.Client{Transport: &spillingTransport{apart: m.HTTP.Transport, shared: m.Multiplexed.Transport}}
	return m
}

func newMultiplexed(id *Identity) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         dialForRequests,
		TLSClientConfig:     id.TLS(),
		TLSHandshakeTimeout: connlimit.HandshakeTimeout,
		ForceAttemptHTTP2:   true,
		HTTP2:               multiplexing(),
		IdleConnTimeout:     connlimit.IdleTimeout / 2,
		DisableCompression:  true,
	}}
}

// dialForRequests bounds a dial, which net/http lets outlive the request that began it.
func dialForRequests(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connlimit.HandshakeTimeout)
	defer cancel()
	return dial.Context(ctx, network, addr)
}

// multiplexing closes a connection whose other end has been silent for as long as a handshake may take.
// So after a long partition a new one is made, which does not wait for TCP's backed-off retransmission.
func multiplexing() *http.HTTP2Config {
	return &http.HTTP2Config{
		SendPingTimeout: connlimit.HandshakeTimeout / 2, PingTimeout: connlimit.HandshakeTimeout / 2,
		MaxConcurrentStreams: 1 << 20, MaxReceiveBufferPerConnection: 4<<20 - 1,
	}
}

// Handle has serve called, on a goroutine of its own, for each stream that a
// peer dials with this protocol. The stream is closed when serve returns.
func (m *Mesh) Handle(protocol string, serve func(net.Conn)) { m.streams.Store(protocol, serve) }

// Dial opens a stream to the node at addr. The result is a *tls.Conn.
func (m *Mesh) Dial(ctx context.Context, addr, protocol string) (net.Conn, error) {
	wire, err := dial.Context(ctx, "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("dial %s at %s: %w", protocol, addr, err)
	}
	config := m.identity.TLS()
	config.NextProtos = []string{protocol}
	conn := tls.Client(&corked{Conn: wire}, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		wire.Close()
		return nil, fmt.Errorf("dial %s at %s: %w", protocol, addr, err)
	}
	if conn.ConnectionState().NegotiatedProtocol != protocol {
		conn.Close()
		return nil, fmt.Errorf("the node at %s does not serve %s", addr, protocol)
	}
	return conn, nil
}

// Serve answers peers on l until ctx ends.
func (m *Mesh) Serve(ctx context.Context, l net.Listener) error {
	config := m.identity.TLS()
	config.GetConfigForClient = m.negotiate
	requests := &requestListener{Listener: l, conns: make(chan net.Conn), ctx: ctx}
	server := &http.Server{
		Handler:           m.Mux,
		HTTP2:             multiplexing(),
		ReadHeaderTimeout: connlimit.HandshakeTimeout,
		IdleTimeout:       connlimit.IdleTimeout,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go server.Serve(requests) //nolint:errcheck // it ends only by Close
	defer server.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()

	for {
		conn, err := l.Accept()
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil: // out of files, most likely; the peers that we have must go on
			slog.Warn("cannot accept a peer", "err", err)
			time.Sleep(retry.Backoff(0))
		default:
			go m.route(ctx, tls.Server(&corked{Conn: conn}, config), requests)
		}
	}
}

// negotiate agrees to the stream protocol that a peer asks for, if we serve it, or to HTTP/2.
func (m *Mesh) negotiate(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	for _, protocol := range hello.SupportedProtos {
		if _, ok := m.streams.Load(protocol); ok || protocol == "h2" {
			config := m.identity.TLS()
			config.NextProtos = []string{protocol}
			return config, nil
		}
	}
	return nil, nil
}

// route hands a connection to its stream's handler, or else to the HTTP server.
func (m *Mesh) route(ctx context.Context, conn *tls.Conn, requests *requestListener) {
	handshake, cancel := context.WithTimeout(ctx, connlimit.HandshakeTimeout)
	err := conn.HandshakeContext(handshake)
	cancel()
	if err != nil {
		slog.Debug("refused a peer", "from", conn.RemoteAddr(), "err", err)
		conn.Close()
		return
	}
	connlimit.SlotOf(conn).Release() // It is a node of this cell, so no flood may evict it.
	if serve, ok := m.streams.Load(conn.ConnectionState().NegotiatedProtocol); ok {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		serve.(func(net.Conn))(conn)
		return
	}
	select {
	case requests.conns <- conn:
	case <-ctx.Done():
		conn.Close()
	}
}

// A requestListener yields the connections that carry HTTP.
type requestListener struct {
	net.Listener
	conns chan net.Conn
	ctx   context.Context
}

func (l *requestListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}
