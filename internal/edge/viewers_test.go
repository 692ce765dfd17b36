package edge

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/viewer"
)

// A socket, unlike a pipe, needs no reader for a write of nothing.
type socket struct{ net.Conn }

func (s socket) Write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	return s.Conn.Write(b)
}

// A distant connection's requests take 50 ms to arrive.
type distant struct{ net.Conn }

func (d distant) Write(b []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return d.Conn.Write(b)
}

// audience starts some edges, and returns the lab's viewers for them and for some dead ones. Their clock counts from now.
func (o *origin) audience(edges, dead int) *viewer.Audience {
	config := viewer.Config{Clock: record.Clock{Zero: time.Now(), Duration: time.Hour}, ID: "r"}
	routes := map[string]http.Handler{}
	for i := range edges + dead {
		name := fmt.Sprint("edge-", i)
		if config.Edges = append(config.Edges, viewer.Edge{Name: name, Addr: name}); i < edges {
			routes[name] = o.routes()
		}
	}
	a := viewer.NewAudience(config)
	a.Dial = func(_ context.Context, _, addr string) (net.Conn, error) {
		client, conn := net.Pipe()
		if routes[addr] != nil {
			_ = http.Serve(&once{socket{conn}}, routes[addr])
		}
		return client, nil
	}
	return a
}

// watch has a viewer arrive at each step up to last, and returns once they have all left, at end.
func (o *origin) watch(a *viewer.Audience, step, last, end time.Duration) *record.Audience {
	ctx, cancel := context.WithDeadline(o.t.Context(), a.Clock.Zero.Add(end))
	defer cancel()
	var viewers sync.WaitGroup
	for at := time.Duration(0); at <= last && a.Clock.Reach(ctx, at); at += step {
		viewers.Go(func() { a.Watch(ctx) })
	}
	viewers.Wait()
	return a.Record()
}

// resume commits a backlog in two steps, a gap apart, and then some more parts on time.
func (o *origin) resume(gap time.Duration, parts int) {
	for range 6 {
		if o.head.CapturedAt(o.head.Next + 1).Add(300 * time.Millisecond).UTC().Before(time.Now()) {
			o.add()
		}
	}
	o.commit()
	time.Sleep(gap)
	o.mix(parts)
}

// pausing has viewers arrive a step apart around a pause of the feed, which begins at 1 s, and returns those who had trouble.
func (o *origin) pausing(pause, step time.Duration, dead int) []record.Viewer {
	o.mix(8)
	go func() {
		o.mix(2)
		time.Sleep(pause)
		o.mix(12)
	}()
	return o.watch(o.audience(2-dead, dead), step, 4*time.Second, 7*time.Second).Troubled
}

// Such a pause may have a cause that excuses nothing.
func TestAPauseThatStallsNobodyLeavesNoNewViewerBehind(t *testing.T) {
	for dead, longest := range []time.Duration{2 * time.Second, 1600 * time.Millisecond} {
		for pause := time.Second; pause <= longest; pause += 100 * time.Millisecond {
			withOrigin(t, func(o *origin) {
				for _, v := range o.pausing(pause, 30*time.Millisecond, dead) {
					t.Errorf("in a pause of %v, with %d dead edges, a viewer had trouble: %+v", pause, dead, v)
				}
			})
		}
	}
}

func TestAPauseBesideADeadEdgeDelaysNoFirstPicture(t *testing.T) {
	for pause := 1700 * time.Millisecond; pause <= 2*time.Second; pause += 50 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			for _, v := range o.pausing(pause, 10*time.Millisecond, 1) {
				t.Errorf("in a pause of %v, a first picture took %v", pause, v.FirstPicture-v.Stay.From)
			}
		})
	}
}

func TestAPauseOfOverTwoSecondsLeavesNoNewViewerBehind(t *testing.T) {
	for pause := 2100 * time.Millisecond; pause <= 2600*time.Millisecond; pause += 100 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			unharmed := func(v record.Viewer) bool { return v.Stay.From <= time.Second || len(v.Excursions) == 0 }
			if behind := slices.DeleteFunc(o.pausing(pause, 30*time.Millisecond, 0), unharmed); len(behind) > 0 {
				t.Errorf("%d viewers who came in a pause of %v played over 4 s behind", len(behind), pause)
			}
		})
	}
}

func TestAViewerWhoComesLateInAPauseIsNoFurtherBehindThanTheOthers(t *testing.T) {
	for pause := 2700 * time.Millisecond; pause <= 3200*time.Millisecond; pause += 100 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			o.mix(8)
			go func() {
				o.mix(2)
				time.Sleep(pause)
				o.mix(12)
			}()
			a := o.audience(2, 0)
			near := a.Dial
			a.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := near(ctx, network, addr)
				return distant{conn}, err
			}
			for _, v := range o.watch(a, 30*time.Millisecond, 5*time.Second, 7*time.Second).Troubled {
				if len(v.Excursions) > 0 {
					t.Errorf("in a pause of %v, the viewer who came at %v was %v behind", pause, v.Stay.From, v.Excursions[0].Behind)
				}
			}
		})
	}
}

func TestOnlyAFirstPlaylistInAPauseSaysWhereToStart(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(8)
		for _, tt := range []struct {
			behind time.Duration
			offset string
		}{{1400, ""}, {1800, "2.40"}, {2500, "3.10"}, {3300, "3.70"}, {3400, "3.70"}, {3600, ""}} {
			time.Sleep(time.Until(o.head.End().Add(tt.behind * time.Millisecond).UTC()))
			_, rest, _ := strings.Cut(get("r/index.m3u8").Body.String(), "#EXT-X-START:TIME-OFFSET=")
			if offset, _, _ := strings.Cut(rest, ","); offset != tt.offset {
				t.Errorf("%d ms behind, the offset is %q; want %q", tt.behind, offset, tt.offset)
			}
			reload := get("r/index.m3u8?_HLS_msn=3&_HLS_part=0")
			if reload.Code != http.StatusOK || strings.Contains(reload.Body.String(), "START") {
				t.Errorf("a reload, which caches keep, got %d: %s", reload.Code, reload.Body)
			}
		}
	})
}

// Nobody tells the edges why the feed stands still.
func TestViewersWhoComeInAPauseOfAnyLengthAreLiveAgainInTime(t *testing.T) {
	const fault = time.Second // just after a commit, which leaves the least time
	const quick, slow = 150 * time.Millisecond, 1200 * time.Millisecond
	for _, tenths := range []time.Duration{25, 30, 48, 50, 52, 55, 56, 57, 58, 60, 62, 64, 80} {
		pause := tenths * time.Second / 10
		for _, tt := range []struct {
			edges, dead int
			gap         time.Duration
			storesCut   bool
		}{
			{1, 0, quick, false}, {3, 0, quick, false}, {1, 0, quick, true}, {3, 0, quick, true},
			{1, 0, slow, false}, {2, 0, slow, false}, {1, 1, quick, false}, {2, 1, quick, false},
			{1, 1, quick, true}, {2, 1, quick, true},
		} {
			withOrigin(t, func(o *origin) {
				o.mix(8 + tt.edges/2)
				go func() {
					o.mix(2)
					o.storesCut.Store(tt.storesCut)
					time.Sleep(pause)
					o.storesCut.Store(false)
					o.resume(tt.gap, 60)
				}()
				failover := pause <= 5*time.Second && !tt.storesCut // which holds a viewer for under 3 s
				a := o.audience(tt.edges, tt.dead)
				if a.Outages = new(viewer.Outages); !failover {
					a.Outages.Set(record.Spans{{From: fault, To: fault + pause + 10*time.Second}})
				}
				for _, v := range o.watch(a, 110*time.Millisecond, fault+pause+2*time.Second, fault+21*time.Second).Troubled {
					who := fmt.Sprintf("%+v, pause of %v: the viewer who came at %v", tt, pause, v.Stay.From)
					if wait := v.FirstPicture - v.Stay.From; failover && (wait > record.MaxFirstPicture || len(v.Jumps) > 0) {
						t.Errorf("%s waited %v, and skipped %d times", who, wait, len(v.Jumps))
					}
					if n := len(v.Excursions); n > 0 && v.Excursions[n-1].To > fault+20*time.Second {
						t.Errorf("%s was behind until %v", who, v.Excursions[n-1].To)
					}
					if n := len(v.Stalls); n > 0 && v.Stalls[n-1].To > fault+pause+tt.gap-quick+3*time.Second {
						t.Errorf("%s was held until %v", who, v.Stalls[n-1].To)
					}
				}
			})
		}
	}
}

// The viewer has its playlist within half a second, so each of these cuts holds it for over 3 s.
func TestAViewerWhoseFirstPartsAreHeldUpStartsLive(t *testing.T) {
	for cut := 3502 * time.Millisecond; cut < 6*time.Second; cut += 250 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			o.mix(8)
			o.storesCut.Store(true)
			time.AfterFunc(cut, func() { o.storesCut.Store(false) })
			go o.mix(20)
			for _, v := range o.watch(o.audience(1, 0), time.Second, 0, 8*time.Second).Troubled {
				if v.FirstPicture == record.Never || len(v.Excursions) > 0 {
					t.Errorf("after a cut of %v, its first picture came at %v, and it was behind for %v", cut, v.FirstPicture, v.Excursions)
				}
			}
		})
	}
}

func TestSlowStoresStartANewViewerAtTheFirstTry(t *testing.T) {
	for delay := 100 * time.Millisecond; delay < time.Second; delay += 110 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			o.mix(8)
			o.storeDelay.Store(int64(delay))
			go o.mix(20)
			seen := o.watch(o.audience(3, 0), 330*time.Millisecond, 5*time.Second, 8*time.Second)
			if wait := seen.FirstPicture.Quantile(1); wait > delay+pollTick || len(seen.Troubled) > 0 {
				t.Errorf("with fetches of %v, a first picture took %v, and %d viewers had trouble", delay, wait, len(seen.Troubled))
			}
		})
	}
}

func TestAnEdgeThatHasLostTheStoresDoesNotKeepANewViewer(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(8)
		o.storesCut.Store(true)
		if first := get("r/index.m3u8"); first.took > stockTime {
			t.Errorf("before the loss could be known, a playlist took %v", first.took)
		}
		o.expect(get("r/init.mp4"), http.StatusServiceUnavailable, "stores")
		o.expect(get("r/index.m3u8"), http.StatusServiceUnavailable, "stores")
		o.storesCut.Store(false)
		o.expect(get("r/index.m3u8"), http.StatusOK, "")
	})
}

func TestANewViewerOnANarrowLinkHasOneLongWait(t *testing.T) {
	for _, ledgerDelay := range []time.Duration{0, 2 * stockTime} {
		withOrigin(t, func(o *origin) {
			get := o.edge()
			o.mix(8)
			o.storeGap.Store(int64(200 * time.Millisecond))
			o.ledgerCut.Store(true)
			time.AfterFunc(ledgerDelay, func() { o.ledgerCut.Store(false) })
			var long []string
			for _, name := range []string{"index.m3u8", "init.mp4", "1.0.m4s", "1.1.m4s", "2.0.m4s", "2.1.m4s", "3.0.m4s"} {
				r := get("r/" + name)
				if o.expect(r, http.StatusOK, ""); r.took > stockTime || r.took > 0 && name != liveName {
					long = append(long, name)
				}
			}
			if len(long) != 1 {
				t.Errorf("with a ledger that took %v, the viewer waited for %v", ledgerDelay, long)
			}
		})
	}
}
