package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A room has two owners among a site's edges. Only they read its head from the ledger and its live parts from the stores.
// The other edges get both from an owner, so more edges add nothing to that load (journal/edge-owners.md).
//
// Ownership only saves work. Edges need not agree on it, and one that gets no answer reads for itself.
const (
	ownersPerRoom = 2
	// ownerPatience is how long an edge waits for an owner. A player waits 750 ms. The owner
	// holds a request for a head that has not grown for half as long, and then answers with what it has.
	ownerPatience = 300 * time.Millisecond
	// An owner that has answered nothing for that long is passed over for shunFor.
	shunFor = 5 * time.Second

	ownedPrefix = "/owned/"
	// maxOwnedSize is far above any head or part.
	maxOwnedSize = 64 << 20
)

var errNoOwner = errors.New("no owner of the room has answered")

// owners knows who owns each room, and asks them. A nil one owns every room itself.
type owners struct {
	self   string
	cell   *ledger.Mirror
	client *http.Client
	asked  atomic.Int64

	mu    sync.Mutex
	rev   int64 // of the mirror, when edges was made
	edges []*peer
}

// A peer is one run of an edge that is up.
type peer struct {
	ledger.Node
	answers      atomic.Int64
	shunnedUntil atomic.Pointer[time.Time]
}

func (o *owners) peers() []*peer {
	o.mu.Lock()
	defer o.mu.Unlock()
	if rev := o.cell.Rev(); rev != o.rev {
		self, _ := o.cell.Node(o.self)
		var edges []*peer
		for _, n := range o.cell.Nodes(ledger.Edge) {
			switch i := slices.IndexFunc(o.edges, func(p *peer) bool { return p.Name == n.Name && p.Run == n.Run }); {
			case n.State != ledger.Up || n.Site != self.Site:
			case i >= 0:
				edges = append(edges, o.edges[i])
			default:
				edges = append(edges, &peer{Node: n})
			}
		}
		o.rev, o.edges = rev, edges
	}
	return o.edges
}

// of returns a room's owners, or none if this edge is one. They are chosen by rendezvous
// hashing, so an edge that comes or goes moves only its own rooms.
func (o *owners) of(id room.ID) []*peer {
	if o == nil || id == "" {
		return nil
	}
	edges := o.peers()
	if len(edges) <= ownersPerRoom {
		return nil
	}
	weight := func(p *peer) uint64 { return xxhash.Sum64String(p.Name + "/" + string(id)) }
	var heaviest [ownersPerRoom + 1]*peer
	var weights [ownersPerRoom + 1]uint64
	for _, p := range edges {
		w := weight(p)
		i, _ := slices.BinarySearchFunc(weights[:ownersPerRoom], w, func(a, b uint64) int { return cmp.Compare(b, a) })
		copy(heaviest[i+1:], heaviest[i:])
		copy(weights[i+1:], weights[i:])
		heaviest[i], weights[i] = p, w
	}
	if chosen := heaviest[:ownersPerRoom]; !slices.ContainsFunc(chosen, func(p *peer) bool { return p.Name == o.self }) {
		return chosen
	}
	return nil
}

// lender returns the owner to ask for a room, or nil if this edge should read for itself.
func (o *owners) lender(id room.ID) *peer {
	for _, p := range o.of(id) {
		if until := p.shunnedUntil.Load(); until == nil || time.Now().After(*until) {
			return p
		}
	}
	return nil
}

// ask returns an owner's answer, and for how long after the call began a head in it may be trusted.
func (o *owners) ask(id room.ID, what string) (body []byte, lease time.Duration, err error) {
	p := o.lender(id)
	if p == nil {
		return nil, 0, errNoOwner
	}
	o.asked.Add(1)
	ctx, cancel := context.WithTimeout(context.Background(), ownerPatience)
	defer cancel()
	before := p.answers.Load()
	res, body, err := o.get(ctx, "https://"+p.Addr+ownedPrefix+string(id)+what)
	switch {
	case err == nil && res.StatusCode == http.StatusOK:
		p.answers.Add(1)
		lease, _ = time.ParseDuration(res.Header.Get(leaseHeader))
		return body, lease, nil
	case err == nil && res.StatusCode == http.StatusNotFound: // We will see for ourselves.
	case p.answers.Load() == before: // Otherwise it works, and only this read was slow.
		p.shunnedUntil.Store(new(time.Now().Add(shunFor)))
	}
	return nil, 0, errNoOwner
}

func (o *owners) get(ctx context.Context, url string) (*http.Response, []byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil, err
	}
	res, err := o.client.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer res.Body.Close()
	body := make([]byte, min(max(res.ContentLength, 0), maxOwnedSize))
	_, err = io.ReadFull(res.Body, body)
	return res, body, err
}

// The path by which a Ref is asked for.
const refFormat = "/bytes/%d-%d-%d-%d-%d"

// read returns some saved bytes of a room, if an owner gives them.
func (o *owners) read(id room.ID, ref feed.Ref) ([]byte, bool) {
	if o.lender(id) == nil {
		return nil, false
	}
	data, _, err := o.ask(id, fmt.Sprintf(refFormat+"?bundled=%t", ref.Pack.Writer, ref.Pack.Seq, ref.Offset, ref.Size, ref.CRC, ref.Bundled))
	return data, err == nil && ref.Proves(data)
}

// head returns a room's head from an owner, and when at the latest that began to read it.
// With a part, the owner waits a moment for that. Without, it reads the head anew.
func (o *owners) head(id room.ID, part *feed.Part) (head feed.Head, read time.Time, err error) {
	what, asked := "/head", time.Now()
	if part != nil {
		what = fmt.Sprint(what, "?part=", uint64(*part))
	}
	data, lease, err := o.ask(id, what)
	if err == nil {
		head, err = feed.DecodeHead(data)
	}
	return head, asked.Add(lease - ledger.HeadLease), err
}

// serveOwned adds the routes by which the cell's other edges ask for the rooms that this one owns.
func (s *hls) serveOwned(mux *http.ServeMux) {
	route := func(pattern string, find func(*http.Request, room.ID) ([]byte, error)) {
		mux.HandleFunc("GET "+ownedPrefix+"{room}"+pattern, func(w http.ResponseWriter, r *http.Request) {
			id := room.ID(r.PathValue("room"))
			// Passing a request on could send it in a circle, while edges disagree on who is up.
			data, err := []byte(nil), errNoRoom
			if id.Valid() && s.heads.owners.of(id) == nil {
				data, err = find(r, id)
			}
			a := newAnswer("application/octet-stream", never, data)
			if err != nil {
				a = refusal(err)
			}
			w.Header().Set(leaseHeader, s.heads.lease(id).String())
			a.writeTo(w)
		})
	}
	route("/head", s.lendHead)
	route(bansPath, s.lendBans)
	route("/bytes/{ref}", func(r *http.Request, _ room.ID) ([]byte, error) {
		ref := feed.Ref{Bundled: r.URL.Query().Get("bundled") == "true"}
		path := "/bytes/" + r.PathValue("ref")
		if _, err := fmt.Sscanf(path, refFormat, &ref.Pack.Writer, &ref.Pack.Seq, &ref.Offset, &ref.Size, &ref.CRC); err != nil {
			return nil, errNoFile
		}
		return s.cache.read(r.Context(), ref)
	})
}

func (s *hls) lendHead(r *http.Request, id room.ID) (_ []byte, err error) {
	var v *view
	if part, unnamed := strconv.ParseUint(r.URL.Query().Get("part"), 10, 64); unnamed == nil && s.heads.known(id) != nil {
		waiting, cancel := context.WithTimeout(r.Context(), ownerPatience/2)
		defer cancel()
		v, _ = s.heads.await(waiting, id, feed.Part(part))
		// That the feed has not grown must be news. If our own reads are stuck, the other edge has to notice.
		if v == nil && s.heads.lease(id) > ledger.HeadLease-ownerPatience/2 {
			v = s.heads.known(id)
		}
	}
	if v == nil {
		if v, err = s.heads.fresh(r.Context(), id); err != nil {
			return nil, err
		}
	}
	return v.Encode(), nil
}

// borrowFresh is reread by way of an owner. All who call during one request share the next.
func (h *heads) borrowFresh(id room.ID) (*view, error) {
	return h.borrowed.get(string(id), func() (*view, error) {
		head, read, err := h.owners.head(id, nil)
		if err != nil {
			return nil, err
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		w := h.watch(id)
		if h.learn(w, head, read); w.view == nil { // A newer read of our own has found no head.
			return nil, errNoOwner
		}
		return w.view, nil
	})
}

// borrowNext asks an owner for a part that is due. If that fails, the next poll reads the ledger.
func (h *heads) borrowNext(id room.ID, w *watched, part feed.Part) {
	head, read, err := h.owners.head(id, &part)
	h.mu.Lock()
	defer h.mu.Unlock()
	if w.borrowing = false; err != nil {
		w.wanted = true
	} else if w.view != nil {
		h.learn(w, head, read)
	}
}
