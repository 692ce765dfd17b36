package federation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A testService has one node for each cell, and counts the requests between them. Nobody polls: connect sets the statuses.
type testService struct {
	t        *testing.T
	cells    map[string]*testCell
	requests atomic.Int64
	// beforeOpening runs once, as the next opening reaches its cell.
	beforeOpening atomic.Pointer[func()]
}

type testCell struct {
	*Federation
	keys      sync.Map // those that have opened a room
	refused   sync.Map // those that were lately refused one
	packs     sync.Map
	record    ledger.Cell
	down      bool
	deaf      bool // to news of the directory
	full      bool
	noCatalog bool
}

func (s *testService) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests.Add(1)
	c, w := s.cells[r.URL.Host], httptest.NewRecorder()
	if c.down {
		return nil, errors.New("it is down")
	}
	c.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hook := s.beforeOpening.Swap(nil); hook != nil {
			(*hook)()
		}
		respond(w, api.CreatedRoom{Room: api.Room{Cell: r.URL.Host}}, c.admit(r.Context(), r.Header.Get(api.KeyHeader), EpochOf(r.Context())))
	})).ServeHTTP(w, r)
	return w.Result(), nil
}

func (c *testCell) salts(context.Context) (ledger.Salts, error) {
	return ledger.SaltsOf([]byte(c.record.ID)), nil
}

// admit answers an opening as a cell's batcher does.
func (c *testCell) admit(ctx context.Context, key string, epoch ledger.KeyEpoch) error {
	d, err := ledger.ReadDirectory(ctx, c.config.Ledger)
	_, opened := c.keys.Load(key)
	_, refused := c.refused.Load(key)
	switch {
	case err != nil || opened:
		return err
	case epoch != "" && epoch != d.KeyEpoch():
		return ErrChanging
	case refused || c.full || d.Own().State != ledger.CellActive:
		c.refused.Store(key, true)
		return api.Refusal(api.AtCapacity, "it is full")
	}
	return c.open(ctx, key)
}

func (c *testCell) open(ctx context.Context, key string) error {
	c.keys.Store(key, true)
	salts, _ := c.salts(ctx)
	_, err := c.config.Ledger.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(salts.BareIDs(key)[0]), nil)}})
	return err
}

func (c *testCell) tombstones() *catalog.Tombstones {
	read := func(_ context.Context, ref feed.Ref) ([]byte, error) {
		data, _ := c.packs.Load(ref.Pack)
		return data.([]byte)[ref.Offset:][:ref.Size], nil
	}
	write := func(_ context.Context, p pack.Pack) error {
		c.packs.Store(p.ID, slices.Concat(p.Chunks...))
		return nil
	}
	return catalog.NewTombstones(c.config.Ledger, catalog.New(read), write)
}

func newTestService(t *testing.T, cells int) *testService {
	s := &testService{t: t, cells: map[string]*testCell{}}
	s.grow(cells)
	return s
}

// grow adds cells, each at a site of its own name.
func (s *testService) grow(by int) {
	if first := s.cells["c0"]; len(s.cells) == 1 {
		d, err := first.withServedAlone(s.t.Context(), first.Directory().With(first.record))
		if first.record = d.Own(); err != nil {
			s.t.Fatal(err)
		}
	}
	for range by {
		id, kv := fmt.Sprint("c", len(s.cells)), memory.New()
		c := &testCell{
			record: ledger.Cell{ID: id, Name: id, State: ledger.CellActive, Named: int64(len(s.cells)), Control: []ledger.Endpoint{{Addr: id}}},
		}
		c.Federation = New(Config{Ledger: kv, Clock: clock.New(), HTTP: &http.Client{Transport: s},
			Salts: c.salts, Mirror: ledger.NewMirror(), AwaitWitnessesOfWrites: func(ctx context.Context) error {
				return c.config.AwaitWitnesses(ctx)
			},
			Turn: func(context.Context) error { return nil },
			Opened: func(_ context.Context, key string) (bool, error) {
				if c.noCatalog {
					return false, errors.New("the stores are down")
				}
				_, opened := c.keys.Load(key)
				return opened, nil
			},
			Known: func(ctx context.Context, id room.ID) (bool, error) {
				heads, err := ledger.Heads(ctx, c.config.Ledger, []room.ID{id})
				return err == nil && heads[0].Rev != 0, err
			}})
		s.cells[id], c.config.Tombstones, c.generation = c, c.tombstones(), 1
	}
	s.connect()
}

// connect has the cells exchange their records, and the home import what keys it can.
func (s *testService) connect(cuts ...[2]string) {
	s.gossip(cuts...)
	for _, c := range s.cells {
		v := c.view.Load()
		for _, other := range v.unimported {
			if !c.down {
				_ = c.importFrom(s.t.Context(), v, other) // The other may be down, or behind.
			}
		}
		if len(v.unimported) > 0 {
			s.link(c, cuts)
		}
	}
}

// gossip gives every cell that is not deaf the records of all.
func (s *testService) gossip(cuts ...[2]string) {
	var all ledger.Directory
	for _, c := range s.cells {
		c.record.RecoveryGeneration = c.generation
		all = all.With(c.record)
	}
	for id, c := range s.cells {
		_, err := ledger.UpdateDirectory(s.t.Context(), c.config.Ledger, func(d ledger.Directory) (ledger.Directory, error) {
			if !c.deaf {
				d.Self, d.Cells, d.Recalled = id, all.Cells, false
			}
			return d, nil
		})
		if err != nil {
			s.t.Fatal(err)
		}
		s.link(c, cuts)
	}
}

// link gives a node the view of its ledger, with links to the cells that are up, but for the pairs that are cut.
func (s *testService) link(c *testCell, cuts [][2]string) {
	d, err := ledger.ReadDirectory(s.t.Context(), c.config.Ledger)
	if err != nil {
		s.t.Fatal(err)
	}
	v := newView(d)
	c.plans = c.config.Ledger // Batches would only slow the tests.
	for _, to := range d.Members() {
		p := c.connect(s.t.Context(), to, nil)
		p.latest.Store(&Status{Capacity: api.Capacity{RoomsLeft: 100, Sites: []api.Site{{Name: to.ID, RoomsLeft: 100}}}})
		if s.cells[to.ID].down || slices.Contains(cuts, [2]string{d.Self, to.ID}) {
			p.links[0].close(nil)
		}
		v.peers = append(v.peers, p)
	}
	if len(v.peers) == 1 {
		v.peers = nil
	}
	close(v.replaced) // No watch follows the ledger.
	c.view.Store(v)
}

// forgetPlans lets over a minute pass.
func (s *testService) forgetPlans() {
	for _, c := range s.cells {
		c.refused.Clear()
		if err := ledger.ForgetRefusals(s.t.Context(), c.config.Ledger, c.config.Clock.Now().Add(2*room.AnswerLife)); err != nil {
			s.t.Fatal(err)
		}
	}
}

// lose removes a cell by force.
func (c *testCell) lose() { c.record.State, c.down = ledger.CellRemoved, true }

// setState drains or undrains a cell, which is the first to know.
func (c *testCell) setState(state ledger.CellState) {
	c.record.State, c.record.Stated, c.deaf = state, c.record.Stated+1, false
}

// recoverLedger keeps a cell's rooms, and loses its refusals, plans, tombstones and imports.
func (s *testService) recoverLedger(c *testCell) {
	c.config.Ledger, c.generation, c.deaf = memory.New(), c.generation+1, false
	c.config.Tombstones = c.tombstones()
	c.refused.Clear()
	for key := range c.keys.Range {
		if err := c.open(s.t.Context(), key.(string)); err != nil {
			s.t.Fatal(err)
		}
	}
}
