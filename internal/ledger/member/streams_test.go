package member

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/connlimit"
)

func TestOnlyTheStreamsOfAPeerThatWasLongSilentOrHasOpenedOthersAreReset(t *testing.T) {
	s, done := newStreams(), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer s.add(r)()
		_ = http.NewResponseController(w).Flush()
		<-done
	}))
	server.Listener, server.Config.ConnContext = peerListener{connlimit.Process().Limit(server.Listener.(*net.TCPListener))}, withConn
	server.StartTLS()
	defer server.Close()

	open := func(reader, kind string) io.Reader {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+rafthttp.RaftStreamPrefix+kind, nil)
		r.Header.Set("X-Server-From", reader)
		answer, err := server.Client().Do(r)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { answer.Body.Close() })
		return answer.Body
	}
	stuck, brief, silent := open("2", "/message/1"), open("3", "/message/1"), time.Now()
	s.hear(silent, "two", 0)
	s.hear(silent, "three", 0)
	fresh, superseded, successor := open("2", "/msgapp/1"), open("4", "/message/1"), open("4", "/message/1")
	s.hear(silent.Add(ledger.RedialAfter/2), "two", 0)
	s.hear(silent.Add(ledger.RedialAfter/2), "three", 3)
	s.hear(silent.Add(ledger.RedialAfter), "two", 2)
	s.hear(silent.Add(ledger.RedialAfter), "three", 3)
	close(done)

	for stream, want := range map[io.Reader]error{
		stuck: syscall.ECONNRESET, brief: nil, fresh: nil, superseded: syscall.ECONNRESET, successor: nil,
	} {
		if _, err := io.ReadAll(stream); !errors.Is(err, want) {
			t.Errorf("a stream ended with %v, want %v", err, want)
		}
	}
}
