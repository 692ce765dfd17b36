package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

func TestOnlyFullStoresCutAnEndedRoomsFeedShort(t *testing.T) {
	w := newWorld(t, Config{}, 2, 2)
	ids := w.open(2, api.NewRoom{Speakers: 1})
	w.ask(w.changing(ids[0], room.End, 0))
	want := func(when string, ended bool) {
		t.Helper()
		w.pass(fullGrace + time.Second)
		heads, err := ledger.Heads(t.Context(), w.kv, ids)
		if err != nil || heads[0].Ended != ended || heads[1].Ended {
			t.Fatalf("%s, the ended room and the live one have the heads %+v (%v)", when, heads, err)
		}
	}
	w.node("store-0").beat.DiskFull, w.node("store-1").dead = true, true
	want("with one store full and one down", false)
	w.node("store-2").beat.DiskFull = true
	want("with two stores full", true)
	if w.pass(afterlife); len(w.mirror.Rooms()) != 1 {
		t.Error("the room was not retired after its feed had been cut short")
	}
}
