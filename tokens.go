package kiteline

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/webhook"
)

// A Secret is a service's own, from which all its keys follow. Whoever has it can do anything, so
// give a backend only an operator's token and the webhook's secret if those are enough.
type Secret struct{ lines mesh.Secret }

// ReadSecret reads the file that the nodes have as their --secret-file.
func ReadSecret(path string) (*Secret, error) {
	lines, err := mesh.ReadSecret(path)
	if err != nil {
		return nil, err
	}
	return &Secret{lines}, nil
}

// String keeps the secret out of logs.
func (*Secret) String() string { return "a Kiteline secret" }

// OperatorToken returns a token that may do anything for so long.
func (s *Secret) OperatorToken(life time.Duration) string { return token.ForOperator(s.lines, life) }

// CheckToken returns whose token of the API this is, unless it is forged or has expired.
// Only the room knows whether a speaker has been kicked since, or has become its host.
func (s *Secret) CheckToken(text string) (Holder, error) {
	return token.NewKey(s.lines).Check(text, time.Now())
}

// WebhookSecret returns what `kiteline token webhook` prints, for [ReadWebhook].
func (s *Secret) WebhookSecret() string { return webhook.Secret(s.lines) }

// SignViewerToken makes a viewer's token with no request, from what `kiteline token viewer-keys` prints. It knows nothing of bans.
// The feed is then at EDGE/t/TOKEN/live/ROOM/main.m3u8.
func SignViewerToken(keys string, id RoomID, expires time.Time) (string, error) {
	parsed, err := token.ParseViewerKeys(keys)
	if err != nil {
		return "", err
	}
	return parsed.Sign(id, expires), nil
}

// maxDelivery is far above the largest state of a room, in bytes.
const maxDelivery = 4 << 20

// ReadWebhook returns the delivery in a request, if it was signed with the secret within five minutes of now.
// Answer with a 2xx once you have dealt with it. One may come twice, and then has the same header Webhook-Id.
func ReadWebhook(r *http.Request, secret string) (d Delivery, _ error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxDelivery))
	if err == nil {
		err = webhook.Check(secret, r.Header, body, time.Now())
	}
	if err == nil {
		err = json.Unmarshal(body, &d)
	}
	if err != nil {
		return Delivery{}, fmt.Errorf("kiteline: read a webhook: %w", err)
	}
	return d, nil
}
