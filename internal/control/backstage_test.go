package control_test

import (
	"testing"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

var rehearsal = api.NewRoom{Engine: room.Synthetic, Speakers: 3, Rehearsal: true}

func askAsHost(w *World, id room.ID, op room.Op, who room.Speaker) api.Code {
	r := w.Changing(id, op, who)
	w.HearRelays()
	w.Ask(r)
	return CodeOf(r)
}

func readHead(t *testing.T, w *World, id room.ID) ledger.Head {
	heads, err := ledger.Heads(t.Context(), w.KV, []room.ID{id})
	if err != nil {
		t.Fatal(err)
	}
	return heads[0]
}

func TestARehearsalHoldsTheCapacityToGoLive(t *testing.T) {
	live := rehearsal
	live.Rehearsal = false
	fit := len(NewWorld(t, Config{}, 2, 2).Open(1000, live))
	w := NewWorld(t, Config{}, 2, 2)
	ids := w.Open(1000, rehearsal)
	if len(ids) != fit || fit == 1000 {
		t.Fatalf("%d rehearsals were admitted where %d rooms fit", len(ids), fit)
	}
	for _, id := range ids {
		before := readHead(t, w, id)
		if code := askAsHost(w, id, room.GoLive, room.Nobody); code != "" || !before.Rehearsal || readHead(t, w, id).Rehearsal {
			t.Fatalf("go_live in a full cell is answered %q, and leaves the head %+v", code, readHead(t, w, id))
		}
	}
}

func TestNoBudgetRefusesGoingLiveOrTakingSomeoneOffTheAir(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 1, 1)
	id := w.Open(1, rehearsal)[0]
	for askAsHost(w, id, room.Spotlight, room.Nobody) == "" {
		continue
	}
	for _, op := range []room.Op{room.GoLive, room.MuteVideo, room.Backstage} {
		if first, again := askAsHost(w, id, op, 2), askAsHost(w, id, op, 2); first != "" || again != api.RateLimited {
			t.Errorf("%s is answered %q, and its repeat %q", op, first, again)
		}
	}
}

func TestARoomThatEndsInItsRehearsalLeavesNoRecording(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 1, 1)
	ids := w.Open(3, rehearsal)
	ended, timedOut, aired := ids[0], ids[1], ids[2]
	askAsHost(w, ended, room.End, room.Nobody)
	askAsHost(w, aired, room.GoLive, room.Nobody)
	askAsHost(w, aired, room.End, room.Nobody)
	state, _ := w.Mirror.Room(timedOut)
	seats, _, _ := state.Seats.Apply(room.Change{Op: room.End, Timeout: room.Empty})
	w.Do(ledger.Vacate(state, seats))
	for _, id := range ids {
		if head := readHead(t, w, id); head.Deleted != (id != aired) {
			t.Errorf("room %s has the head %+v", id, head)
		}
	}
}
