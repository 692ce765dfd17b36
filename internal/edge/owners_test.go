package edge

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A sibling is one of a cell's edges, which reach each other in memory.
type sibling struct {
	*hls
	port *pipeListener
}

// siblings starts some edges, and returns the room's owners, the first one first, and then the others.
func (o *origin) siblings(count int) []sibling {
	var edges []sibling
	ports := map[string]*pipeListener{}
	dial := func(_ context.Context, addr, _ string) (net.Conn, error) { return ports[addr].dial() }
	for i := range count {
		name := fmt.Sprint("edge-", i)
		o.list(ledger.Node{Name: name, Addr: name + ":1", State: ledger.Up})
		s := sibling{o.startAs(&owners{self: name, cell: o.cell, dial: dial}, nil),
			&pipeListener{conns: make(chan net.Conn), done: o.t.Context().Done()}}
		go func() {
			for {
				conn, err := s.port.Accept()
				if err != nil {
					return
				}
				context.AfterFunc(o.t.Context(), func() { conn.Close() })
				go s.lend(conn)
			}
		}()
		edges, ports[name+":1"] = append(edges, s), s.port
	}
	chosen := (&owners{cell: o.cell}).of("r")
	rank := func(s sibling) int {
		return slices.IndexFunc(chosen, func(p *peer) bool { return p.Name == s.heads.owners.self }) & 0xff // -1 last
	}
	slices.SortStableFunc(edges, func(a, b sibling) int { return rank(a) - rank(b) })
	return edges
}

// followAt has a viewer at each edge follow the next parts, as they are mixed, and returns how late after its commit any came.
func (o *origin) followAt(edges []sibling, parts int) (latest time.Duration) {
	var viewers sync.WaitGroup
	var mu sync.Mutex
	head := o.head
	for _, s := range edges {
		viewers.Go(func() {
			for part := head.Next; part < head.Next+feed.Part(parts); part++ {
				name := fmt.Sprintf("%d.%d.m4s", part.Segment(), part.Index())
				o.expect(get(s.hls, fmt.Sprintf("r/index.m3u8?_HLS_msn=%d&_HLS_part=%d", part.Segment(), part.Index())), http.StatusOK, name)
				o.expect(get(s.hls, "r/"+name), http.StatusOK, fmt.Sprintf("<%d>", part))
				mu.Lock()
				latest = max(latest, time.Since(head.CapturedAt(part+1).Add(550*time.Millisecond).UTC()))
				mu.Unlock()
			}
		})
	}
	o.mix(parts)
	viewers.Wait()
	return latest
}

func TestMoreEdgesCostTheLedgerAndTheStoresNothing(t *testing.T) {
	const parts = 60
	for _, count := range []int{2, 3, 8, 32} {
		withOrigin(t, func(o *origin) {
			o.mix(2)
			late := o.followAt(o.siblings(count), parts)
			reads, fetches := o.reads.Load(), o.fetches.Load()
			t.Logf("%d edges: %d reads, %d fetches, at most %v late", count, reads, fetches, late)
			if fetches != ownersPerRoom*parts || reads > ownersPerRoom*2*parts || late > 2*pollTick {
				t.Fail()
			}
		})
	}
}

func TestViewersElsewhereOutliveARoomsOwners(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		edges := o.siblings(6)
		o.followAt(edges[2:], 4)
		for dead, wantFetches := range []int64{1, 4} { // by the other owner, and then by everyone
			edges[dead].port.dead.Store(true)
			if late := o.followAt(edges[2:], 2); late > ownerPatience+2*pollTick {
				t.Errorf("with %d owners dead, a part came %v late", dead+1, late)
			}
			before := o.fetches.Load()
			if o.followAt(edges[2:], 2); o.fetches.Load()-before != 2*wantFetches {
				t.Errorf("with %d owners dead, two parts took %d fetches", dead+1, o.fetches.Load()-before)
			}
		}
		for _, owner := range edges[:ownersPerRoom] {
			o.list(ledger.Node{Name: owner.heads.owners.self, State: ledger.Down})
		}
		o.followAt(edges[2:], 2)
		before := o.fetches.Load()
		if o.followAt(edges[2:], 4); o.fetches.Load()-before != 4*ownersPerRoom {
			t.Errorf("once the owners were marked down, four parts took %d fetches", o.fetches.Load()-before)
		}
	})
}

func TestAnOwnerThatIsCutFromTheLedgerHoldsUpNoOtherEdge(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		edges, link := o.siblings(3), &origin{ledger: o.ledger}
		edges[0].heads.kv = link
		o.followAt(edges[2:], 4)
		link.ledgerCut.Store(true)
		if late := o.followAt(edges[2:], 6); late > ownerPatience+2*pollTick {
			t.Errorf("a part came %v late", late)
		}
	})
}

func TestAnEdgeThatDoesNotOwnARoomKeepsEveryPromise(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(6)
		edges := o.siblings(3)
		other := edges[2].hls
		o.expect(get(other, "r/index.m3u8"), http.StatusOK, "\n2.m4s")
		o.mix(4) // watched elsewhere
		o.expect(get(other, "r/index.m3u8"), http.StatusOK, "\n4.m4s")
		o.expect(get(other, "none/index.m3u8"), http.StatusNotFound, "no such room")

		if r := get(other, "r/5.0.m4s"); r.Code != http.StatusServiceUnavailable || r.took > blockLimit+ownerPatience {
			t.Errorf("a feed that stands still gets %d after %v", r.Code, r.took)
		}
		time.AfterFunc(time.Second, func() { o.head.Ended = true; o.commit() })
		o.expect(get(other, "r/index.m3u8?_HLS_msn=5&_HLS_part=0"), http.StatusOK, endTag)

		// The edge asks just before its owner's lease runs out.
		time.Sleep(ledger.HeadLease)
		get(edges[0].hls, "r/0.m4s")
		_ = ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r")
		deleted := time.Now()
		time.Sleep(ledger.HeadLease - 100*time.Millisecond)
		o.expect(get(other, "r/0.m4s"), http.StatusOK, "<0><1>")
		_ = ledger.AwaitLeases(o.t.Context(), deleted)
		o.expect(get(other, "r/0.m4s"), http.StatusNotFound, "no such room")
	})
}

func TestRoomsAreSharedEvenlyAmongTheEdgesOfASite(t *testing.T) {
	withOrigin(t, func(o *origin) {
		for i := range 8 {
			o.list(ledger.Node{Name: fmt.Sprint("edge-", i), State: ledger.Up})
			o.list(ledger.Node{Name: fmt.Sprint("far-", i), State: ledger.Up, Site: "far"})
		}
		owned, who := map[string]int{}, &owners{cell: o.cell}
		for i := range 4000 {
			for _, p := range who.of(room.ID(fmt.Sprint("room", i))) {
				owned[p.Name]++
			}
		}
		for i := range 8 {
			if n := owned[fmt.Sprint("edge-", i)]; n < 900 || n > 1100 {
				t.Errorf("the edges own %v", owned)
			}
		}
	})
}

func TestAFetchThatOutlastsItsViewersIsNotThrownAway(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(1)
		o.storeDelay.Store(int64(fetchTimeout + 5*lostTimeout/2))
		for range 3 {
			o.expect(get("r/0.0.m4s"), http.StatusServiceUnavailable, "try another")
		}
		if o.expect(get("r/0.0.m4s"), http.StatusOK, "<0>"); o.fetches.Load() != 1 {
			t.Errorf("the stores were asked %d times", o.fetches.Load())
		}
	})
}

// An edge knows only when each read began. One that began later may have been answered first.
func TestAHeadThatIsOvertakenDoesNotUndoTheFeedsEnd(t *testing.T) {
	withOrigin(t, func(o *origin) {
		h := o.start(nil).heads
		o.mix(2)
		older := o.head
		o.mix(2)
		ended := o.head
		ended.Ended = true
		h.mu.Lock()
		defer h.mu.Unlock()
		w := h.watch("r")
		h.learn(w, &ended, time.Now())
		if h.learn(w, &older, time.Now().Add(time.Millisecond)); !w.view.Ended || w.view.Next != ended.Next {
			t.Errorf("the feed has gone back to part %d, and its end is %v", w.view.Next, w.view.Ended)
		}
	})
}
