package control

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestAStoreThatDiedBeforeItsComparisonWithARecoveryIsNotRemoved(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	refused := func() bool {
		_, body := f.raw("DELETE /v1/nodes/real", token.ForOperator(secret, time.Hour), "", "")
		return strings.Contains(body, "kiteline recover")
	}
	must(0, ledger.ListStore(ctx, f.kv, "real", ""))
	if must(0, ledger.NoteUncompared(ctx, f.kv, "real")); !refused() {
		t.Error("it can be removed")
	}
	if len(must(ledger.ReadRemains(ctx, f.kv)).Unrecovered) > 0 {
		t.Error("a recovery would end the rooms of a cell that may be sound")
	}
	if must(0, ledger.NoteUnrecovered(ctx, f.kv, "real", false)); refused() {
		t.Error("it is still refused after a comparison that found nothing")
	}
}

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
