package e2e

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// balance puts a load balancer before the bucket, and returns its URL. That hands each request, read whole, to serve.
func (b *memoryBucket) balance(t *testing.T, serve func(w http.ResponseWriter, r *http.Request, body []byte)) string {
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			r.Body = io.NopCloser(bytes.NewReader(body))
			serve(w, r, body)
		}
	}))
	t.Cleanup(balancer.Close)
	return balancer.URL + "/feeds"
}

func (b *memoryBucket) holds(data []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(b.objects)), func(object []byte) bool { return bytes.Contains(object, data) })
}

// The requests that come during an outage are never answered, as when a gateway hangs and is replaced.
//
//e2e:shared 2
func TestAnOutageOfS3CostsNoMoreThanItsLength(t *testing.T) {
	bucket := startMemoryBucket(t)
	var down atomic.Bool
	c := planCell(t, "--s3", bucket.balance(t, func(w http.ResponseWriter, r *http.Request, _ []byte) {
		if down.Load() {
			<-r.Context().Done()
		} else {
			bucket.ServeHTTP(w, r)
		}
	}))
	c.add(ledger.Mixer)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	shows := []room.ID{c.openShow(2), c.openShow(2)}
	c.letRun(shows[0], 3)

	for _, outage := range []time.Duration{2 * time.Second, 33 * time.Second} {
		down.Store(true)
		time.Sleep(outage)
		down.Store(false)
		back := time.Now()
		for _, id := range shows {
			c.letRun(id, 2)
		}
		if held := time.Since(back); held > 8*time.Second {
			t.Errorf("after an outage of %v, the feeds went on %v after S3 was back", outage, held)
		}
		time.Sleep(8 * time.Second)
	}
	for _, id := range shows {
		c.end(id)
		c.lastMoves(id)
	}
}

// One PUT is slow, and its hedge succeeds. S3 carries the first out after the recording has been erased.
//
//e2e:shared 2
func TestALatePutDoesNotBringADeletedRecordingBack(t *testing.T) {
	bucket := startMemoryBucket(t)
	var wanted atomic.Pointer[[]byte]
	held := make(chan *http.Request, 1)
	c := startManualCell(t, "--s3", bucket.balance(t, func(w http.ResponseWriter, r *http.Request, body []byte) {
		if id := wanted.Load(); id != nil && r.Method == http.MethodPut && bytes.Contains(body, *id) && wanted.CompareAndSwap(id, nil) {
			held <- r.Clone(t.Context())
			<-r.Context().Done()
		} else {
			bucket.ServeHTTP(w, r)
		}
	}))
	id := c.openShow(1)
	wanted.Store(new([]byte(id)))
	late := <-held
	c.letRun(id, 2)
	c.end(id)
	c.deleteRecording(id)
	erased := func() bool { return !bucket.holds([]byte(id)) }
	eventually(t, "the recording to be erased", erased)
	time.Sleep(8 * time.Second)
	if bucket.ServeHTTP(httptest.NewRecorder(), late); erased() {
		t.Fatal("the late PUT did not land")
	}
	eventually(t, "the recording to be erased again", erased)
}

// A mixer dies between a PUT and its commit, so the pack becomes void. S3 carries out its DELETE after a recovery.
//
//e2e:shared 2
func TestALateDeleteTakesNothingThatARecoveryHasFound(t *testing.T) {
	bucket := startMemoryBucket(t)
	var wanted atomic.Pointer[[]byte]
	var orphan atomic.Value
	saved, killed, held := make(chan struct{}), make(chan struct{}), make(chan *http.Request, 1)
	c := startManualCell(t, "--s3", bucket.balance(t, func(w http.ResponseWriter, r *http.Request, body []byte) {
		switch id := wanted.Load(); {
		case id != nil && r.Method == http.MethodPut && len(body) > 10_000 && bytes.Contains(body, *id) && wanted.CompareAndSwap(id, nil):
			orphan.Store(r.URL.Path)
			bucket.ServeHTTP(httptest.NewRecorder(), r)
			close(saved)
			<-killed
		case r.URL.Path != orphan.Load() || r.Method == http.MethodGet:
			bucket.ServeHTTP(w, r)
		case r.Method == http.MethodDelete:
			select {
			case held <- r.Clone(t.Context()):
			default:
			}
			fallthrough
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	id := c.openShow(1)
	c.letRun(id, 2)
	wanted.Store(new([]byte(id)))
	<-saved
	killNodes(c.ofRole(ledger.Mixer)...)
	close(killed)
	eventually(t, "the pack's DELETE", func() bool { return len(held) > 0 })

	c.loseLedger()
	must(c.recoverOnBucket(c.flags[1]))
	bucket.ServeHTTP(httptest.NewRecorder(), <-held)
	startNodes(slices.DeleteFunc(slices.Clone(c.nodes), (*manualNode).running)...)
	awaitReady(c.nodes...)
	download(t, c.file(id, "recording.mp4"))
}

//e2e:shared 3
func TestUpRestartsTwoCellsOnS3(t *testing.T) {
	c := startUp(t, &cell{t: t, dir: t.TempDir(), port: twoCellsPort, cells: 2, flags: []string{"--s3=" + startMemoryBucket(t).URL}})
	c.letRun(c.demo, 5)
	c.stop()
	c.start()
	c.letRun(c.demo, 3)
}

// The link to S3 carries three times what the rooms need.
//
//e2e:shared 3
func TestABacklogDrainsOverANarrowLinkToS3(t *testing.T) {
	bucket := startMemoryBucket(t)
	var down atomic.Bool
	s3 := bucket.balance(t, func(w http.ResponseWriter, r *http.Request, _ []byte) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			bucket.ServeHTTP(w, r)
		}
	})
	port := must(url.Parse(s3)).Port()
	needOwnNetwork(t)
	shell(t, `ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 10mbit
		tc qdisc add dev lo parent 1:1 bfifo limit 150000; tc filter add dev lo parent 1: protocol ip u32 match ip dport %s 0xffff flowid 1:1`,
		port)
	c := planCell(t, "--s3", s3)
	for _, n := range c.ofRole(ledger.Control) {
		n.flags = []string{"--admission=off"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	shows := []room.ID{c.openShow(1), c.openShow(1), c.openShow(1), c.openShow(1)}
	c.letRun(shows[0], 3)
	before, _ := c.segments(shows[0])
	began := time.Now()
	down.Store(true)
	time.Sleep(15 * time.Second)
	down.Store(false)
	back, behind := time.Now(), 0
	for time.Since(back) < 70*time.Second {
		time.Sleep(3 * time.Second)
		now, _ := c.segments(shows[0])
		behind = int(time.Since(began).Seconds()) - (now - before)
		if behind <= 2 {
			break
		}
	}
	if behind > 2 {
		t.Errorf("70 s after an outage of 15 s, the feed is %d s short", behind)
	}
	c.end(shows[0])
	c.lastMoves(shows[0])
}
