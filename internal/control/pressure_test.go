package control

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/shed"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestRequestsAreRankedByTheirURLs(t *testing.T) {
	s := &server{mirror: ledger.NewMirror(), cells: federation.New(federation.Config{})}
	placed := ledger.PutJSON(ledger.PlaceKey("r"), room.Placement{Relay: room.Assignment{Node: "a"}, Standby: room.Assignment{Node: "b"}})
	s.mirror.Apply(ledger.Update{Rev: 1, Events: []ledger.Event{{Entry: ledger.Entry{Key: placed.Key, Value: placed.Value, Rev: 1}}}})
	for request, want := range map[string]shed.Class{
		"POST /v1/rooms/r/changes":        shed.Speaker,
		"GET /v1/rooms/r/signals":         shed.Speaker,
		"POST /v1/rooms/r/offers":         shed.Speaker,
		"POST /v1/rooms/r/offers?relay=a": shed.Speaker,
		"POST /v1/room-ids":               shed.Background,
		"PUT /v1/rooms/r":                 shed.Background,
		"POST /v1/nodes/a/drain":          shed.Speaker,
		"POST /v1/rooms/r/offers?relay=b": shed.Standby,
		"POST /v1/rooms":                  shed.Background,
		"GET /v1/rooms":                   shed.Background,
		"DELETE /v1/rooms/r/recording":    shed.Background,
	} {
		method, url, _ := strings.Cut(request, " ")
		if got := s.classOf(httptest.NewRequest(method, url, nil)); got != want {
			t.Errorf("%s is %v work, want %v", request, got, want)
		}
	}
}

func TestAClientCanOnlyShortenItsDeadline(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"250": 250 * time.Millisecond, "": requestTimeout, "-1": requestTimeout, "60000": requestTimeout, "99999999999999999": requestTimeout,
	} {
		r := httptest.NewRequest(http.MethodGet, "/v1/rooms", nil)
		if r.Header.Set(api.TimeoutHeader, header); timeoutOf(r) != want {
			t.Errorf("%q gives %v, want %v", header, timeoutOf(r), want)
		}
	}
}

func TestPingsSlowDownOnlyWhileTheNodeIsShortOfCPU(t *testing.T) {
	s, busy := new(signals), false
	for _, ping := range []struct {
		what       string
		shortOfCPU bool
		lateness   time.Duration
		busy       bool
	}{
		{"a late ping on an idle node", false, time.Second, false},
		{"a punctual ping on a starved node", true, 0, false},
		{"a late ping on a starved node", true, pingGrid, true},
		{"a punctual ping after that", true, 0, true},
		{"a late ping once the CPU is back", false, pingGrid, false},
	} {
		s.shortOfCPU.Store(ping.shortOfCPU)
		if busy = s.pingsAsBusy(busy, ping.lateness); busy != ping.busy {
			t.Errorf("%s says busy: %v, want %v", ping.what, busy, ping.busy)
		}
	}
}

// A frozen context is one whose deadline has passed in a pause, and whose timer has not run yet.
type frozen struct{ context.Context }

func (frozen) Deadline() (time.Time, bool) { return time.Now().Add(-time.Second), true }

func TestAChangeIsDroppedAtItsDeadlineThoughItsTimerIsLate(t *testing.T) {
	if !(ticket{ctx: frozen{t.Context()}}).abandoned() {
		t.Error("it would be written")
	}
}

func TestANodeThatHasJustResumedTakesNoChangeOverHTTP2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(server)
		watching, pause := context.WithCancel(t.Context())
		go s.pauses.Watch(watching)
		r := httptest.NewRequest(http.MethodPost, "/v1/cells/b/drain", nil)
		r.ProtoMajor = 2
		time.Sleep(time.Minute)
		before := s.mayBeAbandoned(r)
		pause()
		if time.Sleep(2 * time.Second); before || !s.mayBeAbandoned(r) {
			t.Errorf("it is refused before the pause: %v, and after it: %v", before, s.mayBeAbandoned(r))
		}
	})
}
