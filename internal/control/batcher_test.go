package control_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A fickle ledger loses writes, loses their answers, and lets them land late.
type fickle struct {
	ledger.KV
	t    *rapid.T
	held []ledger.Txn
}

func (f *fickle) Do(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
	if len(f.held) > 0 && rapid.Bool().Draw(f.t, "an old write lands") {
		_, _ = f.KV.Do(ctx, f.held[0])
		f.held = f.held[1:]
	}
	switch rapid.SampledFrom([]string{"answered", "answered", "unanswered", "held"}).Draw(f.t, "fate") {
	case "answered":
		return f.KV.Do(ctx, txn)
	case "unanswered":
		_, _ = f.KV.Do(ctx, txn)
	default:
		f.held = append(f.held, txn)
	}
	return ledger.Result{}, errors.New("no answer")
}

// Each change is asked for twice, as by a client that tries a second node.
func TestAChangeHappensOnceAndHasOneAnswer(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		w := NewWorld(t, Config{}, 1, 1)
		id := w.Open(1, api.NewRoom{Engine: room.Synthetic, Speakers: 3})[0]
		before, _ := w.Mirror.Room(id)
		kv := &fickle{KV: w.KV, t: rt}

		var tries []*control.Request
		for range 8 {
			op := rapid.SampledFrom([]room.Op{room.Invite, room.Join, room.Leave, room.Kick, room.Mute, room.Unmute}).Draw(rt, "op")
			first := w.Changing(id, op, room.Speaker(rapid.IntRange(2, 4).Draw(rt, "speaker")))
			second := *first
			tries = append(tries, first, &second)
		}
		for open := rapid.Permutation(tries).Draw(rt, "order"); len(open) > 0; w.CatchUp() {
			_ = w.Batcher.Decide(t.Context(), kv, w.Clock, open[:min(len(open), 3)])
			open = slices.DeleteFunc(open, func(r *control.Request) bool { return r.Answered })
		}
		for _, txn := range kv.held {
			w.Do(txn)
		}
		w.CatchUp()

		after, _ := w.Mirror.Room(id)
		events, _ := after.Seats.EventsAfter(before.Seats.Version)
		for pair := range slices.Chunk(tries, 2) {
			if pair[0].Event != pair[1].Event || CodeOf(pair[0]) != CodeOf(pair[1]) {
				rt.Fatalf("one key had two answers: %+v and %+v", pair[0], pair[1])
			}
			if i := slices.Index(events, pair[0].Event); i >= 0 {
				events = slices.Delete(events, i, i+1)
			} else if pair[0].Refusal == nil {
				rt.Fatalf("%+v was acknowledged, but is not in the room's order", pair[0].Event)
			}
		}
		if len(events) > 0 {
			rt.Fatalf("nobody was told of %+v", events)
		}
	})
}

func TestARefusalDoesNotTouchTheSeats(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	before, _ := w.Mirror.Room(id)
	w.Ask(w.Changing(id, room.Mute, 7))
	if after, _ := w.Mirror.Room(id); after.SeatsRev != before.SeatsRev {
		t.Error("a refusal would wake every mirror")
	}
}

func TestOnlyARevocationRefusesWhatWasMixedBeforeIt(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	for seq, step := range []struct {
		op      room.Op
		who     room.Speaker
		refuses bool
	}{
		{room.Invite, 0, false}, {room.Join, 3, false}, {room.Spotlight, 3, false}, {room.Mute, 3, true},
		{room.Unmute, 3, false}, {room.Leave, 3, true}, {room.Kick, 2, true}, {room.End, 0, true},
	} {
		mixed, _ := w.Mirror.Room(id)
		change := w.Changing(id, step.op, step.who)
		w.Ask(change)
		heads, err := ledger.Heads(t.Context(), w.KV, []room.ID{id})
		if err != nil || change.Refusal != nil {
			t.Fatal(step.op, err, change.Refusal)
		}
		advance := ledger.Advance{Room: id, From: heads[0].Rev, SeatsRev: mixed.SeatsRev, Head: heads[0].Head}
		advance.Head.Epoch++
		verdicts, err := ledger.Commit(t.Context(), w.KV, feed.PackID{Writer: 1, Seq: uint64(seq)}, []ledger.Advance{advance})
		if err != nil || verdicts[0].Committed == step.refuses {
			t.Errorf("after a %s, the verdict is %+v (%v)", step.op, verdicts, err)
		}
	}
}

func TestNoCrowdOfRequestsPushesOutAnAnswer(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	first := w.Changing(id, room.Invite, 0)
	again := *first
	w.Ask(first)
	for _, asker := range []struct {
		by    room.Speaker
		limit int
	}{{2, control.SeatedBudget}, {room.Host, control.HostBudget}} {
		var last *control.Request
		for i := range asker.limit + 1 {
			last = &control.Request{Room: id, Key: fmt.Sprint(i), Change: room.Change{Op: room.Mute, Speaker: 2, By: asker.by}}
			if w.Ask(last); i == 0 && last.Refusal != nil && last.Refusal.Code == api.RateLimited {
				t.Errorf("speaker %d must wait because of another", asker.by)
			}
		}
		if last.Refusal == nil || last.Refusal.Code != api.RateLimited {
			t.Errorf("speaker %d asked once too often, and got %v", asker.by, last.Refusal)
		}
	}
	if w.Ask(&again); again.Event != first.Event {
		t.Errorf("the invitation was %+v, and then %+v", first.Event, again.Event)
	}
}

func TestAnOpeningThatWasRefusedOpensNothingLater(t *testing.T) {
	w := NewWorld(t, Config{NodeRooms: 1}, 1, 1)
	first, refused := w.Open(1, Pairs)[0], w.Opening(Pairs)
	slower := *refused
	w.Ask(refused)
	w.Ask(w.Changing(first, room.End, 0))
	if w.Ask(&slower); CodeOf(refused) != api.AtCapacity || CodeOf(&slower) != api.AtCapacity {
		t.Errorf("two tries of one opening got %q and %q", CodeOf(refused), CodeOf(&slower))
	}
	if len(w.Open(1, Pairs)) != 1 {
		t.Error("a new key was refused too")
	}
}

func TestAGuestWithNoBudgetLeftCanStillGoOffTheAir(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id, keys := w.Open(1, Pairs)[0], 0
	change := func(op room.Op) api.Code {
		keys++
		r := &control.Request{Room: id, Key: fmt.Sprint(keys), Change: room.Change{Op: op, Speaker: 2, By: 2}}
		w.Ask(r)
		return CodeOf(r)
	}
	for range control.SeatedBudget {
		change(room.Unmute)
	}
	got := []api.Code{change(room.Mute), change(room.Mute), change(room.Unmute), change(room.Leave), change(room.Join)}
	if want := []api.Code{"", api.RateLimited, api.RateLimited, "", api.RateLimited}; !slices.Equal(got, want) {
		t.Errorf("a mute, another, an unmute, a leave and a join got %q, want %q", got, want)
	}
}

// A meeting is a ledger whose cell meets another just before the first write.
type meeting struct {
	ledger.KV
	met bool
}

func (m *meeting) Do(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
	if txn.Writes() && !m.met {
		m.met = true
		if _, err := ledger.UpdateDirectory(ctx, m.KV, func(ledger.Directory) (ledger.Directory, error) {
			a, b := ledger.Cell{ID: "A", Name: "a", State: ledger.CellActive}, ledger.Cell{ID: "B", Name: "b", State: ledger.CellActive}
			return ledger.Directory{Self: "A"}.Merge(a, b), nil
		}); err != nil {
			return ledger.Result{}, err
		}
	}
	return m.KV.Do(ctx, txn)
}

// Another try of its key may be opening a room in the other cell.
func TestAnOpeningThatWasDecidedAloneDoesNotOutlastAMeeting(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	kv, r := &meeting{KV: w.KV}, &control.Request{Room: "late", Open: &api.NewRoom{Engine: room.Synthetic}, Epoch: ledger.Alone}
	for ; !r.Answered; w.CatchUp() {
		_ = w.Batcher.Decide(t.Context(), kv, w.Clock, []*control.Request{r})
	}
	if CodeOf(r) != api.Unavailable {
		t.Errorf("it gets %+v", r)
	}
}

// The home has found the key's room in the catalog, and this node has yet to read that.
func TestAnOpeningOfAnotherEpochIsLookedForInTheCatalogFirst(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	if err := ledger.MoveToCatalog(t.Context(), w.KV, nil, ledger.Catalog{}, feed.Ref{Size: 1}, feed.PackID{}); err != nil {
		t.Fatal(err)
	}
	r := &control.Request{Room: "old", Open: &api.NewRoom{Engine: room.Synthetic}, Epoch: "another"}
	if _ = w.Batcher.Decide(t.Context(), w.KV, w.Clock, []*control.Request{r}); r.Catalog.Rev == 0 {
		t.Errorf("it gets %+v", r.Refusal)
	}
}
