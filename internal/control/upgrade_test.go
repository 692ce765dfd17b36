package control

import (
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

func TestWhatTheBuildBeforeCannotHoldWaitsForTheLastNodesUpgrade(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	id, tokens := f.show(1)
	promote := func() string {
		_, body := f.raw("POST /v1/rooms/"+string(id)+"/changes", tokens[room.Host], "", `{"op":"promote","speaker":2}`)
		return body
	}
	promote()

	old := ledger.Node{Name: "edge-0", Role: ledger.Edge, Run: uint64(must(f.kv.Do(ctx, ledger.Txn{})).Rev)}
	registered := must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.NodeKey(old.Name), old)}}))
	must(0, f.servers[1].mirror.WaitFor(ctx, registered.Rev))
	if body := promote(); !strings.Contains(body, string(api.Unavailable)) || !strings.Contains(body, old.Name) {
		t.Errorf("beside an old node, a promotion gets %s", body)
	}
	viewer := must(f.operator.UserToken(ctx, id, room.User{ID: "ann"})).Token
	must(f.operator.Via(1).As(viewer).Ask(ctx, id, "Ann"))

	must(ledger.Register(ctx, f.kv, old))
	if body := promote(); !strings.Contains(body, `"op":"promote"`) {
		t.Errorf("after the upgrade, a promotion gets %s", body)
	}
}
