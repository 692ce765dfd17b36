package node

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"testing"

	"kiteline.dev/kiteline/internal/wire/mesh"
)

func TestThePublicPortSpeaksTLSAndSaysWhenItIsNotReady(t *testing.T) {
	id, err := mesh.NewIdentity(mesh.Secret("any"), "edge")
	if err != nil {
		t.Fatal(err)
	}
	files, err := id.WriteFiles(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := publicTLS(t.Context(), files.Cert, files.Authority); err == nil {
		t.Error("a certificate was taken for its key")
	}
	config, err := publicTLS(t.Context(), files.Cert, files.Key)
	if err != nil {
		t.Fatal(err)
	}
	l, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{Log: slog.Default()}
	n.serve(t.Context(), l, &gate{ready: n.ready, keptOut: n.keptOut})

	client := http.Client{Transport: &http.Transport{TLSClientConfig: id.TLS(), ForceAttemptHTTP2: true}}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 503, "/v1/rooms": 503} {
		res, err := client.Get("https://" + l.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, res.Body)
		if res.Body.Close(); res.StatusCode != want || res.ProtoMajor != 2 {
			t.Errorf("%s: %s %s, want %d", path, res.Proto, res.Status, want)
		}
	}
}
