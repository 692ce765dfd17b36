package mesh

import (
	"net/http"
	"sync"
	"sync/atomic"
)

// mostApart is how many requests may wait for one peer on connections of their own.
const mostApart = 32

// A spillingTransport gives each request a connection of its own, so that a connection which a cut has stalled holds up no other request.
// But a request that is given up costs that connection, and the next costs the peer a handshake, which makes a slow peer slower still.
// So once mostApart requests wait for a peer, further ones share a connection.
type spillingTransport struct {
	apart, shared http.RoundTripper
	waiting       sync.Map // a peer's address to the *atomic.Int32 that counts its requests on connections of their own
}

func (t *spillingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	entry, _ := t.waiting.LoadOrStore(r.URL.Host, new(atomic.Int32))
	waiting := entry.(*atomic.Int32)
	if waiting.Add(1) > mostApart {
		waiting.Add(-1)
		return t.shared.RoundTrip(r)
	}
	defer waiting.Add(-1)
	return t.apart.RoundTrip(r)
}
