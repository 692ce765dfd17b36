package check

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

// starvedRoom returns the record of a room that fills while control is starved. Its host's stream opens late, with a snapshot.
// The first invitation takes effect unanswered, the second guest is refused for capacity, and the third invitation is only told.
func starvedRoom() *record.Room {
	r, state := new(record.Room), room.Seats{}
	ask := func(c room.Change, asked, answered float64, outcome record.Outcome) (made room.Event) {
		change := record.Change{Change: c, Request: record.Request{Asked: sec(asked), Answered: sec(answered), Outcome: outcome}}
		if outcome != record.NoCapacity {
			state, made, _ = state.Apply(c)
		}
		if outcome == record.Done {
			change.Event = made
		}
		r.Changed(change)
		return made
	}
	invite := room.Change{Op: room.Invite, By: room.Host}
	ask(room.Change{Op: room.Join, Speaker: room.Host, By: room.Host}, 20, 25, record.Done)
	ask(invite, 25, 55, record.Unknown)
	guest := ask(invite, 60, 70, record.Done).Speaker
	ask(room.Change{Op: room.Join, Speaker: guest, By: guest}, 70.1, 80, record.NoCapacity)
	last := ask(invite, 81, 87, record.Unknown)
	r.Speakers = []*record.Speaker{{ID: room.Host, Signals: []record.Signal{{At: sec(85), Event: &last}}}}
	return r
}

func TestASignalMayTellOfAnyOfTheUnansweredRequests(t *testing.T) {
	for name, test := range map[string]struct {
		plant func(*record.Room)
		want  bool
	}{
		"as it happened":                           {func(*record.Room) {}, true},
		"told before the last request":             {func(r *record.Room) { r.Speakers[0].Signals[0].At = sec(80.5) }, false},
		"told with another guest's number":         {func(r *record.Room) { r.Speakers[0].Signals[0].Event.Speaker++ }, false},
		"told as a version too many":               {func(r *record.Room) { r.Speakers[0].Signals[0].Event.Version++ }, false},
		"the first invitation was refused":         {func(r *record.Room) { r.Changes[1].Outcome = record.NoCapacity }, false},
		"one request made two versions":            {func(r *record.Room) { r.Changes = r.Changes[:4] }, false},
		"an answer skips a version that none made": {func(r *record.Room) { r.Changes[2].Event.Version += 2 }, false},
	} {
		r := starvedRoom()
		test.plant(r)
		h := newHistory(r)
		if got := porcupine.CheckOperations(seatsModel(r, &h), h.operations()); got != test.want {
			t.Errorf("%s: an order was found: %v", name, got)
		}
	}
}
