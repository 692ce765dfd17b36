package edge

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// A pipeListener accepts connections that are made in memory.
type pipeListener struct {
	conns chan net.Conn
	done  <-chan struct{}
	dead  atomic.Bool // What its server writes is lost, as if its machine had gone.
	// sick, if set, answers for feeds in the server's place. The heartbeats go on.
	sick atomic.Pointer[http.HandlerFunc]
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
func (l *pipeListener) Close() error   { return nil }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return mortalConn{conn, &l.dead}, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

// dial fails once the test has ended. A transport's dial may outlive its request, if that has found another connection.
func (l *pipeListener) dial() (net.Conn, error) {
	ours, theirs := net.Pipe()
	select {
	case l.conns <- theirs:
		return ours, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

type mortalConn struct {
	net.Conn
	dead *atomic.Bool
}

func (c mortalConn) Write(b []byte) (int, error) {
	if c.dead.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// twoCells starts three edges in the origin's cell, and one in another cell, which it returns.
func twoCells(o *origin) (far *hls, homes map[string]*pipeListener) {
	return twoCellsOver(o, func(direct http.RoundTripper) http.RoundTripper { return direct })
}

// twoCellsOver is twoCells with each of the far edge's clients on a path of the caller's.
func twoCellsOver(o *origin, path func(http.RoundTripper) http.RoundTripper) (far *hls, homes map[string]*pipeListener) {
	homes = map[string]*pipeListener{}
	home := ledger.Cell{ID: "1", Name: "main", State: ledger.CellActive, BareIDs: true}
	for i := range 3 {
		addr, mux := fmt.Sprintf("edge-%d:1", i), http.NewServeMux()
		o.start(nil).serveOtherCells(mux, home.ID, func() error { return nil })
		homes[addr] = &pipeListener{conns: make(chan net.Conn), done: o.t.Context().Done()}
		home.Edges = append(home.Edges, ledger.Endpoint{Addr: addr})
		own := homes[addr]
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if sick := own.sick.Load(); sick != nil && strings.Contains(r.URL.Path, "/live/") {
				(*sick)(w, r)
			} else {
				mux.ServeHTTP(w, r)
			}
		})}
		go func() { _ = server.Serve(own) }()
		o.t.Cleanup(func() { _ = server.Close() })
	}
	transport := &http.Transport{DialTLSContext: func(_ context.Context, _, addr string) (net.Conn, error) {
		return homes[addr].dial()
	}}
	o.t.Cleanup(transport.CloseIdleConnections)

	// The far edge's own ledger and stores answer nothing.
	empty := &origin{t: o.t, cell: ledger.NewMirror()}
	empty.ledgerCut.Store(true)
	far = empty.start(&http.Client{Transport: path(transport)})
	far.others.clients.bulk = &http.Client{Transport: path(transport)}
	far.others.update(o.t.Context(), ledger.Directory{Self: "2"}.Merge(home, ledger.Cell{ID: "2", Name: "b", State: ledger.CellActive}))
	return far, homes
}

func get(s *hls, path string) reply {
	w, start := httptest.NewRecorder(), time.Now()
	s.routes().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/live/"+path, nil))
	return reply{w, time.Since(start)}
}

// follow watches some parts as they are announced, and returns the longest wait for one.
func (o *origin) follow(s *hls, from feed.Part, parts int) (longest time.Duration) {
	for part := from; part < from+feed.Part(parts); part++ {
		name := fmt.Sprintf("%d.%d.m4s", part.Segment(), part.Index())
		listed := get(s, fmt.Sprintf("r/index.m3u8?_HLS_msn=%d&_HLS_part=%d&viewer=%p", part.Segment(), part.Index(), &longest))
		o.expect(listed, http.StatusOK, name)
		media := get(s, "r/"+name)
		o.expect(media, http.StatusOK, fmt.Sprintf("<%d>", part))
		longest = max(longest, listed.took+media.took)
	}
	return longest
}

func TestAnAudienceInAnotherCellCostsTheRoomsCellOneViewer(t *testing.T) {
	withOrigin(t, func(o *origin) {
		const viewers, parts = 200, 10
		far, _ := twoCells(o)
		o.mix(4)
		var audience sync.WaitGroup
		for range viewers {
			audience.Go(func() {
				o.expect(get(far, "r/index.m3u8"), http.StatusOK, "1.1.m4s")
				o.expect(get(far, "r/init.mp4"), http.StatusOK, "init")
				o.follow(far, 4, parts)
			})
		}
		o.mix(parts)
		audience.Wait()
		if fetched := far.others.fetched.Load(); fetched > 2*parts+3 {
			t.Errorf("%d viewers of %d parts caused %d requests to the room's cell", viewers, parts, fetched)
		}
	})
}

func TestAnotherCellsPlaylistIsNeverStale(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, _ := twoCells(o)
		o.mix(4)
		o.expect(get(far, "r/index.m3u8"), http.StatusOK, "1.1.m4s")
		o.expect(get(far, "r/2.m4s"), http.StatusNotFound, "no such")
		o.mix(2)
		o.expect(get(far, "r/index.m3u8"), http.StatusOK, "2.1.m4s\"\n")
		o.expect(get(far, "r/2.m4s"), http.StatusOK, "<4><5>")
	})
}

// A viewer of another cell's edge has no excuse for a hold when an edge of the room's cell dies.
func TestTheDeathOfAnUpstreamEdgeDelaysAPartByLessThanAPlayerWaits(t *testing.T) {
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 70 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			far, homes := twoCells(o)
			o.mix(4)
			route, err := far.others.upstreamOf("r").route()
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(time.Second+offset, func() { homes[route.addr].dead.Store(true) })
			go o.mix(8)
			if longest := o.follow(far, 4, 8); longest > 533*time.Millisecond+500*time.Millisecond {
				t.Errorf("with a death %v into a part, a viewer waited %v for one", offset, longest)
			}
		})
	}
}

func TestAnUpstreamEdgeThatLivesButServesBadlyIsLeft(t *testing.T) {
	for name, sickness := range map[string]http.HandlerFunc{
		"refuses": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"hangs":   func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		withOrigin(t, func(o *origin) {
			far, homes := twoCells(o)
			o.mix(4)
			route, err := far.others.upstreamOf("r").route()
			if err != nil {
				t.Fatal(err)
			}
			var asked atomic.Int32
			homes[route.addr].sick.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { asked.Add(1); sickness(w, r) })))
			go o.mix(8)
			if longest := o.follow(far, 4, 8); longest > 533*time.Millisecond+500*time.Millisecond || asked.Load() != 1 {
				t.Errorf("an edge that %s was asked %d times, and a viewer waited %v for a part", name, asked.Load(), longest)
			}
		})
	}
}

func TestALostCellsFeedsAreRefusedQuickly(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, homes := twoCells(o)
		o.mix(4)
		for _, l := range homes {
			l.dead.Store(true)
		}
		r := get(far, "r/index.m3u8")
		if o.expect(r, http.StatusServiceUnavailable, "cell main"); r.took > 750*time.Millisecond {
			t.Errorf("the refusal took %v", r.took)
		}
	})
}

// delayAnswers holds up, on their way back, the answers to the URLs that have some text in them.
func (o *origin) delayAnswers(homes map[string]*pipeListener, text string, delay time.Duration) {
	mux := http.NewServeMux()
	o.start(nil).serveOtherCells(mux, "1", func() error { return nil })
	for _, l := range homes {
		l.sick.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if mux.ServeHTTP(w, r); strings.Contains(r.URL.String(), text) {
				time.Sleep(delay)
			}
		})))
	}
}

func TestMadeUpRequestsForAnotherCellDelayNoLiveViewer(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, homes := twoCells(o)
		u := far.others.upstreamOf("r")
		u.live, u.other = make(chan struct{}, 32), make(chan struct{}, 16) // so that a small flood fills them
		o.mix(4)
		o.expect(get(far, "r/index.m3u8"), http.StatusOK, "1.1.m4s")
		o.delayAnswers(homes, "9999", blockLimit) // as an edge holds misses in a flood
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range 40 {
			for _, path := range []string{"guess9999-%d/index.m3u8", "r/9999%d.m4s", "r/index.m3u8?_HLS_msn=9999%d"} {
				flood.Go(func() { get(far, fmt.Sprintf(path, i)) })
			}
		}
		o.mix(2)
		for _, path := range []string{"r/index.m3u8", "r/2.1.m4s", "r/index.m3u8?_HLS_msn=2"} {
			if live := get(far, path); live.Code != http.StatusOK || live.took > 500*time.Millisecond {
				t.Errorf("%s got %d after %v: %s", path, live.Code, live.took, live.Body)
			}
		}
	})
}

// A narrowConnection carries one answer at a time, as HTTP/2 does when TCP is the limit.
type narrowConnection struct {
	http.RoundTripper
	busy chan struct{}
}

func (c narrowConnection) RoundTrip(r *http.Request) (*http.Response, error) {
	res, err := c.RoundTripper.RoundTrip(r)
	c.busy <- struct{}{}
	time.Sleep(40 * time.Millisecond)
	<-c.busy
	return res, err
}

func TestReplaysFromAnotherCellDelayNoLiveViewer(t *testing.T) {
	withOrigin(t, func(o *origin) {
		const replayed, next = 50, 140
		far, _ := twoCellsOver(o, func(direct http.RoundTripper) http.RoundTripper {
			return narrowConnection{direct, make(chan struct{}, 1)}
		})
		o.mix(next)
		o.expect(get(far, "r/index.m3u8"), http.StatusOK, "69.1.m4s")
		var others sync.WaitGroup
		for segment := range replayed {
			others.Go(func() { get(far, fmt.Sprintf("r/%d.m4s", segment)) })
			others.Go(func() { get(far, fmt.Sprint("r/thumbnail.jpg?t=", segment)) })
			others.Go(func() { get(far, fmt.Sprintf("ended-%d/replay.m3u8", segment)) })
		}
		others.Go(func() { o.mix(4) })
		synctest.Wait()
		if first := get(far, "r/init.mp4"); first.Code != http.StatusOK || first.took > 100*time.Millisecond {
			t.Errorf("a new viewer got %d after %v", first.Code, first.took)
		}
		if longest := o.follow(far, next, 4); longest > 750*time.Millisecond {
			t.Errorf("a viewer waited %v for a part", longest)
		}
		others.Wait()
		time.Sleep(time.Minute) // Abandoned answers are still in the queue.
	})
}

func TestAnotherCellsEdgeNeverDeniesASegmentThatWasAnnounced(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, homes := twoCells(o)
		o.mix(4)
		o.delayAnswers(homes, "", 100*time.Millisecond)
		go get(far, "r/2.m4s") // too early
		time.Sleep(60 * time.Millisecond)
		o.add()
		o.add()
		o.commit()
		o.expect(get(far, "r/2.m4s"), http.StatusOK, "<4><5>")
	})
}

// A fetch holds the way to the cell that its viewer found, which the directory may since have replaced.
func TestViewersWhoKeepComingDoNotKeepAnOldUpstreamInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l latestFetches[answer]
		by := func(status int) func() (answer, error) {
			return func() (answer, error) { time.Sleep(time.Second); return answer{status: status}, nil }
		}
		go func() { _, _ = l.get("r", by(http.StatusServiceUnavailable)) }()
		time.Sleep(time.Millisecond)
		if a, _ := l.get("r", by(http.StatusOK)); a.status != http.StatusOK {
			t.Errorf("a later viewer got %d, by the first one's way", a.status)
		}
	})
}

func TestACrowdInAnotherCellSharesItsThumbnail(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, homes := twoCells(o)
		var fetches atomic.Int64
		for _, home := range homes {
			home.sick.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				fetches.Add(1)
				time.Sleep(50 * time.Millisecond)
				fmt.Fprint(w, "a picture")
			})))
		}
		var crowd sync.WaitGroup
		for range 3 * maxDownloads {
			crowd.Go(func() { o.expect(get(far, "r/thumbnail.jpg"), http.StatusOK, "a picture") })
		}
		if crowd.Wait(); fetches.Load() > 2 || far.downloads.active.Evicted() > 0 {
			t.Errorf("it took %d fetches, and evicted %d downloads", fetches.Load(), far.downloads.active.Evicted())
		}
	})
}

func TestTheServicesOwnHostsIncludeItsPublicOnes(t *testing.T) {
	withOrigin(t, func(o *origin) {
		edge := ledger.Node{Name: "edge", Role: ledger.Edge, Addr: "mesh.test:1", URL: "https://live.test", RTMP: "rtmp://in.test:1935/live"}
		_, _ = ledger.Register(o.t.Context(), o.ledger, edge)
		go o.cell.FollowNodes(o.t.Context(), o.ledger)
		time.Sleep(time.Second)
		if got := strings.Join(o.start(nil).serviceHosts(), " "); got != "in.test live.test mesh.test" {
			t.Errorf("they are %s", got)
		}
	})
}
