package edge

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/stack"
	"kiteline.dev/kiteline/internal/wire/calls"
)

// A room has two owners among a site's edges. Only they read its head from the ledger and its live parts from the stores.
// The other edges get both from an owner, so more edges add nothing to that load (journal/edge-owners.md).
//
// Ownership only saves work. Edges need not agree on it, and one that gets no answer reads for itself.
const (
	ownersPerRoom = 2
	// ownerPatience is how long an edge waits for an owner. A player waits 750 ms. The owner
	// holds a request for a head that has not grown for half as long, and then answers with what it has.
	// For a late room it holds the request for a part's length, so that such a room takes no more requests than one that is on time.
	ownerPatience = 300 * time.Millisecond
	// An owner that has answered nothing for that long is passed over for shunFor.
	shunFor = 5 * time.Second
)

var errNoOwner = errors.New("no owner of the room has answered")

// owners knows who owns each room, and asks them. A nil one owns every room itself.
type owners struct {
	self  string
	cell  *ledger.Mirror
	dial  func(ctx context.Context, addr, protocol string) (net.Conn, error)
	asked atomic.Int64

	mu    sync.Mutex
	rev   int64 // of the mirror, when edges was made
	edges []*peer
}

// A peer is one run of an edge that is up.
type peer struct {
	ledger.Node
	client       calls.Client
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
				dial := func(ctx context.Context) (net.Conn, error) { return o.dial(ctx, n.Addr, lendingProtocol) }
				edges = append(edges, &peer{Node: n, client: calls.Client{Dial: dial}})
			}
		}
		for _, p := range o.edges {
			if !slices.Contains(edges, p) {
				time.AfterFunc(shunFor, p.client.HangUp) // By then it has answered all that it was asked.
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
	weight := func(p *peer) uint64 {
		return xxhash.Sum64(append(append(append(make([]byte, 0, 128), p.Name...), '/'), id...))
	}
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
func (o *owners) ask(q question, patience time.Duration) (body []byte, lease time.Duration, err error) {
	p := o.lender(q.room)
	if p == nil {
		return nil, 0, errNoOwner
	}
	o.asked.Add(1)
	before := p.answers.Load()
	answer, err := p.client.Call(patience, q.encode())
	switch whole := err == nil && len(answer) >= outcomeSize; {
	case whole && answer[0] == lent:
		p.answers.Add(1)
		return answer[outcomeSize:], time.Duration(binary.BigEndian.Uint64(answer[1:])), nil
	case whole && answer[0] == lendsNoSuch:
	case p.answers.Load() == before: // Otherwise it works, and only this read was slow.
		if p.shunnedUntil.Store(new(time.Now().Add(shunFor))); err != nil {
			p.client.HangUp()
		}
	}
	return nil, 0, errNoOwner
}

// read returns some saved bytes of a room, if an owner gives them.
func (o *owners) read(id room.ID, ref feed.Ref) ([]byte, bool) {
	data, _, err := o.ask(question{kind: askBytes, room: id, ref: ref}, ownerPatience)
	return data, err == nil && ref.Proves(data)
}

// head returns a room's head from an owner, and when at the latest that began to read it.
func (o *owners) head(q question) (head feed.Head, read time.Time, err error) {
	asked := time.Now()
	data, lease, err := o.ask(q, ownerHold(q.kind)+ownerPatience/2)
	if err == nil {
		head, err = feed.DecodeHead(data)
	}
	return head, asked.Add(lease - ledger.HeadLease), err
}

// borrowFresh is reread by way of an owner. All who call during one request share the next.
func (h *heads) borrowFresh(id room.ID) (*view, error) {
	return h.borrowed.get(string(id), func() (*view, error) {
		head, read, err := h.owners.head(question{kind: askFresh, room: id})
		if err != nil {
			return nil, err
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		w := h.watch(id)
		if h.learn(w, &head, read); w.view == nil { // A newer read of our own has found no head.
			return nil, errNoOwner
		}
		return w.view, nil
	})
}

// borrowNext asks an owner for a part that is due. If that fails, the next poll reads the ledger.
func (h *heads) borrowNext(id room.ID, w *watched, part feed.Part, late bool) {
	stack.Grow()
	q := question{kind: askNext, room: id, part: part}
	if late {
		q.kind = askLate
	}
	head, read, err := h.owners.head(q)
	h.mu.Lock()
	defer h.mu.Unlock()
	if w.borrowing = false; err != nil {
		w.wanted = true
	} else if w.view != nil {
		h.learn(w, &head, read)
	}
}
