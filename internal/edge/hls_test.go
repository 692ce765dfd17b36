package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// An origin is the ledger and the stores of one room, "r", in virtual time.
type origin struct {
	t      *testing.T
	ledger *memory.Ledger
	cell   *ledger.Mirror
	head   feed.Head
	saved  sync.Map // feed.Ref to []byte
	packs  uint64
	log    *testLog // that continues the room, if any

	growing sync.Mutex // held while the head grows, and while a timer's takeover reads it

	reads, fetches       atomic.Int64
	ledgerCut, storesCut atomic.Bool
	hints                atomic.Int64 // keys that are watched
	hintsLost            atomic.Bool
	storeDelay           atomic.Int64
	storeGap             atomic.Int64 // each fetch takes this much longer than the one before
}

// withOrigin runs a test in virtual time, and on one thread: the race detector crashes when several fire many such timers at once.
func withOrigin(t *testing.T, test func(*origin)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // lets what is in flight end
		o := &origin{t: t, ledger: memory.New(), cell: ledger.NewMirror()}
		o.head = feed.Head{Profile: feed.Standard, Anchors: []feed.Anchor{{At: clock.At(time.Now())}}, Init: o.save([]byte("init"))}
		o.commit()
		test(o)
	})
}

func (o *origin) save(data []byte) feed.Ref {
	o.packs++
	ref := feed.Ref{Pack: feed.PackID{Writer: 1, Seq: o.packs}, Size: uint32(len(data)), CRC: feed.Checksum(data)}
	o.saved.Store(ref, data)
	return ref
}

func (o *origin) commit() {
	if o.log != nil {
		o.log.commit("r", &o.head)
		return
	}
	_, _ = o.ledger.Do(o.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey("r"), o.head.Encode())}})
}

// mix commits some parts, each when a mixer would.
func (o *origin) mix(parts int) {
	for range parts {
		time.Sleep(time.Until(o.head.CapturedAt(o.head.Next + 1).Add(550 * time.Millisecond).UTC()))
		o.add()
		o.commit()
	}
}

func (o *origin) add() {
	o.growing.Lock()
	defer o.growing.Unlock()
	if page := o.head.NextPage(); page != nil {
		o.head.Fold(o.save(page))
	}
	o.head.Recent = append(o.head.Recent, o.save(fmt.Appendf(nil, "<%d>", o.head.Next)))
	o.head.Next++
}

// travel takes a millisecond, or for ever across a cut.
func travel(ctx context.Context, cut *atomic.Bool) error {
	for time.Sleep(time.Millisecond); cut.Load() && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func (o *origin) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	o.reads.Add(1)
	if err := travel(ctx, &o.ledgerCut); err != nil {
		return ledger.Result{}, err
	}
	return o.ledger.Do(ctx, t)
}

func (o *origin) Hint(key string, changed func()) (stop func()) {
	o.hints.Add(1)
	stopWatch := o.ledger.Hint(key, func() {
		if !o.ledgerCut.Load() && !o.hintsLost.Load() {
			changed()
		}
	})
	return func() { o.hints.Add(-1); stopWatch() }
}

func (o *origin) fetch(ctx context.Context, ref feed.Ref) ([]byte, error) {
	n := o.fetches.Add(1)
	data, ok := o.saved.Load(ref)
	if _, hangs := data.(hanging); hangs {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if !ok {
		return nil, fmt.Errorf("no store has pack %v", ref.Pack)
	}
	time.Sleep(time.Duration(o.storeDelay.Load() + n*o.storeGap.Load()))
	return data.([]byte), travel(ctx, &o.storesCut)
}

func (o *origin) beginFetch(ctx context.Context, ref feed.Ref) awaitBytes {
	var data []byte
	var err error
	done := make(chan struct{})
	go func() { data, err = o.fetch(ctx, ref); close(done) }()
	return func() ([]byte, error) { <-done; return data, err }
}

type reply struct {
	*httptest.ResponseRecorder
	took time.Duration
}

// routes starts an edge.
func (o *origin) routes() http.Handler { return o.start(nil).routes() }

// start starts an edge that reaches other cells through a client.
func (o *origin) start(mesh *http.Client) *hls { return o.startAs(nil, mesh) }

func (o *origin) startAs(owners *owners, mesh *http.Client) *hls {
	parts := newCache(1<<20, o.fetch)
	s := &hls{heads: newHeads(o, o, parts.read, func() clock.Time { return clock.At(time.Now()) }), cache: parts, cell: o.cell}
	s.heads.logs.Begin = newProposals(o.beginFetch).begin
	s.downloads, s.others = newDownloads(s, nil), newOtherCells(1<<20, upstreamClients{mesh, mesh})
	s.heads.owners, parts.owners, s.roomBans = owners, owners, newRoomBans(s)
	go s.heads.follow(o.t.Context())
	o.t.Cleanup(func() {
		s.cache.saved.StopAllGoroutines()
		s.downloads.layouts.known.StopAllGoroutines()
		s.roomBans.known.StopAllGoroutines()
		s.others.files.StopAllGoroutines()
		s.others.windows.StopAllGoroutines()
	})
	return s
}

// edge starts an edge, and returns a way to get files from under /live/.
func (o *origin) edge() func(path string) reply {
	routes := o.routes()
	return func(path string) reply {
		w, start := httptest.NewRecorder(), time.Now()
		routes.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/live/"+path, nil))
		return reply{w, time.Since(start)}
	}
}

func (o *origin) expect(r reply, status int, body string) {
	o.t.Helper()
	if r.Code != status || !strings.Contains(r.Body.String(), body) {
		o.t.Errorf("want %d with %q, got %d after %v:\n%s", status, body, r.Code, r.took, r.Body)
	}
}

func TestTheLivePlaylist(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(3)
		const want = `#EXTM3U
#EXT-X-VERSION:9
#EXT-X-TARGETDURATION:2
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=2.2
#EXT-X-PART-INF:PART-TARGET=0.53333
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-MAP:URI="init.mp4"
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:00.000Z
#EXT-X-PART:DURATION=0.53333,URI="0.0.m4s",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.46667,URI="0.1.m4s"
#EXTINF:1.000,
0.m4s
#EXT-X-PROGRAM-DATE-TIME:2000-01-01T00:00:01.000Z
#EXT-X-PART:DURATION=0.53333,URI="1.0.m4s",INDEPENDENT=YES
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="1.1.m4s"
`
		if diff := cmp.Diff(want, o.edge()("r/index.m3u8").Body.String()); diff != "" {
			o.t.Error(diff)
		}
	})
}

func TestAnEndedRoomReplaysFromItsFirstSegment(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(100)
		o.head.Anchors = append(o.head.Anchors, feed.Anchor{Segment: 50, At: o.head.Anchors[0].At.Add(time.Hour)})
		o.mix(100)
		o.head.Ended = true
		o.commit()

		get := o.edge()
		for file, segments := range map[string]int{"index.m3u8": window, "replay.m3u8": 100} {
			var list m3u8.Media
			if err := list.Unmarshal(get("r/" + file).Body.Bytes()); err != nil || !list.Endlist || len(list.Segments) != segments {
				o.t.Fatalf("%s has %d segments, ended %v: %v", file, len(list.Segments), list.Endlist, err)
			}
			for i, segment := range list.Segments {
				n := list.MediaSequence + i
				o.expect(get("r/"+segment.URI), 200, fmt.Sprintf("<%d><%d>", 2*n, 2*n+1))
			}
		}
		o.expect(get("r/replay.m3u8"), 200, "T01:00:00.000Z\n#EXTINF:1.000,\n50.m4s")
		o.expect(get("r/index.m3u8?_HLS_msn=100&_HLS_part=0"), 200, endTag)
		o.expect(get("r/100.0.m4s"), 404, "")
	})
}

func TestStatusAndCaching(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(10)
		get := o.edge()
		for path, want := range map[string]string{
			"r/index.m3u8":                          "200 no-cache, max-age=0",
			"r/replay.m3u8":                         "200 no-cache, max-age=0",
			"r/index.m3u8?_HLS_skip=YES":            "200 no-cache, max-age=0",
			"r/index.m3u8?CMCD=_HLS_msn":            "200 no-cache, max-age=0",
			"r/index.m3u8?_HLS_msn=4&_HLS_skip=YES": "200 " + briefly,
			"r/index.m3u8?_HLS_msn=4":               "200 " + briefly,
			"r/init.mp4":                            "200 " + forever,
			"r/4.m4s":                               "200 " + forever,
			"r/4.1.m4s":                             "200 " + forever,
			"r/index.m3u8?_HLS_msn=7&_HLS_part=0":   "400 no-store, max-age=0",
			"r/index.m3u8?_HLS_part=0":              "400 no-store, max-age=0",
			"r/index.m3u8?_HLS_msn=-1":              "400 no-store, max-age=0",
			"r/5.m4s":                               "404 no-store, max-age=0",
			"r/5.1.m4s":                             "404 no-store, max-age=0",
			"r/4.2.m4s":                             "404 no-store, max-age=0",
			"r/04.m4s":                              "404 no-store, max-age=0",
			"r/.m4s":                                "404 no-store, max-age=0",
			"other/index.m3u8":                      "404 no-store, max-age=0",
			"other/0.m4s":                           "404 no-store, max-age=0",
			"R%2F/index.m3u8":                       "404 no-store, max-age=0",
			"r/index.m3u8?_HLS_msn=6&_HLS_part=1":   "503 no-store, max-age=0", // the feed has stalled
			"r/5.0.m4s":                             "503 no-store, max-age=0",
		} {
			r := get(path)
			if got := fmt.Sprint(r.Code, " ", r.Header().Get("Cache-Control")); got != want || r.Header().Get("Access-Control-Allow-Origin") != "*" {
				o.t.Errorf("%s: want %s, got %d %v", path, want, r.Code, r.Header())
			}
		}
	})
}

func TestACrowdCostsTheOriginWhatOneViewerDoes(t *testing.T) {
	const parts = 60
	for _, viewers := range []int{0, 1, 200} {
		withOrigin(t, func(o *origin) {
			get := o.edge()
			var crowd sync.WaitGroup
			for range viewers {
				crowd.Go(func() {
					for part := range feed.Part(parts) {
						o.expect(get(fmt.Sprintf("r/%d.%d.m4s", part.Segment(), part.Index())), 200, fmt.Sprintf("<%d>", part))
						if late := time.Since(time.Date(2000, 1, 1, 0, 0, 0, 550e6, time.UTC).Add(feed.Standard.Start(part + 1))); late > 2*pollTick {
							o.t.Errorf("part %d came %v after its commit", part, late)
						}
					}
				})
			}
			o.mix(parts)
			crowd.Wait()
			watched := int64(min(viewers, 1))
			if fetches, reads := o.fetches.Load(), o.reads.Load(); fetches != watched*parts || reads > watched*3*parts {
				o.t.Errorf("%d viewers caused %d fetches and %d reads of the ledger", viewers, fetches, reads)
			}
		})
	}
}

func TestAViewerWhoIsBehindWaitsForOneSlowFetchAndNotForEach(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(6)
		o.storeDelay.Store(int64(600 * time.Millisecond))
		get, start := o.edge(), time.Now()
		for _, name := range []string{"1.0", "1.1", "2.0", "2.1"} {
			o.expect(get("r/"+name+".m4s"), http.StatusOK, "<")
		}
		if took, fetches := time.Since(start), o.fetches.Load(); took >= 1200*time.Millisecond || fetches != 4 {
			t.Errorf("four parts took %v and %d fetches", took, fetches)
		}
	})
}

func TestAFeedThatStandsStillKeepsNoViewerForLong(t *testing.T) {
	for behind := 600 * time.Millisecond; behind < 10*time.Second; behind += 110 * time.Millisecond {
		withOrigin(t, func(o *origin) {
			get := o.edge()
			o.mix(6)
			time.Sleep(time.Until(o.head.End().Add(behind).UTC()))
			if r := get("r/index.m3u8"); r.Code != http.StatusOK || r.took > 900*time.Millisecond+pollTick {
				t.Errorf("at %v behind, a new viewer got %d after %v", behind, r.Code, r.took)
			}
			o.expect(get("r/replay.m3u8"), http.StatusOK, "\n2.m4s")
		})
	}
}

func TestANewViewerWaitsForOneSlowFetchAndNotForEach(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(8)
		o.storeDelay.Store(int64(600 * time.Millisecond))
		get, start := o.edge(), time.Now()
		for _, name := range []string{"index.m3u8", "init.mp4", "1.1.m4s", "2.0.m4s"} {
			o.expect(get("r/"+name), http.StatusOK, "")
		}
		if took := time.Since(start); took > 700*time.Millisecond {
			t.Errorf("the first picture took %v", took)
		}
	})
}

func TestAViewerWhoChangesEdgeSeesNoOlderFeed(t *testing.T) {
	for _, path := range []string{"r/index.m3u8", "r/index.m3u8?_HLS_msn=0", "r/replay.m3u8", "r/index.m3u8?_HLS_msn=9&_HLS_part=1"} {
		withOrigin(t, func(o *origin) {
			get := o.edge()
			o.mix(6)
			o.expect(get("r/index.m3u8"), 200, "\n2.m4s")
			o.mix(14) // watched elsewhere
			o.expect(get(path), 200, "\n9.m4s")
		})
	}
}

func TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce(t *testing.T) {
	for _, path := range []string{"r/index.m3u8", "r/index.m3u8?_HLS_msn=2&_HLS_part=0", "r/1.m4s"} {
		withOrigin(t, func(o *origin) {
			get := o.edge()
			o.mix(4)
			o.expect(get("r/index.m3u8?_HLS_msn=1"), 200, "") // a reload, which fetches no part
			o.ledgerCut.Store(true)
			o.storesCut.Store(true)
			o.mix(1)
			o.expect(get(path), 503, "try another")
			if again := get(path); again.Code != 503 || again.took > 200*time.Millisecond {
				o.t.Errorf("%s: the next viewer got %d after %v", path, again.Code, again.took)
			}

			o.ledgerCut.Store(false)
			o.storesCut.Store(false)
			time.Sleep(2 * pollTick)
			o.expect(get(path), 200, "")
		})
	}
}

func TestALongOutageOfTheLedgerSlowsAViewersRetries(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(4)
		o.ledgerCut.Store(true)
		o.expect(get("r/index.m3u8"), 503, "try another")
		time.Sleep(blockLimit + pollTick)
		if r := get("r/index.m3u8"); r.Code != 503 || r.took != refusalDelay {
			t.Errorf("a viewer got %d after %v", r.Code, r.took)
		}
	})
}

func TestAViewerWhoWaitsInAnOutageOfTheLedgerIsAnsweredAsItEnds(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(4)
		o.ledgerCut.Store(true)
		o.expect(get("r/index.m3u8"), 503, "try another")
		time.Sleep(blockLimit + pollTick)
		o.add()
		o.commit()
		time.AfterFunc(refusalDelay/5, func() { o.ledgerCut.Store(false) })
		if r := get("r/index.m3u8?_HLS_msn=2&_HLS_part=0"); r.Code != 200 || r.took > refusalDelay/5+2*pollTick {
			t.Errorf("a viewer got %d after %v", r.Code, r.took)
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add("12.1.m4s")
	f.Add("0.m4s")
	f.Fuzz(func(t *testing.T, file string) {
		first, last, ok := parseName(file)
		want := fmt.Sprintf("%d.m4s", first.Segment())
		if first == last {
			want = fmt.Sprintf("%d.%d.m4s", first.Segment(), first.Index())
		}
		if ok && file != want {
			t.Errorf("%q is a second name for %q", file, want)
		}
	})
}

func TestStoresThatComeBackSlowAreUsedAgain(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(4)
		o.storesCut.Store(true)
		o.expect(get("r/0.m4s"), http.StatusServiceUnavailable, "try another")
		o.storesCut.Store(false)
		o.storeDelay.Store(int64(2 * lostTimeout))
		get("r/0.m4s")
		time.Sleep(time.Second)
		o.expect(get("r/0.m4s"), http.StatusOK, "<0><1>")
	})
}

func TestARecordingIsOneFileUntilItIsDeleted(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(2*locatorParts + 3)
		want := "init"
		for part := range 2*locatorParts + 2 {
			want += fmt.Sprintf("<%d>", part)
		}
		if got := get("r/" + recordingName).Body.String(); got != want {
			t.Errorf("the recording is %q, want %q", got, want)
		}

		if err := ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r"); err != nil {
			t.Fatal(err)
		}
		for range ledger.HeadLease / time.Second {
			get("r/0.m4s") // asking does not keep it alive
			time.Sleep(time.Second)
		}
		for _, file := range []string{"0.m4s", initName, replayName, recordingName} {
			o.expect(get("r/"+file), http.StatusNotFound, "no such room")
		}
	})
}

// archive moves the room's head to the catalog, as a store does.
func (o *origin) archive() {
	ctx, b := o.t.Context(), pack.NewBuilder(feed.PackID{Writer: 2})
	ended, _ := ledger.EndedFeeds(ctx, o.ledger)
	root, _ := catalog.New(o.fetch).Amend(ctx, feed.Ref{}, ended, b)
	p := b.Finish()
	entries, _ := pack.Contents(p.ID, slices.Concat(p.Chunks...))
	for i, e := range entries {
		o.saved.Store(e.Ref, p.Chunks[i])
	}
	_ = ledger.MoveToCatalog(ctx, o.ledger, ended, ledger.Catalog{}, root, p.ID)
	if heads, _ := ledger.Heads(ctx, o.ledger, []room.ID{"r"}); heads[0].Rev != 0 {
		o.t.Fatal("the head is still in the ledger")
	}
}

func TestARecordingIsServedFromTheCatalog(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(4)
		o.head.Ended = true
		o.commit()
		o.archive()

		get := o.edge()
		o.storesCut.Store(true)
		o.expect(get("r/"+replayName), http.StatusServiceUnavailable, "stores")
		o.storesCut.Store(false)
		o.expect(get("r/"+replayName), http.StatusOK, "#EXT-X-ENDLIST")
		o.expect(get("r/1.m4s"), http.StatusOK, "<2><3>")
		o.expect(get("other/"+replayName), http.StatusNotFound, "no such room")

		_ = ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r")
		time.Sleep(ledger.HeadLease)
		o.expect(get("r/1.m4s"), http.StatusNotFound, "no such room")
	})
}

func TestAHeadIsKnownBeforeAllOthersHaveBeenRead(t *testing.T) {
	withOrigin(t, func(o *origin) {
		h, ctx := newHeads(o, o, nil, func() clock.Time { return clock.At(time.Now()) }), o.t.Context()
		var ids []room.ID
		for i := range (parallelReads + 1) * ledger.HeadsPerTxn {
			ids = append(ids, room.ID(fmt.Sprint(i)))
			_, _ = o.ledger.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(ids[i]), o.head.Encode())}})
			h.watch(ids[i]).wanted = true
		}
		go h.poll(ctx, false)
		time.Sleep(1500 * time.Microsecond)
		if unknown := slices.DeleteFunc(ids, func(id room.ID) bool { return h.known(id) != nil }); len(unknown) != ledger.HeadsPerTxn {
			o.t.Errorf("after one round trip %d rooms are unknown, and not those of the last request", len(unknown))
		}
	})
}

func TestAWaitingViewerIsNotDeniedARecordingThatMovedToTheCatalog(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(4)
		o.expect(get("r/"+liveName), http.StatusOK, "")
		time.AfterFunc(100*time.Millisecond, func() { // To an edge that was paused, these come at once.
			o.head.Ended = true
			o.commit()
			o.archive()
		})
		o.expect(get("r/"+liveName+"?_HLS_msn=2&_HLS_part=0"), http.StatusOK, "#EXT-X-ENDLIST")
	})
}

func TestAFeedThatEndedInsideASegmentKeepsItsLastPart(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(3)
		o.head.Ended = true
		o.commit()
		o.expect(get("r/"+replayName), http.StatusOK, "0.m4s\n#EXTINF:0.533,\n1.0.m4s\n#EXT-X-ENDLIST")
		o.expect(get("r/"+recordingName), http.StatusOK, "init<0><1><2>")
		o.expect(get("r/1.m4s"), http.StatusNotFound, "no such segment")
	})
}

func TestADamagedHeadFailsOnlyItsOwnRoom(t *testing.T) {
	withOrigin(t, func(o *origin) {
		get := o.edge()
		o.mix(8)
		_, _ = o.ledger.Do(o.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey("bad"), []byte("rot"))}})
		for range 3 {
			var viewers sync.WaitGroup
			for path, want := range map[string]int{"bad/replay.m3u8": http.StatusServiceUnavailable, "r/replay.m3u8": http.StatusOK} {
				viewers.Go(func() {
					if got := get(path); got.Code != want {
						t.Errorf("%s gets %d %s", path, got.Code, got.Body)
					}
				})
			}
			viewers.Wait()
		}
	})
}

// The far edge fetches the segment just before the lease of the edge that it asks runs out.
func TestARecordingIsNotServedOnceItsDeletionIsAcknowledged(t *testing.T) {
	withOrigin(t, func(o *origin) {
		near := o.start(nil)
		far, _ := twoCells(o)
		o.mix(4)
		o.head.Ended = true
		o.commit()
		o.expect(get(near, "r/0.m4s"), http.StatusOK, "<0><1>")
		o.expect(get(far, "r/1.m4s"), http.StatusOK, "<2><3>")
		_ = ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r")
		deleted := time.Now()
		time.Sleep(ledger.HeadLease - 100*time.Millisecond)
		o.expect(get(far, "r/0.m4s"), http.StatusOK, "<0><1>")
		_ = ledger.AwaitLeases(o.t.Context(), deleted)
		for _, edge := range []*hls{near, far} {
			for _, file := range []string{"0.m4s", "1.m4s", initName, replayName} {
				o.expect(get(edge, "r/"+file), http.StatusNotFound, "no such room")
			}
		}
	})
}

func TestAClockThatIsSetBackLengthensNoLease(t *testing.T) {
	withOrigin(t, func(o *origin) {
		var back atomic.Int64
		h := newHeads(o, o, nil, func() clock.Time { return clock.At(time.Now()) - clock.Time(back.Load()) })
		go h.follow(o.t.Context())
		if _, err := h.fresh(o.t.Context(), "r"); err != nil {
			o.t.Fatal(err)
		}
		back.Store(int64(time.Hour))
		if time.Sleep(ledger.HeadLease); h.known("r") != nil {
			t.Error("the head is still used")
		}
	})
}

// When the playlist ends with a whole segment, video.js asks for that segment's last part, again and again.
func TestAPlayerThatReloadsForAPartThatItHasSeesTheFeedGrow(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, _ := twoCells(o)
		for _, s := range []*hls{o.start(nil), far} {
			o.mix(4)
			last := o.head.Next.Segment() - 1
			reload := fmt.Sprintf("r/index.m3u8?_HLS_msn=%d&_HLS_part=1", last)
			get(s, "r/index.m3u8")
			if got := get(s, reload).Header().Get("Cache-Control"); !strings.Contains(got, "max-age=0,") {
				t.Errorf("a browser is told %q", got)
			}
			o.mix(1)
			get(s, reload)
			time.Sleep(feed.SegmentDuration/feed.PartsPerSegment + pollTick) // for which another cell's edge keeps an answer
			o.expect(get(s, reload), http.StatusOK, fmt.Sprintf(`URI="%d.0.m4s",INDEPENDENT`, last+1))
			o.mix(1)
		}
	})
}

func TestARefusalShowsViewersNoInternalAddress(t *testing.T) {
	for _, cause := range []string{
		`Get "https://10.1.2.3:7000/packs/1-2": dial tcp 10.1.2.3:7000: connection refused`,
		"read tcp [fd00::10%eth0]:40000->[fd00::1]:7000: reset",
		"store-1.cell.internal:7000 is silent",
		"read http://minio.internal/bucket/pack: denied",
	} {
		a := refusal(storesFailed(errors.New(cause)))
		text := strings.ReplaceAll(string(a.body[0]), "(an internal address)", "")
		if !strings.Contains(text, "stores") || regexp.MustCompile(`10\.1|fd00|internal|7000`).MatchString(text) {
			t.Errorf("a viewer reads %s", a.body[0])
		}
	}
}

func TestAnEdgeTellsTheRoomClock(t *testing.T) {
	withOrigin(t, func(o *origin) {
		s := o.start(nil)
		o.expect(get(s, "r/clock.json"), http.StatusOK, s.heads.now().UTC().Format(`{"now":"2006-01-02T15:04:05.000Z"}`))
	})
}
