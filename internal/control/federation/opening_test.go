package federation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// A testService has one node for each cell, and counts the requests between them. Nobody polls: connect sets the statuses.
type testService struct {
	t        *testing.T
	cells    map[string]*testCell
	requests atomic.Int64
}

type testCell struct {
	*Federation
	keys      sync.Map // those that have opened a room
	packs     sync.Map
	record    ledger.Cell
	down      bool
	noCatalog bool
}

func (s *testService) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests.Add(1)
	c, w := s.cells[r.URL.Host], httptest.NewRecorder()
	if c.down {
		return nil, errors.New("it is down")
	}
	c.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		respond(w, api.CreatedRoom{Room: api.Room{Cell: r.URL.Host}}, c.open(r.Context(), r.Header.Get(api.KeyHeader)))
	})).ServeHTTP(w, r)
	return w.Result(), nil
}

func (c *testCell) salts(context.Context) (ledger.Salts, error) {
	return ledger.SaltsOf([]byte(c.record.ID)), nil
}

func (c *testCell) open(ctx context.Context, key string) error {
	c.keys.Store(key, true)
	salts, _ := c.salts(ctx)
	_, err := c.config.Ledger.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(salts.BareIDs(key)[0]), nil)}})
	return err
}

func (c *testCell) marks() *catalog.Marks {
	read := func(_ context.Context, ref feed.Ref) ([]byte, error) {
		data, _ := c.packs.Load(ref.Pack)
		return data.([]byte)[ref.Offset:][:ref.Size], nil
	}
	write := func(_ context.Context, p pack.Pack) error {
		c.packs.Store(p.ID, slices.Concat(p.Chunks...))
		return nil
	}
	return catalog.NewMarks(c.config.Ledger, catalog.New(read), write)
}

func newTestService(t *testing.T, cells int) *testService {
	s := &testService{t: t, cells: map[string]*testCell{}}
	s.grow(cells)
	return s
}

// grow adds cells, each at a site of its own name.
func (s *testService) grow(by int) {
	for range by {
		id, kv := fmt.Sprint("c", len(s.cells)), memory.New()
		c := &testCell{record: ledger.Cell{ID: id, Name: id, State: ledger.CellActive, Named: int64(len(s.cells)), Control: []ledger.Endpoint{{Addr: id}}}}
		c.Federation = New(Config{Ledger: kv, Clock: clock.New(), HTTP: &http.Client{Transport: s},
			Salts: c.salts,
			Turn:  func(context.Context) error { return nil },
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
		s.cells[id], c.config.Marks = c, c.marks()
	}
	s.connect()
}

// connect has the cells exchange their records, and the registrars that are up copy what keys they can.
func (s *testService) connect(cuts ...[2]string) {
	s.gossip(cuts...)
	copied := false
	for _, c := range s.cells {
		v := c.view.Load()
		for _, r := range v.unheld() {
			if c.down {
				break
			}
			if namings, err := c.copyKeys(s.t.Context(), v, r); err == nil {
				c.record, copied = withKeys(v.With(c.record), r.Registry, namings).Own(), true
			}
		}
	}
	if copied {
		s.gossip(cuts...)
	}
}

// gossip has the cells exchange their records, and gives each node links to those that are up, but for the pairs that are cut.
func (s *testService) gossip(cuts ...[2]string) {
	var d ledger.Directory
	for _, c := range s.cells {
		d = d.With(c.record)
	}
	for range 2 { // A recovery begins an era, which the others then note.
		for id, c := range s.cells {
			var err error
			d.Self = id
			if d, err = c.withoutUnused(s.t.Context(), c.withRegistrars(d)); err != nil {
				s.t.Fatal(err)
			}
			c.record = d.Own()
		}
	}
	for from, c := range s.cells {
		d.Self = from
		if _, err := ledger.UpdateDirectory(s.t.Context(), c.config.Ledger, func(ledger.Directory) (ledger.Directory, error) { return d, nil }); err != nil {
			s.t.Fatal(err)
		}
		v := newView(d)
		for _, to := range d.Members() {
			l := &link{cell: to.ID, addr: to.ID, status: &Status{Capacity: api.Capacity{RoomsLeft: 100, Sites: []api.Site{{Name: to.ID, RoomsLeft: 100}}}}}
			if l.open, l.close = context.WithCancelCause(s.t.Context()); s.cells[to.ID].down || slices.Contains(cuts, [2]string{from, to.ID}) {
				l.close(nil)
			}
			v.peers = append(v.peers, &peer{Cell: to, links: []*link{l}, limits: &limits{slots: make(chan struct{}, maxInFlight)}})
		}
		c.view.Store(v)
	}
}

func (s *testService) forgetPlans() {
	for _, c := range s.cells {
		if err := ledger.ForgetRefusals(s.t.Context(), c.config.Ledger, c.config.Clock.Now().Add(2*room.AnswerLife)); err != nil {
			s.t.Fatal(err)
		}
	}
}

// try returns the cell of a key's room, or why there is none.
func (s *testService) try(via int, key, site string) (string, error) {
	request := Request{Method: http.MethodPost, Path: "/v1/rooms", Header: http.Header{api.KeyHeader: {key}}}
	created, err := s.cells[fmt.Sprint("c", via)].Open(s.t.Context(), Opening{Key: key, Ask: api.NewRoom{Site: site}, Request: request})
	return created.Cell, err
}

// open is try where a refusal is an error.
func (s *testService) open(via int, key, site string) string {
	cell, err := s.try(via, key, site)
	if err != nil {
		s.t.Error(err)
	}
	return cell
}

func TestAnOpeningCostsTheSameInAServiceOfAnySize(t *testing.T) {
	for _, cells := range []int{25, 100} {
		s := newTestService(t, cells)
		for i := range 50 {
			for _, c := range []struct {
				key, site string
				most      int64
			}{{"", "", 1}, {fmt.Sprint("anywhere ", i), "", 6}, {fmt.Sprint("near ", i), "c7", 8}} {
				s.requests.Store(0)
				if cell := s.open(i%cells, c.key, c.site); s.requests.Load() > c.most || c.site != "" && cell != c.site {
					t.Fatalf("%d cells: %+v took %d requests, and opened in %s", cells, c, s.requests.Load(), cell)
				}
			}
		}
	}
}

func TestAKeyFindsItsRoomLongAfterAndWithMoreCells(t *testing.T) {
	s, first := newTestService(t, 25), map[string]string{}
	for i := range 200 {
		key, tries := fmt.Sprint("key ", i), make([]string, 4)
		var all sync.WaitGroup
		for via := range tries {
			all.Go(func() { tries[via] = s.open(via, key, []string{"", "c7"}[i%2]) })
		}
		all.Wait()
		if first[key] = tries[0]; len(slices.Compact(tries)) > 1 {
			t.Fatalf("%s opened rooms in %v", key, tries)
		}
	}
	retry := func(when string) {
		s.forgetPlans()
		for key, cell := range first {
			// The retry prefers another cell, as it would if the first had filled.
			if again, err := s.try(9, key, "c8"); again != cell && (!s.cells[cell].down || api.CodeOf(err) != api.Unavailable) {
				t.Fatalf("%s, %s has a room in %s, and gets %q (%v)", when, key, cell, again, err)
			}
		}
	}
	retry("once the plans are forgotten")
	s.grow(2)
	retry("with two more cells")
	s.grow(23)
	retry("with twice as many cells")
	s.cells["c3"].down = true
	s.connect()
	retry("with a cell unreachable")
}

func TestNewKeysOpenRoomsWhileAnyOneCellIsDown(t *testing.T) {
	s := newTestService(t, 4)
	for id, c := range s.cells {
		c.down = true
		s.connect()
		for i := range 20 {
			s.open(i%4, fmt.Sprint("without ", id, i), "")
		}
		c.down = false
	}
}

// Two cells that cannot hear each other cannot both take new keys, so the second leaves them to the first.
func TestOfTwoCellsOnlyTheFirstTakesKeysAlone(t *testing.T) {
	s := newTestService(t, 2)
	s.connect([2]string{"c0", "c1"}, [2]string{"c1", "c0"})
	if _, err := s.try(1, "key", ""); api.CodeOf(err) != api.Unavailable || api.AsRefusal(err).Instead != "c1" {
		t.Errorf("the second cell answers %+v", api.AsRefusal(err))
	}
	s.open(0, "key", "")
}

func TestAKeyOpensNoSecondRoomWhileItsCellCannotReadItsCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestService(t, 2)
		s.open(0, "old", "c1")
		s.forgetPlans()
		s.cells["c1"].noCatalog = true
		if cell, err := s.try(0, "old", "c0"); api.CodeOf(err) != api.Unavailable {
			t.Errorf("the key gets %q (%v)", cell, err)
		}
		s.open(0, "new", "c0")
	})
}

// Cells are added, removed, lost and cut off from each other, while keys are tried at several nodes at once.
func TestNoKeyOpensTwoRoomsWhateverHappensToTheCells(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, opened := newTestService(t, 2+int(seed%3)), 0
		members := func() []int {
			var all []int
			for i := range len(s.cells) {
				if s.cells[fmt.Sprint("c", i)].record.State != ledger.CellRemoved {
					all = append(all, i)
				}
			}
			return all
		}
		pick := func() int { all := members(); return all[random.IntN(len(all))] }
		name := func() string { return fmt.Sprint("c", pick()) }
		for step, removed := 0, false; step < 30; step++ {
			switch random.IntN(8) {
			case 0:
				s.grow(1)
			case 1:
				s.forgetPlans()
			case 2:
				if !removed && len(members()) > 2 {
					s.cells[fmt.Sprint("c", members()[1+random.IntN(len(members())-1)])].record.State, removed = ledger.CellRemoved, true
				}
			}
			var cuts [][2]string
			for range random.IntN(2 * len(s.cells)) {
				cuts = append(cuts, [2]string{name(), name()})
			}
			s.connect(cuts...)
			var all sync.WaitGroup
			for range 3 {
				key := fmt.Sprint("key ", random.IntN(step+1))
				for range 3 {
					via, site := pick(), name()
					all.Go(func() { _, _ = s.try(via, key, site) })
				}
			}
			all.Wait()
		}
		opened += s.countRooms(t, seed)
		if opened < 5 {
			t.Errorf("seed %d: only %d rooms opened", seed, opened)
		}
	}
}

// countRooms fails the test if any key has opened two.
func (s *testService) countRooms(t *testing.T, seed uint64) int {
	t.Helper()
	rooms := map[any]string{}
	for id, c := range s.cells {
		for key := range c.keys.Range {
			if other, twice := rooms[key]; twice {
				t.Fatalf("seed %d: %s has rooms in %s and %s", seed, key, id, other)
			}
			rooms[key] = id
		}
	}
	return len(rooms)
}

func TestAKeyThatARecoveredRegistrarHasLostOpensNoSecondRoom(t *testing.T) {
	for _, cells := range []int{2, 3} {
		s := newTestService(t, cells)
		s.connect([2]string{"c0", "c2"})
		s.open(0, "old", "c1")
		s.recoverLedger(s.cells["c0"])
		s.connect()
		s.open(0, "new", "")
		s.cells["c1"].down = true
		s.connect()
		if cell, err := s.try(0, "old", "c0"); api.CodeOf(err) != api.Unavailable {
			t.Errorf("in a service of %d cells, the key gets %q (%v)", cells, cell, err)
		}
	}
}

// grownFromOne returns a service of three cells, whose first opened a room under that key while it was alone.
func grownFromOne(t *testing.T, key string) *testService {
	s := newTestService(t, 1)
	if err := s.cells["c0"].open(t.Context(), key); err != nil {
		t.Fatal(err)
	}
	s.grow(2)
	return s
}

func TestAKeyFromWhenItsCellWasAloneOpensNoSecondRoom(t *testing.T) {
	s := grownFromOne(t, "old")
	for _, down := range []bool{true, false} {
		s.cells["c0"].down = down
		s.connect()
		if cell, err := s.try(1, "old", "c1"); down && api.CodeOf(err) != api.Unavailable || !down && cell != "c0" {
			t.Errorf("with its cell down: %v, the key gets %q (%v)", down, cell, err)
		}
	}
}

func TestAKeyOutlivesTheCellThatKnewIt(t *testing.T) {
	s := grownFromOne(t, "old")
	s.cells["c0"].record.State = ledger.CellRemoved
	s.connect()
	if cell, err := s.try(1, "old", ""); err == nil {
		t.Errorf("the key has rooms in c0 and %s", cell)
	}
}

func TestAKeyThatTheSecondCellMissedOutlivesTheFirst(t *testing.T) {
	s := newTestService(t, 2)
	s.connect([2]string{"c0", "c1"})
	s.open(0, "old", "")
	s.cells["c0"].record.State = ledger.CellRemoved
	s.connect()
	second := s.cells["c1"]
	if _, err := ledger.UpdateDirectory(t.Context(), second.config.Ledger, func(ledger.Directory) (ledger.Directory, error) { return second.Directory(), nil }); err != nil {
		t.Fatal(err)
	}
	if second.CheckAlone(t.Context(), "old") == nil {
		t.Errorf("the key may open a second room")
	}
}

func TestNewKeysOpenRoomsWithoutTheFirstCell(t *testing.T) {
	s := grownFromOne(t, "old")
	s.cells["c0"].down = true
	s.connect()
	if _, err := s.try(1, "new", ""); err != nil {
		t.Errorf("a new key gets: %v", err)
	}
}

func TestNewKeysOpenRoomsWithoutTheFirstOfTwoCells(t *testing.T) {
	bug := knownbug.Expect(t, "New keys wait for the first of two cells")
	s := newTestService(t, 2)
	s.cells["c0"].down = true
	s.connect()
	if _, err := s.try(1, "new", ""); err != nil {
		bug.Errorf("a new key gets: %v", err)
	}
}
