package member

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// streams are the connections on which peers fetch Raft's messages from us.
//
// A write to a peer that has gone silent blocks once the send buffer is full. Until it times out, etcd
// neither takes that peer's new stream nor removes the peer, and while it tries to remove it, it sends
// nothing to anyone. So we reset a stream whose reader has been removed, has opened another, or
// answers again after a silence.
type streams struct {
	mu     sync.Mutex
	open   map[peerConn]stream
	silent map[string]time.Time // Since when each address has not answered.
	closed map[string]bool      // Whether it refused the last connection.
	hung   map[string]bool      // Whether it last said that its disk hangs.
}

type stream struct {
	reader uint64
	path   string
	opened time.Time
}

func newStreams() *streams {
	return &streams{open: map[peerConn]stream{}, silent: map[string]time.Time{}, closed: map[string]bool{}, hung: map[string]bool{}}
}

// add notes a request if it opens a stream, until remove is called.
func (s *streams) add(r *http.Request) (remove func()) {
	reader, err := types.IDFromString(r.Header.Get("X-Server-From"))
	if err != nil || !strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
		return func() {}
	}
	conn, st := r.Context().Value(peerConn{}).(peerConn), stream{uint64(reader), r.URL.Path, time.Now()}
	s.reset(func(old stream) bool { return old.reader == st.reader && old.path == st.path })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[conn] = st
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open, conn)
	}
}

// hear takes note of the identity with which an address has answered, or 0 if it has not.
func (s *streams) hear(now time.Time, addr string, id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	since, silent := s.silent[addr]
	if id == 0 {
		if !silent {
			s.silent[addr] = now
		}
		return
	}
	delete(s.silent, addr)
	if !silent || now.Sub(since) < ledger.RedialAfter {
		return
	}
	for conn, st := range s.open {
		if st.reader == id && st.opened.Before(since) {
			conn.reset()
		}
	}
}

// setClosed takes note of whether the machine at addr has said that no process listens there.
func (s *streams) setClosed(addr string, closed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed[addr] = closed
}

// setHung takes note of whether the member at addr has said that its disk hangs.
func (s *streams) setHung(addr string, hung bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hung[addr] = hung
}

// silence returns for how long addr has not answered, and whether its port is closed.
func (s *streams) silence(addr string) (_ time.Duration, closed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if since, silent := s.silent[addr]; silent {
		return time.Since(since), s.closed[addr]
	}
	return 0, false
}

// unreached returns those of addrs that are closed, or have not answered for ledger.RedialAfter.
func (s *streams) unreached(addrs []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		silence, closed := s.silence(addr)
		return !closed && silence < ledger.RedialAfter
	})
}

// gone reports whether the member at addr should lose its vote, as far as this one can tell.
func (s *streams) gone(addr string) bool {
	silence, closed := s.silence(addr)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hung[addr] { // It stopped taking part in Raft this long before it fell silent.
		silence += hungAfter
	}
	return closed || silence >= evictAfter
}

func (s *streams) reset(which func(stream) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn, st := range s.open {
		if which(st) {
			conn.reset()
		}
	}
}

// A peerConn is a connection that a peer has made. It has the timeouts by which
// etcd's end of it notices a peer that fell silent.
type peerConn struct{ *connlimit.Conn }

func (c peerConn) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(connTimeout)) // If this fails, so does the read.
	return c.TCPConn.Read(b)
}

func (c peerConn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(connTimeout))
	return c.TCPConn.Write(b)
}

// reset ends the connection at once. A goodbye would wait behind the data that is stuck.
func (c peerConn) reset() {
	_ = c.SetLinger(0)
	_ = c.Close()
}

type peerListener struct{ net.Listener }

func (l peerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limited := conn.(*connlimit.Conn)
	// Each read renews the deadline, so a stranger could otherwise trickle a handshake for ever.
	time.AfterFunc(connlimit.HandshakeTimeout, func() {
		if limited.Held() {
			_ = limited.Close()
		}
	})
	return peerConn{limited}, nil
}

// withConn lets a request find its connection.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, peerConn{}, conn.(*tls.Conn).NetConn())
}
