package control

import (
	"net/http"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/web"
)

// maxBody holds the largest SDP offer, with its line ends escaped as JSON.
const maxBody = rtc.MaxSDP + 32<<10

// maxJSON bounds every body that carries no SDP.
const maxJSON = 4 << 10

const description = `Rooms, seats and signaling. Any control node of any cell serves any request.

A change may carry an Idempotency-Key. Asked again by the same caller under the same key, of any node, it gets the
same answer and happens once. Every refusal has a code for programs and a reason for people.

A request may carry Request-Timeout-Ms, after which no more work is done on it. The default and the most is 4000.
An offer should repeat its relay in the URL, as ?relay=NAME, so that an overloaded node can put standbys last.`

// routes returns the API. All but its description and the pages takes a token.
func (s *server) routes() http.Handler {
	config := huma.DefaultConfig("Kiteline", "1")
	config.Info.Description = description
	config.Components.Schemas = huma.NewMapRegistry("#/components/schemas/", schemaName)
	config.Formats = map[string]huma.Format{"application/json": strictJSON, "json": strictJSON}
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer", BearerFormat: "JWT"}}
	mux := http.NewServeMux()
	web.Mount(mux, s.mirror, s.cells.Directory)
	a := humago.New(mux, config)
	tracks, quarantine := trackFiles{server: s}, trackFiles{server: s, quarantine: true}

	huma.Register(a, created(anyCell(withMetadata(s.route("POST /v1/room-ids", room.Operate, "Take an id for a new room")))), s.newRoomID)
	huma.Register(a, created(anyCell(withMetadata(s.route("PUT /v1/rooms/{room}", room.Operate, "Open the room of an id")))), s.openRoom)
	huma.Register(a, created(anyCell(withMetadata(s.route("POST /v1/rooms", room.Operate, "Open a room")))), s.createRoom)
	huma.Register(a, s.route("GET /v1/rooms", room.Operate, "List the live rooms"), s.listRooms)
	huma.Register(a, s.route("GET /v1/rooms/{room}", room.Attend, "Show a room"), s.showRoom)
	huma.Register(a, ordered(withMetadata(s.route("PATCH /v1/rooms/{room}", room.SetMetadata, "Set the metadata of a room"))), s.setMetadata)
	huma.Register(a, s.route("GET /v1/rooms/{room}/bans", room.SeeBans, "List the banned users"), s.listBans)
	huma.Register(a, ordered(s.route("DELETE /v1/rooms/{room}", room.End, "End a room")), s.endRoom)
	huma.Register(a, s.route("DELETE /v1/rooms/{room}/recording", room.Operate, "Delete a recording"), s.deleteRecording)
	huma.Register(a, created(withMetadata(s.route("POST /v1/rooms/{room}/viewer-tokens", room.AdmitViewer, "Admit a viewer"))), s.admitViewer)
	huma.Register(a, s.route("GET /v1/recordings", room.Operate, "List the recordings, oldest first"), s.listRecordings)
	huma.Register(a, s.route("GET /v1/rooms/{room}/tracks", room.ReadTracks, "List the saved tracks"), tracks.list)
	huma.Register(a, downloaded(s.route("GET /v1/rooms/{room}/tracks/{name}", room.ReadTracks, "Download a track")), tracks.download)
	huma.Register(a, s.route("GET /v1/rooms/{room}/quarantine", room.Operate, "List the quarantined media"), quarantine.list)
	huma.Register(a,
		downloaded(s.route("GET /v1/rooms/{room}/quarantine/{name}", room.Operate, "Download quarantined media")), quarantine.download)
	huma.Register(a, created(ordered(withMetadata(s.route("POST /v1/rooms/{room}/invitations", room.Invite, "Invite a guest")))), s.invite)
	huma.Register(a, s.route("GET /v1/rooms/{room}/invitations", room.SeeInvitations, "List the invitations"), s.listInvitations)
	huma.Register(a, created(s.route("POST /v1/rooms/{room}/asks", room.Ask, "Ask for a seat")), s.ask)
	huma.Register(a, created(withMetadata(s.route("POST /v1/rooms/{room}/tokens", room.SpeakFor, "Renew a token"))), s.renew)
	huma.Register(a, withdrawing(s.route("POST /v1/rooms/{room}/claims", room.Attend, "Claim a token")), s.claim)
	huma.Register(a, withdrawing(s.route("POST /v1/rooms/{room}/changes", room.Attend, "Change a seat")), s.changeSeat)
	huma.Register(a, ordered(s.route("PATCH /v1/rooms/{room}/layout", room.SetLayout, "Change the layout")), s.setLayout)
	huma.Register(a, created(s.uploaded(s.route("POST /v1/rooms/{room}/images", room.SetLayout, "Upload an image"))), s.uploadImage)
	huma.Register(a, withMessage(s.route("POST /v1/rooms/{room}/messages", room.SendMessage, "Send a timed message")), s.sendMessage)
	huma.Register(a, withSDP(s.route("POST /v1/rooms/{room}/offers", room.Attend, "Connect to a relay")), s.offer)
	huma.Register(a, s.route("POST /v1/rooms/{room}/relay-checks", room.Attend, "Check that a relay has the seats"), s.checkRelay)
	huma.Register(a, created(withSDP(s.route("POST /v1/rooms/{room}/whip", room.Attend, "Take a seat by WHIP"))), s.whip)
	huma.Register(a, withSDP(s.route("PATCH /v1/rooms/{room}/whip", room.Attend, "Trickle ICE candidates by WHIP")), s.trickle)
	huma.Register(a, s.route("GET /v1/rooms/{room}/whip", room.Attend, "Check a WHIP endpoint"), s.checkWHIP)
	huma.Register(a, withdrawing(s.route("DELETE /v1/rooms/{room}/whip", room.Attend, "End a WHIP session")), s.endWHIP)
	huma.Register(a, streamed(a, s.route("GET /v1/rooms/{room}/signals", room.Attend, "Follow a room")), s.follow)
	s.registerRTMP(a)
	huma.Register(a, s.route("GET /v1/nodes", room.Operate, "List the nodes"), s.listNodes)
	huma.Register(a, s.route("POST /v1/nodes/{node}/drain", room.Operate, "Drain a node"), s.drain)
	huma.Register(a, s.route("DELETE /v1/nodes/{node}", room.Operate, "Remove a retired node"), s.removeNode)
	huma.Register(a, s.route("GET /v1/members", room.Operate, "List the members of the ledger"), s.listMembers)
	huma.Register(a, s.route("POST /v1/members", room.Operate, "Change the members of the ledger"), s.changeMembers)
	huma.Register(a, s.route("GET /v1/capacity", room.Operate, "Show the room that is left"), s.capacity)
	huma.Register(a, s.route("GET /v1/status", room.Operate, "Show the health of the service"), s.status)
	huma.Register(a, anyCell(s.route("GET /v1/cells", room.Operate, "List the cells")), s.listCells)
	huma.Register(a, anyCell(s.route("POST /v1/cells", room.Operate, "Add a cell")), s.addCell)
	huma.Register(a, anyCell(s.route("POST /v1/cells/{name}/drain", room.Operate, "Drain a cell")), s.drainCell)
	huma.Register(a, anyCell(s.route("POST /v1/cells/{name}/undrain", room.Operate, "Undrain a cell")), s.undrainCell)
	huma.Register(a, anyCell(s.route("DELETE /v1/cells/{name}", room.Operate, "Remove a cell")), s.removeCell)
	huma.Register(a,
		anyCell(s.route("POST /v1/cells/{name}/forget", room.Operate, "Give up the idempotency keys of a removed cell")), s.forgetCell)
	return s.underPressure(welcome(mux))
}

// route describes an operation that takes the power to do act.
func (s *server) route(pattern string, act room.Op, summary string) huma.Operation {
	method, path, _ := strings.Cut(pattern, " ")
	who := map[room.Rank]string{
		room.RankOperator:  "the operator's token",
		room.RankHost:      "the token of the room's host, or the operator's",
		room.RankModerator: "the token of the room's host or of a moderator, or the operator's",
		room.RankGuest:     "the token of any of the room's speakers, or the operator's",
		room.RankViewer:    "the token of the room's audience or of one viewer, the host's, or the operator's",
	}
	least := act.LowestRank()
	middlewares := huma.Middlewares{s.guard(least), refuseUnread, s.forward}
	if least < room.RankOperator {
		middlewares = append(middlewares, s.requireRank(least))
	}
	return huma.Operation{
		Method: method, Path: path, Summary: summary, Description: "Takes " + who[least] + ".",
		OperationID:  strings.ToLower(strings.ReplaceAll(summary, " ", "-")),
		MaxBodyBytes: maxJSON,
		Security:     []map[string][]string{{"token": {}}},
		Middlewares:  middlewares,
	}
}

// anyCell marks an operation whose handler finds its own way to the cell that it needs.
func anyCell(op huma.Operation) huma.Operation {
	op.Middlewares = op.Middlewares[:len(op.Middlewares)-1]
	return op
}

func withSDP(op huma.Operation) huma.Operation {
	op.MaxBodyBytes = maxBody
	return op
}

func created(op huma.Operation) huma.Operation {
	op.DefaultStatus = http.StatusCreated
	return op
}

func streamed(a huma.API, op huma.Operation) huma.Operation {
	signal := a.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[api.Signal](), true, "")
	op.Responses = map[string]*huma.Response{"200": {
		Description: "Server-sent events, each holding one Signal, and a comment at least every second, " +
			"or within N after the comment ':busy N'. The comment ':move' asks the client to resume at an API node. " +
			"An event called farewell is the last.",
		Content: map[string]*huma.MediaType{"text/event-stream": {Schema: signal}},
	}}
	return op
}

// withStorage refuses whatever concerns rooms while the cell has no place for their recordings.
func withStorage(hasStorage func() bool, next http.Handler) http.Handler {
	refusal := refuse(api.Unavailable, "no store has joined this cell yet; start the stores")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path := r.URL.Path
		if !strings.HasPrefix(path, "/v1/rooms") && path != "/v1/recordings" || r.Method == http.MethodOptions || hasStorage() {
			next.ServeHTTP(w, r)
			return
		}
		allowAnyOrigin(w.Header())
		writeRefusal(humago.NewContext(nil, r, w), refusal)
	})
}

// welcome lets pages of any origin call the API, which is safe because it takes
// no cookies, and lets curl send JSON without saying so.
func welcome(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		allowAnyOrigin(w.Header())
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
			w.Header().Set("Access-Control-Allow-Headers",
				"Authorization, Content-Type, If-Match, Last-Event-ID, "+api.BookmarkHeader+", "+api.KeyHeader+", "+api.TimeoutHeader)
			if strings.HasSuffix(r.URL.Path, "/whip") {
				w.Header().Set("Accept-Post", sdpType)
			}
			w.Header().Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		r.Header.Set("Content-Type", "application/json")
		next.ServeHTTP(w, r)
	})
}

func allowAnyOrigin(h http.Header) {
	h.Set("Access-Control-Allow-Origin", "*")
	h.Set("Access-Control-Expose-Headers", "Retry-After, Location, Link, "+api.ControlHeader+", "+api.FallbackHeader)
}
