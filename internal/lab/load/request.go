package load

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/wire/api"
)

// newOperator returns the client for the API. Its calls cross no emulated link: they stand for a platform's servers,
// and an acknowledgement that arrives at once is the hardest one to keep a promise about.
func newOperator(access cluster.Access) *api.Client {
	transport := &http.Transport{
		// A dial outlives the request that began it, and to a dead node it would hold a file for minutes.
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 128,
	}
	return api.NewClient(access.API, access.AdminToken, &http.Client{Transport: tracer{access, quarantineRoute{transport}}})
}

// A trail lists the control nodes that one request has tried.
type trail struct {
	mu    sync.Mutex
	nodes []string
}

type trailKey struct{}

// A tracer adds to the trail in each request's context.
type tracer struct {
	access cluster.Access
	next   http.RoundTripper
}

func (t tracer) RoundTrip(r *http.Request) (*http.Response, error) {
	if trail, ok := r.Context().Value(trailKey{}).(*trail); ok {
		index := slices.IndexFunc(t.access.API, func(url string) bool { return strings.HasSuffix(url, "//"+r.URL.Host) })
		trail.mu.Lock()
		trail.nodes = append(trail.nodes, t.access.NameOf(index))
		trail.mu.Unlock()
	}
	return t.next.RoundTrip(r)
}

// request makes a call to the API, and returns the record of it.
func (w *Worker) request(ctx context.Context, call func(context.Context) error) record.Request {
	tried := new(trail)
	r := record.Request{Asked: w.clock.Now()}
	err := call(context.WithValue(ctx, trailKey{}, tried))
	r.Answered, r.Outcome = w.clock.Now(), outcome(err)
	if err != nil {
		r.Reason = err.Error()
	}
	tried.mu.Lock()
	defer tried.mu.Unlock()
	r.Via = slices.Clone(tried.nodes)
	return r
}

var outcomes = map[api.Code]record.Outcome{
	"":             record.Done,
	api.Ended:      record.Ended,
	api.Full:       record.Full,
	api.NotInvited: record.NotInvited,
	api.Banned:     record.Banned,
	api.Seated:     record.Seated,
	api.NotSeated:  record.NotSeated,
	api.Forbidden:  record.Forbidden,
}

func outcome(err error) record.Outcome {
	refusal, _ := errors.AsType[*api.Error](err)
	if api.CodeOf(err) == api.AtCapacity && refusal.Status == http.StatusServiceUnavailable &&
		refusal.Reason != "" && refusal.RetryAfter > 0 {
		return record.NoCapacity
	}
	return outcomes[api.CodeOf(err)]
}
