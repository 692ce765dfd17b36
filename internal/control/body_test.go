package control

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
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
	for _, body := range []string{
		`{"op":"ask","name":"x"}`, `{"op":"join","OP":"ask","name":"x"}`, `{"op":"ask","op":null,"name":"x"}`, `{"op":null}`,
	} {
		_, text := f.raw("POST /v1/rooms/"+string(id)+"/changes", credentials["kicked"], "", body)
		if !strings.Contains(text, string(api.BadRequest)) {
			t.Errorf("%s: got %s", body, text)
		}
	}
	if diff := cmp.Diff(before, must(f.operator.Room(t.Context(), id))); diff != "" {
		t.Errorf("the room changed:\n%s", diff)
	}
}

func TestNoRouteDropsInputInSilence(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	id, credentials := f.cast()
	var spec struct {
		Paths map[string]map[string]struct{ RequestBody any }
	}
	_, text := f.raw("GET /openapi.json", "", "", "")
	if err := json.Unmarshal([]byte(text), &spec); err != nil || len(spec.Paths) == 0 {
		t.Fatalf("no routes: %v", err)
	}
	const bad = http.StatusBadRequest
	before := must(f.kv.Do(t.Context(), ledger.Txn{})).Rev
	for path, operations := range spec.Paths {
		for method, op := range operations {
			route := strings.ToUpper(method) + " " + strings.NewReplacer("{room}", string(id), "{", "", "}", "").Replace(path)
			if res, said := f.raw(route+"?alias=Ben", credentials["operator"], "", ""); res.StatusCode != bad || !strings.Contains(said, "alias") {
				t.Errorf("%s with an unknown parameter: %s", route, said)
			}
			if op.RequestBody != nil {
				continue
			}
			if res, said := f.raw(route, credentials["operator"], "", `{"name":"Ben"}`); res.StatusCode != bad ||
				!strings.Contains(said, "no body") {
				t.Errorf("%s with a body: %s", route, said)
			}
		}
	}
	at := "POST /v1/rooms/" + string(id)
	if res, said := f.raw(at+"/changes", credentials["operator"], "", `{"op":"spotlight","name":"Ben"}`); res.StatusCode != bad {
		t.Errorf("a spotlight with a name: %s", said)
	}
	if after := must(f.kv.Do(t.Context(), ledger.Txn{})).Rev; after != before {
		t.Errorf("the refused requests made %d writes", after-before)
	}
	for _, empty := range []string{"", "{ }\n", "null"} {
		if res, said := f.raw(at+"/invitations", credentials["operator"], "", empty); res.StatusCode != http.StatusCreated {
			t.Errorf("an invitation with the body %q: %s", empty, said)
		}
	}
}

// The scanner must agree with encoding/json on where strings end, and on which names are the same.
func FuzzRefuseRepeats(f *testing.F) {
	for _, text := range []string{
		`{"a":1,"b":{"a":2},"c":[{"a":1},{"a":2}]}`, `{"a":{"b":1},"a":2}`, `{"a":"\"a\":{","b":"}"}`, `{"a\\":1,"a\\" : 2}`,
		`{"a":"\\\\","a":1}`, `{"a":"\\\"","b":""}`, `{"":1,"":2}`, `{"\u0061":1,"a":2}`, `["a","a"]`, `":"`, `[{"a":1,"a":1}]`,
	} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if json.Unmarshal(text, new(any)) != nil {
			return
		}
		if err, want := refuseRepeats(text), hasRepeats(json.NewDecoder(bytes.NewReader(text))); (err != nil) != want {
			t.Errorf("%s: got %v", text, err)
		}
	})
}

func hasRepeats(d *json.Decoder) (found bool) {
	opening, _ := d.Token()
	if _, nested := opening.(json.Delim); !nested {
		return false
	}
	for seen := map[json.Token]bool{}; d.More(); found = hasRepeats(d) || found {
		if opening == json.Delim('{') {
			name, _ := d.Token()
			found, seen[name] = found || seen[name], true
		}
	}
	_, _ = d.Token()
	return found
}
