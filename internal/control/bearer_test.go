package control

import (
	"net/http"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/token"
)

func TestTheBearerSchemeIsReadInAnyCase(t *testing.T) {
	t.Parallel()
	f, operator := newFront(t, Config{}), token.ForOperator(secret, time.Hour)
	for scheme, want := range map[string]int{
		"Bearer ": http.StatusOK, "bearer ": http.StatusOK, "BEARER  ": http.StatusOK,
		"Basic ": http.StatusUnauthorized, "Bearer": http.StatusUnauthorized, "": http.StatusUnauthorized,
	} {
		r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.urls[0]+"/v1/rooms", nil))
		r.Header.Set("Authorization", scheme+operator)
		res := must(http.DefaultClient.Do(r))
		if res.Body.Close(); res.StatusCode != want {
			t.Errorf("the scheme %q gets %s", scheme, res.Status)
		}
	}
}
