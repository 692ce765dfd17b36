package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// refusalOf returns the code of the first answer that is not unavailable.
func (c *cell) refusalOf(call func() error) api.Code {
	c.t.Helper()
	return await(c.t, "an answer", func() (api.Code, error) {
		err := call()
		if code := api.CodeOf(err); code != api.Unavailable {
			return code, nil
		}
		return "", err
	})
}

//e2e:shared 2
func TestABanAndAHandOverHoldInTheTracksAndThroughARecovery(t *testing.T) {
	t.Parallel()
	c, ctx := startOpenManualCell(t), t.Context()
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Speakers: 3, WholeTracks: true, Host: room.User{ID: "ada"}})
	users := map[room.Speaker]room.User{}
	seat := func(id string) api.Invitation {
		user := room.User{ID: id, Name: "Name of " + id, Metadata: `{"avatar": 7}`}
		guest := must(c.operator.InviteAs(ctx, r.ID, api.InvitationRequest{User: user}))
		must(c.operator.As(guest.Token).Change(ctx, r.ID, room.Join, room.Nobody))
		c.talkAs(r.ID, guest)
		c.awaitSaved(r.ID, guest.Speaker, time.Now())
		users[guest.Speaker] = user
		return guest
	}
	ben, troll := seat("ben"), seat("troll")
	mo := must(c.operator.InviteAs(ctx, r.ID, api.InvitationRequest{User: room.User{ID: "mo"}, Moderator: true}))

	must(c.operator.As(mo.Token).ChangeUser(ctx, r.ID, room.BanUser, "troll"))
	banned := time.Now()
	c.expectVerb(fmt.Sprint("seat hand-over ", r.ID, " ", ben.Speaker), "Done", false)
	c.expectVerb(fmt.Sprint("seat list ", r.ID), `the host, user "ben"`, false)
	c.expectVerb(fmt.Sprint("seat bans ", r.ID), `"troll"`, false)
	c.expectVerb(fmt.Sprint("seat invite ", r.ID, " --user-id troll"), "banned", true)
	c.awaitSaved(r.ID, ben.Speaker, time.Now().Add(time.Second))

	checkTracks := func(when string) {
		t.Helper()
		tracks := await(t, "the tracks", func() ([]api.Track, error) { return c.operator.As(ben.Token).Tracks(ctx, r.ID) })
		if len(tracks) < 2 || slices.ContainsFunc(tracks, func(f api.Track) bool { return f.User != users[f.Speaker] }) {
			t.Errorf("%s, the tracks are %+v", when, tracks)
		}
		for who, token := range map[string]string{"the former host": r.HostToken, "a moderator": mo.Token} {
			if code := c.refusalOf(func() error { _, err := c.operator.As(token).Tracks(ctx, r.ID); return err }); code != api.Forbidden {
				t.Errorf("%s, %s lists the tracks and gets %q", when, who, code)
			}
		}
		for kind, frameTags := range c.savedFrameTags(r.ID, troll.Speaker) {
			if len(frameTags) == 0 || slices.ContainsFunc(frameTags, func(s synthetic.FrameTag) bool { return s.Captured >= banned.UnixNano() }) {
				t.Errorf("%s, the banned user's %v is missing, or goes on after the ban", when, media.Kind(kind))
			}
		}
	}
	checkTracks("in the live room")

	controls := c.ofRole(ledger.Control)
	wipeNodes(controls...)
	startNodes(controls...)
	must(c.recover())
	awaitReady(controls...)
	checkTracks("after a recovery")
}

//e2e:shared 2
func TestAFormerHostsStreamKeyTakesNoSeat(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), broadcastFilm(t), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r := openRealRoom(c, cheapRealRoom)
	successor := must(c.operator.Invite(ctx, r.ID)).Speaker
	key := must(c.operator.As(r.HostToken).StreamKey(ctx, r.ID, api.StreamKeyRequest{Speaker: successor}))
	early := startBroadcaster(t, film, key.URL+"/"+key.Key)
	c.node("edge-0").awaitLog("an encoder has its seat")
	must(c.operator.Change(ctx, r.ID, room.HandOver, successor))
	early.expectRefusal("made by a former host")
	eventually(t, "the encoder's seat to be freed", func() bool { return new(c.seatsOf(r.ID)).Find(successor) < 0 })
	startBroadcaster(t, film, key.URL+"/"+key.Key).expectRefusal("made by a former host")
}

//e2e:shared 2
func TestAHandOverThatNoPartShowsOutlastsARecovery(t *testing.T) {
	t.Parallel()
	c, ctx := startOpenManualCell(t), t.Context()
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
	successor := must(c.operator.Invite(ctx, r.ID))
	killNodes(c.ofRole(ledger.Mixer)...)
	eventually(t, "the hand-over", func() bool {
		return singleTry{
			method: http.MethodPost, url: c.API[0] + "/v1/rooms/" + string(r.ID) + "/changes",
			token: r.HostToken, key: "key", body: `{"op":"hand_over","speaker":2}`,
		}.send().status == http.StatusOK
	})

	controls := c.ofRole(ledger.Control)
	wipeNodes(controls...)
	startNodes(controls...)
	must(c.recover())
	awaitReady(controls...)
	if code := c.refusalOf(func() error { _, err := c.operator.As(r.HostToken).Tracks(ctx, r.ID); return err }); code != api.Forbidden {
		t.Fatalf("the former host lists the tracks, and gets %q", code)
	}
	await(t, "the new host's tracks", func() ([]api.Track, error) { return c.operator.As(successor.Token).Tracks(ctx, r.ID) })
}
