package edge

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestABlockedReloadIsAnsweredInTime(t *testing.T) {
	for prefer, limit := range map[string]time.Duration{"": 3 * time.Second, "wait=1": time.Second} {
		withOrigin(t, func(o *origin) {
			o.mix(3)
			var mixing sync.WaitGroup
			defer mixing.Wait()
			mixing.Go(func() { o.mix(4) })
			w, r, asked := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/live/r/index.m3u8?_HLS_msn=3", nil), time.Now()
			r.Header.Set("Prefer", prefer)
			if o.routes().ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable || (time.Since(asked)-limit).Abs() > pollTick {
				t.Errorf("with the preference %q it gets %d after %v", prefer, w.Code, time.Since(asked))
			}
		})
	}
}

// A proxy would take the edge for hung, and set it aside.
func TestASlowThumbnailIsAnsweredInTime(t *testing.T) {
	withOrigin(t, func(o *origin) {
		far, homes := twoCells(o)
		o.mix(4)
		o.delayAnswers(homes, thumbnailName, 3*time.Second)
		w, r, asked := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/live/r/thumbnail.jpg", nil), time.Now()
		r.Header.Set("Prefer", "wait=1")
		if far.routes().ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable || time.Since(asked) > time.Second {
			t.Errorf("it gets %d after %v", w.Code, time.Since(asked))
		}
		time.Sleep(time.Minute) // The fetches go on.
	})
}
