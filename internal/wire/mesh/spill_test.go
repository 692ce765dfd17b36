package mesh

import (
	"net"
	"net/http"
	"sync"
	"testing"
)

func TestAPeerThatIsSlowToAnswerIsSparedAHandshakeForEachRequest(t *testing.T) {
	slow, arrived, answer := newMesh(t, "ours"), make(chan *http.Request), make(chan struct{})
	slow.Mux.HandleFunc("/", func(_ http.ResponseWriter, r *http.Request) {
		arrived <- r
		<-answer
	})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = slow.Serve(t.Context(), l) }()

	client, connections := newMesh(t, "ours").Spilling, map[string]bool{}
	var requests sync.WaitGroup
	send := func() *http.Request {
		requests.Go(func() {
			if err := get(client, l.Addr().String()); err != nil {
				t.Error(err)
			}
		})
		return <-arrived
	}
	for range 5 * mostApart {
		connections[send().RemoteAddr] = true
	}
	if len(connections) != mostApart+1 {
		t.Errorf("%d waiting requests took %d connections", 5*mostApart, len(connections))
	}
	close(answer)
	requests.Wait()
	if send().ProtoMajor != 1 {
		t.Error("once the peer has caught up, a request still shares its connection")
	}
	requests.Wait()
}
