package control

import (
	"context"
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestTheStoresGetEachUnsentEventOnceAndHearWhenAllAreAccepted(t *testing.T) {
	f, ctx := newFront(t, Config{Webhook: "http://unused"}), t.Context()
	var entries []catalog.Unsent
	s := f.servers[0]
	s.registerUnsent = func(_ context.Context, _ room.ID, u catalog.Unsent) error {
		entries = append(entries, u)
		return nil
	}
	id := must(f.operator.CreateRoom(ctx, api.NewRoom{Engine: room.Synthetic})).ID
	saver := unsentSaver{s, map[room.ID]bool{}, map[room.ID]savedUnsent{}}
	want := func(text string) {
		t.Helper()
		if refusal := s.catchUp(ctx); refusal != nil {
			t.Fatal(refusal)
		}
		for saver.changed[id] = true; len(saver.changed) > 0; {
			must(0, saver.saveChanged(ctx))
		}
		saved := 0
		for _, entry := range entries {
			saved += len(entry.Events)
		}
		all := catalog.MergeUnsent(entries)
		if got := fmt.Sprintf("%d saved, %d owed from %d", saved, len(all.Events), all.Next); got != text {
			t.Fatalf("the stores have %s, want %s", got, text)
		}
	}
	accept := func(version uint64) {
		must(f.kv.Do(ctx, ledger.Tell(id, must(ledger.ReadTold(ctx, f.kv, []room.ID{id}))[0], version)))
	}
	invite := func(guests int) {
		for range guests {
			must(f.operator.Invite(ctx, id))
		}
	}
	if want("0 saved, 0 owed from 0"); len(entries) != 1 {
		t.Fatal("the opening is not saved")
	}
	invite(150)
	want("150 saved, 150 owed from 0")
	accept(100)
	invite(1)
	want("151 saved, 51 owed from 101")
	invite(1)
	accept(152)
	want("151 saved, 0 owed from 153")
}

func TestAChangeIsAcknowledgedOnlyOnceItsEventWouldOutlastTheLedger(t *testing.T) {
	bug := knownbug.Expect(t, "The webhook's last events can be lost with the ledger")
	f, saved := newFront(t, Config{Webhook: "http://unused"}), make(chan catalog.Unsent)
	f.servers[0].registerUnsent = func(ctx context.Context, _ room.ID, u catalog.Unsent) error {
		select {
		case saved <- u:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	go f.servers[0].saveUnsent(t.Context())
	must(f.operator.Invite(t.Context(), must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic})).ID))
	bug.Errorf("an invitation is acknowledged, though the stores have taken no event")
	for limit := time.After(time.Minute); ; {
		select {
		case u := <-saved:
			if len(u.Events) > 0 {
				return
			}
		case <-limit:
			t.Fatal("the stores never get the event")
		}
	}
}
