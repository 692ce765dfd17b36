package control

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// highestRanks has the highest that the holder of each kind of token can have.
// Any guest may have become the host, so the room has the last word; see roles.go.
var highestRanks = map[token.Role]room.Rank{
	token.Audience: room.RankViewer, token.Guest: room.RankHost, token.Host: room.RankHost, token.Operator: room.RankOperator,
}

type clientKey struct{}

// holder returns who made a request that has passed its guard.
func holder(ctx context.Context) client { return ctx.Value(clientKey{}).(client) }

// caller returns the client as the batcher knows it.
func (c client) caller() Caller {
	if c.Role == token.Host || c.Role == token.Guest {
		return Caller{Role: c.Role}
	}
	return Caller{c.Role, hashOf(string(c.Room), string(c.Role), c.User.ID, c.address.String())}
}

// hashOf is a cryptographic hash, since a viewer who could choose a colliding identity would be another.
func hashOf(fields ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", fields))
	return binary.BigEndian.Uint64(sum[:])
}

// hashOfName returns the hash of a name, or 0 for none.
func hashOfName(name string) uint64 {
	if name == "" {
		return 0
	}
	return room.SecretOf(name)
}

// guard checks the token before anything else of a request is read.
func (s *server) guard(meantFor room.Rank) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		c, refusal := s.authorize(ctx, meantFor)
		if refusal == nil {
			if c.Room != "" && !forwarded(ctx.Context()) { // Another cell's request shows nothing about this cell's uplink.
				s.requested.Store(true)
			}
			connlimit.FromContext(ctx.Context()).Progress(connlimit.Anonymous)
			next(huma.WithValue(ctx, clientKey{}, c))
			return
		}
		s.metrics.answered(refusal)
		writeRefusal(ctx, refusal)
	}
}

// writeRefusal answers a request from a middleware.
func writeRefusal(ctx huma.Context, refusal *api.Error) {
	for name, values := range headersOf(refusal) {
		ctx.SetHeader(name, values[0])
	}
	ctx.SetHeader("Content-Type", "application/json")
	ctx.SetStatus(refusal.Status)
	_ = json.NewEncoder(ctx.BodyWriter()).Encode(refusal) // The client may have gone.
}

// bearer returns the token of a request to a route that is meant for a rank.
func bearer(ctx huma.Context, meantFor room.Rank) string {
	if scheme, text, ok := strings.Cut(ctx.Header("Authorization"), " "); ok && strings.EqualFold(scheme, "Bearer") { // RFC 9110, 11.1
		return strings.TrimSpace(text)
	}
	if ctx.Method() == http.MethodGet && meantFor == room.RankGuest {
		return ctx.Query("access_token") // A browser's EventSource can set no header.
	}
	return ""
}

func (s *server) authorize(ctx huma.Context, meantFor room.Rank) (client, *api.Error) {
	text := bearer(ctx, meantFor)
	if text == "" {
		return client{}, refuse(api.Unauthorized, "this takes a token, in the header 'Authorization: Bearer TOKEN'")
	}
	// The room clock does not step, so a node whose wall clock does locks nobody out.
	h, err := s.tokens.Check(text, s.clock.Now().UTC())
	c := client{Holder: h}
	if h.Role == token.Audience && h.User.ID == "" {
		r, _ := humago.Unwrap(ctx)
		c.address = clientAddress(r, s.config.TrustedProxies)
	}
	id, isMessage := room.ID(ctx.Param("room")), ctx.Operation().Metadata[messageKey] != nil
	switch {
	case err != nil:
		return c, refuse(api.Unauthorized, "%v", err)
	case h.Role == token.Operator && !isMessage:
		return c, nil
	case highestRanks[h.Role] < meantFor:
		return c, refuse(api.Forbidden, "that takes the %s's token, and this is the %s's", meantFor, h.Role)
	case h.Room != id && h.Role != token.Operator:
		return c, refuse(api.Forbidden, "the token is for another room")
	case isMessage && !s.allowMessage(c, id):
		return c, refuse(api.RateLimited, "too many messages have been sent with this token; wait a moment")
	case !isMessage && !s.allow(c):
		return c, refuse(api.RateLimited, "too many requests have been made with this token; wait a moment")
	}
	return c, nil
}
