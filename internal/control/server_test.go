package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/pion/turn/v5"
	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

var secret = mesh.Secret("the secret of a cell under test")

// A front is two control nodes that serve HTTP over a ledger in memory. They run
// no planner, so the relay and the mixer stay up.
type front struct {
	testing.TB
	kv       *memory.Ledger
	servers  []*server
	urls     []string
	operator *api.Client
	pack     []byte // the catalog's
	// holdOffer runs at the relay before it looks at the next offer.
	holdOffer  atomic.Pointer[func() error]
	occupant   atomic.Pointer[func() (string, error)] // the key of the connection that the relay hears
	timeline   atomic.Pointer[string]                 // of the ledger, if it has one
	lastClient atomic.Value                           // the name of the client that has last connected to the relay, if any
}

func (f *front) read(_ context.Context, ref feed.Ref) ([]byte, error) {
	return pack.Slice(f.pack, ref), nil
}

func newFront(t testing.TB, config Config) *front {
	f := &front{TB: t, kv: memory.New()}
	routes := http.NewServeMux()
	routes.Handle(trunk.OccupantPath, trunk.OccupantHandler(func(context.Context, room.ID, room.Speaker) (string, error) {
		if occupant := f.occupant.Load(); occupant != nil {
			return (*occupant)()
		}
		return "", nil
	}))
	routes.Handle(trunk.LastClientPath, trunk.OccupantHandler(func(context.Context, room.ID, room.Speaker) (string, error) {
		name, _ := f.lastClient.Load().(string)
		if name == relayIsSilent {
			return "", errors.New(name)
		}
		return name, nil
	}))
	routes.Handle(trunk.OfferPath, trunk.OfferHandler(func(_ context.Context, o trunk.Offer) (string, error) {
		if hold := f.holdOffer.Swap(nil); hold != nil {
			if err := (*hold)(); err != nil {
				return "", err
			}
		}
		if !strings.HasPrefix(o.SDP, "v=0") {
			return "", trunk.ErrBadOffer
		}
		return fmt.Sprint("an answer for speaker ", o.Speaker), nil
	}))
	relay := httptest.NewTLSServer(routes)
	t.Cleanup(relay.Close)
	must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.PutIdentity(ledger.NewIdentity())}}))
	var rev int64
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		rev = must(ledger.Register(t.Context(), f.kv, ledger.Node{
			Name: string(role) + "-0", Role: role, Addr: relay.Listener.Addr().String(),
		})).Rev
	}
	for range 2 {
		s := newServer(config, "control", secret, f.kv, ledger.NewMirror(), clock.New(), relay.Client(), prometheus.NewRegistry())
		s.tracks, s.uploads = newTrackReaders(f.read), newUploads(func(context.Context, pack.Pack) error { return nil })
		s.sendSeats = func(context.Context, string, room.Assignment, *ledger.Room) error { return nil }
		s.catalog, s.deleter = catalog.New(f.read), catalog.NewDeleter(f.kv, func(context.Context, pack.Pack) error { return nil })
		go s.mirror.Follow(t.Context(), f.kv)
		batcher := NewBatcher(s.cell, s.admission)
		s.signals.timeline = func() string {
			if name := f.timeline.Load(); name != nil {
				return *name
			}
			return ""
		}
		batcher.timeline = s.signals.timelineHash
		batcher.webhook = config.Webhook != ""
		go s.queue.serve(t.Context(), batcher, f.kv, s.clock, 0)
		go s.signals.follow(t.Context())
		go s.followTakeovers(t.Context())
		if err := s.mirror.WaitFor(t.Context(), rev); err != nil {
			t.Fatal(err)
		}
		beat(s)
		go func(ctx context.Context) {
			for clock.Sleep(ctx, heartbeat.Interval(ledger.Relay)) {
				beat(s)
			}
		}(t.Context())
		s.cells = federation.New(federation.Config{Ledger: f.kv, Mirror: s.mirror, Ready: s.signals.outOfTouch, Capacity: s.admission.Capacity})
		if err := s.cells.Start(t.Context(), t.Context()); err != nil {
			t.Fatal(err)
		}
		public := httptest.NewServer(s.routes())
		t.Cleanup(public.Close)
		f.servers, f.urls = append(f.servers, s), append(f.urls, public.URL)
	}
	f.operator = api.NewClient(f.urls, token.ForOperator(secret, time.Hour), nil).Via(0)
	return f
}

// beat gives s a heartbeat of the relay, since a revocation needs a position. The monitor's clock stands still, so it misses nobody.
func beat(s *server) {
	for _, n := range s.mirror.Nodes(ledger.Relay) {
		s.health.Hear(0, 0, heartbeat.Heartbeat{
			Node: n.Name, Run: n.Run, Sent: time.Duration(s.monotonic.Now()), Report: heartbeat.Report{Relayed: s.clock.Now()},
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// show opens a room with a seated host and seated guests, and returns their
// tokens by speaker.
func (f *front) show(guests int) (room.ID, []string) {
	r := must(f.operator.CreateRoom(f.Context(), api.NewRoom{Engine: room.Synthetic}))
	tokens := []string{"", r.HostToken}
	for range guests {
		tokens = append(tokens, must(f.operator.As(r.HostToken).Invite(f.Context(), r.ID)).Token)
	}
	for _, t := range tokens[room.Host:] {
		must(f.operator.As(t).Change(f.Context(), r.ID, room.Join, room.Nobody))
	}
	return r.ID, tokens
}

// send makes a request as curl would, of the node that has not seen the setup.
func (f *front) send(request, bearer, key, body string) *http.Response {
	method, path, _ := strings.Cut(request, " ")
	r := must(http.NewRequest(method, f.urls[1]+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+bearer)
	r.Header.Set(api.KeyHeader, key)
	return must(http.DefaultClient.Do(r))
}

func (f *front) raw(request, bearer, key, body string) (*http.Response, string) {
	res := f.send(request, bearer, key, body)
	defer res.Body.Close()
	return res, string(must(io.ReadAll(res.Body)))
}

func TestBadInputIsRefusedClearlyAndHarmsNothing(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(8)
	host, guest, kicked := tokens[1], tokens[2], tokens[3]
	must(f.operator.Change(t.Context(), id, room.Kick, 3))
	must(f.operator.Change(t.Context(), id, room.Join, must(f.operator.Invite(t.Context(), id)).Speaker))
	tenth := must(f.operator.Invite(t.Context(), id)).Token
	ended, others := f.show(0)
	must(f.operator.EndRoom(t.Context(), ended))
	operator := token.ForOperator(secret, time.Hour)
	at := "/v1/rooms/" + string(id)
	f.raw("POST "+at+"/changes", host, "used", `{"op":"unmute"}`)
	before := must(f.operator.Room(t.Context(), id))
	f.catchUp()

	const join, offer = `{"op":"join"}`, `{"sdp":"v=0"}`
	for _, c := range []struct {
		name, request, token, key, body string
		status                          int
		code                            api.Code
	}{
		{"a tenth speaker", "POST " + at + "/changes", tenth, "", join, 409, api.Full},
		{"a second seat", "POST " + at + "/changes", guest, "", join, 409, api.Seated},
		{"a guest who kicks", "POST " + at + "/changes", guest, "", `{"op":"kick","speaker":4}`, 403, api.Forbidden},
		{"a guest who mutes another", "POST " + at + "/changes", guest, "", `{"op":"mute","speaker":1}`, 403, api.Forbidden},
		{"a guest who invites", "POST " + at + "/invitations", guest, "", "", 403, api.Forbidden},
		{"a guest who ends the room", "DELETE " + at, guest, "", "", 403, api.Forbidden},
		{"a host who opens a room", "POST /v1/rooms", host, "", "", 403, api.Forbidden},
		{"a host who drains", "POST /v1/nodes/relay-0/drain", host, "", "", 403, api.Forbidden},
		{"a kick of the host", "POST " + at + "/changes", operator, "", `{"op":"kick","speaker":1}`, 403, api.Forbidden},
		{"no token", "GET /v1/rooms", "", "", "", 401, api.Unauthorized},
		{"a forged token", "GET /v1/rooms", token.ForOperator(mesh.Secret("another"), time.Hour), "", "", 401, api.Unauthorized},
		{"an expired token", "GET /v1/rooms", token.ForOperator(secret, -time.Minute), "", "", 401, api.Unauthorized},
		{"another room's token", "POST " + at + "/changes", others[1], "", `{"op":"kick","speaker":2}`, 403, api.Forbidden},
		{"a kicked guest who joins", "POST " + at + "/changes", kicked, "", join, 403, api.NotInvited},
		{"a kicked guest who listens", "GET " + at + "/signals", kicked, "", "", 403, api.NotInvited},
		{"a kicked guest who looks", "GET " + at, kicked, "", "", 403, api.NotInvited},
		{"a kicked guest's offer", "POST " + at + "/offers", kicked, "", offer, 403, api.NotInvited},
		{"an offer with no seat", "POST " + at + "/offers", tenth, "", offer, 409, api.NotSeated},
		{"an offer to a strange relay", "POST " + at + "/offers", guest, "", `{"relay":"relay-9","sdp":"v=0"}`, 409, api.Moved},
		{"broken SDP", "POST " + at + "/offers", guest, "", `{"sdp":"hello"}`, 400, api.BadRequest},
		{"a huge offer", "POST " + at + "/offers", guest, "", `{"sdp":"` + strings.Repeat("a", maxBody) + `"}`, 413, api.BadRequest},
		{"broken JSON", "POST " + at + "/changes", host, "", `{"op":`, 400, api.BadRequest},
		{"no body", "POST " + at + "/changes", host, "", "", 400, api.BadRequest},
		{"an unknown op", "POST " + at + "/changes", host, "", `{"op":"end"}`, 400, api.BadRequest},
		{"a negative speaker", "POST " + at + "/changes", host, "", `{"op":"kick","speaker":-1}`, 400, api.BadRequest},
		{"an unknown field", "POST /v1/rooms", operator, "", `{"seats":3}`, 400, api.BadRequest},
		{"too many speakers", "POST /v1/rooms", operator, "", `{"speakers":10}`, 400, api.BadRequest},
		{"a wish for no node", "POST /v1/rooms", operator, "", `{"relay":"mixer-0"}`, 400, api.BadRequest},
		{"a key that is reused", "POST " + at + "/changes", host, "used", `{"op":"mute"}`, 422, api.KeyReused},
		{"an unknown room", "GET /v1/rooms/nowhere", operator, "", "", 404, api.NotFound},
		{"a change in an unknown room", "DELETE /v1/rooms/nowhere", operator, "", "", 404, api.NotFound},
		{"an impossible room", "GET /v1/rooms/..%2Fnodes", operator, "", "", 400, api.BadRequest},
		{"an ended room", "POST /v1/rooms/" + string(ended) + "/changes", others[1], "", join, 410, api.Ended},
		{"half a character", "POST " + at + "/invitations", host, "", `{"user":{"id":"\ud83d"}}`, 400, api.BadRequest},
		{"an unknown node", "POST /v1/nodes/nobody/drain", operator, "", "", 404, api.NotFound},
	} {
		res, body := f.raw(c.request, c.token, c.key, c.body)
		var got api.Error
		if json.Unmarshal([]byte(body), &got) != nil || res.StatusCode != c.status || got.Code != c.code || got.Reason == "" {
			t.Errorf("%s: got %d %.200s, want %d %s", c.name, res.StatusCode, body, c.status, c.code)
		}
	}
	if diff := cmp.Diff(before, must(f.operator.Room(t.Context(), id))); diff != "" {
		t.Errorf("the room changed:\n%s", diff)
	}
	if answer := must(f.operator.As(guest).Offer(t.Context(), id, "", "v=0")); answer.SDP != "an answer for speaker 2" {
		t.Errorf("a good offer got %+v", answer)
	}
}

// synthetic asks for the only kind of room that the front's mixer can take.
const synthetic = `{"engine": "synthetic"}`

func TestARoomIsRealUnlessItAsksToBeSynthetic(t *testing.T) {
	f := newFront(t, Config{})
	for _, ask := range []string{"", "{}", `{"speakers": 3}`} {
		res, body := f.raw("POST /v1/rooms", token.ForOperator(secret, time.Hour), "", ask)
		if res.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, "no mixer that is up can mix cameras") {
			t.Errorf("with no real engine in the cell, %q got %d %s", ask, res.StatusCode, body)
		}
	}
}

func TestOneKeyOpensOneRoomAndTheNextIsToldWhenToRetry(t *testing.T) {
	f := newFront(t, Config{NodeRooms: 1})
	operator := token.ForOperator(secret, time.Hour)
	for range 2 {
		if res, body := f.raw("POST /v1/rooms", operator, "key", synthetic); res.StatusCode != http.StatusCreated {
			t.Fatalf("got %d %s", res.StatusCode, body)
		}
	}
	if rooms := must(f.operator.Rooms(t.Context())); len(rooms) != 1 || rooms[0].Relay != "relay-0" || rooms[0].Mixer != "mixer-0" {
		t.Errorf("the rooms are %+v", rooms)
	}
	res, body := f.raw("POST /v1/rooms", operator, "", synthetic)
	if res.StatusCode != http.StatusServiceUnavailable ||
		res.Header.Get("Retry-After") != "5" || !strings.Contains(body, "at capacity (relay)") {
		t.Errorf("got %d %v %s", res.StatusCode, res.Header, body)
	}
}

func TestARoomInTheCatalogIsStillKnown(t *testing.T) {
	f := newFront(t, Config{})
	operator, ctx := token.ForOperator(secret, time.Hour), t.Context()
	f.raw("POST /v1/rooms", operator, "key", synthetic)
	id := must(f.operator.Rooms(ctx))[0].ID
	must(f.kv.Do(ctx, ledger.Retire(id)))
	must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), (&feed.Head{Ended: true}).Encode())}}))
	ended, b := must(ledger.EndedFeeds(ctx, f.kv)), pack.NewBuilder(feed.PackID{})
	root := must(catalog.New(f.read).Amend(ctx, feed.Ref{}, ended, b))
	f.pack = bytes.Join(b.Finish().Chunks, nil)
	if err := ledger.MoveToCatalog(ctx, f.kv, ended, ledger.Catalog{}, root, feed.PackID{}); err != nil {
		t.Fatal(err)
	}

	for _, step := range []struct{ request, key, want string }{
		{"POST /v1/rooms", "key", string(api.KeyReused)},
		{"POST /v1/rooms", "another key", "host_token"},
		{"GET /v1/rooms/" + string(id), "", string(api.Ended)},
		{"DELETE /v1/rooms/" + string(id), "", string(api.Ended)},
		{"DELETE /v1/rooms/" + string(id) + "/recording", "", `"deleted":true`},
		{"DELETE /v1/rooms/" + string(id) + "/recording", "", `"deleted":false`},
		{"GET /v1/rooms/unknown", "", string(api.NotFound)},
	} {
		sent := map[string]string{"POST /v1/rooms": synthetic}[step.request]
		if _, body := f.raw(step.request, operator, step.key, sent); !strings.Contains(body, step.want) {
			t.Errorf("%s: got %s, want %s", step.request, body, step.want)
		}
	}
}

func TestADeletionAndItsRepeatOutlastTheEdgesLeases(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	id, _ := f.show(0)
	must(f.operator.EndRoom(t.Context(), id))
	path, operator := "DELETE /v1/rooms/"+string(id)+"/recording", token.ForOperator(secret, time.Hour)
	for _, want := range []string{`"deleted":true`, `"deleted":false`} {
		asked := time.Now()
		if _, body := f.raw(path, operator, "", ""); !strings.Contains(body, want) || time.Since(asked) < ledger.HeadLease {
			t.Errorf("got %s after %v, want %s after the lease", body, time.Since(asked), want)
		}
	}
}

// follow returns a transcript of what a client hears, line by line.
func (f *front) follow(c *api.Client, id room.ID) (expect func(...string)) {
	lines := make(chan string, 256)
	go func() {
		lines <- fmt.Sprint("over: ", c.Follow(f.Context(), id, func(s api.Signal) {
			switch {
			case s.Seats != nil:
				lines <- fmt.Sprint("seats ", s.Seats.Version)
			case s.Event != nil:
				lines <- fmt.Sprint(s.Event.Version, " ", s.Event.Op, " ", s.Event.Speaker)
			case s.Relays != nil:
				lines <- "on " + s.Relays.Primary.Node
			case s.Presence != nil && len(s.Presence.Disconnected) == 0:
			case s.Presence != nil:
				lines <- fmt.Sprint("disconnected ", s.Presence.Disconnected)
			default:
				lines <- fmt.Sprintf("%+v", *s.Notice)
			}
		}))
	}()
	return func(want ...string) {
		f.Helper()
		for _, line := range want {
			select {
			case got := <-lines:
				if got != line {
					f.Fatalf("heard %q, want %q", got, line)
				}
			case <-time.After(time.Minute):
				f.Fatalf("heard nothing, want %q", line)
			}
		}
	}
}

func TestSignalingResumesAtAnotherNodeAndEndsWithAKick(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(2)
	change := func(op room.Op, who room.Speaker) { must(f.operator.Change(t.Context(), id, op, who)) }
	// A node may answer a change before its mirror shows it.
	for r, _ := f.servers[0].mirror.Room(id); r.Seats.Version < 5; r, _ = f.servers[0].mirror.Room(id) {
		time.Sleep(time.Millisecond)
	}
	host, guest, other := f.follow(f.operator.As(tokens[1]).Via(0), id),
		f.follow(f.operator.As(tokens[2]).Via(0), id), f.follow(f.operator.As(tokens[3]).Via(0), id)
	for _, hears := range []func(...string){host, guest, other} {
		hears("seats 5", "on relay-0")
	}
	late := map[room.ID][]problem.Problem{id: {{Speaker: 2, Media: problem.Audio, Reason: problem.Late}}}
	f.servers[0].signals.setPresence(presence.Outcome{Problems: late})
	host("{Speaker:2 Late:true}")
	guest("{Speaker:2 Late:true}")

	f.servers[0].signals.close()
	change(room.Mute, 2)
	change(room.Leave, 3)
	guest("{Speaker:2 Late:false}", "6 mute 2", "7 leave 3")
	other("6 mute 2", "7 leave 3")
	host("{Speaker:2 Late:false}", "6 mute 2", "7 leave 3")
	change(room.Kick, 2)
	must(f.operator.EndRoom(t.Context(), id))
	guest("8 kick 2", "over: <nil>")
	host("8 kick 2", "9 end 0", "over: <nil>")
	other("8 kick 2", "9 end 0", "over: <nil>")
}

func TestAClientTooFarBehindGetsTheWholeState(t *testing.T) {
	r := ledger.Room{SeatsRev: 1}
	for range room.Remembered + 1 {
		r.Seats, _, _ = r.Seats.Apply(room.Change{Op: room.Invite, By: room.Host})
	}
	for after, want := range []string{`id: 65` + "\n" + `data: {"seats":`, `id: 2` + "\n" + `data: {"event":`} {
		if text, _ := newStream("r", room.Host, int64(after)).news(0, &r, api.Presence{}); !strings.HasPrefix(string(text), want) {
			t.Errorf("after version %d, it hears %.60q", after, text)
		}
	}
}

func TestAKickedGuestIsShownNothingLaterHoweverFarBehind(t *testing.T) {
	r := ledger.Room{SeatsRev: 1}
	apply := func(op room.Op, who room.Speaker, times int) {
		for range times {
			r.Seats = must(r.Seats.Decide(room.Change{Op: op, Speaker: who, By: room.Host}, nil)).Seats
		}
	}
	expect := func(after int64, want string) {
		t.Helper()
		if text, last := newStream("r", 2, after).news(0, &r, api.Presence{}); string(text) != want || !last {
			t.Errorf("after version %d, it hears %.200q", after, text)
		}
	}
	apply(room.Invite, 0, room.Remembered+1)
	apply(room.Kick, 2, 1)
	kick, _ := r.Seats.EventsAfter(r.Seats.Version - 1)
	onlyTheKick := string(api.AppendSignal(nil, api.Signal{Event: &kick[0]})) + api.Farewell + "\ndata:\n\n"
	apply(room.Invite, 0, 1)
	expect(0, onlyTheKick)
	expect(-1, string(plainPing))
	live := r.Seats
	apply(room.End, 0, 1)
	expect(0, onlyTheKick)
	r.Seats = live
	apply(room.Invite, 0, room.Remembered)
	expect(0, string(plainPing))
}

func FuzzRequests(f *testing.F) {
	front := newFront(f, Config{})
	id, tokens := front.show(1)
	routes := front.servers[0].routes()
	f.Add("changes", `{"op":"mute","speaker":2}`)
	f.Add("offers", `{"relay":"relay-0","sdp":"v=0"}`)
	f.Fuzz(func(t *testing.T, route, body string) {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
		r.URL.Path = "/v1/rooms/" + string(id) + "/" + route
		r.Header.Set("Authorization", "Bearer "+tokens[2])
		w := httptest.NewRecorder()
		if routes.ServeHTTP(w, r); w.Code >= http.StatusInternalServerError {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	})
}

func TestWHIPTakesASeatOnlyWithASession(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(0)
	guest, whip := must(f.operator.Invite(t.Context(), id)).Token, "/v1/rooms/"+string(id)+"/whip"
	for _, step := range []struct {
		request, body string
		status        int
		seat          room.Speaker
	}{
		{"POST " + whip, "hello", 400, room.Nobody},
		{"POST " + whip + "?name=OBS", goodOffer, 201, 2},
		{"PATCH " + whip, "a=candidate:1 1 udp 1 192.0.2.1 9 typ host", 204, 2},
		{"POST /v1/rooms/" + string(id) + "/changes", `{"op": "video_off"}`, 200, 2}, // from a page that has since been closed
		{"POST " + whip, goodOffer, 201, 2},
		{"GET " + whip, "", 204, 2},
		{"DELETE " + whip, "", 200, room.Nobody},
		{"PATCH " + whip, "a=end-of-candidates", 409, room.Nobody},
	} {
		key := fmt.Sprint(hashOf(step.request, step.body))
		res, body := f.raw(step.request, guest, key, step.body)
		if res.StatusCode == http.StatusCreated {
			studio{f, id, guest}.connect(key, room.Devices{})
		}
		seat := must(f.operator.Room(t.Context(), id)).State.Seat[1]
		if res.StatusCode != step.status || seat.Speaker != step.seat || step.status == 201 && seat.Devices != (room.Devices{}) {
			t.Fatalf("%s: got %s %s, and the seat is %+v", step.request, res.Status, body, seat)
		}
		if step.status == 201 && (!strings.HasPrefix(res.Header.Get("Location"), whip+"?session=") ||
			res.Header.Get("Content-Type") != "application/sdp" || body != "an answer for speaker 2") {
			t.Errorf("the session is %v %s", res.Header, body)
		}
	}
}

func TestAnotherImplementationDerivesTheSameTURNCredential(t *testing.T) {
	f := newFront(t, Config{TURN: []string{"turn:turn.example.com"}, TURNSecret: "shared"})
	id, tokens := f.show(0)
	server := must(f.operator.As(tokens[room.Host]).Room(t.Context(), id)).ICEServers[0]
	_, key, ok := turn.LongTermTURNRESTAuthHandler("shared", nil)(&turn.RequestAttributes{Username: server.Username, Realm: "realm"})
	if !ok || !bytes.Equal(key, turn.GenerateAuthKey(server.Username, "realm", server.Credential)) {
		t.Errorf("%+v is refused", server)
	}
}
