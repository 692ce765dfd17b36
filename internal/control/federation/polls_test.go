package federation

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A polledService is one node that polls cells of three nodes each, whose addresses are CELL.NODE.
type polledService struct {
	*Federation
	polls, rooms atomic.Int64
	silent       sync.Map // addresses
}

func (s *polledService) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == Prefix+statusPath {
		s.polls.Add(1)
	}
	if _, silent := s.silent.Load(r.URL.Host); silent {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	w.Header().Set(cellHeader, strings.Split(r.URL.Host, ".")[0])
	respond(w, Status{Digest: s.view.Load().digest, Capacity: api.Capacity{Rooms: int(s.rooms.Load())}}, nil)
	return w.Result(), nil
}

func startPolling(t *testing.T, cells int) *polledService {
	s, d := &polledService{}, ledger.Directory{Self: "c0"}
	s.Federation = New(Config{Mirror: ledger.NewMirror(), HTTP: &http.Client{Transport: s}})
	for i := range cells {
		id := fmt.Sprint("c", i)
		control := []ledger.Endpoint{{Addr: id + ".0"}, {Addr: id + ".1"}, {Addr: id + ".2"}}
		d = d.With(ledger.Cell{ID: id, Name: id, State: ledger.CellActive, Control: control})
	}
	d.Accepted = d.Own().Control
	s.adopt(t.Context(), d)
	go s.keepPolling(t.Context())
	time.Sleep(time.Millisecond)
	return s
}

// ask returns how long a request to the cell c1 takes, and its error.
func (s *polledService) ask(t *testing.T) (time.Duration, error) {
	began := time.Now()
	_, err := Ask[Status](t.Context(), s.Federation, ledger.Cell{ID: "c1"}, post(probePath, nil))
	return time.Since(began), err
}

func TestANodePollsNoMoreInALargeServiceAndHearsOfEveryCell(t *testing.T) {
	for _, cells := range []int{5, 7, 25, 100} {
		synctest.Test(t, func(t *testing.T) {
			s, rounds := startPolling(t, cells), (cells+cellsPerRound-1)/cellsPerRound
			s.polls.Store(0)
			s.rooms.Store(7)
			time.Sleep(time.Duration(rounds) * pollInterval)
			if polls := int(s.polls.Load()); polls != rounds*cellsPerRound {
				t.Errorf("with %d cells, %d rounds had %d polls", cells, rounds, polls)
			}
			for _, m := range s.Members() {
				if m.Capacity.Rooms != 7 {
					t.Errorf("with %d cells, the news of %s is %+v (%v)", cells, m.Name, m.Status, m.Err)
				}
			}
		})
	}
}

func TestNoRequestWaitsLongForASilentNodeInALargeService(t *testing.T) {
	for silent := 1; silent <= 3; silent++ {
		synctest.Test(t, func(t *testing.T) {
			s := startPolling(t, 100)
			for node := range silent {
				s.silent.Store(fmt.Sprint("c1.", node), true)
			}
			for _, limit := range []time.Duration{pollInterval + pollTimeout, 0} {
				if took, err := s.ask(t); took > limit || (err != nil) != (silent == 3) {
					t.Errorf("with %d nodes silent, a request gets %v after %v", silent, err, took)
				}
			}
		})
	}
}

func TestANodeThatHasReturnedIsUsedWhenTheOthersFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPolling(t, 2)
		for _, silent := range []string{"c1.0 c1.1 c1.2", "c1.2", "", "c1.0 c1.1"} {
			s.silent.Clear()
			for addr := range strings.FieldsSeq(silent) {
				s.silent.Store(addr, true)
			}
			if _, err := s.ask(t); silent == "c1.0 c1.1" && err != nil {
				t.Errorf("the request gets %v", err)
			}
			time.Sleep(2 * pollTimeout)
		}
	})
}
