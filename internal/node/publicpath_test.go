package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAWHIPSessionsLocationIsUnderThePublicURLsPath(t *testing.T) {
	const session = "/v1/rooms/r/whip?session=1"
	api := http.NewServeMux()
	api.HandleFunc("/v1/rooms/r/whip", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", session)
		w.WriteHeader(http.StatusCreated)
	})
	for publicPath, want := range map[string]string{"": session, "/": session, "/shows/": "/shows" + session, "/v1": "/v1" + session} {
		flags := Flags{PublicURL: "https://example.com" + publicPath}
		for _, target := range []string{session, want} { // through the proxy, and without it
			w := httptest.NewRecorder()
			flags.UnderPublicPath(api).ServeHTTP(w, httptest.NewRequest(http.MethodPost, target, nil))
			if got := w.Header().Get("Location"); got != want {
				t.Errorf("under %q, %s gets %d with the Location %q", publicPath, target, w.Code, got)
			}
		}
	}
}

func TestAPublicURLWithAQueryOrAFragmentIsRefused(t *testing.T) {
	for url, valid := range map[string]bool{"https://a.example/shows": true, "https://a.example/?a": false, "https://a.example#a": false} {
		if err := (&Flags{Port: 7000, PublicURL: url}).Validate(); (err == nil) != valid {
			t.Errorf("%s: %v", url, err)
		}
	}
}
