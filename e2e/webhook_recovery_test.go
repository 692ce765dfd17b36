package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:shared 3
func TestEventsThatTheWebhookHasNotAcceptedOutlastARecovery(t *testing.T) {
	var down atomic.Bool
	var mu sync.Mutex
	var ids []string
	posts := map[string]api.Delivery{}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		mu.Lock()
		defer mu.Unlock()
		if id := r.Header.Get("Webhook-Id"); down.Load() || json.NewDecoder(r.Body).Decode(&d) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if !slices.Contains(ids, id) {
			ids, posts[id] = append(ids, id), d
		}
	}))
	defer receiver.Close()
	heard := func(id string) (order []string, d api.Delivery) {
		eventually(t, "the post "+id, func() bool {
			mu.Lock()
			defer mu.Unlock()
			order, d = slices.Clone(ids), posts[id]
			return slices.Contains(ids, id)
		})
		return order, d
	}
	c := planCell(t)
	c.flagControl("--webhook", receiver.URL, "--admission=off")
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openSmallRoom(c, c.API[0]+"/v1/rooms", "").ID
	must(c.operator.SetMetadata(t.Context(), id, "show 7"))
	heard(fmt.Sprint(id, "-1"))

	down.Store(true)
	const last = 2 * room.Remembered
	for version := 2; version <= last; version++ {
		must(c.operator.InviteAs(t.Context(), id, api.InvitationRequest{User: room.User{ID: fmt.Sprint("guest-", version, ".")}}))
	}
	eventually(t, "the stores to have the last event", func() bool { return c.onDisks(fmt.Append(nil, "guest-", last, ".")) })
	c.loseLedger()
	down.Store(false)
	c.mustRecover()

	order, state := heard(fmt.Sprint(id, "-state-", uint64(api.RecoveredVersion)))
	if !state.State.Ended || state.Room.Metadata != "show 7" || len(order) != last+2 {
		t.Fatalf("after %s, the receiver is told %+v", strings.Join(order, " "), state)
	}
	for version := 2; version <= last; version++ {
		if _, d := heard(order[version]); len(d.Events) != 1 || d.Events[0].User.ID != fmt.Sprint("guest-", version, ".") {
			t.Fatalf("in the place of event %d came %+v", version, d)
		}
	}
}
