package e2e

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	public "kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/speaker"
)

//e2e:cores 4
func TestAHandOverInTheStudioKeepsEverySeatAndSaysWhatStops(t *testing.T) {
	c := startOpenManualCell(t)
	r := c.createRoom(cheapRealRoom)
	first := c.operator.As(r.HostToken)
	must(first.AddRestream(t.Context(), r.ID, api.NewRestream{URL: "rtmp://127.0.0.1:1/live/key", Name: "Ann's channel"}))
	must(c.operator.AddRestream(t.Context(), r.ID, api.NewRestream{URL: "rtmp://127.0.0.1:1/live/key", Name: "The archive"}))
	// Bob comes by "Copy their link", and Cyd by the first host's invitation.
	bobs := must(first.Token(t.Context(), r.ID, must(first.Invite(t.Context(), r.ID)).Speaker)).Token
	cyds := must(first.Invite(t.Context(), r.ID)).Token
	ann, bob, cyd := c.openStudio(r.HostToken), c.openStudio(bobs), c.openStudio(cyds)
	ann.press("", "Manage the show without a seat")
	bob.enter("Bob")
	cyd.enter("Cyd")

	ann.until(`document.querySelector('[aria-label="Bob"]')`)
	ann.press("Bob", "More")
	ann.until(`(window.confirm = (text) => (window.asked = text),
		[...personActions.children].some((button) => button.innerText === "Make host" && !button.click()))`)
	ann.until("window.asked")
	if asked := eval[string](ann, "return asked"); !strings.Contains(asked, "Ann's channel") || strings.Contains(asked, "archive") {
		t.Errorf("the host is asked %q", asked)
	}
	bob.says("restreams have stopped")
	bob.choose("Cyd", "Make host")
	cyd.says("You are now the host")
	cyd.until(`!location.hash.includes(%q)`, cyds)
	for _, copied := range []string{bobs, cyds} {
		if _, err := c.operator.As(copied).EndRoom(t.Context(), r.ID); api.CodeOf(err) != api.Unauthorized {
			t.Fatalf("the first host's copy of a token ends the room, with %v", err)
		}
	}
	for _, b := range []*browser{bob, cyd} {
		b.until(`!onAir.hidden`)
	}
	check(chromedp.Do(cyd.ctx, chromedp.Reload()))
	cyd.press("", "Manage the show without a seat")
	cyd.until("end.checkVisibility()")
	// The link that Cyd was sent gives her role again in her own browser, and not in the first host's.
	ann.visit(c.Edges[0] + "/studio#token=" + cyds)
	ann.says("This link is from a former host")
	ann.until("![go, manage, end].some((button) => button.checkVisibility())")
	cyd.openInNewTab(c.Edges[0] + "/studio#token=" + cyds)
	cyd.press("", "Manage the show without a seat")
	cyd.press("", "End the show")
	bob.says("The show has ended")
}

//e2e:cores 4
func TestAHandOverInTheStudioOutlastsAReloadAndSparesTheLinksOfGuests(t *testing.T) {
	c, ctx := startOpenManualCell(t), t.Context()
	r := c.createRoom(cheapRealRoom)
	first := c.operator.As(r.HostToken)
	invitation := must(first.Invite(ctx, r.ID))
	steppedOut := must(first.Token(ctx, r.ID, must(first.Invite(ctx, r.ID)).Speaker)).Token
	bob := c.openStudio(invitation.Token)
	bob.enter("Bob")
	bob.until(`!onAir.hidden`)
	bob.reload()
	bob.until("go.checkVisibility()")
	must(first.Change(ctx, r.ID, room.HandOver, invitation.Speaker))
	bob.enter("")
	bob.until("!onAir.hidden && end.checkVisibility()")

	cyd := c.openStudio(steppedOut)
	cyd.enter("Cyd")
	cyd.until(`!onAir.hidden`)
	bob.until("(window.confirm = () => true)")
	bob.press("", "End the show")
	cyd.says("The show has ended")
}

// The host has made the stream key too, so an encoder shows no more than an invitation does.
//
//e2e:shared 2
func TestAGuestWhoHasStreamedByRTMPGetsTheRoleFromTheirSeat(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), broadcastFilm(t), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	r := openRealRoom(c, cheapRealRoom)
	host := c.operator.As(r.HostToken)
	ben, mo := must(host.Invite(ctx, r.ID)), must(host.InviteAs(ctx, r.ID, api.InvitationRequest{Moderator: true}))
	for maker, guest := range map[*api.Client]api.Invitation{host: mo, c.operator: ben} {
		key := must(maker.StreamKey(ctx, r.ID, api.StreamKeyRequest{Speaker: guest.Speaker}))
		encoder := startBroadcaster(t, film, key.URL+"/"+key.Key)
		eventually(t, "the encoder's seat", func() bool { return new(c.seatsOf(r.ID)).Find(guest.Speaker) >= 0 })
		if _, err := host.Change(ctx, r.ID, room.HandOver, guest.Speaker); api.CodeOf(err) != api.NotSeated {
			t.Fatalf("a hand-over to an encoder gets %v", err)
		}
		must(host.Change(ctx, r.ID, room.Leave, guest.Speaker))
		eventually(t, "the encoder's end", func() bool { return !encoder.running() })
	}
	if _, err := host.Change(ctx, r.ID, room.HandOver, ben.Speaker); api.CodeOf(err) != api.NotSeated {
		t.Fatalf("a hand-over that a copy of the invitation could take gets %v", err)
	}
	join := api.SeatChange{Op: room.Join, Client: "a secret"}
	must(host.As(ben.Token).ChangeSeat(ctx, r.ID, join))
	must(host.Change(ctx, r.ID, room.HandOver, ben.Speaker))
	if moderators := c.seatsOf(r.ID).Moderators; len(moderators) > 0 {
		t.Errorf("%v still moderate", moderators)
	}
	must(host.As(mo.Token).Change(ctx, r.ID, room.Join, mo.Speaker))
	must(host.As(must(host.As(ben.Token).Claim(ctx, r.ID, join.Client)).Token).EndRoom(ctx, r.ID))
}

//e2e:shared 2
func TestAGoSpeakerKeepsItsSeatAndGetsItsRoleAtAHandOver(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	r := c.createRoom(public.NewRoom{Speakers: 1, Ladder: smallLadder})
	host := c.operator.As(r.HostToken)
	who := must(host.Invite(t.Context(), r.ID)).Speaker
	given := must(host.Token(t.Context(), r.ID, who)).Token
	guest := must(speaker.Join(t.Context(), speaker.Config{Control: c.API, Token: given}))
	must(host.Change(t.Context(), r.ID, room.HandOver, who))
	eventually(t, "a token of the speaker's own", func() bool { return guest.Token() != given || guest.Err() != nil })
	check(guest.Err())
	must(c.operator.As(guest.Token()).Invite(t.Context(), r.ID))
	if check(guest.Leave(t.Context())); new(c.seatsOf(r.ID)).Find(who) >= 0 {
		t.Error("the speaker has left, and still has a seat")
	}
}

// React's StrictMode mounts a component, unmounts it and mounts it again. Here the first join is also held up on its way.
//
//e2e:cores 2
func TestARemountedSpeakerKeepsTheSeatAndAFailedJoinFreesIt(t *testing.T) {
	c := startOpenCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
	b := openBrowser(t, c.API[0]+"/openapi.json")
	eval[any](b, `
		const {Control, Speaker} = await import(%q), reach = fetch;
		window.mount = () => new Speaker(new Control(%s, %q));
		const first = mount(), sleep = (ms) => new Promise((done) => setTimeout(done, ms));
		window.fetch = (...request) => (window.fetch = reach, sleep(300).then(() => reach(...request)));
		const joining = first.join("Ann");
		await sleep(50);
		window.second = mount();
		await Promise.all([joining, first.leave(), second.join("Ann")]);`,
		c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), r.HostToken)
	b.until("second.onAir")
	eval[any](b, "await second.leave()")

	// Every try of the next join takes effect, and its answer is lost.
	eval[any](b, `
		const reach = fetch;
		window.fetch = (url, options) => reach(url, options).then((answer) =>
			String(options.body).includes('"join"') ? Promise.reject(new TypeError("lost")) : answer);
		await mount().join("Ann").then(() => Promise.reject(new Error("the join is answered")), () => {});`)
	failed := time.Now()
	eventually(t, "the seat to be freed", func() bool { return new(c.seatsOf(r.ID)).Find(room.Host) < 0 })
	if waited := time.Since(failed); waited > 30*time.Second {
		t.Errorf("the seat of a failed join was left to its timeout, for %v", waited)
	}
}

//e2e:shared 2
func TestSeatsHandOversAndMessagesHoldBesideNodesOfTheLastRelease(t *testing.T) {
	c, ctx, old := planOpenCell(t), t.Context(), olderBuild(t)
	for _, n := range c.nodes {
		n.wrapper = old
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	for _, n := range []*manualNode{c.node("control-1"), c.node("control-2"), c.node("mixer-0")} {
		stopNodes(n)
		n.wrapper = nil
		n.start()
		awaitReady(c.nodes...)
	}
	r := await(t, "a room", func() (api.CreatedRoom, error) {
		return c.operator.CreateRoom(ctx, public.NewRoom{Speakers: 2, Ladder: smallLadder})
	})
	olderNode, newerNode := c.API[:1], c.API[1:2]
	orders := map[string][]string{"older first": slices.Concat(olderNode, newerNode), "newer first": slices.Concat(newerNode, olderNode)}
	for key, order := range orders {
		before := c.seatsOf(r.ID).Version
		for _, url := range order {
			message := singleTry{method: http.MethodPost, url: url + "/v1/rooms/" + string(r.ID) + "/messages", token: c.AdminToken, key: key}
			message.body = `{"data":"a rose"}`
			eventually(t, "the answer to a message", func() bool { return message.send().status == http.StatusOK })
		}
		if made := c.seatsOf(r.ID).Version - before; made != 1 {
			t.Errorf("a message that was repeated, %s, made %d changes", key, made)
		}
	}

	host := api.NewClient(olderNode, r.HostToken, nil)
	who := must(host.Invite(ctx, r.ID)).Speaker
	given := must(host.Token(ctx, r.ID, who)).Token
	guest := must(speaker.Join(ctx, speaker.Config{Control: c.API, Token: given}))
	must(host.Change(ctx, r.ID, room.HandOver, who))
	eventually(t, "a token of the speaker's own", func() bool { return guest.Token() != given || guest.Err() != nil })
	check(guest.Err())
	must(host.As(guest.Token()).Invite(ctx, r.ID))

	// The relay is of the last release too.
	later := must(speaker.Join(ctx, speaker.Config{Control: newerNode, Token: guest.Token()}))
	if check(later.Leave(ctx)); new(c.seatsOf(r.ID)).Find(who) >= 0 {
		t.Error("the later client has left, and the seat is still taken")
	}
	check(guest.Leave(ctx))
}
