package edge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
)

const (
	// An edge that is ready sends a heartbeat at every upstreamHeartbeat to each edge that may fetch from it. After
	// upstreamSilence without one, or with an answer that late, that edge asks another. A player waits 750 ms.
	upstreamHeartbeat = 100 * time.Millisecond
	upstreamSilence   = 3 * upstreamHeartbeat

	// maxUpstreamRequests bounds the requests in flight to one cell for the live ends of its feeds. A watched room has two,
	// whatever its audience. Anyone can make up other requests, so those have a bound of their own, of half that.
	maxUpstreamRequests = 1 << 15
	// upstreamRoutes is how many of a cell's edges we stay connected to: one in use, and a standby.
	upstreamRoutes = 2
)

var errUpstreamBusy = errors.New("this edge has too many requests waiting at the room's cell; try another")

// An upstream is our way to the feeds of one other cell.
//
// Our viewers cannot get away from a bad edge of that cell, since the next edge that they try may use it too. So we
// leave it as a player would, but sooner: when it falls silent, answers 503, or is late.
type upstream struct {
	cell        ledger.Cell
	clients     upstreamClients
	live, other chan struct{} // the requests in flight
	stop        context.CancelFunc

	mu     sync.Mutex
	routes []*route      // the one in use first
	added  chan struct{} // closed, and replaced, when a route is added
}

// upstreamClients share no connection, so neither a live part nor a heartbeat waits behind a replay.
type upstreamClients struct{ urgent, bulk *http.Client }

// An upstreamRequest asks another cell for one file.
type upstreamRequest struct {
	path string        // see [pass.meshPath]
	due  time.Duration // for how long a healthy edge may hold the answer back
	live bool          // it is for the live end of a feed that is being watched; see maxUpstreamRequests
	bulk bool          // the answer may be large, and no live viewer waits for it
}

// A route is an edge whose heartbeats are coming. Its context ends when they stop.
// Without them, a dead edge would look like one that holds a blocking reload.
type route struct {
	ctx  context.Context
	addr string
}

// newUpstream keeps routes to a cell until ctx ends. It deals the cell's edges out to them at random, so no two use the same.
func newUpstream(ctx context.Context, cell ledger.Cell, clients upstreamClients) *upstream {
	u := &upstream{cell: cell, clients: clients, added: make(chan struct{})}
	u.live, u.other = make(chan struct{}, maxUpstreamRequests), make(chan struct{}, maxUpstreamRequests/2)
	ctx, u.stop = context.WithCancel(ctx)
	var dealt [upstreamRoutes][]string
	for i, edge := range rand.Perm(len(cell.Edges)) {
		dealt[i%upstreamRoutes] = append(dealt[i%upstreamRoutes], cell.Edges[edge].Addr)
	}
	for _, addrs := range dealt {
		go func() {
			for len(addrs) > 0 && ctx.Err() == nil {
				next := slices.Index(addrs, u.follow(ctx, addrs)) + 1
				addrs = slices.Concat(addrs[next:], addrs[:next])
			}
		}()
	}
	return u
}

// follow finds an edge that is ready, and keeps it as a route until it is not. It returns that edge's address.
// It tries the edges in turn, without giving up on the earlier ones, so a long RTT is not taken for a death.
func (u *upstream) follow(ctx context.Context, addrs []string) string {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	heard := make(chan *route)
	search, endSearch := context.WithCancel(ctx)
	defer endSearch()
	for i, addr := range addrs {
		go func() {
			wait := time.Duration(i) * upstreamHeartbeat
			for failures := 0; clock.Sleep(search, wait); failures++ {
				u.listen(ctx, addr, func(r *route) bool {
					select {
					case heard <- r:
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
		return ""
	case r := <-heard:
		endSearch()
		u.add(r)
		<-r.ctx.Done()
		return r.addr
	}
}

// listen offers an edge as a route at its first heartbeat. If that is taken, it returns when the heartbeats stop.
func (u *upstream) listen(ctx context.Context, addr string, offer func(*route) (taken bool)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	resp, err := u.get(ctx, addr, upstreamRequest{path: heartbeatPath})
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || !offer(&route{ctx, addr}) {
		return
	}
	silence := time.AfterFunc(upstreamSilence, stop)
	defer silence.Stop()
	for buffer := make([]byte, 16); err == nil; _, err = resp.Body.Read(buffer) {
		silence.Reset(upstreamSilence)
	}
}

// add makes a route the standby, and forgets those that have ended.
func (u *upstream) add(r *route) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.routes = append(slices.DeleteFunc(u.routes, func(old *route) bool { return old.ctx.Err() != nil }), r)
	close(u.added)
	u.added = make(chan struct{})
}

// prefer makes a route the one in use.
func (u *upstream) prefer(r *route) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if i := slices.Index(u.routes, r); i > 0 {
		u.routes[0], u.routes[i] = r, u.routes[0]
	}
}

// untried returns the best live route that is not among tried. If there is none, the channel closes when there may be.
func (u *upstream) untried(tried []*route) (*route, <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, r := range u.routes {
		if r.ctx.Err() == nil && !slices.Contains(tried, r) {
			return r, nil
		}
	}
	return nil, u.added
}

// route is untried, but waits for as long as it takes to find an edge.
func (u *upstream) route(tried ...*route) (*route, error) {
	r, added := u.untried(tried)
	for start := time.Now(); r == nil; r, added = u.untried(tried) {
		select {
		case <-added:
		case <-time.After(upstreamSilence - time.Since(start)):
			return nil, fmt.Errorf("this room is in cell %s, and none of that cell's edges answers; try again shortly", u.cell.Name)
		}
	}
	return r, nil
}

// An attempt is the outcome of one request on one route.
type attempt struct {
	route  *route
	answer answer
	err    error
}

// fetch returns the cell's answer. If the edge in use fails or is late, it asks the standby too. Whichever answers first is
// used from then on, unless the request was bulk: that may be late only because of the others on its connection.
func (u *upstream) fetch(req upstreamRequest) (answer, error) {
	inFlight := u.other
	if req.live {
		inFlight = u.live
	}
	select {
	case inFlight <- struct{}{}:
		defer func() { <-inFlight }()
	default:
		return answer{}, errUpstreamBusy
	}
	ctx, cancel := context.WithTimeout(context.Background(), blockLimit+fetchTimeout)
	defer cancel()
	late := time.NewTimer(req.due + upstreamSilence)
	defer late.Stop()

	var tried []*route
	var last attempt
	for attempts, pending := make(chan attempt), 0; ; {
		r, _ := u.untried(tried)
		if r == nil && pending == 0 {
			if last.answer.status != 0 { // Every edge that we hear has refused.
				return last.answer, nil
			}
			var err error
			if r, err = u.route(tried...); err != nil {
				return answer{}, err
			}
		}
		if r != nil {
			tried, pending = append(tried, r), pending+1
			go u.try(ctx, r, req, attempts)
		}
		select {
		case <-late.C:
		case last = <-attempts:
			if pending--; last.err != nil || last.answer.status == http.StatusServiceUnavailable {
				continue
			}
			if last.route != tried[0] && !req.bulk {
				u.prefer(last.route)
			}
			return last.answer, nil
		case <-ctx.Done():
			return answer{}, fmt.Errorf("this room is in cell %s, which has not answered in time; ask again", u.cell.Name)
		}
	}
}

// try makes one request, which ends with its route. It reports the outcome unless ctx ends first.
func (u *upstream) try(ctx context.Context, r *route, req upstreamRequest, attempts chan<- attempt) {
	asking, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	a, err := u.download(asking, r.addr, req)
	select {
	case attempts <- attempt{r, a, err}:
	case <-ctx.Done():
	}
}

func (u *upstream) download(ctx context.Context, addr string, req upstreamRequest) (answer, error) {
	asked := time.Now()
	resp, err := u.get(ctx, addr, req)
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
	if a.contentType == playlistType {
		a.playlist = &text{plain: body}
	}
	lease, _ := time.ParseDuration(resp.Header.Get(leaseHeader)) // Without one, it serves only those who had asked by then.
	a.status, a.lease = resp.StatusCode, asked.Add(lease)
	if a.caching == briefly { // We are such a cache.
		a.lease = asked.Add(min(lease, time.Since(asked)+feed.PartLength))
	}
	return a, nil
}

func (u *upstream) get(ctx context.Context, addr string, r upstreamRequest) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+meshPrefix(u.cell.ID)+r.path, nil)
	if err != nil {
		return nil, err
	}
	if r.bulk {
		return u.clients.bulk.Do(req)
	}
	return u.clients.urgent.Do(req)
}
