package placement_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/recording/feed"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAnEndedRoomsFeedWaitsForSpaceInTheStores(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	ids := w.Open(1, api.NewRoom{Engine: room.Synthetic, Speakers: 1})
	w.Node("store-0").Report.DiskFull, w.Node("store-1").Report.DiskFull = true, true
	w.Ask(w.Changing(ids[0], room.End, 0))
	w.Pass(2*placement.EndedRetention + time.Second)
	if heads, err := ledger.Heads(t.Context(), w.KV, ids); err != nil || heads[0].Ended || len(w.Mirror.Rooms()) != 1 {
		t.Errorf("the room's head is %+v (%v), and the ledger has %d rooms", heads, err, len(w.Mirror.Rooms()))
	}
}

func TestARoomIsNotRetiredBeforeTheWebhookKnowsOfItsEnd(t *testing.T) {
	w := NewWorld(t, Config{Webhook: true}, 1, 1)
	id := w.Open(1, Pairs)[0]
	end, ended := w.Changing(id, room.End, 0), feed.Head{Profile: feed.Standard, Ended: true}
	w.Ask(end)
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), ended.Encode())}})
	if w.Pass(placement.EndedRetention + time.Second); len(w.Mirror.Rooms()) == 0 {
		t.Fatal("the room was retired untold")
	}
	w.Do(ledger.Tell(id, ledger.Told{}, end.Event.Version))
	if w.Pass(placement.EndedRetention); len(w.Mirror.Rooms()) == 0 {
		t.Fatal("the room was retired before the webhook knew that its recording is complete")
	}
	told, _ := ledger.ReadTold(t.Context(), w.KV, []room.ID{id})
	w.Do(ledger.Tell(id, told[0], ledger.RecordedVersion(end.Event.Version)))
	if w.Pass(placement.EndedRetention); len(w.Mirror.Rooms()) != 0 {
		t.Error("the room was never retired")
	}
}

func TestRestartsOfThePlannerDoNotDelayARetirement(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	w.Ask(w.Changing(id, room.End, 0))
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), (&feed.Head{Ended: true}).Encode())}})
	for _, want := range []int{1, 0} {
		w.Planner = placement.NewPlanner(w.Cell, "control-0", false)
		if w.Pass(placement.EndedRetention * 2 / 3); len(w.Mirror.Rooms()) != want {
			t.Fatalf("%d rooms are left, want %d", len(w.Mirror.Rooms()), want)
		}
	}
}

func TestARoomIsNotRetiredWhileItsReceiverIsCatchingUp(t *testing.T) {
	w := NewWorld(t, Config{Webhook: true}, 1, 1)
	id := w.Open(1, Pairs)[0]
	for range 20 {
		w.Ask(w.Changing(id, room.Invite, 0))
	}
	w.Ask(w.Changing(id, room.End, 0))
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), (&feed.Head{Ended: true}).Encode())}})
	for version := range uint64(15) {
		told, _ := ledger.ReadTold(t.Context(), w.KV, []room.ID{id})
		w.Do(ledger.Tell(id, told[0], version))
		if w.Pass(5 * time.Minute); len(w.Mirror.Rooms()) == 0 {
			t.Fatalf("the room was retired after event %d", version)
		}
	}
	if w.Pass(10 * time.Minute); len(w.Mirror.Rooms()) != 0 {
		t.Error("the room is kept for a receiver that has stopped")
	}
}

func TestAnOpeningsAnswerLastsForAMinuteAfterTheEnd(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	first := w.Opening(Pairs)
	early, late, other, tooLate := *first, *first, *first, *first
	w.Ask(first)
	w.Ask(w.Changing(first.Room, room.End, 0))
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(first.Room), (&feed.Head{Ended: true}).Encode())}})
	w.Pass(29 * time.Second)
	if w.Ask(&early); early.Refusal != nil {
		t.Errorf("after 29 s the key gets %v", early.Refusal)
	}
	w.Pass(26 * time.Second)
	if w.Ask(&late); late.Refusal != nil || late.Placement.Booking != first.Placement.Booking || len(w.Mirror.Rooms()) != 0 {
		t.Errorf("after 55 s the key gets %+v (%v), and %d rooms have state", late.Placement, late.Refusal, len(w.Mirror.Rooms()))
	}
	other.Open = &api.NewRoom{Engine: room.Synthetic, Speakers: 2, Metadata: "other"}
	if w.Ask(&other); CodeOf(&other) != api.KeyReused {
		t.Errorf("on other terms it gets %v", other.Refusal)
	}
	w.Pass(6 * time.Second)
	if w.Ask(&tooLate); CodeOf(&tooLate) != api.KeyReused {
		t.Errorf("after 61 s it gets %v", tooLate.Refusal)
	}
}
