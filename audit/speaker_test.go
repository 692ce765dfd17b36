package main

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestNobodyIsSeatedWithoutAnInvitation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/invitations") {
			cancel()
		}
		http.Error(w, `{"code": "forbidden", "reason": "no"}`, http.StatusForbidden)
	}))
	defer control.Close()
	n := &node{role: "control", port: control.Listener.Addr().(*net.TCPAddr).Port - 1}
	r := &room{cell: &cell{nodes: []*node{n}, rec: &record{Settled: map[string]*result{}}}, log: &roomRecord{ID: "r"}}
	r.tokens.Store(host, "token")
	r.relays.Store(&[2]assignment{})
	r.direct(ctx, rand.New(rand.NewPCG(1, 1)))
	recording.Lock()
	defer recording.Unlock()
	for _, c := range r.log.Changes {
		if c.Op != "invite" && c.Speaker != host {
			t.Errorf("it asks for %+v", c)
		}
	}
	if len(r.log.Voices) != 1 {
		t.Errorf("%d speakers talk, want only the host", len(r.log.Voices))
	}
}
