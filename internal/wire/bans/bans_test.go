package bans

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// nodes serves each list under its name. Any other node is silent.
type nodes map[string]*List

func (n nodes) RoundTrip(r *http.Request) (*http.Response, error) {
	if n[r.URL.Host] == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	n[r.URL.Host].ServeHTTP(w, r)
	return w.Result(), nil
}

func TestABanPassesSilentAndStaleSourcesAndOutlastsThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var control, behind, sibling, edge List
		client := &http.Client{Transport: nodes{"control": &control, "behind": &behind, "sibling": &sibling, "edge": &edge}}
		renew := func(want string, banned int) {
			t.Helper()
			sibling.Renew(t.Context(), client, []string{"http://control", "http://edge"}, "")
			got := edge.Renew(t.Context(), client, []string{"http://silent", "http://behind", "http://sibling"}, "")
			if got != want || len(edge.In("r")) != banned {
				t.Fatalf("the edge has %v from %q; want %d bans from %q", edge.In("r"), got, banned, want)
			}
		}
		behind.Set(nil)
		time.Sleep(2 * maxAge)
		control.Set(Rooms{"r": {7}})
		began := time.Now()
		if renew("http://sibling", 1); time.Since(began) > Interval {
			t.Errorf("that took %v", time.Since(began))
		}
		renew("http://sibling", 1) // The list is not sent again.

		time.Sleep(maxAge - time.Since(began))
		renew("", 1)
		control.Set(nil)
		renew("http://sibling", 0)
	})
}
