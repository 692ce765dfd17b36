package player

import (
	"context"
	"io"
	"net"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

// A network carries the connections of http.DefaultTransport to one server of HTTP/2, in memory.
type network struct {
	accepted chan net.Conn
	address  atomic.Int32 // the client's. What it sends from an earlier one is lost.
}

func (n *network) Addr() net.Addr { return &net.TCPAddr{} }
func (n *network) Close() error   { close(n.accepted); return nil }

func (n *network) Accept() (net.Conn, error) {
	if conn, open := <-n.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type clientConn struct {
	net.Conn
	network *network
	address int32
}

func (c clientConn) Write(p []byte) (int, error) {
	if c.address != c.network.address.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// newNetwork replaces a global, so its tests are not parallel.
func newNetwork(t *testing.T, serve http.HandlerFunc) *network {
	n, before, protocols := &network{accepted: make(chan net.Conn)}, http.DefaultTransport, new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	http.DefaultTransport = &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		n.accepted <- theirs
		return clientConn{ours, n, n.address.Load()}, nil
	}}
	server := &http.Server{Protocols: protocols, Handler: serve, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(n) }()
	t.Cleanup(func() { http.DefaultTransport, _ = before, server.Close() })
	return n
}

func TestDefaultClientsAreBackWithin30sOfAChangeOfAddress(t *testing.T) {
	for name, ask := range map[string]func(context.Context) (any, error){
		"player": func(ctx context.Context) (any, error) { return Open(ctx, Config{Feeds: feeds("token")[:1]}) },
		"API": func(ctx context.Context) (any, error) {
			return api.NewClient([]string{"http://a"}, "", nil).Room(ctx, "r")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t, func(w http.ResponseWriter, r *http.Request) {
					_, _ = io.WriteString(w, map[string]string{"index.m3u8": "#EXT-X-ENDLIST", "r": "{}"}[path.Base(r.URL.Path)])
				})
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				for address := range int32(2) {
					n.address.Store(address)
					if _, err := ask(ctx); err != nil {
						t.Fatalf("from address %d: %v", address, err)
					}
				}
			})
		})
	}
}

func TestADownloadOutlastsASilenceOf29sAndItsConnectionIsNotUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).Flush()
			time.Sleep(29 * time.Second)
			_, _ = io.WriteString(w, "track")
		})
		for range 2 {
			body, err := api.NewClient([]string{"http://a"}, "", nil).OpenTrack(t.Context(), "r", "1.mp4")
			if err != nil {
				t.Fatal(err)
			}
			n.address.Add(1)
			if got, err := io.ReadAll(body); string(got) != "track" {
				t.Errorf("read %q: %v", got, err)
			}
			body.Close()
		}
	})
}
