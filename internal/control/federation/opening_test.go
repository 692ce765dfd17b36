package federation

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

// A testService has one node for each cell, and counts the requests between them. Nobody polls: connect sets the statuses.
type testService struct {
	t        *testing.T
	cells    map[string]*testCell
	requests atomic.Int64
}

type testCell struct {
	*Federation
	keys sync.Map // those that have opened a room
	down bool
}

func (s *testService) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests.Add(1)
	c, w := s.cells[r.URL.Host], httptest.NewRecorder()
	c.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.keys.Store(r.Header.Get(api.KeyHeader), true)
		respond(w, api.CreatedRoom{Room: api.Room{Cell: r.URL.Host}}, nil)
	})).ServeHTTP(w, r)
	return w.Result(), nil
}

func newTestService(t *testing.T, cells int) *testService {
	s := &testService{t: t, cells: map[string]*testCell{}}
	s.grow(cells)
	return s
}

// grow adds cells, each at a site of its own name.
func (s *testService) grow(by int) {
	for range by {
		c := &testCell{}
		c.Federation = New(Config{Ledger: memory.New(), Clock: clock.New(), HTTP: &http.Client{Transport: s},
			Turn: func(context.Context) error { return nil },
			Opened: func(_ context.Context, key string) (bool, error) {
				_, opened := c.keys.Load(key)
				return opened, nil
			}})
		s.cells[fmt.Sprint("c", len(s.cells))] = c
	}
	s.connect()
}

func (s *testService) connect() {
	var peers []*peer
	for id, c := range s.cells {
		l := &link{cell: id, addr: id, status: &Status{Capacity: api.Capacity{RoomsLeft: 100, Sites: []api.Site{{Name: id, RoomsLeft: 100}}}}}
		if l.open, l.close = context.WithCancelCause(s.t.Context()); c.down {
			l.close(nil)
		}
		peers = append(peers, &peer{Cell: ledger.Cell{ID: id, Name: id, State: ledger.CellActive}, links: []*link{l}, limits: &limits{slots: make(chan struct{}, maxInFlight)}})
	}
	for id, c := range s.cells {
		c.view.Store(&view{Directory: ledger.Directory{Self: id}, peers: peers})
	}
}

func (s *testService) forgetPlans() {
	for _, c := range s.cells {
		if err := ledger.ForgetRefusals(s.t.Context(), c.config.Ledger, c.config.Clock.Now().Add(2*room.AnswerLife)); err != nil {
			s.t.Fatal(err)
		}
	}
}

// open returns the cell of a key's room.
func (s *testService) open(via int, key, site string) string {
	request := Request{Method: http.MethodPost, Path: "/v1/rooms", Header: http.Header{api.KeyHeader: {key}}}
	created, err := s.cells[fmt.Sprint("c", via)].Open(s.t.Context(), Opening{Key: key, Ask: api.NewRoom{Site: site}, Request: request})
	if err != nil {
		s.t.Error(err)
	}
	return created.Cell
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

func TestAKeyFindsItsRoomLongAfterAndWithTwoMoreCells(t *testing.T) {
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
			if again := s.open(9, key, "c8"); again != cell && !s.cells[cell].down {
				t.Fatalf("%s, %s has rooms in %s and %s", when, key, cell, again)
			}
		}
	}
	retry("once the plans are forgotten")
	s.grow(2)
	retry("with two more cells")
	s.cells["c3"].down = true
	s.connect()
	retry("with a cell unreachable")
}
