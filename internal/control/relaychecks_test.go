package control

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestARelayCheckPassesOnlyOnceTheRelayHasTakenTheSeats(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(2)
	left := must(f.operator.Change(t.Context(), id, room.Leave, 3))
	var cutOff atomic.Bool
	var taken atomic.Uint64
	for _, s := range f.servers {
		s.sendSeats = func(_ context.Context, via string, to room.Assignment, r *ledger.Room) error {
			if cutOff.Load() || via != "relay-0" || to.Node != via {
				return errors.New("no route")
			}
			taken.Store(r.Seats.Version)
			return nil
		}
	}
	for _, c := range []struct {
		what    string
		speaker room.Speaker
		body    string
		cutOff  bool
		want    api.Code
	}{
		{"a relay that is cut off", 2, `{"relay":"relay-0","version":1}`, true, api.Unavailable},
		{"a node that is not the room's relay", 2, `{"relay":"mixer-0","version":1}`, false, api.Moved},
		{"a version that the room has not reached", 2, `{"relay":"relay-0","version":99}`, false, api.BadRequest},
		{"a guest with no seat", 3, `{"relay":"relay-0","version":1}`, false, api.NotSeated},
	} {
		cutOff.Store(c.cutOff)
		_, body := f.raw("POST /v1/rooms/"+string(id)+"/relay-checks", tokens[c.speaker], "", c.body)
		if !strings.Contains(body, `"`+string(c.want)+`"`) || taken.Load() != 0 {
			t.Errorf("the check of %s gets %s, and sends version %d; want %s and no send", c.what, body, taken.Load(), c.want)
		}
	}
	got := must(f.operator.As(tokens[2]).CheckRelay(t.Context(), id, api.RelayCheck{Relay: "relay-0", Version: left.Version}))
	relay := must(ledger.ReadRoom(t.Context(), f.kv, id)).Placement.Relay
	if want := (api.CheckedRelay{Relay: relay, Version: left.Version}); got != want || taken.Load() != left.Version {
		t.Errorf("the check gets %+v, and the relay has version %d; want %+v", got, taken.Load(), want)
	}
}
