package control_test

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A cutRoom is a room whose relays and mixer last reported a position at the start of a cut.
type cutRoom struct {
	*World
	id  room.ID
	end *control.Request
}

func newCutRoom(t *testing.T) *cutRoom {
	c := &cutRoom{World: NewWorld(t, Config{}, 2, 1)}
	c.id = c.Open(1, Pairs)[0]
	c.Ask(c.Changing(c.id, room.Join, room.Host))
	c.end = c.Changing(c.id, room.End, 0)
	c.hear("relay-0", "relay-1", "mixer-0")
	for _, name := range []string{"relay-0", "relay-1", "mixer-0"} {
		c.Node(name).Dead = true
	}
	return c
}

func (c *cutRoom) hear(names ...string) {
	c.Pass(PlanInterval)
	for _, name := range names {
		n := c.Node(name)
		n.Dead, n.Report = false, heartbeat.Report{Relayed: c.Now, Composed: uint64(c.Now)}
		c.Beat(n)
	}
}

// askToEnd returns the position that the end was given, unless it was refused.
func (c *cutRoom) askToEnd() (room.Position, api.Code) { return c.ask(*c.end) }

func (c *cutRoom) ask(r control.Request) (room.Position, api.Code) {
	for ; !r.Answered; c.Pass(PlanInterval) {
		if err := c.Batcher.Decide(c.Context(), c.KV, c.Now, []*control.Request{&r}); err != nil {
			c.Fatal(err)
		}
	}
	if r.Refusal != nil {
		return room.Position{}, r.Refusal.Code
	}
	state, _ := c.Mirror.Room(c.id)
	return state.Seats.Revocations.Latest[0].Position, ""
}

func TestARevocationWaitsUntilOneOfTheRoomsNodesIsHeard(t *testing.T) {
	for _, heard := range [][]string{{"relay-0", "relay-1"}, {"mixer-0"}} {
		c := newCutRoom(t)
		c.Pass(20 * time.Second)
		if _, code := c.askToEnd(); code != api.Unavailable {
			t.Fatalf("20 s into the cut, an end that would erase those 20 s gets %q", code)
		}
		c.hear(heard...)
		healed := c.Now
		if at, code := c.askToEnd(); code != "" || at.Relayed < healed && at.Composed < uint64(healed) {
			t.Errorf("with %v heard again, the same request gets %q and the position %+v", heard, code, at)
		}
	}
}

func TestARevocationInALongCutKeepsWhatWasSaid(t *testing.T) {
	c := newCutRoom(t)
	cut := c.Now
	c.Pass(feed.MaxBacklog + time.Second)
	switch at, code := c.askToEnd(); {
	case code != "":
		t.Fatalf("a room whose nodes may be dead for good cannot be ended: %s", code)
	case at.Relayed <= cut:
		t.Errorf("the end has the position from before the cut, so the mixer's backlog is refused")
	}
}

func TestAMuteWaitsOutACutOfAnyLength(t *testing.T) {
	c := newCutRoom(t)
	mute := *c.Changing(c.id, room.Mute, 2)
	c.Pass(2 * time.Minute)
	if at, code := c.ask(mute); code != api.Unavailable {
		t.Fatalf("2 min into the cut, a mute gets %q and the position %+v", code, at)
	}
	c.hear("relay-0")
	c.Pass(time.Second)
	if at, code := c.ask(mute); code != api.Unavailable && c.Now.Sub(at.Relayed) > 3*time.Second {
		t.Fatalf("with one of its relays heard again, the mute gets %q and a position %v ago", code, c.Now.Sub(at.Relayed))
	}
}

func TestAControlNodeThatStartedInACutErasesNothing(t *testing.T) {
	c := newCutRoom(t)
	c.Pass(PlanInterval)
	for _, name := range []string{"relay-0", "relay-1", "mixer-0"} {
		c.Node(name).Report = heartbeat.Report{} // as if it had never been heard
		c.Beat(c.Node(name))
	}
	c.Pass(10 * time.Second)
	if _, code := c.ask(*c.Changing(c.id, room.Kick, 2)); code != api.Unavailable {
		t.Fatalf("a kick gets %q", code)
	}
	asked := c.Now
	if at, code := c.askToEnd(); code != "" || asked.Sub(at.Relayed) > time.Second || at.Relayed > c.Now {
		t.Errorf("an end gets %q, and a position %v before it", code, asked.Sub(at.Relayed))
	}
}

func TestARevocationGetsNoOldPositionThoughNobodyOrOnlyTheRelaysAreOverdue(t *testing.T) {
	for _, deaf := range []bool{true, false} {
		c := newCutRoom(t)
		c.hear("mixer-0")
		for _, n := range c.Nodes {
			n.Dead = n.Dead || deaf
		}
		c.Pass(12 * time.Second)
		if at, code := c.ask(*c.Changing(c.id, room.Kick, 2)); code != api.Unavailable {
			t.Errorf("deaf %v: a kick gets %q and a position %v ago", deaf, code, c.Now.Sub(at.Relayed))
		}
		if at, code := c.askToEnd(); code != "" || c.Now.Sub(at.Relayed) > time.Second {
			t.Errorf("deaf %v: an end gets %q and a position %v ago", deaf, code, c.Now.Sub(at.Relayed))
		}
	}
}

func TestARevocationWaitsForARelayThatWasNeverHeard(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 1)
	id := w.Open(1, Pairs)[0]
	r, _ := w.Mirror.Room(id)
	w.Node(r.Placement.Standby.Node).Dead, w.Node(r.Placement.Relay.Node).Report.Relayed = true, w.Now
	w.Pass(heartbeat.Interval(ledger.Relay))
	mute := w.Changing(id, room.Mute, 2)
	again := *mute
	if w.Ask(mute); CodeOf(mute) != api.Unavailable {
		t.Errorf("a mute that would have no position gets %v", mute.Refusal)
	}
	w.Pass(2 * time.Second)
	if at, code := (&cutRoom{World: w, id: id}).ask(again); code != "" || at.Relayed == 0 {
		t.Errorf("once the standby has lost the room, the mute gets %q and the position %+v", code, at)
	}
}
