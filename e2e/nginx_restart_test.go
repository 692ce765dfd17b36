package e2e

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// The control nodes are stand-ins, so that the restarts follow each other as quickly as those of an idle cell can.
//
//e2e:shared 1
func TestTheAPIBehindNginxOutlastsARollingRestart(t *testing.T) {
	c := &cell{t: t, port: freePorts(t)}
	var down [3]atomic.Bool
	for i := range down {
		node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if down[i].Load() {
				panic(http.ErrAbortHandler)
			}
		}))
		t.Cleanup(node.Close)
		c.API = append(c.API, node.URL)
	}
	c.Edges = c.API
	_, control := c.nginx()
	for restarting := range len(down) + 1 { // In the last round all are up again.
		for i := range down {
			down[i].Store(i == restarting)
		}
		for range 2 * len(down) {
			if _, ok := tryDownload(control + "/v1/rooms"); !ok {
				t.Errorf("a request has failed in round %d", restarting)
			}
		}
	}
}
