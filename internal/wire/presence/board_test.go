package presence

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

// streamsAt returns a board that has heard of open signaling streams at some API nodes.
func streamsAt(t *testing.T, nodes ...string) *Board {
	b := new(Board)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, node := range nodes {
		b.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(gone, http.MethodGet, "/?signaling=true&node="+node, nil))
	}
	return b
}

func allBut(down ...string) func(string) bool {
	return func(node string) bool { return !slices.Contains(down, node) }
}

// A stream that closes shows that its client has left, and can reach the cell. The loss of the stream's node shows neither.
func TestStreamsAtAPINodesThatAreCutOffDoNotCountAsClosed(t *testing.T) {
	b := streamsAt(t, "a", "b")
	for _, down := range [][]string{nil, {"a"}, {"a", "b"}, {"a", "b"}} {
		if !b.Amend(Conditions{}, allBut(down...)).Signaling {
			t.Errorf("with %v down, all streams count as closed", down)
		}
	}
}

func TestALostAPINodesStreamsAreForgottenOnceClientsReachAnother(t *testing.T) {
	for _, seen := range []Conditions{{Requested: true}, {Signaling: true}} {
		b := streamsAt(t, "a")
		if b.Amend(seen, allBut("a")); b.Amend(Conditions{}, allBut("a")).Signaling {
			t.Errorf("after %+v, the lost node's streams still count as open", seen)
		}
	}
}
