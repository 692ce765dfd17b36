package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:shared 8
func TestARoomGetsARelayAtItsSiteAndReturnsThere(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	c.node("relay-0").flags = []string{"--site", "lima"}
	c.add(ledger.Relay).flags = []string{"--site", "lima"}
	oslo := c.add(ledger.Relay)
	oslo.flags = []string{"--site", "oslo"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	ctx := t.Context()
	for node := range c.API {
		eventually(t, "both sites to have space", func() bool {
			capacity, _ := c.operator.Via(node).Capacity(ctx)
			capacity = capacity.For(api.NewRoom{Engine: room.Synthetic})
			return len(capacity.Sites) == 2 && !slices.ContainsFunc(capacity.Sites, func(s api.Site) bool { return s.RoomsLeft <= 0 })
		})
	}

	c.expectVerb("capacity", "oslo", false)
	id := c.openShowAt("oslo", 2)
	create := func() (string, error) {
		return c.verb("room create --engine synthetic --profile thin --speakers 1 --site oslo")
	}
	if out := await(t, "a room to be admitted", create); !strings.Contains(out, "oslo") {
		t.Errorf("a room that asked for oslo is printed as %s", out)
	}
	if r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Speakers: 1, Site: "atlantis"}); r.Site != "lima" {
		t.Errorf("a room that asked for an unknown site is at %q, want the emptier lima", r.Site)
	}
	awaitSite := func(site string) {
		t.Helper()
		eventually(t, "the show to be at "+site+" with a standby", func() bool {
			r, _ := c.operator.Room(ctx, id)
			return r.Site == site && r.Standby != ""
		})
	}
	awaitSite("oslo")
	killNodes(oslo)
	awaitSite("lima")
	oslo.start()
	awaitSite("oslo")

	// With the other relays gone, the speakers stay connected only if they have followed the room.
	killNodes(c.node("relay-0"), c.node("relay-1"))
	time.Sleep(5 * time.Second) // A silent speaker is listed as disconnected after 4 s at most.
	if r := must(c.operator.Room(ctx, id)); r.Relay != oslo.name || len(r.Disconnected) > 0 {
		t.Errorf("the show is on %s, and speakers %v are disconnected", r.Relay, r.Disconnected)
	}
}
