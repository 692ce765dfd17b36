package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
)

const (
	// headerTimeout and idleTimeout bound what a silent client can hold.
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// stopGrace lets requests in flight finish. A blocked reload takes under a second.
	stopGrace = 1500 * time.Millisecond
)

// listen opens the node's ports before anything else is done, so that one in use
// is reported at once.
func (n *Node) listen(ctx context.Context) error {
	peers, err := n.open("other nodes", hostPort(n.Listen, n.Port))
	if err != nil {
		return err
	}
	go n.Mesh.Serve(ctx, peers) //nolint:errcheck // it ends only with ctx

	if n.Role == ledger.Control || n.Role == ledger.Edge {
		public, err := n.open("the public", hostPort(n.Listen, n.Port+publicPort))
		if err != nil {
			return err
		}
		if n.TLSCert != "" {
			config, err := publicTLS(ctx, n.TLSCert, n.TLSKey)
			if err != nil {
				return err
			}
			public = tls.NewListener(public, config)
		}
		// Until the role is ready, a client is better off hearing "not here" at
		// once, and trying another node, than waiting in the backlog.
		n.gate.ready = n.ready
		n.public = n.serve(ctx, public, &n.gate)
	}
	if n.DebugAddr != "" {
		debug, err := n.open("debugging", n.DebugAddr)
		if err != nil {
			return err
		}
		n.serve(ctx, debug, n.debugRoutes())
	}
	return nil
}

func (n *Node) open(purpose, addr string) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%s cannot open its port for %s; stop what uses it, or choose another --port: %w", n.Name, purpose, err)
	}
	return l, nil
}

func (n *Node) serve(ctx context.Context, l net.Listener, handler http.Handler) *http.Server {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(n.Log.Handler(), slog.LevelWarn),
	}
	go server.Serve(l) //nolint:errcheck // it ends only by Close
	context.AfterFunc(ctx, func() { server.Close() })
	return server
}

// ServePublic answers on the public port of a control node or an edge until ctx
// ends or the node is drained, and then gives requests in flight a moment.
func (n *Node) ServePublic(ctx context.Context, handler http.Handler) {
	n.gate.handler.Store(&handler)
	select {
	case <-ctx.Done():
	case <-n.draining:
	}
	grace, cancel := context.WithTimeout(context.Background(), stopGrace)
	defer cancel()
	_ = n.public.Shutdown(grace) // what is left is closed with the node
}

// A gate answers health checks, and refuses all else until it has a handler.
type gate struct {
	ready   http.HandlerFunc
	handler atomic.Pointer[http.Handler]
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/healthz":
		alive(w, r)
		return
	case "/readyz":
		g.ready(w, r)
		return
	}
	if handler := g.handler.Load(); handler != nil {
		(*handler).ServeHTTP(w, r)
		return
	}
	w.Header().Set("Retry-After", "1")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(api.Error{
		Status: http.StatusServiceUnavailable, Code: api.Unavailable, Reason: "this node is still joining its cell; try another",
	})
}

func alive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

func (n *Node) ready(w http.ResponseWriter, r *http.Request) {
	if !n.announced.Load() || n.member != nil && !n.member.Voting() {
		http.Error(w, "this node is still joining its cell", http.StatusServiceUnavailable)
		return
	}
	alive(w, r)
}

func (n *Node) debugRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", alive)
	mux.HandleFunc("GET /readyz", n.ready)
	metrics := prometheus.Gatherers{n.Metrics}
	if n.memberIndex() >= 0 && n.embedded() {
		metrics = append(metrics, member.Metrics)
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
