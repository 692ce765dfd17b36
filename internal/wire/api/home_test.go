package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"kiteline.dev/kiteline/internal/room"
)

func TestAClientLearnsARoomsCellAndFallsBackOnTheOthers(t *testing.T) {
	answer := func(name string, control ...string) *httptest.Server {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header()[ControlHeader] = control
			fmt.Fprintf(w, `{"relay": %q}`, name)
		}))
		t.Cleanup(s.Close)
		return s
	}
	home, stranger := answer("home"), answer("stranger")
	forwarder := answer("forwarder", stranger.URL, home.URL)
	c := NewClient([]string{forwarder.URL, home.URL}, "token", nil).Via(0)
	expect := func(id room.ID, want string) {
		t.Helper()
		if got, err := c.Room(t.Context(), id); got.Relay != want {
			t.Fatalf("room %s was answered by %q (%v), want %s", id, got.Relay, err, want)
		}
	}
	expect("b-aaaaaaaaaaaaaaaa", "forwarder")
	expect("b-bbbbbbbbbbbbbbbb", "home")
	expect("c-cccccccccccccccc", "forwarder")
	home.Close()
	expect("b-aaaaaaaaaaaaaaaa", "forwarder")
}
