package kiteline

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/webhook"
)

func TestOnlyAFreshDeliveryUnderTheSecretIsRead(t *testing.T) {
	const body = `{"events": [{"op": "join", "user": {"id": "ann"}}]}`
	ours := (&Secret{mesh.Secret("ours")}).WebhookSecret()
	for name, c := range map[string]struct {
		signer, secret, body string
		age                  time.Duration
		good                 bool
	}{
		"a good one":        {"ours", ours + "\n", body, time.Minute, true},
		"one in a rotation": {"new next\nours", ours, body, 0, true},
		"another's":         {"theirs", ours, body, 0, false},
		"an unsigned one":   {"", ours, body, 0, false},
		"a changed one":     {"ours", ours, "{}", 0, false},
		"an old one":        {"ours", ours, body, time.Hour, false},
		"a postdated one":   {"ours", ours, body, -time.Hour, false},
		"any, to no secret": {"ours", "", body, 0, false},
	} {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(c.body))
		webhook.Sign(mesh.Secret(c.signer), r.Header, "id", []byte(body), time.Now().Add(-c.age))
		if d, err := ReadWebhook(r, c.secret); (err == nil) != c.good || c.good != (len(d.Events) == 1 && d.Events[0].User.ID == "ann") {
			t.Errorf("%s gives %+v, %v", name, d, err)
		}
	}
}

func TestASecretSignsAndChecksAsTheNodesDo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	nodes := must(mesh.CreateSecret(path))
	secret := must(ReadSecret(path))
	if holder, err := secret.CheckToken(secret.OperatorToken(time.Hour)); err != nil || holder.Role != token.Operator {
		t.Errorf("the operator's token is of %+v: %v", holder, err)
	}
	if _, err := secret.CheckToken(secret.OperatorToken(-time.Hour)); err == nil {
		t.Error("an expired token is taken")
	}
	if printed := fmt.Sprintf("%v %[1]s", secret); strings.Contains(printed, string(nodes.All()[0])) {
		t.Error("the secret can be printed")
	}
	keys := token.NewViewerKeys(nodes)
	if _, err := keys.Check(must(SignViewerToken(keys.Texts()[0]+"\n", "r", time.Now().Add(time.Hour))), "r", time.Now()); err != nil {
		t.Errorf("an edge refuses a viewer's token: %v", err)
	}
	if _, err := SignViewerToken("", "r", time.Now()); err == nil {
		t.Error("a token is signed with no key")
	}
}
