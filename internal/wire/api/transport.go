package api

import (
	"cmp"
	"net/http"
	"sync"
	"time"
)

// An HTTP/2 connection gets a ping after pingAfter of silence, and is closed unless that is answered within pingPatience.
const (
	pingAfter    = 5 * time.Second
	pingPatience = 10 * time.Second
)

// pinging maps a default *http.Transport to its copy with pings, so that all clients share their connections.
var pinging sync.Map

// DefaultHTTP returns a copy of [http.DefaultClient] whose transport is [WithPings].
// If the program has put a transport of another type there, that is used as it is.
func DefaultHTTP() *http.Client {
	client := *http.DefaultClient
	if base, ok := cmp.Or(client.Transport, http.DefaultTransport).(*http.Transport); ok {
		shared, known := pinging.Load(base)
		if !known {
			shared, _ = pinging.LoadOrStore(base, WithPings(base))
		}
		client.Transport = shared.(*http.Transport)
	}
	return &client
}

// WithPings returns a copy of a transport that closes dead HTTP/2 connections. Over HTTP/2 a request's timeout
// ends only its stream, so each retry would otherwise go into the same connection.
func WithPings(base *http.Transport) *http.Transport {
	t := base.Clone()
	t.HTTP2 = cmp.Or(t.HTTP2, new(http.HTTP2Config))
	t.HTTP2.SendPingTimeout = cmp.Or(t.HTTP2.SendPingTimeout, pingAfter)
	t.HTTP2.PingTimeout = cmp.Or(t.HTTP2.PingTimeout, pingPatience)
	return t
}
