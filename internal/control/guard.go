package control

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/token"
)

// ranks orders the roles. Each may use the routes of those before it.
var ranks = []token.Role{token.Audience, token.Guest, token.Host, token.Operator}

// allowances limit the requests that one node takes from one holder. Every exit
// makes the room's mixer do its work again, so a guest must not be able to make
// them faster than parts are saved. A room's whole audience is one holder. The
// operator is limited by admission and the desk's queue.
var allowances = map[token.Role]struct {
	perSecond rate.Limit
	burst     int
}{
	token.Audience: {0.5, 10},
	token.Guest:    {1, 30},
	token.Host:     {4, 100},
}

const (
	// maxHolders bounds the limiters. One that is pushed out starts afresh.
	maxHolders = 100_000
	// holderMemory is longer than any allowance takes to fill up again.
	holderMemory = time.Minute
)

func newLimiters() *otter.Cache[token.Holder, *rate.Limiter] {
	return otter.Must(&otter.Options[token.Holder, *rate.Limiter]{
		MaximumSize:      maxHolders,
		ExpiryCalculator: otter.ExpiryAccessing[token.Holder, *rate.Limiter](holderMemory),
	})
}

type holderKey struct{}

// holder returns who made a request that has passed its guard.
func holder(ctx context.Context) token.Holder { return ctx.Value(holderKey{}).(token.Holder) }

// guard checks the token before anything else of a request is read.
func (s *server) guard(least token.Role) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		h, refusal := s.authorize(ctx, least)
		if refusal == nil {
			next(huma.WithValue(ctx, holderKey{}, h))
			return
		}
		s.metrics.answered(refusal)
		for name, values := range headersOf(refusal) {
			ctx.SetHeader(name, values[0])
		}
		ctx.SetHeader("Content-Type", "application/json")
		ctx.SetStatus(refusal.Status)
		_ = json.NewEncoder(ctx.BodyWriter()).Encode(refusal) // The client may have gone.
	}
}

func (s *server) authorize(ctx huma.Context, least token.Role) (token.Holder, *api.Error) {
	text, ok := strings.CutPrefix(ctx.Header("Authorization"), "Bearer ")
	if !ok && ctx.Method() == http.MethodGet && least == token.Guest {
		text = ctx.Query("access_token") // A browser's EventSource can set no header.
	}
	if text == "" {
		return token.Holder{}, refuse(api.Unauthorized, "this takes a token, in the header 'Authorization: Bearer TOKEN'")
	}
	// The room clock does not step, so a node whose wall clock does locks nobody out.
	h, err := s.tokens.Check(text, s.clock.Now().UTC())
	switch {
	case err != nil:
		return h, refuse(api.Unauthorized, "%v", err)
	case h.Role == token.Operator:
		return h, nil
	case slices.Index(ranks, h.Role) < slices.Index(ranks, least):
		return h, refuse(api.Forbidden, "that takes at least the %s's token, and this is the %s's", least, h.Role)
	case h.Room != room.ID(ctx.Param("room")):
		return h, refuse(api.Forbidden, "the token is for another room")
	case !s.allow(h):
		return h, refuse(api.RateLimited, "too many requests have been made with this token; wait a moment")
	}
	return h, nil
}

func (s *server) allow(h token.Holder) bool {
	limiter, _ := s.limiters.ComputeIfAbsent(h, func() (*rate.Limiter, bool) {
		return rate.NewLimiter(allowances[h.Role].perSecond, allowances[h.Role].burst), false
	})
	return limiter.Allow()
}
