package api

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

func TestAnUploadThatNeedsMostOfItsTimeIsNotStarvedByASecondTry(t *testing.T) {
	bug := knownbug.Expect(t, "An image that needs over 25 s to upload fails in the Go client")
	upload := func(seconds int) (err error) {
		const perSecond = 60 // bytes, which the tries share
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int32
			_, client := play(func(r *http.Request) (int, io.Reader) {
				tries.Add(1)
				for sent := 0; sent < seconds*perSecond; time.Sleep(time.Second) {
					if r.Context().Err() != nil {
						return 0, nil
					}
					n, _ := r.Body.Read(make([]byte, perSecond/tries.Load()))
					sent += n
				}
				return http.StatusCreated, strings.NewReader("{}")
			})
			_, err = client.UploadImage(t.Context(), "r", make([]byte, seconds*perSecond))
			time.Sleep(2 * time.Second) // The tries notice that they are over.
		})
		return err
	}
	if err := upload(23); err != nil {
		t.Errorf("an upload of 23 s: %v", err)
	}
	if err := upload(27); err != nil {
		bug.Errorf("an upload of 27 s: %v", err)
	}
}
