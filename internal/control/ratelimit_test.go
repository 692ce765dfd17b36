package control

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestOnlyATrustedProxyCanNameTheClient(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, c := range []struct{ peer, forwarded, want string }{
		{"192.0.2.1:5", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1:5", "", "10.0.0.1"},
		{"10.0.0.1:5", "198.51.100.1, 192.0.2.1:80, 10.0.0.2", "192.0.2.1"},
		{"10.0.0.1:5", "2001:db8::7", "2001:db8::"},
	} {
		r := &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": {c.forwarded}}}
		if got := clientAddress(r, proxies); got.String() != c.want {
			t.Errorf("from %s for %q, the client is %s, want %s", c.peer, c.forwarded, got, c.want)
		}
	}
}

func TestRevokedTokensShareOneLimitAndLeaveGuestsTheirs(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(1)
	var revoked []client
	for range 20 {
		guest := must(f.operator.Invite(t.Context(), id)).Speaker
		must(f.operator.Change(t.Context(), id, room.Kick, guest))
		revoked = append(revoked, client{Holder: token.Speaker(id, guest)})
	}
	must(f.operator.Via(0).Room(t.Context(), id)) // The node's mirror catches up.
	s, allowed := f.servers[0], 0
	for i := range len(revoked) * rateLimits[token.Guest].burst {
		if s.allow(revoked[i%len(revoked)]) {
			allowed++
		}
	}
	if allowed > 2*crowdLimit.burst || !s.allow(client{Holder: token.Speaker(id, 2)}) {
		t.Errorf("revoked tokens made %d requests, or left a guest none", allowed)
	}
}

func TestAnAskerGetsNoTURNCredentialsUntilAccepted(t *testing.T) {
	f := newFront(t, Config{TURN: []string{"turn:turn.example.com"}, TURNSecret: "shared"})
	r := must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic}))
	asker := must(f.operator.As(r.AudienceToken).Ask(t.Context(), r.ID, "Ann"))
	before := must(f.operator.As(asker.Token).Room(t.Context(), r.ID)).ICEServers
	must(f.operator.Change(t.Context(), r.ID, room.Accept, asker.Speaker))
	if after := must(f.operator.As(asker.Token).Room(t.Context(), r.ID)).ICEServers; len(before) != 0 || len(after) != 1 {
		t.Errorf("she got %v, and once accepted %v", before, after)
	}
}

func TestANewInvitationBringsNoNewBurst(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(1)
	var invited []client
	for range 20 {
		invited = append(invited, client{Holder: token.Speaker(id, must(f.operator.Invite(t.Context(), id)).Speaker)})
	}
	must(f.operator.Via(0).Room(t.Context(), id)) // The node's mirror catches up.
	s, allowed := f.servers[0], 0
	for i := range len(invited) * rateLimits[token.Guest].burst {
		if s.allow(invited[i%len(invited)]) {
			allowed++
		}
	}
	if seated := s.allow(client{Holder: token.Speaker(id, 2)}); allowed > 2*crowdLimit.burst || !seated {
		t.Errorf("%d of their requests were allowed, and that of a seated guest: %v", allowed, seated)
	}
}

func TestViewersAsksLeaveASeatedUserTheirLimit(t *testing.T) {
	p := newFront(t, Config{}).panel()
	p.catchUp()
	s, guest := p.servers[0], client{Holder: token.HolderOf(p.tokens[ben])}
	for i := range 20 {
		for j := range crowdLimit.burst {
			s.allow(client{Holder: token.Holder{Role: token.Audience, Room: p.id, User: person(fmt.Sprint(i, j))}})
		}
		if !s.allow(guest) {
			t.Fatalf("the guest's request %d is refused", i)
		}
	}
}

func TestAnotherCellForwardsAModeratorsWholeBurst(t *testing.T) {
	s, promoted := newFront(t, Config{}).servers[0], client{Holder: token.Speaker("far", 2)}
	allowed, want := 0, rateLimits[token.Host].burst
	for range 10 * want {
		if s.charge(promoted, true) {
			allowed++
		}
	}
	if allowed < want || allowed > 2*want {
		t.Errorf("%d requests are forwarded, want %d", allowed, want)
	}
}

func TestAFloodOfMessagesTakesNoneOfItsSendersOtherRequests(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	p.catchUp()
	for _, bearer := range []string{p.tokens[ada], token.ForOperator(secret, time.Hour)} {
		limited := 0
		for range 4 * messageLimit.burst {
			if _, body := p.raw("POST "+p.path("/messages"), bearer, "", `{}`); strings.Contains(body, "too many messages") {
				limited++
			}
		}
		if res, body := p.raw("POST "+p.path("/invitations"), bearer, "", ""); limited == 0 || res.StatusCode != http.StatusCreated {
			t.Errorf("after a flood of which %d were limited, an invitation gets %s", limited, body)
		}
	}
}
