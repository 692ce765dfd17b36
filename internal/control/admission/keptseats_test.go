package admission_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

type step struct {
	op   room.Op
	who  room.Speaker
	want api.Code
}

// operate makes some changes as the operator.
func operate(t *testing.T, w *World, id room.ID, steps []step) {
	t.Helper()
	for _, step := range steps {
		r := w.Changing(id, step.op, step.who)
		r.Change.Operator = true
		if w.Ask(r); CodeOf(r) != step.want {
			t.Fatalf("%s of speaker %d gets %v, want %q", step.op, step.who, r.Refusal, step.want)
		}
	}
}

// overfill leaves no capacity for any further guest.
func overfill(w *World) {
	flood(w, 300, sixes)
	w.Node("relay-0").Report.Excess.CPU = 500_000
	w.Pass(time.Second)
}

func TestARehearsalKeepsItsSeatsAfterASoundCheck(t *testing.T) {
	for name, then := range map[string][]step{"rehearsing": nil, "live before they return": {{room.GoLive, 0, ""}}} {
		t.Run(name, func(t *testing.T) {
			w, rehearsal := NewWorld(t, Config{}, 2, 3), sixes
			rehearsal.Rehearsal = true
			id := w.Open(1, rehearsal)[0]
			for who := room.Host; who <= 6; who++ {
				w.Ask(w.Changing(id, room.Leave, who))
			}
			operate(t, w, id, then)
			overfill(w)
			for who := room.Host; who <= 6; who++ {
				join := w.Changing(id, room.Join, who)
				if w.Ask(join); join.Refusal != nil {
					t.Errorf("speaker %d was refused: %v", who, join.Refusal)
				}
			}
		})
	}
}

func TestHandOversAddNoSeatsInAFullCell(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 3)
	id := w.Open(1, Pairs)[0]
	overfill(w)
	operate(t, w, id, []step{
		{room.Invite, 0, ""}, {room.HandOver, 3, ""}, {room.Join, 3, api.AtCapacity}, {room.Leave, 1, ""}, {room.Join, 3, ""},
	})
}

func TestHandOversRefillNoSeatsThatARoomHasGivenUp(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 3)
	id := w.Open(1, Pairs)[0]
	for who := room.Speaker(3); who <= 6; who++ {
		operate(t, w, id, []step{{room.Invite, 0, ""}, {room.Join, who, ""}})
	}
	operate(t, w, id, []step{{room.Leave, 4, ""}, {room.Leave, 5, ""}, {room.Leave, 6, ""}})
	overfill(w)
	operate(t, w, id, []step{
		{room.HandOver, 4, ""}, {room.Join, 4, api.AtCapacity},
		{room.HandOver, 5, ""}, {room.Join, 5, api.AtCapacity},
		{room.Leave, 1, ""}, {room.Join, 5, ""}, // in the former host's seat
		{room.Leave, 5, ""}, {room.Join, 5, ""}, // in their own
		{room.Leave, 5, ""}, {room.HandOver, 6, ""}, {room.Join, 6, ""},
		{room.HandOver, 1, ""}, {room.Join, 1, api.AtCapacity},
	})
}
