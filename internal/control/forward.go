package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A request that belongs to another cell passes this node's queue and guard, and is then forwarded over the mesh.
// There it passes the queue and the guard again, as its client's own, with what is left of its deadline.

const (
	// clientHeader has the address of the client whose request is forwarded.
	clientHeader = "Kiteline-Client"
	// admittedHeader tells the forwarding node that a stream is an invited speaker's, so that no flood evicts it.
	admittedHeader = "Kiteline-Admitted"
	// cellParam names the cell that an operator's request is for.
	cellParam = "cell"
)

type forwardedKey struct{}

// forwarded reports whether another node has sent the request here. It is then for this cell alone.
func forwarded(ctx context.Context) bool { return ctx.Value(forwardedKey{}) != nil }

// fromOtherCells serves the API on the mesh, where the header that names the client can be believed.
func fromOtherCells(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(context.WithValue(r.Context(), forwardedKey{}, true))
		r.RemoteAddr = r.Header.Get(clientHeader)
		routes.ServeHTTP(w, r)
	})
}

// forward is the middleware that sends a request to the cell that it belongs to.
func (s *server) forward(ctx huma.Context, next func(huma.Context)) {
	to, refusal := s.destination(ctx)
	switch {
	case refusal != nil:
		writeRefusal(ctx, refusal)
	case to.ID == "" || to.ID == s.cells.Directory().Self:
		if ctx.Param("room") != "" {
			_, w := humago.Unwrap(ctx)
			s.signals.steering.label(w.Header())
		}
		next(ctx)
	default:
		if refusal := s.proxy(ctx, to); refusal != nil {
			s.metrics.forwarded.WithLabelValues(to.Name, "failed").Inc()
			writeRefusal(ctx, refusal)
		}
	}
}

// destination returns the cell that a request belongs to, which is zero if it names none.
func (s *server) destination(ctx huma.Context) (ledger.Cell, *api.Error) {
	d := s.cells.Directory()
	switch id, node, name := ctx.Param("room"), ctx.Param("node"), ctx.Query(cellParam); {
	case forwarded(ctx.Context()):
	case id != "":
		if c, elsewhere := d.Elsewhere(room.ID(id)); elsewhere {
			return c, nil
		}
	case name != "":
		return s.cellNamed(ctx.Context(), name)
	case node != "" && s.cells.Several():
		return s.cellOfNode(node)
	case ctx.Method() == http.MethodPost && ctx.Operation().Path == "/v1/members" && s.cells.Several():
		return ledger.Cell{}, refuse(api.BadRequest, "the service has several cells; say whose ledger is meant, with ?cell=NAME or --cell")
	}
	return ledger.Cell{}, nil
}

func (s *server) cellNamed(ctx context.Context, name string) (ledger.Cell, *api.Error) {
	d := s.cells.Directory()
	if name == s.cells.Name() || name == api.OwnCell {
		return d.Own(), nil
	}
	if c, ok := d.Named(name); ok {
		return c, nil
	}
	if err := s.cells.Standing(); err != nil {
		return ledger.Cell{}, refuse(api.Unavailable, "%v", err)
	}
	return ledger.Cell{}, cmp.Or(s.confirm(ctx, d), refuse(api.NotFound, "there is no cell %q; `kiteline cell list` shows them", name))
}

// confirm refuses an answer that rests on d, unless the ledger has the same members now. A node that was paused may be behind.
func (s *server) confirm(ctx context.Context, d ledger.Directory) *api.Error {
	now, err := ledger.ReadDirectory(ctx, s.ledger)
	if err == nil && !slices.EqualFunc(now.Members(), d.Members(), func(a, b ledger.Cell) bool { return a.ID == b.ID }) {
		return refuse(api.Unavailable, "the service's cells have just changed; ask again")
	}
	return api.AsRefusal(err)
}

// cellOfNode returns the only cell that has a node of that name, or zero if none has.
func (s *server) cellOfNode(name string) (found ledger.Cell, _ *api.Error) {
	var candidates []string
	for _, m := range s.cells.Members() {
		if m.Err != nil {
			return found, refuse(api.BadRequest,
				"cell %s cannot be asked whether it has a node %q; say which cell is meant, with ?cell=NAME or --cell", m.Name, name)
		}
		if slices.Contains(m.Nodes, name) {
			found, candidates = m.Cell, append(candidates, m.Name)
		}
	}
	if len(candidates) > 1 {
		return found, refuse(api.BadRequest, "cells %s each have a node %q; say which is meant, with ?cell=NAME or --cell",
			strings.Join(candidates, " and "), name)
	}
	return found, nil
}

// proxy answers a request with the response of another cell, or returns why there is none.
func (s *server) proxy(ctx huma.Context, to ledger.Cell) *api.Error {
	r, w := humago.Unwrap(ctx)
	// The body is read first, so that a slow client holds nothing that the other cell's clients need.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, ctx.Operation().MaxBodyBytes))
	if err != nil {
		refusal := refuse(api.BadRequest, "cannot read the request's body: %v", err)
		refusal.Status = http.StatusRequestEntityTooLarge
		return refusal
	}
	header := http.Header{clientHeader: {"[" + clientAddress(r, s.config.TrustedProxies).String() + "]:0"}, api.KeyHeader: {rand.Text()}}
	for _, name := range []string{"Authorization", "If-Match", "Last-Event-Id", api.BookmarkHeader, api.KeyHeader} {
		if value := r.Header.Get(name); value != "" {
			header.Set(name, value)
		}
	}
	if needsLength(r) {
		header.Set(lengthHeader, "1")
	}
	request, cancel := context.WithCancel(ctx.Context())
	defer cancel()
	// The query is encoded afresh, since a request that cannot be sent would count against the other cell's node.
	path := r.URL.EscapedPath() + "?" + r.URL.Query().Encode()
	forwarding := federation.Request{Method: r.Method, Path: path, Header: header, Body: body}
	if isDownload(r) || isUpload(r) {
		forwarding.Via = s.peers
	}
	res, err := s.cells.Forward(request, to, forwarding)
	if err != nil {
		return api.AsRefusal(err)
	}
	defer res.Body.Close()
	streaming := res.Header.Get("Content-Type") == "text/event-stream"
	downloading := isDownload(r) && res.StatusCode == http.StatusOK
	if downloading && needsLength(r) && res.ContentLength < 0 {
		return refuse(api.Unavailable, "until cell %s is upgraded, its tracks can be downloaded only over HTTP/1.1 or later", to.Name)
	}
	if !streaming && !downloading {
		if body, err = io.ReadAll(res.Body); err != nil {
			return refuse(api.Unavailable, "cell %s broke off its answer: %v", to.Name, err)
		}
	}
	s.metrics.forwarded.WithLabelValues(to.Name, "answered").Inc()
	trust := connlimit.Anonymous
	if res.Header.Get(admittedHeader) != "" {
		trust = connlimit.Authenticated
	}
	res.Header.Del(admittedHeader)
	for name, values := range res.Header {
		w.Header()[name] = values
	}
	if res.Header.Get(api.ControlHeader) == "" { // A cell that has API nodes names them itself.
		w.Header()[api.ControlHeader] = to.URLs(ledger.Control)
	}
	w.WriteHeader(res.StatusCode)
	switch {
	case streaming:
		relayStream(w, res.Body, connlimit.FromContext(request), trust)
	case downloading:
		s.sendDownload(w, r, func(w io.Writer) error {
			_, err := io.Copy(w, res.Body)
			return err
		})
	default:
		_, _ = w.Write(body) // The client may have gone.
	}
	return nil
}

// maxUnsent is how far the client of a forwarded signaling stream may fall behind, in bytes. It must then resume.
const maxUnsent = api.MaxSignal

// relayStream passes on a signaling stream until either end closes it. It adds no pings of its own, so
// the client hears the silence of the room's cell.
//
// All that comes from that cell's node shares one HTTP/2 window, in which unread bytes stay.
// So the stream is read whether or not the client reads.
func relayStream(w http.ResponseWriter, stream io.ReadCloser, slot *connlimit.Slot, trust connlimit.Trust) {
	unsent := make(chan []byte, 1)
	go func() {
		defer close(unsent)
		defer stream.Close()
		for text := make([]byte, 1024); ; {
			n, err := stream.Read(text)
			var earlier []byte
			select {
			case earlier = <-unsent:
			default:
			}
			if unsent <- append(earlier, text[:n]...); err != nil || len(earlier) > maxUnsent {
				return
			}
		}
	}()
	for text := range unsent {
		if send(w, text) != nil {
			return
		}
		slot.Progress(trust)
	}
}
