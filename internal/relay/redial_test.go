package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// redial has a client that sends to the primary finish another handshake there, under a name. It sends on as before.
func redial(t *testing.T, name string) (c *cell, listener, talker *guest) {
	c = newCell(t)
	listener, talker = c.join(clean), c.join(clean)
	talker.client, talker.port = "first", 100
	talker.connect(primary)
	c.run(3 * time.Second)
	talker.client, talker.port = name, 200
	talker.connect(primary)
	return c, listener, talker
}

// The client learns that its handshake is over a round trip after the relay, or later if that flight is lost.
func TestAClientThatConnectsAgainIsHeardUntilItSwitches(t *testing.T) {
	for _, wait := range []time.Duration{80 * ms, 500 * ms, 2 * time.Second} {
		c, listener, talker := redial(t, "first")
		since := c.now.Add(-time.Second)
		c.run(wait)
		talker.move(primary)
		c.run(2 * time.Second)
		if heard := listener.share(talker, false, since, c.now.Add(-time.Second), time.Second); heard < 1 {
			t.Errorf("with a switch after %v, a listener got %.0f%%", wait, 100*heard)
		}
	}
}

func TestAReplacedConnectionIsNotHeardForLong(t *testing.T) {
	for name, test := range map[string]struct {
		client string
		then   func(*cell, *guest)
	}{
		"another client": {"second", func(*cell, *guest) {}},
		"no switch":      {"first", func(c *cell, _ *guest) { c.run(overlapLife + time.Second) }},
		"a switch back": {"first", func(c *cell, g *guest) {
			old := g.active
			g.move(primary)
			c.run(100 * ms)
			g.active = old
		}},
		"a mute": {"first", func(c *cell, g *guest) { c.change(room.Mute, g.id) }},
		"another in the seat": {"first", func(c *cell, g *guest) {
			c.change(room.Kick, g.id)
			c.change(room.Join, c.change(room.Invite, 0).Speaker)
		}},
	} {
		c, listener, talker := redial(t, test.client)
		test.then(c, talker)
		since := c.now.Add(ms)
		c.run(2 * time.Second)
		if heard := listener.share(talker, false, since, never, time.Minute); heard > 0 {
			t.Errorf("after %s, a listener got %.0f%% of the old connection's audio", name, 100*heard)
		}
	}
}
