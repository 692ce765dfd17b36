package edge

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/audience"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

var viewerKeys = token.NewViewerKeys(mesh.Secret("the secret of a cell under test"))

func tokenFor(id room.ID, life time.Duration) string {
	return viewerKeys.Sign(id, time.Now().Add(life))
}

// getWith asks an edge for a file of the origin's room.
func getWith(s *hls, token, file string) reply {
	w, start := httptest.NewRecorder(), time.Now()
	s.keys = viewerKeys
	s.routes().ServeHTTP(w, httptest.NewRequest(http.MethodGet, api.FeedURL("", token, "r")+file, nil))
	return reply{w, time.Since(start)}
}

func TestEveryFileOfAPrivateFeedTakesATokenAtEveryEdge(t *testing.T) {
	served := strings.Fields(`main.m3u8 main-replay.m3u8 index.m3u8 replay.m3u8 1/index.m3u8 2/replay.m3u8 index.m3u8?_HLS_msn=1&_HLS_part=0
		keyframes/index.m3u8 keyframes/replay.m3u8 init.mp4 1/init.mp4 0.m4s 1.1.m4s 2/0.0.m4s`)
	// The origin has no real media for these, or they do not exist. A stranger must not learn even that.
	unserved := strings.Fields(`keyframes/init.mp4 keyframes/0.m4s recording.mp4 recording.mp4?from=1&to=2 recording.mp4?from=900
		thumbnail.jpg thumbnail.jpg?t=1 900.m4s 2.0.m4s index.m3u8?_HLS_msn=2 index.m3u8?_HLS_msn=900 4/init.mp4 viewers.json`)
	withOrigin(t, func(o *origin) {
		o.head.Private = true
		o.ladder(4)
		far, _ := twoCells(o)
		far.downloads.mesh = far.others.clients.urgent.Transport
		site := o.siblings(3)
		for _, state := range []func(){func() {}, func() { o.head.Ended = true; o.commit() }, o.archive} {
			state()
			time.Sleep(time.Minute)
			for name, s := range map[string]*hls{"an owner": site[0].hls, "a borrower": site[2].hls, "another cell": far} {
				for _, file := range served { // This fills every cache.
					if r := getWith(s, tokenFor("r", time.Hour), file); r.Code != http.StatusOK {
						t.Errorf("%s answers %s with %d: %s", name, file, r.Code, r.Body)
					}
				}
				for _, file := range append(served, unserved...) { //nolint:gocritic // Both stay as they are.
					for text, want := range map[string]error{
						"": errPrivate, "forged": token.ErrNotForRoom, tokenFor("s", time.Hour): token.ErrNotForRoom, tokenFor("r", 0): token.ErrExpired,
					} {
						r := getWith(s, text, file)
						if refusal := refusal(want); r.Code != http.StatusUnauthorized || r.Body.String() != string(refusal.body[0]) || r.took > pollTick {
							t.Errorf("%s answers %s under %q with %d after %v: %s", name, file, text, r.Code, r.took, r.Body)
						} else if caching := r.Header().Get("Cache-Control"); caching != refusedForNow {
							t.Errorf("a refusal has %s", caching)
						}
					}
				}
			}
		}
	})
}

func TestABadTokenCostsNoReadAndAMissingOneNoFetch(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Private = true
		o.mix(4)
		s := o.start(nil)
		o.expect(getWith(s, tokenFor("s", time.Hour), "index.m3u8"), http.StatusUnauthorized, `"code":"unauthorized"`)
		if o.reads.Load() > 0 {
			t.Error("a bad token made the edge read the ledger")
		}
		for range 100 {
			o.expect(getWith(s, "", "index.m3u8"), http.StatusUnauthorized, "private")
		}
		if o.reads.Load() != 1 || o.fetches.Load() > 0 {
			t.Errorf("strangers caused %d reads and %d fetches", o.reads.Load(), o.fetches.Load())
		}
	})
}

func TestNoCacheMayKeepAnAnswerPastItsToken(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.ladder(4)
		o.list(ledger.Node{Name: "b", URL: "https://b", State: ledger.Up})
		s, text := o.start(nil), tokenFor("r", 100*time.Second)
		expect := func(file, want string) {
			t.Helper()
			if r := getWith(s, text, file); r.Code != http.StatusOK || r.Header().Get("Cache-Control") != want {
				t.Errorf("%s is answered %d with %q; want %q", file, r.Code, r.Header().Get("Cache-Control"), want)
			}
		}
		expect("0.m4s", "public, must-revalidate, max-age=10") // Its user may be banned.
		expect("index.m3u8?_HLS_msn=1", briefly)
		expect("main.m3u8", personal)
		o.expect(getWith(s, text, "main.m3u8"), http.StatusOK, "\nhttps://b/t/"+text+"/live/r/1/index.m3u8\n")
		time.Sleep(95 * time.Second)
		expect("0.m4s", "public, must-revalidate, max-age=4")
		time.Sleep(4 * time.Second)
		expect("0.m4s", never)
		expect("index.m3u8?_HLS_msn=1", never)
	})
}

func TestTheLaneChecksEachRequestsOwnToken(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Private = true
		o.mix(4)
		client, conn := net.Pipe()
		defer client.Close()
		s := o.start(nil)
		s.keys = viewerKeys
		_ = http.Serve(&once{socket{conn}}, s.routes())
		answers, good := bufio.NewReader(client), tokenFor("r", 6*time.Second)
		for i, step := range []struct {
			token  string
			status int
		}{{good, 200}, {"", 401}, {good, 200}, {good[:len(good)-1], 401}, {good, 200}, {"", 401}, {good, 401}} {
			fmt.Fprintf(client, "GET %s0.m4s HTTP/1.1\r\nHost: e\r\n\r\n", api.FeedURL("", step.token, "r"))
			response, err := http.ReadResponse(answers, nil)
			if err != nil || response.StatusCode != step.status {
				t.Fatalf("step %d got %v: %v", i, response, err)
			}
			_, _ = io.Copy(io.Discard, response.Body)
			time.Sleep(time.Second)
		}
	})
}

func TestTokensOfTheirOwnCostTheRoomsCellNothingMore(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Private = true
		far, _ := twoCells(o)
		o.mix(4)
		for range 200 {
			o.expect(getWith(far, tokenFor("r", time.Hour), "1.0.m4s"), http.StatusOK, "<2>")
		}
		if fetched := far.others.fetched.Load(); fetched != 1 {
			t.Errorf("one part was fetched %d times", fetched)
		}
	})
}

func TestAnEdgeCountsEachLiveViewerOnceAndBelievesOnlyItsCaches(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.ladder(16)
		s := o.start(nil)
		s.caches = []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")}
		ask := func(client, hits, file string) {
			r := httptest.NewRequest(http.MethodGet, "/live/r/"+file, nil)
			r.RemoteAddr = client + ":1"
			r.Header.Set(hitsHeader, hits)
			s.routes().ServeHTTP(httptest.NewRecorder(), r)
		}
		for n := range 8 {
			// Three viewers: by parts, by segments, and of a lower rendition. The rest are none.
			for _, format := range strings.Fields("%d.0.m4s %d.1.m4s %d.m4s 1/%d.0.m4s index.m3u8?_HLS_msn=%d keyframes/%d.m4s 4/%d.m4s") {
				ask("127.0.0.1", "1000", fmt.Sprintf(format, n))
			}
			ask("127.0.0.2", "49", fmt.Sprint(n, ".0.m4s"))
			ask("127.0.0.2", "-7", fmt.Sprint("2/", n, ".0.m4s"))
			time.Sleep(time.Second)
		}
		all := func(room.ID) bool { return true }
		if got := audience.Count(s.tally.Report(all))["r"]; got != 3+50+1 {
			t.Errorf("the edge counts %d viewers", got)
		}
	})
}

func TestPagesShareOneFetchOfTheTotals(t *testing.T) {
	withOrigin(t, func(o *origin) {
		s, fetches := o.start(nil), 0
		s.totals.fetch = func() (audience.Counts, error) {
			fetches++
			return audience.Counts{"r": 40 + fetches}, nil
		}
		var pages sync.WaitGroup
		for range 100 {
			pages.Go(func() { o.expect(get(s, "r/viewers.json"), http.StatusOK, `{"viewers":41}`) })
		}
		pages.Wait()
		time.Sleep(audience.Interval)
		o.expect(get(s, "r/viewers.json"), http.StatusOK, `{"viewers":42}`)
		o.expect(get(s, "unknown/viewers.json"), http.StatusNotFound, "no such room")
	})
}

func TestViewersWhoHaveRewoundAreNotCounted(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(80)
		far, _ := twoCells(o)
		for _, s := range []*hls{o.start(nil), far} {
			for want, from := range []int{5, 32} {
				get(s, "r/index.m3u8")
				for n := range 8 {
					get(s, fmt.Sprintf("r/%d.m4s", from+n))
				}
				if got := audience.Count(s.tally.Report(func(room.ID) bool { return true }))["r"]; got != want {
					t.Errorf("a viewer at segment %d of 40 counts as %d", from, got)
				}
			}
		}
	})
}
