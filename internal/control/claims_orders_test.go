package control

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// expectNoRoleAtAnyRoute tries a token at every route of a room that a plain guest may not use.
func (p *panel) expectNoRoleAtAnyRoute(t *testing.T, bearer, when string) {
	t.Helper()
	p.catchUp()
	for _, route := range slices.Sorted(maps.Keys(credentialTable)) {
		row := credentialTable[route]
		if !strings.Contains(row.allowed, "host") || strings.Contains(row.allowed, "guest") {
			continue
		}
		request := strings.NewReplacer("{room}", string(p.id), "{id}", "1", "{name}", "1.mkv").Replace(route)
		p.servers[1].limiters.InvalidateAll() // A refusal for the rate would say nothing of the role.
		res, body := p.raw(request, bearer, "", row.body)
		if !slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusGone}, res.StatusCode) {
			t.Errorf("%s, %s gets %s: %.100s", when, route, res.Status, body)
		}
	}
}

func TestAFormerHostsCopyOpensNoRouteOfARoleBeforeOrAfterTheEnd(t *testing.T) {
	t.Parallel()
	for way, makeToken := range hostsTokens {
		for _, name := range []string{"guest", ""} {
			t.Run(fmt.Sprintf("%s, in a client named %q", way, name), func(t *testing.T) {
				p := newFront(t, Config{Admission: "off"}).panel()
				bearer := makeToken(p)
				must(p.device(name, bearer).change(room.Join))
				if name == "" { // The hand-over would be refused otherwise.
					must(p.operator.Token(t.Context(), p.id, token.HolderOf(bearer).Speaker))
				}
				must(p.do(ada, room.HandOver, token.HolderOf(bearer).Speaker))
				for _, guess := range []string{"", "other"} {
					copied := p.device(guess, bearer)
					_, _ = copied.change(room.Join)
					if claim, _ := copied.claim(); claim.Token != "" {
						t.Errorf("the copy claims a token as the client %q", guess)
					}
				}
				p.expectNoRoleAtAnyRoute(t, bearer, "after the hand-over")
				must(p.operator.EndRoom(t.Context(), p.id))
				p.expectNoRoleAtAnyRoute(t, bearer, "after the end")
			})
		}
	}
}

func TestAFormerHostsCopyCannotFreeTheSeatInOrderToComeFirst(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	invitation := must(p.as(ada).Invite(t.Context(), p.id))
	must(p.device("guest", invitation.Token).change(room.Join))
	must(p.do(ada, room.HandOver, invitation.Speaker))
	copied := p.device("copy", invitation.Token)
	for _, leaver := range []device{copied, p.device("", invitation.Token)} {
		_, _ = leaver.change(room.Leave)
		_, _ = copied.change(room.Join)
		if claim, _ := copied.claim(); claim.Token != "" {
			t.Errorf("the former host has taken the role back, after a leave as the client %q", leaver.name)
		}
	}
}

// The room goes from host to host and back. Each host invites the next, and keeps the link.
func TestEachHostOfAChainKeepsTheirRoleFromAllBefore(t *testing.T) {
	t.Parallel()
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	host, kept := p.as(ada), []string{p.tokens[ada]}
	for i := range 3 {
		invitation := must(host.Invite(ctx, p.id))
		guest := p.device(fmt.Sprint("guest ", i), invitation.Token)
		must(guest.change(room.Join))
		kept = append(kept, invitation.Token, must(host.Token(ctx, p.id, invitation.Speaker)).Token)
		must(host.Change(ctx, p.id, room.HandOver, invitation.Speaker))
		own := must(guest.claim()).Token
		for _, bearer := range kept {
			p.expectNoRoleAtAnyRoute(t, bearer, fmt.Sprint("after hand-over ", i))
		}
		host, kept = p.operator.As(own), append(kept, own)
		must(host.Invitations(ctx, p.id))
	}
	must(host.Change(ctx, p.id, room.HandOver, ada))
	for _, bearer := range kept[1:] {
		p.expectNoRoleAtAnyRoute(t, bearer, "with the first host back")
	}
	must(p.as(ada).EndRoom(ctx, p.id))
}

func TestTheClientThatConnectedLastHasTheSeatUntilItLeavesInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, random := newFront(t, Config{}).panel(), rand.New(rand.NewPCG(seed, 1))
			var history, connecting []string // the clients that have joined since the one on air, in order
			onAir := ""
			ask := func(name string, change api.SeatChange) {
				change.Client, history = name, append(history, fmt.Sprint(name, " ", change.Op))
				// A client would also repeat a leave that waits, until the later client has run out of time.
				p.await("an answer", func() bool {
					res, body := p.raw("POST "+p.path("/changes"), p.tokens[mo], fmt.Sprint(len(history)), string(must(json.Marshal(change))))
					return res.StatusCode != http.StatusServiceUnavailable || strings.Contains(body, errLeaveWaits.Error())
				})
			}
			for step := range 12 {
				switch choice, i := random.IntN(4), random.IntN(max(1, len(connecting))); {
				case choice == 0 && len(connecting) > 0:
					onAir, connecting, history = connecting[i], connecting[i+1:], append(history, connecting[i]+" connects")
					p.lastClient.Store(onAir)
					if seats := p.storedSeats(); seats.Clients[seats.Find(mo)].Contested() {
						p.device(onAir, p.tokens[mo]).connect()
					}
				case choice == 1 && len(connecting) > 0:
					ask(connecting[i], api.SeatChange{Op: room.Leave, Unconnected: random.IntN(2) == 0})
					connecting = slices.Delete(connecting, i, i+1)
				case choice == 2 && onAir != "":
					ask(onAir, api.SeatChange{Op: room.Leave})
					onAir = ""
				case len(connecting) < 4:
					connecting = append(connecting, fmt.Sprint("c", step))
					ask(connecting[len(connecting)-1], api.SeatChange{Op: room.Join})
				}
				if (onAir != "" || len(connecting) > 0) && !p.moHasSeat() {
					t.Fatalf("the seat is lost after %q", history)
				}
				if onAir == "" && len(connecting) == 0 {
					p.await(fmt.Sprintf("a free seat after %q", history), func() bool { return !p.moHasSeat() })
				}
			}
		})
	}
}

func TestAFormerHostsCopySpendsNothingOfTheNewHostsRate(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	invitation := must(p.as(ada).Invite(t.Context(), p.id))
	guest := p.device("guest", invitation.Token)
	must(guest.change(room.Join))
	must(p.do(ada, room.HandOver, invitation.Speaker))
	own := must(guest.claim()).Token
	p.catchUp()
	for range 300 {
		p.raw("GET "+p.path("/bans"), invitation.Token, "", "")
	}
	for _, change := range []string{`{"op":"mute","speaker":1}`, `{"op":"spotlight","speaker":3}`, `{"op":"kick","speaker":1}`} {
		if res, body := p.raw("POST "+p.path("/changes"), own, "", change); res.StatusCode != http.StatusOK {
			t.Errorf("the new host's %s gets %s", change, body)
		}
	}
}
