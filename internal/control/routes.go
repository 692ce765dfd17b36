package control

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/token"
)

// maxBody is several times a browser's offer for eight slots.
const maxBody = 512 << 10

const description = `Rooms, seats and signaling. Any control node serves any request.

A change may carry an Idempotency-Key. Asked again under the same key, of any node, it gets the same answer and
happens once. Every refusal has a code for programs and a reason for people.`

// routes returns the API. All but its description takes a token.
func (s *server) routes() http.Handler {
	config := huma.DefaultConfig("Kiteline", "1")
	config.Info.Description = description
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer", BearerFormat: "JWT"}}
	mux := http.NewServeMux()
	a := humago.New(mux, config)

	huma.Register(a, created(s.route("POST /v1/rooms", token.Operator, "Open a room")), s.createRoom)
	huma.Register(a, s.route("GET /v1/rooms", token.Operator, "List the live rooms"), s.listRooms)
	huma.Register(a, s.route("GET /v1/rooms/{room}", token.Guest, "Show a room"), s.showRoom)
	huma.Register(a, s.route("DELETE /v1/rooms/{room}", token.Host, "End a room"), s.endRoom)
	huma.Register(a, created(s.route("POST /v1/rooms/{room}/invitations", token.Host, "Invite a guest")), s.invite)
	huma.Register(a, s.route("POST /v1/rooms/{room}/changes", token.Guest, "Change a seat"), s.changeSeat)
	huma.Register(a, s.route("POST /v1/rooms/{room}/offers", token.Guest, "Connect to a relay"), s.offer)
	huma.Register(a, streamed(a, s.route("GET /v1/rooms/{room}/signals", token.Guest, "Follow a room")), s.follow)
	huma.Register(a, s.route("GET /v1/nodes", token.Operator, "List the nodes"), s.listNodes)
	huma.Register(a, s.route("POST /v1/nodes/{node}/drain", token.Operator, "Drain a node"), s.drain)
	huma.Register(a, s.route("GET /v1/capacity", token.Operator, "Show the room that is left"), s.capacity)
	return welcome(mux)
}

// route describes an operation for which a token must have at least the role least.
func (s *server) route(pattern string, least token.Role, summary string) huma.Operation {
	method, path, _ := strings.Cut(pattern, " ")
	who := map[token.Role]string{
		token.Operator: "the operator's token",
		token.Host:     "the token of the room's host, or the operator's",
		token.Guest:    "the token of any of the room's speakers, or the operator's",
	}
	return huma.Operation{
		Method: method, Path: path, Summary: summary, Description: "Takes " + who[least] + ".",
		OperationID:  strings.ToLower(strings.ReplaceAll(summary, " ", "-")),
		MaxBodyBytes: maxBody,
		Security:     []map[string][]string{{"token": {}}},
		Middlewares:  huma.Middlewares{s.guard(least)},
	}
}

func created(op huma.Operation) huma.Operation {
	op.DefaultStatus = http.StatusCreated
	return op
}

func streamed(a huma.API, op huma.Operation) huma.Operation {
	signal := a.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[api.Signal](), true, "")
	op.Responses = map[string]*huma.Response{"200": {
		Description: "Server-sent events, each holding one Signal, and a comment at least every second. An event called farewell is the last.",
		Content:     map[string]*huma.MediaType{"text/event-stream": {Schema: signal}},
	}}
	return op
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
		if refusal.Code == api.Unauthorized {
			ctx.SetHeader("WWW-Authenticate", "Bearer")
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
	case least == token.Operator || least == token.Host && h.Role != token.Host:
		return h, refuse(api.Forbidden, "only the %s may do that", least)
	case h.Room != room.ID(ctx.Param("room")):
		return h, refuse(api.Forbidden, "the token is for another room")
	}
	return h, nil
}

// welcome lets pages of any origin call the API, which is safe because it takes
// no cookies, and lets curl send JSON without saying so.
func welcome(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Methods", "GET, POST, DELETE")
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID, "+api.KeyHeader)
			w.Header().Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		r.Header.Set("Content-Type", "application/json")
		next.ServeHTTP(w, r)
	})
}
