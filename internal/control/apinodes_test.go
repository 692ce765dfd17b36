package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// controlNodes returns a record for each name, which is also its URL. Those that begin with "a" are API nodes, and "-" marks one as down.
func controlNodes(names ...string) (nodes []ledger.Node) {
	for _, name := range names {
		n := ledger.Node{Name: name[:2], URL: name[:2], Role: ledger.Control, API: name[0] == 'a', State: ledger.Up}
		if len(name) > 2 {
			n.State = ledger.Down
		}
		nodes = append(nodes, n)
	}
	return nodes
}

func TestClientsAreGivenTheAPINodesWhileOneIsUp(t *testing.T) {
	for _, c := range []struct {
		nodes []string
		want  string
	}{
		{[]string{"m0", "m1-", "m2"}, "[m0 m1 m2] [] false"},
		{[]string{"a0", "a1", "m0", "m1"}, "[a0 a1] [m0 m1] true"},
		{[]string{"a0-", "a1", "m0", "m1"}, "[a0 a1] [m0 m1 a0] true"},
		{[]string{"a0-", "a1-", "m0", "m1"}, "[m0 m1] [a0 a1] false"},
		{[]string{"a0", "m0", "m1"}, "[a0 m0 m1] [m0 m1] true"},
	} {
		s := newSteering("m0")
		s.update(controlNodes(c.nodes...))
		control, fallback := s.ownURLs()
		if got := fmt.Sprint(slices.Sorted(slices.Values(control)), fallback, s.view.Load().move != nil); got != c.want {
			t.Errorf("%v: the URLs, the fallback and whether clients are moved are %s, want %s", c.nodes, got, c.want)
		}
	}
}

func TestNodesBehindOneBalancerSendNoClientElsewhere(t *testing.T) {
	nodes, s := controlNodes("a0", "a1", "m0"), newSteering("m0")
	for i := range nodes {
		nodes[i].URL = "https://balancer"
	}
	if s.update(nodes); s.view.Load().move != nil || len(s.view.Load().Fallback) > 0 {
		t.Errorf("the view is %+v", s.view.Load())
	}
}

// A dead node's clients notice its silence within a second of each other, and then back off for up to 400 ms.
func TestStreamsOpenAtABoundedRateThatTakesADeadPeersShareInTime(t *testing.T) {
	for self, c := range map[string]struct{ returning, rate int }{"a0": {7500, ledger.APIStreamRate}, "m0": {4000, ledger.MemberStreamRate}} {
		synctest.Test(t, func(t *testing.T) {
			s := newSteering(self)
			s.update(controlNodes("a0", "m0"))
			arrive := func(streams int, over time.Duration) int {
				time.Sleep(time.Minute)
				var opened atomic.Int64
				var clients sync.WaitGroup
				for i := range streams {
					clients.Go(func() {
						if time.Sleep(over * time.Duration(i) / time.Duration(streams)); s.awaitOpening(t.Context()) == nil {
							opened.Add(1)
						}
					})
				}
				clients.Wait()
				return int(opened.Load())
			}
			if opened := arrive(c.returning, time.Second); opened != c.returning {
				t.Errorf("%s took %d of %d returning streams", self, opened, c.returning)
			}
			if opened, most := arrive(20_000, 0), streamBurst+int(float64(c.rate)*api.HedgeAfter.Seconds()); opened > most {
				t.Errorf("%s took %d streams of a flood, and should take at most %d", self, opened, most)
			}
		})
	}
}

func TestAMemberMovesItsClientsAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, streams := newSteering("m0"), make([]moveRequest, 4000)
		s.update(controlNodes("a0", "m0"))
		for second := 1; len(streams) > 0; second++ {
			var staying []moveRequest
			for _, st := range streams {
				if time.Sleep(api.PingInterval / time.Duration(len(streams))); st.onPing(s) == nil {
					staying = append(staying, st)
				}
			}
			if moved := len(streams) - len(staying); moved > movesPerSecond*11/10 || moved > 0 && second < pingsBeforeMove || second > 12 {
				t.Fatalf("%d of %d clients were asked to move in second %d", moved, len(streams), second)
			}
			streams = staying
		}
	})
}

func TestADrainClosesStreamsAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSignals("a0", ledger.NewMirror(), clock.New(), newMetrics(prometheus.NewRegistry()))
		closedIn, began := map[int]int{}, time.Now()
		for i := range 10_000 {
			s.add(&stream{room: room.ID(fmt.Sprint(i)), cancel: func() { closedIn[int(time.Since(began).Seconds())]++ }})
		}
		s.drain(t.Context())
		if closedIn[0] > streamBurst+ledger.MemberStreamRate*11/10 || closedIn[0]+closedIn[1]+closedIn[2]+closedIn[3] != 10_000 {
			t.Errorf("the streams that were closed in each second are %v", closedIn)
		}
	})
}

func TestANewMixerWakesNoStream(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(0)
	f.catchUp()
	s := f.servers[0]
	st := &stream{room: id, wake: make(chan struct{}, 1), cancel: func() {}}
	defer s.signals.add(st)()
	wakes := func(change func(*room.Placement)) bool {
		r, _ := s.signals.look(st)
		change(&r.Placement)
		r.Placement.Version++
		if err := s.mirror.WaitFor(t.Context(), must(f.kv.Do(t.Context(), ledger.Place(id, r.PlacementRev, r.Placement))).Rev); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		s.signals.wakeOutdated(id)
		select {
		case <-st.wake:
			return true
		case <-ctx.Done():
			return len(st.wake) > 0
		}
	}
	s.signals.look(st)
	select { // The room's opening may have woken the stream before it had looked.
	case <-st.wake:
	default:
	}
	if wakes(func(p *room.Placement) { p.Mixer.Epoch++ }) {
		t.Error("a change of mixer woke the stream")
	}
	if !wakes(func(p *room.Placement) { p.Standby = room.Assignment{Node: "relay-1", Run: 1, Epoch: 9} }) {
		t.Error("a change of standby did not wake the stream")
	}
}
