package player

import (
	"net/http"
	"testing"
	"testing/synctest"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An ingress answers so while it has no ready backend.
func TestAProxysNotFoundDoesNotEndAShow(t *testing.T) {
	bug := knownbug.Expect(t, "A player gives up at a proxy's 404")
	synctest.Test(t, func(t *testing.T) {
		requests := 0
		serve := func(*http.Request) (int, string) {
			if requests++; requests == 1 {
				return http.StatusNotFound, "default backend - 404"
			}
			return http.StatusOK, "#EXT-X-ENDLIST"
		}
		if _, err := Open(t.Context(), Config{Feeds: feeds("0"), HTTP: &http.Client{Transport: edge(serve)}}); api.CodeOf(err) == api.NotFound {
			bug.Errorf("%v", err)
		} else if err != nil {
			t.Error(err)
		}
	})
}
