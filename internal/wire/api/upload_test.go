package api

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnUploadIsSentAgainOnlyIfItStallsOrFails(t *testing.T) {
	for fate, want := range map[string]struct {
		tries int32
		took  time.Duration
	}{"crawls": {1, 21 * time.Second}, "stalls": {2, 2*time.Second + uploadPatience}, "fails": {2, 3 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int32
			_, client := play(func(r *http.Request) (int, io.Reader) {
				for first, second := tries.Add(1) == 1, 0; first && second < 21; second++ {
					if second == 3 && fate == "stalls" {
						return 0, nil
					} else if second == 3 && fate == "fails" {
						return refusing(Unavailable)
					}
					_, _ = r.Body.Read(make([]byte, 1))
					time.Sleep(time.Second)
				}
				return http.StatusCreated, strings.NewReader("{}")
			})
			began := time.Now()
			_, err := client.UploadImage(t.Context(), "r", make([]byte, 21))
			if took := time.Since(began); err != nil || tries.Load() != want.tries || took != want.took {
				t.Errorf("an upload that %s took %d tries and %v: %v", fate, tries.Load(), took, err)
			}
		})
	}
}
