package e2e

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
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
//e2e:cores 2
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
//e2e:cores 2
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

//e2e:cores 3
func TestUpRestartsTwoCellsOnS3(t *testing.T) {
	c := startUp(t, &cell{t: t, dir: t.TempDir(), port: twoCellsPort, cells: 2, flags: []string{"--s3=" + startMemoryBucket(t).URL}})
	c.letRun(c.demo, 5)
	c.stop()
	c.start()
	c.letRun(c.demo, 3)
}
