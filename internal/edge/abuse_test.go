package edge

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestARangeCostsTheStoresOnePartHoweverLongTheRecording(t *testing.T) {
	withOrigin(t, func(o *origin) {
		routes := o.routes()
		get := func(ranges string) (status int, fetches int64) {
			r, w, before := httptest.NewRequest(http.MethodGet, "/live/r/"+recordingName, nil), httptest.NewRecorder(), o.fetches.Load()
			r.Header.Set("Range", "bytes="+ranges)
			routes.ServeHTTP(w, r)
			return w.Code, o.fetches.Load() - before
		}
		for range 2000 {
			o.add()
		}
		o.commit()
		get("0-0")
		time.Sleep(3 * keepUnread) // The index pages leave the cache.
		o.add()
		o.add()
		o.commit()
		if status, fetches := get("-1"); status != http.StatusPartialContent || fetches != 1 {
			t.Errorf("the last byte got %d, and took %d fetches", status, fetches)
		}
		if status, _ := get("0-0,100-100,0-0"); status != http.StatusOK {
			t.Errorf("a list of ranges got %d, and should be ignored", status)
		}
	})
}

func TestMadeUpRoomsAndReplaysDelayNoLiveViewer(t *testing.T) {
	withOrigin(t, func(o *origin) {
		for range 8000 {
			o.add()
		}
		o.commit()
		get := o.edge()
		get("r/3999.m4s")
		o.storeDelay.Store(int64(20 * time.Millisecond))
		reads, fetches := o.reads.Load(), o.fetches.Load()

		var flood sync.WaitGroup
		for i := range 3900 {
			flood.Go(func() { get(fmt.Sprintf("guess-%d/%s", i, liveName)) })
			flood.Go(func() { get(fmt.Sprintf("r/%d.m4s", i)) })
		}
		time.Sleep(15 * time.Millisecond)
		if reads, fetches = o.reads.Load()-reads, o.fetches.Load()-fetches; reads > parallelReads || fetches > maxColdReads {
			t.Errorf("the flood began %d reads of the ledger and %d of the stores at once", reads, fetches)
		}
		if live := get("r/3998.0.m4s"); live.Code != http.StatusOK || live.took > 50*time.Millisecond {
			t.Errorf("a live part got %d after %v", live.Code, live.took)
		}
		flood.Wait()
	})
}

func TestMadeUpRoomsHardlyDelayARoomsFirstViewer(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(4)
		get, until := o.edge(), time.Now().Add(2*time.Second)
		var flood sync.WaitGroup
		for i := range 8000 {
			flood.Go(func() {
				for time.Now().Before(until) {
					get(fmt.Sprintf("guess-%d/%s", i, liveName))
				}
			})
		}
		time.Sleep(1500 * time.Millisecond)
		if first := get("r/0.m4s"); first.Code != http.StatusOK || first.took > 100*time.Millisecond {
			t.Errorf("the first viewer got %d after %v", first.Code, first.took)
		}
		flood.Wait()
	})
}
