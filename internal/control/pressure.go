package control

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/shed"
	"kiteline.dev/kiteline/internal/wire/api"
)

// requestTimeout is the deadline of a request that names no shorter one. It outlasts an election.
const requestTimeout = 4 * time.Second

// errOverloaded is the answer to a request that was shed. overloadedBody is the same, encoded once.
var (
	errOverloaded = refuse(api.Unavailable,
		"this node is overloaded or was paused, and did not start on the request; try another, or this one after Retry-After")
	overloadedBody, _ = json.Marshal(errOverloaded)
)

// underPressure makes each request wait for its turn before any of it is checked or parsed, and gives it a deadline.
//
// A request that has not started when its client would ask another node is refused. Refusing it sooner would save
// nothing, and a client that ignores Retry-After would only come back sooner.
func (s *server) underPressure(next http.Handler) http.Handler {
	var refused [shed.Classes]prometheus.Counter
	for class := range shed.Classes {
		refused[class] = s.metrics.shed.WithLabelValues(class.String())
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/signals") && !isDownload(r) { // A stream has no deadline.
			ctx, cancel := context.WithTimeout(r.Context(), timeoutOf(r))
			defer cancel()
			r = r.WithContext(ctx)
		}
		class := s.classOf(r)
		wait, cancel := context.WithTimeout(r.Context(), api.HedgeAfter)
		err := s.turns.Wait(wait, class)
		cancel()
		if err == nil && r.Context().Err() == nil && !s.mayBeAbandoned(r) {
			next.ServeHTTP(w, r)
			return
		}
		refused[class].Inc()
		allowAnyOrigin(w.Header())
		w.Header().Set("Retry-After", headersOf(errOverloaded).Get("Retry-After"))
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(errOverloaded.Status)
		_, _ = w.Write(overloadedBody) // The client may have gone.
	})
}

// mayBeAbandoned reports whether the client has given up a request that this node has only now read. An HTTP/2 client,
// such as another cell, says so only further on in the connection. So after a pause none of its changes is taken.
func (s *server) mayBeAbandoned(r *http.Request) bool {
	return shed.HungUp(shed.ConnOf(r.Context())) || r.ProtoMajor > 1 && r.Method != http.MethodGet && s.pauses.JustResumed(time.Now())
}

// timeoutOf returns how long the request's client will wait.
func timeoutOf(r *http.Request) time.Duration {
	most := requestTimeout
	if r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, "/recording") {
		most += ledger.HeadLease
	} else if isUpload(r) {
		most = api.UploadTimeout
	}
	if ms, err := strconv.ParseUint(r.Header.Get(api.TimeoutHeader), 10, 31); err == nil {
		return min(time.Duration(ms)*time.Millisecond, most)
	}
	return most
}

// classOf ranks a request by its method and URL alone.
func (s *server) classOf(r *http.Request) shed.Class {
	rest, inRoom := strings.CutPrefix(r.URL.Path, "/v1/rooms/")
	id, action, _ := strings.Cut(rest, "/")
	_, elsewhere := s.cells.Directory().Elsewhere(room.ID(id))
	switch {
	case r.URL.Path == "/v1/rooms", r.URL.Path == "/v1/room-ids", r.Method == http.MethodPut:
		return shed.Background // A new room comes after the live ones.
	case !inRoom && r.Method != http.MethodGet:
		return shed.Speaker // An operator who drains or replaces a node may be ending the overload.
	case !inRoom, action == "recording", action == "images", strings.HasPrefix(action, "tracks"):
		return shed.Background
	case elsewhere:
		return shed.Standby // A storm in another cell must not delay this cell's speakers. That cell ranks the request again.
	case action == "offers":
		placed, _ := s.mirror.Room(room.ID(id))
		if standby := placed.Placement.Standby.Node; standby != "" && standby == r.URL.Query().Get(api.RelayParam) {
			return shed.Standby
		}
	}
	return shed.Speaker
}
