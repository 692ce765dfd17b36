package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A guest is on air when their token's day runs out, and talks on. Then the control node that they follow dies.
//
//e2e:shared 3
func TestASpeakerWhoseTokenHasRunOutOutlivesAControlNode(t *testing.T) {
	c := startOpenManualCell(t)
	key := token.NewKey(must(mesh.ReadSecret(c.secretFile())))
	id := c.openRoomOfThree(room.Synthetic).ID
	other := c.connectBare(id, c.seatNewGuest(id).Token, false)
	go other.talk(t.Context(), id, 2)
	b, guest := c.openChromiumOr(false), must(c.operator.Invite(t.Context(), id))
	expiry := time.Now().Add(15 * time.Second)
	c.joinWith(b, key.Sign(token.Speaker(id, guest.Speaker), expiry))
	app := c.seatNewGuest(id)
	app.Token = key.Sign(token.Speaker(id, app.Speaker), expiry)
	client := c.operator.As(app.Token)
	go func() { _ = client.Follow(t.Context(), id, func(api.Signal) {}) }()
	time.Sleep(time.Until(expiry) + 3*time.Second)
	killNodes(c.ofRole(ledger.Control)[0])
	time.Sleep(6 * time.Second)
	if !eval[bool](b, "return Boolean(speaker.relay)") {
		t.Errorf("the death of a control node has taken a speaker off the air: %s", eval[string](b, "return speaker.state"))
	}
	if _, err := client.Change(t.Context(), id, room.Mute, app.Speaker); err != nil {
		t.Errorf("a client that follows the room has not renewed its token: %v", err)
	}
}

// The steps are those of "Rotating the secret" in docs/operations/operating.md.
//
//e2e:shared 3
func TestASeatedSpeakerOutlivesARotationOfTheSecret(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay, ledger.Mixer)
	id := c.openRoomOfThree(room.Synthetic).ID
	b := c.joinWith(c.openChromiumOr(false), must(c.operator.Invite(t.Context(), id)).Token)
	b.until("speaker.relay")
	c.expectSpeakers(id, 1)
	for _, step := range []string{"add", "use", "drop"} {
		check(mesh.RotateSecret(c.secretFile(), step))
		for _, n := range c.nodes {
			eventually(t, "a drain", func() bool { _, err := c.operator.Drain(t.Context(), n.name); return succeeded(err) })
			eventually(t, n.name+" to exit", func() bool { return !n.running() })
			n.start()
			awaitReady(n)
			eventually(t, "standbys", func() bool {
				nodes, err := c.operator.Nodes(t.Context())
				return succeeded(err) && !slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Exposed > 0 })
			})
		}
		c.AdminToken = token.ForOperator(must(mesh.ReadSecret(c.secretFile())), time.Hour)
		c.operator = api.NewClient(c.API, c.AdminToken, nil)
		time.Sleep(5 * time.Second)
	}
	if !eval[bool](b, `return speaker.state === "seated" && Boolean(speaker.relay)`) {
		t.Errorf("the rotation has taken a seated speaker off the air: %s", eval[string](b, "return speaker.state"))
	}
}

// The link's token runs out while its guest is on air. One that a rotation of the secret ends is replaced in the same way.
//
//e2e:shared 2
func TestTheStudioComesBackWithItsRenewedToken(t *testing.T) {
	c := startOpenManualCell(t)
	id := c.openRoomOfThree(room.Synthetic).ID
	guest := must(c.operator.Invite(t.Context(), id))
	b := openBrowser(t, c.API[0]+"/studio")
	expiry := time.Now().Add(20 * time.Second)
	short := token.NewKey(must(mesh.ReadSecret(c.secretFile()))).Sign(token.Speaker(id, guest.Speaker), expiry)
	eval[any](b, `history.replaceState(null, "", %q)`, "#token="+short)
	reload := func() { check(chromedp.Do(b.ctx, chromedp.Reload())) }
	reload()
	b.enter("Ann")
	time.Sleep(time.Until(expiry) + time.Second)
	b.press("", "Leave")
	b.press("", "Take a seat again")
	b.enter("")
	reload()
	b.enter("Ann")
}

// The host has no seat, so their token is not renewed.
//
//e2e:cores 2
func TestAStreamEndsWithItsToken(t *testing.T) {
	c := startOpenManualCell(t)
	r, expiry := c.openRoomOfThree(room.Synthetic), time.Now().Add(3*time.Second)
	short := token.NewKey(must(mesh.ReadSecret(c.secretFile()))).Sign(token.Speaker(r.ID, room.Host), expiry)
	lines := c.openSignals(http.DefaultClient, c.API[0], r.ID, short)
	time.Sleep(time.Until(expiry) + time.Second)
	must(c.operator.As(r.AudienceToken).Ask(t.Context(), r.ID, "Ada"))
	if hears(lines, "Ada") {
		t.Error("after its token has expired, a stream still tells who asks for a seat")
	}
}

// A proxy in front of one control node answers every request with an error of its own, in JSON.
//
//e2e:shared 3
func TestAProxysErrorDoesNotEndASpeaker(t *testing.T) {
	c := startOpenCell(t)
	b := c.openChromiumOr(false)
	eval[any](b, `
		const real = fetch;
		window.fetch = (url, options) => (url.includes("/signals") && (window.followed = new URL(url).origin), real(url, options));`)
	c.joinWith(b, must(c.operator.Invite(t.Context(), c.demo)).Token).until("speaker.relay")
	followed := eval[string](b, `
		const real = fetch;
		window.fetch = async () => (window.fetch = real, window.asked = true, Response.json({message: "bad gateway"}, {status: 502}));
		return followed;`)
	c.kill(fmt.Sprint("control-", slices.Index(c.API, followed))) // After a slow join, that is not the first.
	b.until("window.asked")
	guest := c.seatNewGuest(c.demo)
	b.until(`speaker.state !== "seated" || speaker.seats.some((seat) => seat.speaker === %d)`, guest.Speaker)
	if state := eval[string](b, "return speaker.state"); state != "seated" {
		t.Errorf("the speaker is %s", state)
	}
}
