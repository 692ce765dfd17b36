package edge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/retry"
)

const (
	// An edge that is ready sends a heartbeat at every upstreamHeartbeat to each edge that fetches from it. After
	// upstreamSilence without one, that edge fetches from another. A player gives up on an answer that is 750 ms late.
	upstreamHeartbeat = 100 * time.Millisecond
	upstreamSilence   = 3 * upstreamHeartbeat

	// maxUpstreamRequests bounds the requests in flight to one cell. A watched room has two, whatever its audience.
	maxUpstreamRequests = 1 << 15
)

var errUpstreamBusy = errors.New("this edge has too many requests waiting at the room's cell; try another")

// An upstream is our way to the feeds of one other cell, through one of its edges at a time.
//
// A dead edge is silent, and so is a live one that holds a blocking reload. Heartbeats tell the two apart.
type upstream struct {
	cell     ledger.Cell
	client   *http.Client
	inFlight chan struct{}
	stop     context.CancelFunc

	mu      sync.Mutex
	current *route        // nil while none of the cell's edges is heard
	found   chan struct{} // closed when there is one again
}

// A route is an edge whose heartbeats are coming. Its context ends when they stop.
type route struct {
	ctx  context.Context
	addr string
}

// newUpstream keeps a route to a cell until ctx ends. It prefers the edge at index first, modulo their number.
func newUpstream(ctx context.Context, cell ledger.Cell, client *http.Client, first int) *upstream {
	u := &upstream{cell: cell, client: client, inFlight: make(chan struct{}, maxUpstreamRequests), found: make(chan struct{})}
	ctx, u.stop = context.WithCancel(ctx)
	go func() {
		for len(cell.Edges) > 0 && ctx.Err() == nil {
			first = u.follow(ctx, first) + 1
		}
	}()
	return u
}

// follow finds an edge that is ready, and has requests go there until it is not. It returns that edge's index.
// It tries the edges in turn, without giving up on the earlier ones, so a long RTT is not taken for a death.
func (u *upstream) follow(ctx context.Context, first int) int {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	type candidate struct {
		route
		index int
	}
	heard, edges := make(chan candidate), u.cell.Edges
	search, endSearch := context.WithCancel(ctx)
	defer endSearch()
	for i := range edges {
		index := (first + i) % len(edges)
		go func() {
			wait := time.Duration(i) * upstreamHeartbeat
			for failures := 0; clock.Sleep(search, wait); failures++ {
				u.listen(ctx, edges[index].Addr, func(r route) bool {
					select {
					case heard <- candidate{r, index}:
						return true
					case <-search.Done():
						return false
					}
				})
				wait = upstreamHeartbeat + retry.Backoff(failures)
			}
		}()
	}
	select {
	case <-ctx.Done():
		return first
	case c := <-heard:
		endSearch()
		u.setRoute(&c.route)
		<-c.ctx.Done()
		u.setRoute(nil)
		return c.index
	}
}

// listen offers an edge as a route at its first heartbeat. If that is taken, it returns when the heartbeats stop.
func (u *upstream) listen(ctx context.Context, addr string, offer func(route) (taken bool)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	resp, err := u.get(ctx, addr, heartbeatPath)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || !offer(route{ctx, addr}) {
		return
	}
	silence := time.AfterFunc(upstreamSilence, stop)
	defer silence.Stop()
	for buffer := make([]byte, 16); err == nil; _, err = resp.Body.Read(buffer) {
		silence.Reset(upstreamSilence)
	}
}

func (u *upstream) setRoute(r *route) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.current = r; r != nil {
		close(u.found)
	} else {
		u.found = make(chan struct{})
	}
}

// route returns the edge to ask. If there is none, it waits for as long as a change of edge takes.
func (u *upstream) route() (*route, error) {
	for patience := time.After(upstreamSilence); ; {
		u.mu.Lock()
		r, found := u.current, u.found
		u.mu.Unlock()
		if r != nil && r.ctx.Err() == nil {
			return r, nil
		}
		if r != nil { // It has just ended, and is about to be cleared.
			time.Sleep(time.Millisecond)
			continue
		}
		select {
		case <-found:
		case <-patience:
			return nil, fmt.Errorf("this room is in cell %s, and none of that cell's edges is ready; try again shortly", u.cell.Name)
		}
	}
}

// fetch returns the cell's answer for a path under /live/. If the edge that it asks goes silent, it asks the next.
func (u *upstream) fetch(path string) (answer, error) {
	select {
	case u.inFlight <- struct{}{}:
		defer func() { <-u.inFlight }()
	default:
		return answer{}, errUpstreamBusy
	}
	for deadline := time.Now().Add(blockLimit + fetchTimeout); ; {
		r, err := u.route()
		if err != nil {
			return answer{}, err
		}
		a, err := u.fetchFrom(r, deadline, path)
		if err == nil {
			return a, nil
		}
		// A connection that breaks takes the heartbeats with it, but we may hear of this request first.
		if clock.Sleep(r.ctx, min(upstreamHeartbeat, time.Until(deadline))) || time.Now().After(deadline) {
			return answer{}, fmt.Errorf("cell %s did not answer for this room: %w", u.cell.Name, err)
		}
	}
}

func (u *upstream) fetchFrom(r *route, deadline time.Time, path string) (answer, error) {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	resp, err := u.get(ctx, r.addr, "/live/"+path)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	if resp.ContentLength < 0 {
		return answer{}, fmt.Errorf("its answer (%s) has no length", resp.Status)
	}
	body := make([]byte, resp.ContentLength)
	if _, err := io.ReadFull(resp.Body, body); err != nil {
		return answer{}, err
	}
	a := newAnswer(resp.Header.Get("Content-Type"), resp.Header.Get("Cache-Control"), body)
	a.status = resp.StatusCode
	return a, nil
}

func (u *upstream) get(ctx context.Context, addr, path string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+meshPrefix(u.cell.ID)+path, nil)
	if err != nil {
		return nil, err
	}
	return u.client.Do(req)
}
