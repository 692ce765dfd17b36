package control

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// newFrontWithReceiver returns a front whose webhook answers every post with a status, and the count of those posts.
func newFrontWithReceiver(t *testing.T, status int) (*front, *atomic.Int32) {
	var posts atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		posts.Add(1)
		w.WriteHeader(status)
	}))
	t.Cleanup(receiver.Close)
	return newFront(t, Config{Webhook: receiver.URL}), &posts
}

// tryToDeliver has a node look at a room once, as the first.
func tryToDeliver(t *testing.T, s *server, id room.ID) {
	w := s.newWebhook()
	w.behind[id] = backoff{}
	if must(0, w.start(t.Context(), true)); w.inFlight[id] {
		<-w.done
	}
}

func TestANodeThatReturnsPostsNothingOfARoomThatWasRetiredMeanwhile(t *testing.T) {
	f, posts := newFrontWithReceiver(t, http.StatusOK)
	id, _ := f.show(0)
	for range room.Remembered {
		must(f.operator.Invite(t.Context(), id))
	}
	brief, _ := f.show(0)
	stale := ledger.NewMirror()
	stale.Apply(f.kv.Since(ledger.StatePrefix, 0))
	must(f.kv.Do(t.Context(), ledger.Retire(id)))
	must(f.kv.Do(t.Context(), ledger.Retire(brief)))

	s := newServer(f.servers[0].config, "control", secret, f.kv, stale, clock.New(), http.DefaultClient, prometheus.NewRegistry())
	tryToDeliver(t, s, id)
	tryToDeliver(t, s, brief)
	r, held := stale.Room(id)
	s.newWebhook().deliverEvents(t.Context(), r, ledger.WebhookProgress{}) // As if it had been paused just after its read.
	if !held || posts.Load() != 0 {
		t.Errorf("a node whose mirror has the room (%v) made %d posts", held, posts.Load())
	}
}

func TestA410HoldsBackEveryNode(t *testing.T) {
	f, posts := newFrontWithReceiver(t, http.StatusGone)
	id, _ := f.show(0)
	f.catchUp()
	for _, s := range f.servers {
		tryToDeliver(t, s, id)
	}
	if queued := must(ledger.QueuedEvents(t.Context(), f.kv, id, ledger.Told{})); posts.Load() != 1 || len(queued) != 1 {
		t.Errorf("the receiver got %d posts, and is owed %v", posts.Load(), queued)
	}
}

func TestAShortPauseDoesNotEndALongerOne(t *testing.T) {
	w := newFront(t, Config{}).servers[0].newWebhook()
	for _, after := range []string{"300", ""} {
		_ = w.heed(&http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {after}}})
	}
	if left := time.Until(*w.pausedUntil.Load()); left < time.Minute {
		t.Errorf("the pause has %v left", left)
	}
}
