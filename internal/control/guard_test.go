package control

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// credentialTable has a good body for each route, and who may use it.
var credentialTable = map[string]struct{ body, allowed string }{
	"POST /v1/rooms":                    {synthetic, "operator"},
	"POST /v1/room-ids":                 {synthetic, "operator"},
	"PUT /v1/rooms/{room}":              {synthetic, "operator"},
	"GET /v1/rooms":                     {"", "operator"},
	"DELETE /v1/rooms/{room}/recording": {"", "operator"},
	"GET /v1/recordings":                {"", "operator"},
	"GET /v1/nodes":                     {"", "operator"},
	"GET /v1/status":                    {"", "operator"},
	"GET /v1/capacity":                  {"", "operator"},
	"POST /v1/nodes/{node}/drain":       {"", "operator"},
	"DELETE /v1/nodes/{node}":           {"", "operator"},
	"GET /v1/members":                   {"", "operator"},
	"POST /v1/members":                  {`{"add":"control-1"}`, "operator"},
	"GET /v1/cells":                     {"", "operator"},
	"POST /v1/cells":                    {`{"peer":"nowhere"}`, "operator"},
	"POST /v1/cells/{name}/drain":       {"", "operator"},
	"POST /v1/cells/{name}/undrain":     {"", "operator"},
	"POST /v1/cells/{name}/forget":      {"", "operator"},
	"DELETE /v1/cells/{name}":           {"", "operator"},
	"DELETE /v1/rooms/{room}":           {"", "operator host"},
	"POST /v1/rooms/{room}/invitations": {"", "operator host"},
	"POST /v1/rooms/{room}/tokens":      {`{"speaker":1}`, "operator host"},
	"POST /v1/rooms/{room}/changes":     {`{"op":"unmute"}`, "operator host guest"},
	"POST /v1/rooms/{room}/claims":      {`{"client":"c"}`, "operator host guest asker"},
	"POST /v1/rooms/{room}/offers":      {`{"sdp":"v=0"}`, "operator host guest"},
	"POST /v1/rooms/{room}/whip":        {goodOffer, "operator host guest"},
	"PATCH /v1/rooms/{room}/whip":       {"a=end-of-candidates", "operator host guest"},
	"GET /v1/rooms/{room}/whip":         {"", "operator host guest asker in-the-URL"},
	"DELETE /v1/rooms/{room}/whip":      {"", "operator host guest asker"},
	"GET /v1/rooms/{room}":              {"", "operator host guest asker in-the-URL"},
	"GET /v1/rooms/{room}/signals":      {"", "operator host guest asker in-the-URL"},
	"POST /v1/rooms/{room}/asks":        {`{"name":"Ann"}`, "operator host audience viewer"},

	"POST /v1/rooms/{room}/relay-checks": {`{"relay":"relay-0","version":1}`, "operator host guest"},

	"PATCH /v1/rooms/{room}/layout":  {`{"kind":"grid"}`, "operator host"},
	"POST /v1/rooms/{room}/images":   {string(greyPNG(8)), "operator host"},
	"POST /v1/rooms/{room}/messages": {`{"data":"hello"}`, "operator host"},

	"PATCH /v1/rooms/{room}":              {`{"metadata":"a title"}`, "operator host"},
	"GET /v1/rooms/{room}/invitations":    {"", "operator host moderator"},
	"GET /v1/rooms/{room}/bans":           {"", "operator host moderator"},
	"POST /v1/rooms/{room}/viewer-tokens": {"", "operator host"},

	"POST /v1/rooms/{room}/restreams":        {`{"url":"rtmp://example.com/app/key"}`, "operator host"},
	"POST /v1/rooms/{room}/stream-keys":      {"", "operator host"},
	"GET /v1/rooms/{room}/restreams":         {"", "operator host"},
	"DELETE /v1/rooms/{room}/restreams/{id}": {"", "operator host"},

	"GET /v1/rooms/{room}/tracks":        {"", "operator host"},
	"GET /v1/rooms/{room}/tracks/{name}": {"", "operator host"},

	"GET /v1/rooms/{room}/quarantine":        {"", "operator"},
	"GET /v1/rooms/{room}/quarantine/{name}": {"", "operator"},
}

// actsAs says of a credential that it may do all that another may.
var actsAs = map[string]string{"moderator": "guest", "demoted": "guest", "former-host": "guest", "new-host": "host"}

// hostsChanges are the routes of the changes that no speaker but the host may make.
var hostsChanges = []string{
	"DELETE /v1/rooms/{room}", "PATCH /v1/rooms/{room}", "POST /v1/rooms/{room}/invitations",
	"PATCH /v1/rooms/{room}/layout", "POST /v1/rooms/{room}/messages", "POST /v1/rooms/{room}/asks",
	"POST /v1/rooms/{room}/restreams", "DELETE /v1/rooms/{room}/restreams/{id}",
}

// The routes are read from the API's own description, so a new one fails this
// test until it has a line in credentialTable.
func TestEveryRouteAgainstEveryCredential(t *testing.T) {
	for _, route := range newFront(t, Config{}).described() {
		row, listed := credentialTable[route]
		if !listed {
			t.Errorf("%s is not in the table", route)
			continue
		}
		f := newFront(t, Config{Admission: "off"})
		_, elsewhere := f.cast()
		for _, name := range strings.Fields("none forged unsigned expired another's-host another's-guest another's-audience in-the-URL " +
			"audience viewer banned-viewer kicked banned withdrawn asker guest demoted former-host moderator new-host host operator") {
			id, credentials := f.cast()
			f.recast(id, name, credentials)
			f.catchUp()
			for _, role := range []string{"host", "guest", "audience"} {
				credentials["another's-"+role] = elsewhere[role]
			}
			request := strings.NewReplacer("{room}", string(id), "{node}", "mixer-0", "{id}", "1", "{name}", room.DefaultCell).Replace(route)
			if name == "in-the-URL" {
				request += "?access_token=" + credentials["operator"]
			}
			before := must(f.kv.Do(t.Context(), ledger.Txn{})).Rev
			res := f.send(request, credentials[name], "", row.body)
			res.Body.Close()
			passed, refused := res.StatusCode/100 == 2, res.StatusCode == http.StatusUnauthorized || res.StatusCode == http.StatusForbidden
			// A conflict comes from behind the guard, where only someone who is waiting for a seat may be told to wait.
			refused = refused || name == "asker" && res.StatusCode == api.NotSeated.Status()
			// The room is live, so whoever gets past the guard to its recording is told to wait.
			passed = passed || strings.HasSuffix(route, "/recording") && res.StatusCode == api.Live.Status()
			// Nobody has sent anything, so there is no track to download.
			passed = passed || strings.HasSuffix(route, "/tracks/{name}") && res.StatusCode == api.NotFound.Status()
			passed = passed || strings.HasSuffix(route, "/quarantine/{name}") && res.StatusCode == api.NotFound.Status()
			// The room is synthetic, so it takes no encoder, no restream can be added, and there is none to remove.
			passed = passed || strings.HasSuffix(route, "/stream-keys") && res.StatusCode == api.BadRequest.Status()
			passed = passed || route == "POST /v1/rooms/{room}/restreams" && res.StatusCode == api.BadRequest.Status()
			passed = passed || strings.HasSuffix(route, "/restreams/{id}") && res.StatusCode == api.NotFound.Status()
			// A ledger in memory, like an operator's own etcd, has no members to list or change.
			passed = passed || strings.HasSuffix(route, "/members") && res.StatusCode == api.BadRequest.Status()
			// There is no other cell to add, and the only one cannot be removed.
			onlyCell := route == "DELETE /v1/cells/{name}" && res.StatusCode == api.Unsafe.Status()
			passed = passed || route == "POST /v1/cells" && res.StatusCode == api.BadRequest.Status() || onlyCell
			allowed := slices.ContainsFunc(strings.Fields(row.allowed), func(kind string) bool { return kind == name || kind == actsAs[name] })
			if allowed != passed || !passed && !refused {
				t.Errorf("%s with the credential %q: %s", route, name, res.Status)
			}
			// A refusal is remembered only if its caller may yet be accepted, unbanned or made the host.
			mayBecomeHost := slices.Contains(hostsChanges, route) && (name == "guest" || actsAs[name] == "guest")
			remembered := name == "asker" || mayBecomeHost || strings.HasSuffix(route, "/asks") && name == "banned-viewer"
			if !passed && must(ledger.ReadRoom(t.Context(), f.kv, id)).SeatsRev > before {
				t.Errorf("%s with the credential %q is refused, and changes the seats", route, name)
			}
			if !passed && !remembered && must(f.kv.Do(t.Context(), ledger.Txn{})).Rev != before {
				t.Errorf("%s with the credential %q is refused, and writes to the ledger", route, name)
			}
		}
	}
}

// described returns the routes in the API's description, which needs no token.
func (f *front) described() (routes []string) {
	var description struct{ Paths map[string]map[string]any }
	if _, body := f.raw("GET /openapi.json", "", "", ""); json.Unmarshal([]byte(body), &description) != nil || len(description.Paths) == 0 {
		f.Fatalf("the description is %.300s", body)
	}
	for path, methods := range description.Paths {
		for method := range methods {
			routes = append(routes, strings.ToUpper(method)+" "+path)
		}
	}
	return routes
}

// cast opens a room, and returns every kind of credential for it.
func (f *front) cast() (room.ID, map[string]string) {
	id, tokens := f.show(2)
	must(f.operator.Change(f.Context(), id, room.Kick, 3))
	audience := must(f.operator.Token(f.Context(), id, room.Nobody)).Token
	withdrawn := must(f.operator.Ask(f.Context(), id, "Ben"))
	must(f.operator.Change(f.Context(), id, room.Leave, withdrawn.Speaker))
	claims := strings.Split(token.ForOperator(secret, time.Hour), ".")[1]
	return id, map[string]string{
		"unsigned":  base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + claims + ".",
		"viewer":    must(f.operator.UserToken(f.Context(), id, room.User{ID: "ann"})).Token,
		"withdrawn": withdrawn.Token,
		"forged":    token.ForOperator(mesh.Secret("another"), time.Hour),
		"expired":   token.ForOperator(secret, -time.Minute),
		"audience":  audience,
		"asker":     must(f.operator.As(audience).Ask(f.Context(), id, "Ann")).Token,
		"kicked":    tokens[3],
		"guest":     tokens[2],
		"host":      tokens[1],
		"operator":  token.ForOperator(secret, time.Hour),
	}
}

// recast adds a credential whose holder's role has changed since it was signed, if name is of such a one.
func (f *front) recast(id room.ID, name string, credentials map[string]string) {
	ctx := f.Context()
	switch name {
	case "new-host", "former-host":
		credentials["new-host"], credentials["former-host"] = must(f.operator.Token(ctx, id, 2)).Token, credentials["host"]
		must(f.operator.Change(ctx, id, room.HandOver, 2))
	case "banned-viewer":
		must(f.operator.ChangeUser(ctx, id, room.BanUser, "ann"))
		credentials[name] = credentials["viewer"]
	case "moderator", "demoted", "banned":
		mo := must(f.operator.InviteAs(ctx, id, api.InvitationRequest{User: room.User{ID: "mo"}, Moderator: true}))
		must(f.operator.Change(ctx, id, room.Join, mo.Speaker))
		if op, ends := map[string]room.Op{"demoted": room.Demote, "banned": room.BanUser}[name]; ends {
			must(f.operator.ChangeUser(ctx, id, op, "mo"))
		}
		credentials[name] = mo.Token
	}
}

func TestAGuestWhoFloodsIsLimitedAlone(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(2)
	mute := func(bearer string) *http.Response {
		res, _ := f.raw("POST /v1/rooms/"+string(id)+"/changes", bearer, "", `{"op":"mute"}`)
		return res
	}
	res := mute(tokens[2])
	for tries := 0; res.StatusCode == http.StatusOK && tries < 10*rateLimits[token.Guest].burst; tries++ {
		res = mute(tokens[2])
	}
	if res.StatusCode != api.RateLimited.Status() || res.Header.Get("Retry-After") == "" {
		t.Errorf("the flood got %s", res.Status)
	}
	if res := mute(tokens[3]); res.StatusCode != http.StatusOK {
		t.Errorf("another guest got %s", res.Status)
	}
}
