package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// An apiCaller sends single requests from one loopback address with one token. It never retries.
type apiCaller struct {
	cell  *manualCell
	host  byte // the last byte of its address
	token string
	sent  int
}

// An apiReply has the fields of any answer that these tests read.
type apiReply struct {
	api.Invitation
	ID     room.ID
	Code   api.Code
	Reason string `json:"reason"` // of a refusal; it hides the event's
}

// post goes to each control node in turn, as a client would that wants the most of their rate limits.
func (a *apiCaller) post(path, key, body string) (reply apiReply) {
	a.sent++
	r := must(http.NewRequest(http.MethodPost, a.cell.API[a.sent%len(a.cell.API)]+"/v1/rooms"+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+a.token)
	r.Header.Set(api.KeyHeader, key)
	r.Header.Set("X-Forwarded-For", fmt.Sprint("192.0.2.", a.sent%256)) // No proxy is trusted, so this must not count.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, a.host)}}
	res := must((&http.Client{
		Timeout: time.Minute, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true},
	}).Do(r))
	defer res.Body.Close()
	check(json.Unmarshal(must(io.ReadAll(res.Body)), &reply))
	return reply
}

// A hostileRoom is a room with one seated guest, and no media.
type hostileRoom struct {
	*testing.T
	api.CreatedRoom
	cell  *manualCell
	guest api.Invitation
}

func (c *manualCell) openHostileRoom(t *testing.T) *hostileRoom {
	r := &hostileRoom{T: t, cell: c}
	eventually(t, "a room to be admitted", func() bool {
		var err error
		r.CreatedRoom, err = c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic})
		return succeeded(err)
	})
	r.guest = must(c.operator.Invite(t.Context(), r.ID))
	must(c.operator.Change(t.Context(), r.ID, room.Join, r.guest.Speaker))
	return r
}

func (r *hostileRoom) caller(host byte, token string) *apiCaller {
	return &apiCaller{cell: r.cell, host: host, token: token}
}

func (r *hostileRoom) ask(from *apiCaller, key, name string) apiReply {
	return from.post("/"+string(r.ID)+"/asks", key, fmt.Sprintf(`{"name":%q}`, name))
}

func (r *hostileRoom) change(from *apiCaller, op room.Op) apiReply {
	return from.post("/"+string(r.ID)+"/changes", "", fmt.Sprintf(`{"op":%q}`, op))
}

func (r *hostileRoom) expect(what string, got apiReply, want api.Code) {
	r.Helper()
	if got.Code != want {
		r.Errorf("%s: got %q (%s), want %q", what, got.Code, got.Reason, want)
	}
}

//e2e:quick
//e2e:cores 4
func TestNoTokenHolderCanTakeWhatIsAnothers(t *testing.T) {
	t.Parallel()
	c := startOpenManualCell(t)
	for name, test := range map[string]func(*hostileRoom){
		"askers and the guests' budget": askersCannotUseUpTheGuestsBudget,
		"a host and the operator":       aHostCannotUseUpTheOperatorsBudget,
		"the queue of asks":             oneViewerCannotFillTheQueue,
		"a kicked guest":                aKickedGuestGetsNoNewToken,
		"another's idempotency key":     anothersKeyYieldsNoToken,
		"signaling streams":             aTokenHoldsFewStreams,
	} {
		t.Run(name, func(t *testing.T) { test(c.openHostileRoom(t)) })
	}

	t.Run("an opening's key after a rotation", func(t *testing.T) {
		operator := &apiCaller{cell: c, host: 1, token: c.AdminToken}
		first := operator.post("", "show-1", "{}")
		stopNodes(c.nodes...)
		for _, step := range []string{"add", "use", "drop"} {
			check(mesh.RotateSecret(c.secretFile(), step))
		}
		startNodes(c.nodes...)
		awaitReady(c.ofRole(ledger.Control)...)
		operator.token = token.ForOperator(must(mesh.ReadSecret(c.secretFile())), time.Hour)
		var again apiReply
		eventually(t, "an answer", func() bool { again = operator.post("", "show-1", "{}"); return again.Code != api.Unavailable })
		if first.ID == "" || again.ID != first.ID {
			t.Errorf("one key got %+v, and then %+v", first, again)
		}
	})
}

func askersCannotUseUpTheGuestsBudget(r *hostileRoom) {
	invited, audience := must(r.cell.operator.Invite(r.Context(), r.ID)), r.caller(1, r.AudienceToken)
	for range 8 {
		asked := r.ask(audience, "", "Mallory")
		r.expect("an ask", asked, "")
		for asker := r.caller(1, asked.Token); asker.sent < 64; {
			r.change(asker, room.Join) // It is refused, since the host has not accepted.
		}
	}
	guest := r.caller(1, r.guest.Token)
	for _, op := range []room.Op{room.Mute, room.Unmute, room.Leave} {
		r.expect("a seated guest's "+string(op), r.change(guest, op), "")
	}
	r.expect("an invited guest's join", r.change(r.caller(1, invited.Token), room.Join), "")
	r.expect("another viewer's ask", r.ask(r.caller(2, r.AudienceToken), "", "Ann"), "")
}

func aHostCannotUseUpTheOperatorsBudget(r *hostileRoom) {
	host := r.caller(1, r.HostToken)
	squatted := host.post("/"+string(r.ID)+"/invitations", "moderation-1", "")
	eventually(r.T, "the host to use up the room's answers", func() bool {
		replies := make(chan apiReply)
		for i := range 30 {
			go func() { replies <- r.change(&apiCaller{r.cell, 1, r.HostToken, i}, room.Spotlight) }()
		}
		usedUp := false
		for range 30 {
			usedUp = strings.Contains((<-replies).Reason, "too many changes") || usedUp
		}
		return usedUp
	})
	invited := r.caller(1, r.cell.AdminToken).post("/"+string(r.ID)+"/invitations", "moderation-1", "")
	if r.expect("the operator's invitation", invited, ""); invited.Speaker == squatted.Speaker {
		r.Error("the operator got the answer to the host's key")
	}
}

func oneViewerCannotFillTheQueue(r *hostileRoom) {
	early := r.ask(r.caller(1, r.AudienceToken), "", "Ann")
	for flood := r.caller(1, r.AudienceToken); flood.sent < 40; {
		r.ask(flood, "", fmt.Sprint("Mallory ", flood.sent))
	}
	late := r.ask(r.caller(2, r.AudienceToken), "", "Ben")
	if r.expect("an ask from another address", late, ""); r.Failed() {
		return
	}

	identified := r.caller(1, must(r.cell.operator.UserToken(r.Context(), r.ID, room.User{ID: "user-7"})).Token)
	r.ask(identified, "", "Cy")
	own := r.ask(identified, "", "Cy")
	r.expect("an identified viewer's ask from the flood's address", own, "")
	if asking := must(r.cell.operator.Room(r.Context(), r.ID)).State.Asking; len(asking) != room.MaxAsking/2+2 {
		r.Errorf("two addresses and one viewer hold %v", asking)
	}
	for _, asker := range []apiReply{early, late, own} {
		if _, err := r.cell.operator.Change(r.Context(), r.ID, room.Accept, asker.Speaker); err != nil {
			r.Errorf("accept %s: %v", asker.Name, err)
		}
	}
}

func aKickedGuestGetsNoNewToken(r *hostileRoom) {
	guest := r.caller(1, r.guest.Token)
	r.expect("a guest's ask for a spare token", r.ask(guest, "", "Mallory"), api.Forbidden)
	must(r.cell.operator.Change(r.Context(), r.ID, room.Kick, r.guest.Speaker))
	r.expect("a kicked guest's ask", r.ask(guest, "", "Mallory"), api.Forbidden)
}

func anothersKeyYieldsNoToken(r *hostileRoom) {
	// Everyone has the same token, address, key and name, so only a secret can tell them apart.
	anyone := r.caller(1, r.AudienceToken)
	askWith := func(secret string) apiReply {
		return anyone.post("/"+string(r.ID)+"/asks", "1", fmt.Sprintf(`{"name":"Ann","secret":%q}`, secret))
	}
	first := askWith("what only Ann knows")
	if retry := askWith("what only Ann knows"); first.Token == "" || retry.Event != first.Event || retry.Token == "" {
		r.Errorf("an ask got %+v, and its retry %+v", first, retry)
	}
	seen := map[room.Speaker]bool{first.Speaker: true}
	for _, other := range []apiReply{askWith("what Mallory guesses"), r.ask(anyone, "1", "Ann"), r.ask(anyone, "1", "Ann")} {
		if other.Token == "" || seen[other.Speaker] {
			r.Fatalf("a viewer with another's key got %+v", other)
		}
		seen[other.Speaker] = true
	}
	var speakers [2]room.Speaker
	for i := range speakers {
		viewer := r.caller(1, must(r.cell.operator.UserToken(r.Context(), r.ID, room.User{ID: fmt.Sprint("user-", i)})).Token)
		speakers[i] = r.ask(viewer, "1", "Ann").Speaker
	}
	if speakers[0] == speakers[1] || speakers[0] == first.Speaker {
		r.Errorf("identified viewers with her key, name and address became speakers %v, and she is %d", speakers, first.Speaker)
	}
	must(r.cell.operator.Change(r.Context(), r.ID, room.Accept, first.Speaker))
	r.expect("her join", r.change(r.caller(1, first.Token), room.Join), "")
}

func aTokenHoldsFewStreams(r *hostileRoom) {
	var streams []<-chan string
	for range 12 {
		streams = append(streams, r.cell.openSignals(&http.Client{}, r.cell.API[0], r.ID, r.guest.Token))
	}
	must(r.cell.operator.Change(r.Context(), r.ID, room.Mute, r.guest.Speaker))
	for i, lines := range streams {
		if open := hears(lines, `"op":"mute"`); open != (i >= 4) {
			r.Errorf("of a token's 12 streams, number %d is open: %v", i, open)
		}
	}
}
