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

func TestAnUploadIsSentAgainOnlyIfItStallsFailsOrWouldBeLate(t *testing.T) {
	const size, never = 1000, -1
	for name, test := range map[string]struct {
		buffered, perSecond int // bytes, of the first try
		stallsAt, failsAt   int // seconds
		tries               int32
		took                time.Duration
	}{
		"crawls":                   {0, 56, never, never, 1, 18 * time.Second},
		"stalls":                   {0, 56, 3, never, 2, 2*time.Second + uploadPatience},
		"fails":                    {0, 56, never, 3, 2, 3 * time.Second},
		"is too slow":              {0, 10, never, never, 2, uploadPatience},
		"is too slow, in a buffer": {600, 10, never, never, 2, UploadTimeout - uploadPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int32
			_, client := play(func(r *http.Request) (int, io.Reader) {
				first := tries.Add(1) == 1
				sent, _ := r.Body.Read(make([]byte, test.buffered))
				for second := 0; first && sent < size; second++ {
					if second == test.stallsAt || r.Context().Err() != nil {
						return 0, nil
					} else if second == test.failsAt {
						return refusing(Unavailable)
					}
					n, _ := r.Body.Read(make([]byte, test.perSecond))
					sent += n
					time.Sleep(time.Second)
				}
				return http.StatusCreated, strings.NewReader("{}")
			})
			began := time.Now()
			_, err := client.UploadImage(t.Context(), "r", make([]byte, size))
			if took := time.Since(began); err != nil || tries.Load() != test.tries || took != test.took {
				t.Errorf("an upload that %s took %d tries and %v: %v", name, tries.Load(), took, err)
			}
			time.Sleep(time.Second) // The first try notices that it is over.
		})
	}
}
