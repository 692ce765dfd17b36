package edge

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestADownloadFromAnotherCellOutlivesItsEdgeThere(t *testing.T) {
	const file, diesAt = "0123456789", 6
	for _, c := range []struct{ ranges, laterTag, want string }{
		{"", `"a"`, file},
		{"bytes=2-8", `"a"`, file[2:9]},
		{"", `"grown"`, file[:diesAt]},
	} {
		withOrigin(t, func(o *origin) {
			far, homes := twoCells(o)
			far.downloads.mesh = far.others.clients.urgent.Transport
			var died atomic.Bool
			for _, home := range homes {
				home.sick.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					tag, has := c.laterTag, file
					if !died.Swap(true) {
						tag, has = `"a"`, file[:diesAt]
					}
					w.Header().Set("ETag", tag)
					http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(strings.NewReader(has), 0, int64(len(file))))
				})))
			}
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/live/r/recording.mp4", nil)
			r.Header.Set("Range", c.ranges)
			if far.routes().ServeHTTP(w, r); w.Body.String() != c.want {
				t.Errorf("%+v: the client gets %q", c, w.Body)
			}
		})
	}
}
