package control

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAnotherNodesUnbanAndHandOverAreSavedOnceNoRollbackCanUndoThem(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	id := must(f.operator.CreateRoom(ctx, api.NewRoom{Engine: room.Synthetic, Private: true})).ID
	ban := must(f.operator.ChangeUser(ctx, id, room.BanUser, "pardoned"))
	must(f.operator.ChangeUser(ctx, id, room.BanUser, "troll"))
	must(f.operator.ChangeUser(ctx, id, room.UnbanUser, "pardoned"))
	guest := must(f.operator.Invite(ctx, id)).Speaker
	must(f.operator.Change(ctx, id, room.HandOver, guest))

	var rounds atomic.Int32
	other, saved := f.servers[1], make(chan room.Participants, 8)
	other.queue.awaitWitnesses = func(context.Context) error {
		if rounds.Add(1) == 1 {
			return context.DeadlineExceeded
		}
		return nil
	}
	other.signals.timeline = func() string { return fmt.Sprint(rounds.Load() >= 2) }
	other.registerAccess = func(_ context.Context, _ room.ID, news room.Participants) error {
		if rounds.Load() < 3 {
			t.Error("the news is saved before the stores have witnessed it in its own timeline")
		}
		saved <- news
		return nil
	}
	go other.followAccess(ctx)
	all, _ := ban.AccessNews(true)
	if all.Merge(<-saved); all.Host != guest || !slices.Equal(all.Banned(), []room.UserKey{room.KeyOf("troll")}) {
		t.Errorf("the stores have %+v", all)
	}
}
