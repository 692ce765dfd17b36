package mesh

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/sys/fetch"
)

func newMesh(t *testing.T, secret string) *Mesh {
	t.Helper()
	id, err := NewIdentity(Secret(secret), "test", "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	return New(id)
}

// serve starts a node that answers HTTP and the stream protocol "hello".
func serve(t *testing.T, secret string) (addr string) {
	t.Helper()
	m := newMesh(t, secret)
	m.Mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	m.Handle("hello", func(conn net.Conn) { _, _ = io.WriteString(conn, "hello") })
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = m.Serve(t.Context(), l) }()
	return l.Addr().String()
}

func get(client *http.Client, addr string) error {
	response, err := client.Get("https://" + addr)
	if err == nil {
		response.Body.Close()
	}
	return err
}

func TestRequestsAndStreamsShareAPort(t *testing.T) {
	addr, peer := serve(t, "ours"), newMesh(t, "ours")
	if err := get(peer.HTTP, addr); err != nil {
		t.Error(err)
	}
	conn, err := peer.Dial(t.Context(), addr, "hello")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if said, _ := io.ReadAll(conn); string(said) != "hello" {
		t.Errorf("the stream said %q", said)
	}
	if _, err := peer.Dial(t.Context(), addr, "other"); err == nil {
		t.Error("dialled a protocol that nobody serves")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	addr := serve(t, "ours")
	if get(newMesh(t, "theirs").HTTP, addr) == nil {
		t.Error("trusted a node of another cell")
	}
	for name, config := range map[string]*tls.Config{"another cell's": newMesh(t, "theirs").identity.TLS(), "no": {}} {
		config.InsecureSkipVerify = true // the stranger does not mind who we are
		if get(&http.Client{Transport: &http.Transport{TLSClientConfig: config}}, addr) == nil {
			t.Errorf("served a client with %s certificate", name)
		}
	}
}

func TestASecretIsMadeOnceAndNeverWeak(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	first, _ := CreateSecret(path)
	if again, err := CreateSecret(path); err != nil || string(again) != string(first) {
		t.Errorf("got %q, then %q, %v", first, again, err)
	}
	_ = os.WriteFile(path, []byte("hunter2"), 0o600)
	if _, err := ReadSecret(path); err == nil {
		t.Error("took a short secret")
	}
}

func TestBulkRequestsHaveAConnectionOfTheirOwn(t *testing.T) {
	addr, peer := serve(t, "ours"), newMesh(t, "ours")
	connOf := func(client *http.Client) (conn net.Conn) {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }})
		if _, err := fetch.Get(ctx, client, "https://"+addr); err != nil {
			t.Fatal(err)
		}
		return conn
	}
	if bulk := connOf(peer.Bulk); bulk == connOf(peer.Multiplexed) || bulk != connOf(peer.Bulk) {
		t.Error("bulk requests must share one connection, and with no others")
	}
}
