package control_test

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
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
		if err := c.Batcher.Decide(c.Context(), c.KV, c.Clock, []*control.Request{&r}); err != nil {
			c.Fatal(err)
		}
	}
	if r.Refusal != nil {
		return room.Position{}, r.Refusal.Code
	}
	state, _ := c.Mirror.Room(c.id)
	latest := state.Seats.Revocations.Latest
	return latest[len(latest)-1].Position, ""
}

// wantTaken fails unless a revocation is made, with a position that neither erases what was said before it nor lies after it.
func (c *cutRoom) wantTaken(r *control.Request) {
	c.Helper()
	asked := c.Now
	if at, code := c.ask(*r); code != "" || asked.Sub(at.Relayed) > time.Second || at.Relayed > c.Now {
		c.Errorf("%s gets %q, and a position %v before it", r.Change.Op, code, asked.Sub(at.Relayed))
	}
}

func TestAnyoneCanBeTakenOffTheAirInACutOfAnyLength(t *testing.T) {
	for _, op := range []room.Op{room.Kick, room.Mute, room.Leave, room.Backstage, room.MuteVideo, room.End} {
		for _, length := range []time.Duration{3 * time.Second, 20 * time.Second, 2 * time.Minute} {
			for _, heard := range [][]string{nil, {"relay-0"}, {"relay-0", "relay-1"}, {"mixer-0"}} {
				c := newCutRoom(t)
				c.Pass(length)
				c.hear(heard...)
				c.wantTaken(c.Changing(c.id, op, 2))
			}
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

func TestAControlNodeThatStartedInACutErasesNothing(t *testing.T) {
	c := newCutRoom(t)
	c.Pass(PlanInterval)
	for _, name := range []string{"relay-0", "relay-1", "mixer-0"} {
		c.Node(name).Report = heartbeat.Report{} // as if it had never been heard
		c.Beat(c.Node(name))
	}
	c.Pass(10 * time.Second)
	c.wantTaken(c.Changing(c.id, room.Kick, 2))
	c.wantTaken(c.end)
}

func TestARevocationGetsNoOldPositionThoughNobodyOrOnlyTheRelaysAreOverdue(t *testing.T) {
	for _, deaf := range []bool{true, false} {
		c := newCutRoom(t)
		c.hear("mixer-0")
		for _, n := range c.Nodes {
			n.Dead = n.Dead || deaf
		}
		c.Pass(12 * time.Second)
		c.wantTaken(c.Changing(c.id, room.Kick, 2))
		c.wantTaken(c.end)
	}
}

func TestARevocationHasAPositionThoughARelayWasNeverHeard(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 1)
	id := w.Open(1, Pairs)[0]
	r, _ := w.Mirror.Room(id)
	w.Node(r.Placement.Standby.Node).Dead, w.Node(r.Placement.Relay.Node).Report.Relayed = true, w.Now
	w.Pass(heartbeat.Interval(ledger.Relay))
	(&cutRoom{World: w, id: id}).wantTaken(w.Changing(id, room.Mute, 2))
}
