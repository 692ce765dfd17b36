package rehearsal

import (
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// measureCalls times an application's other calls in the full cell. Ten short shows a second make each of them once.
// An understudy mixes no real room, so RTMP is left out.
func (s *stage) measureCalls() {
	var calls sync.Map // from a call's name to its *samples
	var shows sync.WaitGroup
	for i, end := 0, time.Now().Add(*duration); time.Now().Before(end); i++ {
		shows.Go(func() { s.playCalls(s.operator.Via(i), &calls) })
		time.Sleep(100 * time.Millisecond)
	}
	shows.Wait()
	for name, took := range calls.Range {
		s.report("call-"+name.(string), took.(*samples).take())
	}
	s.commits.take()
}

func (s *stage) playCalls(c *api.Client, calls *sync.Map) {
	ctx, start := s.Context(), time.Now()
	// done notes the call that has just returned, and pauses as a person would.
	done := func(name string) func(any, error) {
		return func(_ any, err error) {
			took, _ := calls.LoadOrStore(name, new(samples))
			took.(*samples).add(start, err)
			time.Sleep(200 * time.Millisecond)
			start = time.Now()
		}
	}
	ask := api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin, Host: room.User{ID: "ada"}, Private: true, Rehearsal: true}
	taken, err := c.NewRoomID(ctx, ask)
	done("room-id")(nil, err)
	id, user := taken.ID, room.User{ID: "ben", Name: "Ben"}
	done("open")(c.OpenRoom(ctx, id, ask))
	guest, err := c.InviteAs(ctx, id, api.InvitationRequest{User: user, Backstage: true})
	done("invite")(nil, err)
	done(string(room.GoLive))(c.Change(ctx, id, room.GoLive, room.Nobody))
	for _, op := range []room.Op{room.Join, room.OnStage, room.MuteVideo, room.UnmuteVideo, room.Backstage, room.Promote, room.Demote} {
		done(string(op))(c.Change(ctx, id, op, guest.Speaker))
	}
	done("metadata")(c.SetMetadata(ctx, id, "a title"))
	done("user-token")(c.UserToken(ctx, id, user))
	done("viewer-token")(c.AdmitViewer(ctx, id, api.ViewerRequest{}))
	done(string(room.BanUser))(c.ChangeUser(ctx, id, room.BanUser, user.ID))
	done("bans")(c.Bans(ctx, id))
	done(string(room.UnbanUser))(c.ChangeUser(ctx, id, room.UnbanUser, user.ID))
	guest, err = c.InviteAs(ctx, id, api.InvitationRequest{User: user})
	done("invite")(nil, err)
	done(string(room.HandOver))(c.Change(ctx, id, room.HandOver, guest.Speaker))
	done("end")(c.EndRoom(ctx, id))
}
