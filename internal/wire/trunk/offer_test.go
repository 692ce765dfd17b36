package trunk

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAnOfferOutlivesAConnectionToARelaysLastLife(t *testing.T) {
	var requests atomic.Int32
	answer := OfferHandler(func(context.Context, Offer) (string, error) { return "answer", nil })
	relay := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == 2 {
			panic(http.ErrAbortHandler) // The kept connection breaks only once it is written to.
		}
		answer.ServeHTTP(w, r)
	}))
	defer relay.Close()
	for range 2 {
		if sdp, err := (Offer{}).Send(t.Context(), relay.Client(), relay.Listener.Addr().String()); sdp != "answer" {
			t.Errorf("got %q and %v", sdp, err)
		}
	}
}
