package federation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A Status is a control node's answer to a poll. It comes from memory, so a node answers while its ledger is down.
type Status struct {
	// Digest is that of the node's directory.
	Digest uint64 `json:"digest"`
	// Unready says why the node cannot serve its cell's rooms, if it cannot.
	Unready  string       `json:"unready,omitempty"`
	Capacity api.Capacity `json:"capacity"`
	// Nodes names all of the cell's nodes.
	Nodes []string `json:"nodes"`
	// Imports are those of the node's directory, if its cell is the home.
	Imports []ledger.Import `json:"imports,omitempty"`
}

func (f *Federation) status() Status {
	v := f.view.Load()
	s := Status{Digest: v.digest, Capacity: f.config.Capacity()}
	if v.home == v.Self {
		s.Imports = v.Imports
	}
	if err := f.config.Ready(); err != nil {
		s.Unready = err.Error()
	}
	for _, n := range f.config.Mirror.Nodes() {
		s.Nodes = append(s.Nodes, n.Name)
	}
	return s
}

// maxInFlight bounds the requests that one node has waiting for one cell. It is about a second of that cell's
// busiest traffic through one node, the offers after a relay's death. Open signaling streams do not count.
const maxInFlight = 1024

// A peer is a member of the service, which may be the node's own cell.
type peer struct {
	ledger.Cell
	// links has one for each of the cell's control nodes, in the order in which this node prefers them.
	links []*link
	*contact
}

// A contact is what a node has heard from one cell, and has under way with it. It outlasts changes of the cell's record.
type contact struct {
	slots  chan struct{}
	polled atomic.Bool
	latest atomic.Pointer[Status] // of any node that was ready

	exchanging      sync.Mutex
	failedExchanges int
}

// connect returns the peer for a cell's record, keeping what it can of the one for its last record.
func (f *Federation) connect(ctx context.Context, c ledger.Cell, old *peer) *peer {
	if old == nil {
		old = &peer{contact: &contact{slots: make(chan struct{}, maxInFlight)}}
	}
	p := &peer{Cell: c, contact: old.contact}
	for _, e := range c.Control {
		if i := slices.IndexFunc(old.links, func(l *link) bool { return l.addr == e.Addr }); i >= 0 {
			p.links = append(p.links, old.links[i])
			continue
		}
		l := &link{cell: c.ID, addr: e.Addr}
		l.open, l.close = context.WithCancelCause(ctx)
		p.links = append(p.links, l)
	}
	// The nth control node of a cell prefers the nth of every other. That spreads the load, keeps a
	// client's rate limit on one node, and takes a client that hedges to a different node there too.
	rank := slices.IndexFunc(f.endpoints(ledger.Control), func(e ledger.Endpoint) bool { return e.Addr == f.config.Addr })
	if rank > 0 && len(p.links) > 0 {
		p.links = slices.Concat(p.links[rank%len(p.links):], p.links[:rank%len(p.links)])
	}
	return p
}

// status returns the cell's latest status, or why none of its nodes is ready.
func (p *peer) status() (Status, error) {
	switch latest := p.latest.Load(); {
	case len(p.links) == 0:
		return Status{}, errors.New("it has no control node")
	case !p.reachable():
		_, why := p.links[len(p.links)-1].state()
		return Status{}, cmp.Or(why, errUnreachable)
	case latest == nil:
		return Status{}, errUnpolled
	default:
		return *latest, nil
	}
}

// reachable reports whether any of the cell's nodes is ready, or has yet to answer its first poll.
func (p *peer) reachable() bool { return slices.ContainsFunc(p.links, (*link).usable) }

// takesRooms reports whether the cell is ready, and has space.
func (p *peer) takesRooms() bool {
	s, err := p.status()
	return errors.Is(err, errUnpolled) || err == nil && s.Capacity.AdmitsAny()
}

// A link is the way to one control node. It is a circuit breaker: it fails with a poll or a request,
// which ends all that waits on it, and works again with the next poll that is answered.
type link struct {
	cell, addr string
	polling    sync.Mutex
	waiting    atomic.Int32 // requests

	mu      sync.Mutex
	unready error           // from the last poll that was answered
	open    context.Context // ends, with the cause, when the link fails
	close   context.CancelCauseFunc
}

var errUnpolled = errors.New("it has not answered yet")

// state returns a context that ends when the link fails, and why the node is not ready, if it is known not to be.
func (l *link) state() (open context.Context, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open, cmp.Or(context.Cause(l.open), l.unready)
}

func (l *link) usable() bool {
	_, err := l.state()
	return err == nil
}

// fail reports whether the link worked until now.
func (l *link) fail(err error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.close(err)
	return l.open.Err() == nil
}

// answered reports whether the link had failed.
func (l *link) answered(s Status) (failed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unready = nil; s.Unready != "" {
		l.unready = fmt.Errorf("%s is not ready: %s", l.addr, s.Unready)
	}
	if failed = l.open.Err() != nil; failed {
		l.open, l.close = context.WithCancelCause(context.Background())
	}
	return failed
}

// send makes one request of the control node at addr. Unless cell is "", that node must be of the cell with that ID:
// an address in an old copy of the directory may have passed to another. A request's error is never a refusal.
func (f *Federation) send(ctx context.Context, addr, cell string, r Request) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.Method, "https://"+addr+Prefix+r.Path, bytes.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	for name, values := range r.Header {
		req.Header[name] = values
	}
	req.Header.Set(cellHeader, cell)
	api.SetTimeout(ctx, req.Header)
	res, err := cmp.Or(r.Via, f.config.HTTP).Do(req)
	if err != nil {
		return nil, fmt.Errorf("%s does not answer: %w", addr, errors.Unwrap(err))
	}
	if from := res.Header.Get(cellHeader); from == "" || cell != "" && from != cell {
		res.Body.Close()
		return nil, fmt.Errorf("the node at %s is still starting, or is not a control node of that cell", addr)
	}
	res.Header.Del(cellHeader)
	return res, nil
}

// call is send for this package's own routes.
func (f *Federation) call(ctx context.Context, addr, cell, path string, in, out any) error {
	return f.callWithin(ctx, pollTimeout, addr, cell, path, in, out)
}

func (f *Federation) callWithin(ctx context.Context, timeout time.Duration, addr, cell, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	res, err := f.send(ctx, addr, cell, post(path, in))
	if err != nil {
		return err
	}
	return decode(res, out)
}

func post(path string, in any) Request {
	r := Request{Method: http.MethodPost, Path: path}
	if in != nil {
		r.Body, _ = json.Marshal(in) // Our request types always encode.
	}
	return r
}

// decode reads a successful response into out, and returns the refusal in any other.
func decode(res *http.Response, out any) error {
	defer res.Body.Close()
	if res.StatusCode >= http.StatusMultipleChoices {
		return api.ReadRefusal(res)
	}
	text, err := io.ReadAll(res.Body)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, out)
}

func digestOf(v any) uint64 {
	text, _ := json.Marshal(v) // Records and strings always encode.
	return xxhash.Sum64(text)
}
