package federation

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Prefix begins the paths on a control node's mesh port that other cells use.
const Prefix = "/cells"

const (
	statusPath   = "/status"
	exchangePath = "/exchange"
	assignPath   = "/keys/assign"
	importedPath = "/keys/imported"
	lookupPath   = "/keys/find"
	keysPath     = "/keys/list"
	probePath    = "/probe"
	// cellHeader has the ID of the cell that a request is for, or that a response is from.
	cellHeader = "Kiteline-Cell-Id"
	// epochHeader has the epoch in which an opening was planned.
	epochHeader = "Kiteline-Key-Epoch"
)

type epochKey struct{}

// EpochOf returns the only epoch in which a forwarded request may open a room, or "" if any will do.
func EpochOf(ctx context.Context) ledger.KeyEpoch {
	epoch, _ := ctx.Value(epochKey{}).(ledger.KeyEpoch)
	return epoch
}

// Handler serves [Prefix] on the mesh. The requests that other nodes forward go to the cell's API.
func (f *Federation) Handler(forwarded http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+statusPath, func(w http.ResponseWriter, _ *http.Request) { respond(w, f.status(), nil) })
	mux.Handle("POST "+exchangePath, serve(f.serveExchange))
	mux.Handle("POST "+assignPath, serve(f.serveAssign))
	mux.Handle("POST "+importedPath, serve(f.serveImported))
	mux.Handle("POST "+lookupPath, serve(f.serveLookup))
	mux.Handle("POST "+keysPath, serve(f.serveKeys))
	mux.HandleFunc("POST "+probePath, func(w http.ResponseWriter, _ *http.Request) { respond(w, struct{}{}, nil) })
	mux.Handle("/v1/", forwarded)
	return http.StripPrefix(Prefix, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		self := f.Directory().Self
		w.Header().Set(cellHeader, self)
		if to := r.Header.Get(cellHeader); to != "" && to != self {
			w.WriteHeader(http.StatusMisdirectedRequest)
			return
		}
		if epoch := r.Header.Get(epochHeader); epoch != "" {
			r = r.WithContext(context.WithValue(r.Context(), epochKey{}, ledger.KeyEpoch(epoch)))
		}
		mux.ServeHTTP(w, r)
	}))
}

func serve[In, Out any](handle func(context.Context, In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(r.Body).Decode(&in); err != nil {
			respond(w, nil, err)
			return
		}
		out, err := handle(r.Context(), in)
		respond(w, out, err)
	})
}

func respond(w http.ResponseWriter, out any, err error) {
	if refusal := api.AsRefusal(err); refusal != nil {
		w.WriteHeader(refusal.Status)
		out = refusal
	}
	_ = json.NewEncoder(w).Encode(out) // The caller may have gone.
}

// A Request is for any control node of one cell. It may reach several, so it must be safe to repeat.
type Request struct {
	Method string
	Path   string // with the query
	Header http.Header
	Body   []byte
	// Via replaces the client of Config.HTTP. A long response that is read slowly would fill the one window of that client's connection.
	Via *http.Client
}

// Forward sends a request to a member of the service, with ctx's deadline, and returns the response of the first of
// its nodes that gives one. It fails at once if none is known to answer, or if too many requests wait for the cell.
// The caller must cancel ctx when it has read the response.
func (f *Federation) Forward(ctx context.Context, to ledger.Cell, r Request) (*http.Response, error) {
	p := f.view.Load().peer(to.ID)
	if p == nil {
		return nil, api.Refusal(api.Unavailable, "this node's cell is not in one service with cell %s: %v", to.Name, f.Standing())
	}
	select {
	case p.slots <- struct{}{}:
		defer func() { <-p.slots }()
	default:
		return nil, api.Refusal(api.Unavailable, "cell %s is slow, and this node has too many requests waiting for it", to.Name)
	}
	// A node that has lost its ledger can still take offers, so it is tried after those that are ready.
	var ready, unready []*link
	for _, l := range p.links {
		if l.usable() {
			ready = append(ready, l)
		} else {
			unready = append(unready, l)
		}
	}
	for _, l := range slices.Concat(ready, unready) {
		if res := f.try(ctx, l, r); res != nil {
			return res, nil
		}
		if ctx.Err() != nil {
			return nil, api.Refusal(api.Unavailable, "cell %s has not answered in time", to.Name)
		}
	}
	_, why := p.status()
	return nil, api.Refusal(api.Unavailable, "cell %s cannot be reached: %v", to.Name, why)
}

// try returns nil if the link has failed, or fails before the response begins.
func (f *Federation) try(ctx context.Context, l *link, r Request) *http.Response {
	open, _ := l.state()
	if open.Err() != nil {
		return nil
	}
	l.waiting.Add(1)
	defer l.waiting.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(open, cancel)()
	res, err := f.send(ctx, l.addr, l.cell, r)
	if err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
		l.fail(err)
	}
	return res
}

// Ask is [Federation.Forward] for an answer in JSON. A cell's refusal is returned as an [*api.Error].
func Ask[T any](ctx context.Context, f *Federation, to ledger.Cell, r Request) (answer T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	res, err := f.Forward(ctx, to, r)
	if err != nil {
		return answer, err
	}
	err = decode(res, &answer)
	return answer, err
}

// A Member is a cell of the service, as this node last heard of it.
type Member struct {
	ledger.Cell
	Status
	// Err says why none of the cell's control nodes is ready. The Status is then zero.
	Err error
}

// Members returns the cells of the service, ordered by name.
func (f *Federation) Members() []Member {
	v := f.view.Load()
	if len(v.peers) == 0 {
		return []Member{{Cell: v.Own(), Status: f.status()}}
	}
	return v.members()
}

func (v *view) members() []Member {
	members := make([]Member, len(v.peers))
	for i, p := range v.peers {
		members[i].Cell = p.Cell
		members[i].Status, members[i].Err = p.status()
	}
	return members
}

// Reachable reports whether any of a member's control nodes is ready.
func (f *Federation) Reachable(c ledger.Cell) bool {
	p := f.view.Load().peer(c.ID)
	return p != nil && p.reachable()
}
