package control

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An API node is a control node that is not a member of the ledger. A cell that has any sends its clients there, so that
// their streams share no heap and no file limit with Raft. A member still serves whoever comes. See journal/api-nodes.md.

const (
	// streamBurst is how many streams may open, or be closed by a drain, before their rate is limited.
	streamBurst = 1000
	// movesPerSecond is how many of its clients a member asks to move to an API node.
	movesPerSecond = 500
	// pingsBeforeMove outlasts the time in which a dead API node is still listed as up, so that its clients are not sent back there.
	pingsBeforeMove = 4
)

// steering knows where this cell's clients belong, and paces their coming and going at this node.
type steering struct {
	self     string
	view     atomic.Pointer[steeringView]
	openings *rate.Limiter
	moves    *rate.Limiter
}

// A steeringView is what follows from one state of the nodes' records.
type steeringView struct {
	ledger.ControlURLs
	isAPINode bool
	move      []byte // the line that asks a client to move, or nil if the client should stay
}

func newSteering(self string) *steering {
	return &steering{self: self, openings: rate.NewLimiter(0, streamBurst), moves: rate.NewLimiter(movesPerSecond, movesPerSecond/10)}
}

// update takes the records of the cell's control nodes.
func (s *steering) update(control []ledger.Node) {
	var self ledger.Node
	if i := slices.IndexFunc(control, func(n ledger.Node) bool { return n.Name == s.self }); i >= 0 {
		self = control[i]
	}
	v := &steeringView{ControlURLs: ledger.ControlURLsOf(control), isAPINode: self.API}
	if v.APINodesUp > 0 && !self.API && slices.Contains(v.Fallback, self.URL) {
		text, _ := json.Marshal(api.ControlNodes{Control: v.Preferred, Fallback: v.Fallback}) // Strings always encode.
		v.move = fmt.Appendf(nil, "%s%s\n\n", api.MoveComment, text)
	}
	s.openings.SetLimit(rate.Limit(self.StreamRate()))
	s.view.Store(v)
}

func (s *server) isAPINode() bool { return s.signals.steering.view.Load().isAPINode }

// label names the cell's nodes in the headers of an answer, if the cell has API nodes.
func (s *steering) label(h http.Header) {
	if v := s.view.Load(); len(v.Fallback) > 0 {
		h[api.ControlHeader], h[api.FallbackHeader] = v.Preferred, v.Fallback
	}
}

// ownURLs returns the URLs that this cell gives to clients. Older browsers begin with the first, so API nodes come in a random order.
func (s *steering) ownURLs() (control, fallback []string) {
	v := s.view.Load()
	control = v.Listed()
	rand.Shuffle(v.APINodesUp, reflect.Swapper(control))
	return control, slices.Clone(v.Fallback)
}

// controlURLs returns the URLs for the clients of one of this cell's rooms. Those of other cells come last.
func (s *server) controlURLs() (control, fallback []string) {
	var others []string
	for _, c := range s.cells.Directory().Others() {
		if s.cells.Reachable(c) {
			others = append(others, c.URLs(ledger.Control)...)
		}
	}
	if control, fallback = s.signals.steering.ownURLs(); len(fallback) > 0 {
		return control, append(fallback, others...)
	}
	return append(control, others...), nil
}

// awaitOpening delays a new stream until the node's rate allows it. It refuses one whose client would by then have asked another node.
func (s *steering) awaitOpening(ctx context.Context) *api.Error {
	ctx, cancel := context.WithTimeout(ctx, api.HedgeAfter)
	defer cancel()
	if s.openings.Wait(ctx) != nil {
		return refuse(api.Unavailable, "too many signaling streams are opening at this node; try another")
	}
	return nil
}

// A moveRequest is one stream's count of the pings since its client could have moved to an API node.
// A client that stays is asked again each time that the count has doubled.
type moveRequest struct{ pings, askedAt int }

// onPing returns what to send in place of a ping, or nil. It does not allocate.
func (m *moveRequest) onPing(s *steering) []byte {
	move := s.view.Load().move
	if m.pings++; move == nil {
		*m = moveRequest{}
	}
	if m.pings < max(pingsBeforeMove, 2*m.askedAt) || !s.moves.Allow() {
		return nil
	}
	m.askedAt = m.pings
	return move
}

// drain refuses new streams, and closes the open ones no faster than a member would take them. The rest are served meanwhile.
func (s *signals) drain(ctx context.Context) {
	s.mu.Lock()
	s.draining.Store(true)
	var open []*stream
	for _, streams := range s.streams {
		open = append(open, streams...)
	}
	s.mu.Unlock()
	pace := rate.NewLimiter(ledger.MemberStreamRate, streamBurst)
	for _, st := range open {
		if wait := pace.Reserve().Delay(); ctx.Err() != nil || wait > pingGrid && !clock.Sleep(ctx, wait) {
			return
		}
		st.cancel()
	}
}
