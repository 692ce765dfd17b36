package bucket

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/minio/minio-go/v7"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// The longest wait after a refusal doubles from minSlowDown to maxSlowDown. That is under stuckAfter,
	// so a request that waits is not taken for one that is lost.
	minSlowDown = 25 * time.Millisecond
	maxSlowDown = minSlowDown << maxRefusals
	maxRefusals = 5
	// nameInterval is how often GCS and R2 let one name be written.
	nameInterval = time.Second
)

func asksToSlowDown(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

func toldToSlowDown(err error) bool {
	answer, ok := errors.AsType[minio.ErrorResponse](err)
	return ok && asksToSlowDown(answer.StatusCode)
}

// jittered returns a random wait between half of limit and all of it.
func jittered(limit time.Duration) time.Duration { return limit/2 + rand.N(limit/2) }

// A throttle keeps all of a node's requests within an object store's limits, whatever loop their callers repeat them in.
// It delays each request while the last answers were 429 or 503, and each write of a name that was written within a second.
type throttle struct {
	next     http.RoundTripper
	refusals atomic.Int64 // in a row
	written  *otter.Cache[string, time.Time]
}

func newThrottle(next http.RoundTripper) *throttle {
	const names = 16 << 10 // far more than a node writes in a second
	return &throttle{next: next, written: otter.Must(&otter.Options[string, time.Time]{MaximumSize: names})}
}

func (t *throttle) RoundTrip(r *http.Request) (*http.Response, error) {
	var wait time.Duration
	if n := t.refusals.Load(); n > 0 {
		wait = jittered(min(minSlowDown<<min(n-1, maxRefusals), maxSlowDown))
	}
	writes := r.Method == http.MethodPut || r.Method == http.MethodDelete
	if writes {
		last, _ := t.written.GetIfPresent(r.URL.Path)
		wait = max(wait, nameInterval-time.Since(last))
	}
	if wait > 0 && !clock.Sleep(r.Context(), wait) {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, context.Cause(r.Context())
	}
	res, err := t.next.RoundTrip(r)
	switch {
	case err != nil:
	case asksToSlowDown(res.StatusCode):
		t.refusals.Add(1)
	default:
		if t.refusals.Store(0); writes && res.StatusCode < http.StatusMultipleChoices {
			t.written.Set(r.URL.Path, time.Now())
		}
	}
	return res, err
}
