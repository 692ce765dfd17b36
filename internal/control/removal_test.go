package control

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/token"
)

func TestAStoreWithAShowThatNoRecoveryFoundIsNotRemoved(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	must(0, ledger.ListStore(ctx, f.kv, "real", ""))
	for _, holdsMore := range []bool{true, false} {
		must(0, ledger.NoteUnrecovered(ctx, f.kv, "real", holdsMore))
		res, body := f.raw("DELETE /v1/nodes/real", token.ForOperator(secret, time.Hour), "", "")
		if refused := res.StatusCode == http.StatusConflict && strings.Contains(body, "kiteline recover"); refused != holdsMore {
			t.Errorf("the store holds more: %v; its removal gets %s, %s", holdsMore, res.Status, body)
		}
	}
}
