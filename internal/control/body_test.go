package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
)

// Every body of credentialTable is sent with each of its fields twice, and in another case.
func TestNoRouteTakesAFieldTwice(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	id, credentials := f.cast()
	before := must(f.kv.Do(t.Context(), ledger.Txn{})).Rev
	for route, row := range credentialTable {
		var fields map[string]json.RawMessage
		if json.Unmarshal([]byte(row.body), &fields) != nil {
			continue
		}
		for name, value := range fields {
			for _, extra := range []string{
				fmt.Sprintf(`%q:%s`, name, value),
				fmt.Sprintf(`%q:null`, name),
				fmt.Sprintf(`"\u%04x%s":%s`, name[0], name[1:], value),
				fmt.Sprintf(`%q:%s`, strings.ToUpper(name), value),
			} {
				body := strings.TrimSuffix(row.body, "}") + "," + extra + "}"
				res, text := f.raw(strings.ReplaceAll(route, "{room}", string(id)), credentials["operator"], "", body)
				if res.StatusCode != http.StatusBadRequest || !strings.Contains(text, "is repeated") && !strings.Contains(text, "unexpected property") {
					t.Errorf("%s %s: got %s", route, body, text)
				}
			}
		}
	}
	if after := must(f.kv.Do(t.Context(), ledger.Txn{})).Rev; after != before {
		t.Errorf("the ledger was written %d times", after-before)
	}
}

func TestAKickedGuestCannotWriteToTheRoom(t *testing.T) {
	f := newFront(t, Config{})
	id, credentials := f.cast()
	before := must(f.operator.Room(t.Context(), id))
	for _, body := range []string{`{"op":"ask","name":"x"}`, `{"op":"join","OP":"ask","name":"x"}`, `{"op":"ask","op":null,"name":"x"}`, `{"op":null}`} {
		if _, text := f.raw("POST /v1/rooms/"+string(id)+"/changes", credentials["kicked"], "", body); !strings.Contains(text, string(api.BadRequest)) {
			t.Errorf("%s: got %s", body, text)
		}
	}
	if diff := cmp.Diff(before, must(f.operator.Room(t.Context(), id))); diff != "" {
		t.Errorf("the room changed:\n%s", diff)
	}
}
