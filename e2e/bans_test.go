package e2e

import (
	"net/http"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:cores 3
func TestABanBindsAtTheEdgesOfEveryCell(t *testing.T) {
	far, home := startService(t)
	ctx, terms := t.Context(), api.NewRoom{Engine: room.Synthetic, Private: true}
	id := await(t, "a room", func() (api.CreatedRoom, error) { return home.operator.In("b").CreateRoom(ctx, terms) }).ID
	admit := func(user string) string {
		return must(home.operator.AdmitViewer(ctx, id, api.ViewerRequest{User: room.User{ID: user}})).Token
	}
	gets := func(token string, want int) func() bool {
		return func() bool {
			for _, edge := range []string{home.Edges[0], far.Edges[0]} {
				for _, file := range []string{"index.m3u8", "0.m4s"} {
					if status, _ := request(t, http.MethodGet, api.FeedURL(edge, token, id)+file, "", ""); status != want {
						return false
					}
				}
			}
			return true
		}
	}
	troll, fan, anonymous := admit("troll"), admit("fan"), admit("")
	eventually(t, "the feed", gets(troll, http.StatusOK))

	must(home.operator.ChangeUser(ctx, id, room.BanUser, "troll"))
	if !within(5*time.Second, gets(troll, http.StatusUnauthorized)) {
		t.Fatal("5 s after their ban, a user still watches")
	}
	eventually(t, "another user's feed", gets(fan, http.StatusOK))
	eventually(t, "the feed of a viewer with no user", gets(anonymous, http.StatusOK))
	must(home.operator.ChangeUser(ctx, id, room.UnbanUser, "troll"))
	eventually(t, "the feed after an unban", gets(troll, http.StatusOK))
}

//e2e:cores 1
func TestABanReachesWhatNginxHasCached(t *testing.T) {
	c := startOpenManualCell(t, ledger.Edge)
	cdn, _ := c.nginx()
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true}).ID
	troll := must(c.operator.AdmitViewer(t.Context(), id, api.ViewerRequest{User: room.User{ID: "troll"}})).Token
	get := func() *http.Response {
		res, _ := fetchWith(t, http.MethodGet, api.FeedURL(cdn, troll, id)+"0.m4s", http.Header{})
		return res
	}
	eventually(t, "nginx to cache a segment", func() bool { return get().Header.Get("X-Cache") == "HIT" })
	must(c.operator.ChangeUser(t.Context(), id, room.BanUser, "troll"))
	if !within(15*time.Second, func() bool { return get().StatusCode == http.StatusUnauthorized }) {
		t.Error("15 s after their ban, a user still gets the segment")
	}
}

//e2e:shared 2
func TestARestartedEdgeNeverServesABannedUser(t *testing.T) {
	c := startOpenManualCell(t)
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true}).ID
	troll := must(c.operator.AdmitViewer(t.Context(), id, api.ViewerRequest{User: room.User{ID: "troll"}})).Token
	answer := func() int {
		res, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet,
			api.FeedURL(c.Edges[0], troll, id)+"0.m4s", nil)))
		if err != nil {
			return 0
		}
		defer res.Body.Close()
		return res.StatusCode
	}
	eventually(t, "the feed", func() bool { return answer() == http.StatusOK })
	must(c.operator.ChangeUser(t.Context(), id, room.BanUser, "troll"))
	killNodes(c.node("control-0"))
	for range 3 {
		killNodes(c.node("edge-0"))
		c.node("edge-0").start()
		for began, got := time.Now(), 0; got != http.StatusUnauthorized; time.Sleep(5 * time.Millisecond) {
			if got = answer(); got == http.StatusOK || time.Since(began) > time.Minute {
				t.Fatalf("a banned user gets %d", got)
			}
		}
	}
}

//e2e:shared 2
func TestABanGuardsTheRecordingOfARoomThatARecoveryEnded(t *testing.T) {
	t.Parallel()
	c, ctx := startOpenManualCell(t), t.Context()
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true}).ID
	admit := func(user string) (api.ViewerToken, error) {
		return c.operator.AdmitViewer(ctx, id, api.ViewerRequest{User: room.User{ID: user}})
	}
	status := func(ticket api.ViewerToken) int {
		return singleTry{method: http.MethodGet, url: api.FeedURL(c.Edges[0], ticket.Token, id) + "0.m4s"}.send().status
	}
	troll, pardoned := must(admit("troll")), must(admit("pardoned"))
	eventually(t, "the feed", func() bool { return status(troll) == http.StatusOK })
	must(c.operator.ChangeUser(ctx, id, room.BanUser, "pardoned"))

	t.Log("No request can save an unban that is made while the stores are down.")
	stores := c.ofRole(ledger.Store)
	killNodes(stores...)
	eventually(t, "the unban", func() bool {
		const unban = `{"op":"unban","user":"pardoned"}`
		singleTry{method: http.MethodPost, url: c.API[0] + "/v1/rooms/" + string(id) + "/changes", token: c.AdminToken, key: "key", body: unban}.
			send()
		banned, err := c.operator.Bans(ctx, id)
		return succeeded(err) && len(banned) == 0
	})
	startNodes(stores...)
	awaitReady(stores...)
	back := time.Now()
	eventually(t, "the feed to go on", func() bool {
		list, _ := c.operator.Recordings(ctx, 1)
		return len(list) == 1 && list[0].Until.After(back)
	})

	t.Log("Only the request can save a ban that is made while the mixers are down.")
	killNodes(c.ofRole(ledger.Mixer)...)
	must(c.operator.ChangeUser(ctx, id, room.BanUser, "troll"))

	controls, edges := c.ofRole(ledger.Control), c.ofRole(ledger.Edge)
	killNodes(edges...)
	wipeNodes(controls...)
	startNodes(controls...)
	must(c.recover())
	startNodes(edges...)
	awaitReady(controls...)
	eventually(t, "the recording", func() bool { return status(pardoned) == http.StatusOK })
	if got := status(troll); got != http.StatusUnauthorized {
		t.Errorf("a banned user gets %d", got)
	}
	if code := c.refusalOf(func() error { _, err := admit("troll"); return err }); code != api.Banned {
		t.Errorf("the request for a banned user's token gets %q", code)
	}
}
