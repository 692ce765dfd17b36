package restream

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/rtmp"
)

// listen returns the port of a listener of the test's own, on loopback.
func listen(t *testing.T, serve func(net.Conn)) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			serve(conn)
			conn.Close()
		}
	}()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	return port
}

func TestEachWayToFailHasItsCodeAndNoneShowsTheKey(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certified.Certificate())
	answer := func(then func(*rtmp.Conn, string)) func(net.Conn) {
		return func(conn net.Conn) {
			if c, key, err := rtmp.Accept(conn); err == nil {
				then(c, key)
			}
		}
	}
	admit := answer(func(c *rtmp.Conn, _ string) { _ = c.Admit(); _, _ = c.Read() })
	secure := listen(t, func(conn net.Conn) { admit(tls.Server(conn, certified.TLS)) })
	var reached atomic.Bool
	guarded := listen(t, func(net.Conn) { reached.Store(true) })
	for _, c := range []struct {
		server, allow, code string
		roots               *x509.CertPool
	}{
		{"rtmp://127.0.0.1:" + guarded, "127.0.0.2/32", "forbidden_address", nil},
		{"rtmp://localhost:" + guarded, "127.0.0.2/32", "forbidden_address", nil},
		{"rtmps://[::ffff:127.0.0.1]:" + guarded, "127.0.0.2/32", "forbidden_address", nil},
		{"rtmp://127.0.0.1:" + listen(t, admit), "127.0.0.1/32", "", nil},
		{"rtmps://127.0.0.1:" + secure, "127.0.0.1/32", "", roots},
		{"rtmps://127.0.0.1:" + secure, "127.0.0.1/32", "tls", x509.NewCertPool()},
		{"rtmps://127.0.0.1:" + listen(t, func(net.Conn) {}), "127.0.0.1/32", "tls", roots},
		{"rtmp://127.0.0.1:" + listen(t, func(c net.Conn) { _, _ = io.WriteString(c, "220 mail\r\n") }), "127.0.0.1/32", "unreachable", nil},
		{
			"rtmp://127.0.0.1:" + listen(t, answer(func(c *rtmp.Conn, key string) { c.Refuse("no such key: " + key) })),
			"127.0.0.1/32", "refused", nil,
		},
		{"rtmp://127.0.0.1:" + listen(t, answer(func(*rtmp.Conn, string) {})), "127.0.0.1/32", "refused", nil},
	} {
		s := &Service{Config: Config{RestreamAllow: prefixes(c.allow)}, roots: c.roots, Hosts: func() []string { return nil }}
		conn, err := s.connect(t.Context(), must(ParseDestination(c.server+"/app", "SECRET")))
		got := new(failure)
		if err == nil {
			conn.Close()
		} else if !errors.As(err, &got) {
			t.Errorf("%s: %v is no failure", c.server, err)
		}
		if got.code != c.code || strings.Contains(got.reason, "SECRET") {
			t.Errorf("%s: %+v, want the code %q", c.server, *got, c.code)
		}
	}
	if reached.Load() {
		t.Error("a forbidden address got a connection")
	}
}
