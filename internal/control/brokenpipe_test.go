package control

import (
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

// A brokenPipe is the way to a client that has gone, before the server has noticed that.
type brokenPipe struct{ *httptest.ResponseRecorder }

func (brokenPipe) Write([]byte) (int, error) { return 0, syscall.EPIPE }

func TestAnAnswerToAClientThatHasGoneCausesNoPanic(t *testing.T) {
	f := newFront(t, Config{})
	for path, want := range map[string]int{"/v1/rooms": http.StatusOK, "/v1/rooms/none": http.StatusNotFound} {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), brokenPipe{httptest.NewRecorder()}
		r.Header.Set("Authorization", "Bearer "+f.operator.Bearer())
		if f.servers[0].routes().ServeHTTP(w, r); w.Code != want {
			t.Errorf("%s gives %d", path, w.Code)
		}
	}
}
