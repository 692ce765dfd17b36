package edge

import (
	"net/http"
	"testing"
	"time"
)

func TestAnEarlyViewerIsToldToWaitUntilTheRoomGoesLive(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Rehearsal = true
		o.commit()
		get := o.edge()
		for _, file := range []string{
			"main.m3u8", "index.m3u8", "index.m3u8?_HLS_msn=0", "replay.m3u8", "init.mp4", "0.0.m4s", "recording.mp4", "thumbnail.jpg",
		} {
			r := get("r/" + file)
			o.expect(r, http.StatusConflict, `"code":"not_live"`)
			if h := r.Header(); r.took > 100*time.Millisecond || h.Get("Retry-After") != "1" || h.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%s is refused after %v with %v", file, r.took, h)
			}
		}
		if caching := get("r/main.m3u8").Header().Get("Cache-Control"); caching != briefly {
			t.Errorf("a waiting crowd cannot share an answer: %s", caching)
		}
		o.head.Rehearsal = false
		o.commit()
		go o.mix(2)
		o.expect(get("r/index.m3u8"), http.StatusOK, "0.m4s")
	})
}

func TestAnEarlyViewerInAnotherCellIsToldTheSame(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Rehearsal = true
		o.commit()
		far, _ := twoCells(o)
		o.expect(get(far, "r/index.m3u8"), http.StatusConflict, `"code":"not_live"`)
		o.head.Rehearsal = false
		o.commit()
		go o.mix(2)
		o.expect(get(far, "r/index.m3u8"), http.StatusOK, "0.m4s")
	})
}
