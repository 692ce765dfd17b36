package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/fetch"
)

const (
	standingPath = "/kiteline/standing"
	// askTimeout allows a new TLS connection between distant sites.
	askTimeout = 500 * time.Millisecond
)

// openPeerPort serves the member's standing for as long as the process lives,
// and on the same port the peer traffic of whichever etcd is running.
func (m *Member) openPeerPort() error {
	clientTLS, err := m.tlsFiles.ClientConfig()
	if err != nil {
		return err
	}
	m.peerClient = &http.Client{Timeout: askTimeout, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: askTimeout}).DialContext,
		TLSClientConfig:     clientTLS,
		TLSHandshakeTimeout: askTimeout,
	}}
	l, err := m.listen(m.peers)
	if err != nil {
		return err
	}
	serverTLS := m.tls.Clone()
	serverTLS.NextProtos = nil // Peers speak HTTP/1.1, a stream to a connection.
	m.peerServer = &http.Server{Handler: http.HandlerFunc(m.servePeer), ConnContext: withConn, ConnState: releasePeer, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = m.peerServer.Serve(tls.NewListener(peerListener{l}, serverTLS)) }() // It returns when the server is closed.
	return nil
}

func (m *Member) servePeer(w http.ResponseWriter, r *http.Request) {
	switch l := m.life.Load(); {
	case l != nil && r.URL.Path == standingPath:
		_ = json.NewEncoder(w).Encode(l.standing(*m.pace.Load())) // The peer will ask again.
	case l != nil && l.etcd != nil:
		defer m.streams.add(r)()
		l.etcd.peerHandler.ServeHTTP(w, r)
	default:
		http.Error(w, "this member is waiting to join", http.StatusServiceUnavailable)
	}
}

// survey asks every member for its standing.
func (m *Member) survey(ctx context.Context) survey {
	s := make(survey, len(m.peers))
	var asking sync.WaitGroup
	for i := range m.peers {
		if i == m.cfg.Self {
			s[i] = m.life.Load().standing(*m.pace.Load())
		} else {
			asking.Go(func() { s[i] = m.ask(ctx, i) })
		}
	}
	asking.Wait()
	return s
}

// An answer is a member's standing, and when it was heard.
type answer struct {
	standing
	at time.Time
}

func (m *Member) ask(ctx context.Context, member int) standing {
	addr := m.peers[member]
	var s standing
	if body, err := fetch.Get(ctx, m.peerClient, "https://"+addr+standingPath); err != nil || json.Unmarshal(body, &s) != nil {
		m.streams.hear(time.Now(), addr, 0)
		return standing{}
	}
	m.answers[member].Store(&answer{s, time.Now()})
	m.streams.hear(time.Now(), addr, s.ID)
	return s
}
