package control

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// signed checks a delivery as a receiver would, from the printed secret alone.
func signed(h http.Header, body []byte) bool {
	mac := hmac.New(sha256.New, must(base64.StdEncoding.DecodeString(strings.TrimPrefix(WebhookSecret(secret), "whsec_"))))
	mac.Write([]byte(h.Get("webhook-id") + "." + h.Get("webhook-timestamp") + "." + string(body)))
	return h.Get("webhook-signature") == "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func TestTheWebhookHearsEveryEventInOrderThroughFailures(t *testing.T) {
	deliveries := make(chan api.Delivery, 1000)
	var calls atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		if body, err := io.ReadAll(r.Body); err != nil || calls.Add(1)%2 == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else if !signed(r.Header, body) || r.Header.Get("Content-Type") != "application/json" || json.Unmarshal(body, &d) != nil {
			t.Errorf("a bad delivery: %v %s", r.Header, body)
		} else {
			deliveries <- d
		}
	}))
	defer receiver.Close()

	var version uint64
	var opened bool
	hear := func(until uint64) {
		for version < until {
			select {
			case d := <-deliveries:
				opened = opened || d.Opened
				for _, e := range d.Events {
					if e.Version > version+1 || !opened {
						t.Fatalf("heard event %d after %d", e.Version, version)
					}
					version = max(version, e.Version)
				}
			case <-time.After(time.Minute):
				t.Fatalf("heard nothing after event %d", version)
			}
		}
	}

	f := newFront(t, Config{Webhook: receiver.URL})
	first, die := context.WithCancel(t.Context())
	go f.servers[0].callWebhook(first)
	id, _ := f.show(2)
	hear(5)
	die()
	must(f.operator.Change(t.Context(), id, room.Kick, 2))
	go f.servers[1].callWebhook(t.Context())
	hear(must(f.operator.EndRoom(t.Context(), id)).Version)
}

func TestAReceiverThatHangsOnOneRoomDelaysNoOther(t *testing.T) {
	hanging, heard := make(chan struct{}), make(chan error, 100)
	var first atomic.Pointer[http.Request]
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); first.CompareAndSwap(nil, r) {
			close(hanging)
			<-r.Context().Done()
		} else {
			heard <- first.Load().Context().Err()
		}
	}))
	t.Cleanup(receiver.Close)
	f := newFront(t, Config{Webhook: receiver.URL})
	go f.servers[0].callWebhook(t.Context())
	f.show(0)
	<-hanging
	f.show(0)
	if <-heard != nil {
		t.Error("the second room waited until the first room's delivery had timed out")
	}
}

func TestACellStaysInItsServiceUntilTheWebhookHasHeardAll(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	f := newFront(t, Config{Webhook: receiver.URL})
	s := f.servers[0]
	id, _ := f.show(1)
	must(f.operator.EndRoom(t.Context(), id))
	if refusal := s.mayStop(t.Context(), true); refusal == nil || refusal.Code != api.Unavailable {
		t.Fatalf("with a room's end untold, the removal gets %v", refusal)
	}
	go s.callWebhook(t.Context())
	for began := time.Now(); s.mayStop(t.Context(), true) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the removal is refused for good")
		}
	}
}

// The receiver acts on each id once, as the standard advises. Its answers are lost until the first node has died.
func TestARetriedWebhookKeepsItsID(t *testing.T) {
	type post struct {
		id string
		api.Delivery
	}
	posts := make(chan post, 1000)
	var answering atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p := post{id: r.Header.Get("Webhook-Id")}
		if json.NewDecoder(r.Body).Decode(&p.Delivery) != nil {
			return // The node has died.
		}
		if len(p.Events) > 0 && !answering.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
		posts <- p
	}))
	t.Cleanup(receiver.Close)
	seen, version := map[string]bool{}, uint64(0)
	actUntil := func(last uint64) {
		for version < last {
			select {
			case p := <-posts:
				for _, e := range p.Events {
					if seen[p.id] {
						break
					}
					if version++; e.Version != version {
						t.Fatalf("%s is a new id with event %d, where %d is next", p.id, e.Version, version)
					}
				}
				seen[p.id] = true
			case <-time.After(time.Minute):
				t.Fatalf("heard nothing after event %d", version)
			}
		}
	}

	f := newFront(t, Config{Webhook: receiver.URL})
	first, die := context.WithCancel(t.Context())
	go f.servers[0].callWebhook(first)
	id, _ := f.show(0)
	actUntil(1)
	must(f.operator.Invite(t.Context(), id))
	die()
	answering.Store(true)
	go f.servers[1].callWebhook(t.Context())
	actUntil(must(f.operator.EndRoom(t.Context(), id)).Version)
}

func TestTheWebhookWaitsAsItsReceiverAsks(t *testing.T) {
	for _, c := range []struct {
		status     int
		retryAfter string
		want       time.Duration
	}{
		{http.StatusTooManyRequests, "", time.Second},
		{http.StatusServiceUnavailable, "2", 2 * time.Second},
		{http.StatusTooManyRequests, time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), longestPause},
		{http.StatusGone, "", longestPause},
	} {
		t.Run(fmt.Sprint(c.status, " ", c.want), func(t *testing.T) {
			t.Parallel()
			tries := make(chan time.Time, 100)
			receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				tries <- time.Now()
				w.Header().Set("Retry-After", c.retryAfter)
				w.WriteHeader(c.status)
			}))
			t.Cleanup(receiver.Close)
			f := newFront(t, Config{Webhook: receiver.URL})
			go f.servers[0].callWebhook(t.Context())
			f.show(0)
			first, watch := <-tries, time.Minute
			if c.want == longestPause {
				watch = 3 * time.Second
			}
			select {
			case second := <-tries:
				if second.Sub(first) < c.want {
					t.Errorf("it tried again after %v", second.Sub(first))
				}
			case <-time.After(watch):
				if c.want < watch {
					t.Error("it never tried again")
				}
			}
		})
	}
}

func TestTheWebhookHearsOnceARecordingIsCompleteAndNoSooner(t *testing.T) {
	deliveries := make(chan api.Delivery, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		_ = json.NewDecoder(r.Body).Decode(&d) // What is no delivery says nothing.
		deliveries <- d
	}))
	t.Cleanup(receiver.Close)
	next := func() api.Delivery {
		select {
		case d := <-deliveries:
			return d
		case <-time.After(time.Minute):
			panic("the webhook is silent")
		}
	}
	f := newFront(t, Config{Webhook: receiver.URL})
	first, die := context.WithCancel(t.Context())
	go f.servers[0].callWebhook(first)
	id, _ := f.show(0)
	end := must(f.operator.EndRoom(t.Context(), id))
	for d := next(); len(d.Events) == 0 || d.Events[0].Version < end.Version; {
		d = next()
	}
	time.Sleep(2 * recordedInterval) // A delivery in this time would tell of no segments.
	die()
	head := feed.Head{Profile: feed.Standard, Next: 6, Ended: true, Anchors: []feed.Anchor{{At: 1}}, Recent: make([]feed.Ref, 6)}
	must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}))
	go f.servers[1].callWebhook(t.Context())
	d := next()
	for d.Recorded == nil {
		d = next()
	}
	if d.Recorded.Segments != 3 || d.Room.ID != id {
		t.Errorf("the webhook is told %+v of room %s", d.Recorded, d.Room.ID)
	}
}
