package control

import (
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

func TestWhatTheBuildBeforeCannotHoldWaitsForTheLastNodesUpgrade(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	id, tokens := f.show(1)
	post := func(route, body string) string {
		_, answer := f.raw("POST /v1/rooms/"+string(id)+route, tokens[room.Host], "", body)
		return answer
	}
	const promotion = `{"op":"promote","speaker":2}`

	identity := must(ledger.ReadIdentity(ctx, f.kv))
	identity.Format = format.Rolling
	old := ledger.Node{Name: "edge-0", Role: ledger.Edge, Run: uint64(must(f.kv.Do(ctx, ledger.Txn{})).Rev)}
	must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.NodeKey(old.Name), old), ledger.PutIdentity(identity)}}))
	for _, s := range f.servers {
		s.upgrading.Store(true)
	}
	for route, body := range map[string]string{"/changes": promotion, "/messages": `{"data":"hello"}`} {
		if answer := post(route, body); !strings.Contains(answer, string(api.Unavailable)) || !strings.Contains(answer, old.Name) {
			t.Errorf("beside an old node, %s gets %s", body, answer)
		}
	}
	viewer := must(f.operator.UserToken(ctx, id, room.User{ID: "ann"})).Token
	must(f.operator.Via(1).As(viewer).Ask(ctx, id, "Ann"))

	must(ledger.Register(ctx, f.kv, old))
	if answer := post("/changes", promotion); !strings.Contains(answer, `"op":"promote"`) {
		t.Errorf("after the upgrade, a promotion gets %s", answer)
	}
	if must(ledger.ReadIdentity(ctx, f.kv)).Format != format.Version {
		t.Error("a promotion is stored, and an old node can still join")
	}
}
