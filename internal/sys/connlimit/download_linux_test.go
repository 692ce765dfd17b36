package connlimit

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnUnreadDownloadTakesLittleFromItsHandler(t *testing.T) {
	pool, taken := NewPool(2), make(chan int)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, release := pool.AdmitDownload(w, r)
		defer release()
		piece, sum := make([]byte, 32<<10), 0
		for err := error(nil); err == nil; sum += len(piece) {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
			_, err = w.Write(piece)
		}
		taken <- sum
	}))
	server.Listener, server.Config.ConnContext = pool.Limit(server.Listener.(*net.TCPListener)), ConnContext
	server.Start()
	defer server.Close()

	client, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_ = client.(*net.TCPConn).SetReadBuffer(64 << 10)
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	if bytes := <-taken; bytes > 1<<20 {
		t.Errorf("the handler had to make %d KB for a client that read nothing", bytes>>10)
	}
}
