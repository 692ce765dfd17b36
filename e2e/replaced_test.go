package e2e

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// A guest is in a browser, which has a standby, and starts an encoder with the same token.
//
//e2e:shared 3
func TestAnEncoderTakesOverFromABrowserAtOnce(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	id := c.openRoomOfThree(room.Synthetic).ID
	token := must(c.operator.Invite(t.Context(), id)).Token
	b := c.openChromiumOr(false)
	eval[any](b, `
		const add = RTCPeerConnection.prototype.addTransceiver;
		window.peers = new Set();
		RTCPeerConnection.prototype.addTransceiver = function (...kind) { return peers.add(this), add.call(this, ...kind); };`)
	c.joinWith(b, token).until(`speaker.relay && [...peers].filter((peer) => peer.connectionState === "connected").length === 2`)
	eval[any](b, `
		window.peer = new RTCPeerConnection({bundlePolicy: "max-bundle"});
		const media = await navigator.mediaDevices.getUserMedia({audio: true, video: true});
		for (const track of media.getTracks()) peer.addTransceiver(track, {direction: "sendonly"});
		await peer.setLocalDescription();
		const response = await fetch("%s/v1/rooms/%s/whip",
			{method: "POST", headers: {Authorization: "Bearer " + %q}, body: peer.localDescription.sdp});
		await peer.setRemoteDescription({type: "answer", sdp: await response.text()});`, c.API[0], id, token)
	b.until(`peer.connectionState === "connected"`)
	// A browser that the standby still served would go on for 15 s, until its connection to the primary had failed.
	if !within(8*time.Second, func() bool { return eval[bool](b, `return speaker.state === "replaced"`) }) {
		t.Errorf("the browser still talks through %s", eval[string](b, `return String(speaker.relay)`))
	}
}

// A later page reaches only one of the room's relays, and an earlier client sends to the other.
//
//e2e:shared 3
func TestAClientThatReachesOnlyTheStandbyTakesOverAtOnce(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	s := c.openEncoderShow()
	r := must(c.operator.Room(t.Context(), s.id))
	recorded := func() bool { // Only the encoder's audio has that frame tag.
		return slices.ContainsFunc(c.lastSegment(s.id), func(p *synthetic.Part) bool {
			return slices.ContainsFunc(p.Spans, func(span synthetic.Span) bool { return span.Source == speaker.Source(s.id, s.whip) })
		})
	}
	c.letRun(s.id, 2)
	eventually(t, "the encoder to be in the feed", recorded)
	b := c.openChromiumOr(false)
	eval[any](b, `
		const send = fetch;
		window.fetch = (url, request) =>
			(request?.body?.includes('"relay":%q') ? Promise.reject(new TypeError("blocked")) : send(url, request));`,
		r.Relay)
	c.joinWith(b, s.token).until("speaker.relay")
	if !within(10*time.Second, func() bool { return !recorded() }) {
		t.Error("the earlier client is still on air")
	}
	if state := eval[string](b, `return speaker.state`); state != "seated" {
		t.Errorf("the later client is %s", state)
	}
}

// A later client has joined, and the earlier one's camera ends before it has connected.
//
//e2e:shared 3
func TestABrowserThatWasReplacedHidesNobodysVideo(t *testing.T) {
	c := startOpenManualCell(t)
	id := c.openRoomOfThree(room.Synthetic).ID
	guest := must(c.operator.Invite(t.Context(), id))
	older, later := c.joinWith(c.openChromiumOr(false), guest.Token), c.openChromiumOr(false)
	older.until("speaker.relay")
	_, _ = c.operator.As(guest.Token).Change(t.Context(), id, room.Join, guest.Speaker) // It is refused as seated.
	eval[any](older, `
		const send = fetch;
		await new Promise((answered) => {
			window.fetch = (url, request) => send(url, request).then((response) => (request?.body?.includes("video_off") && answered(), response));
			speaker.setTrack("camera", null);
		});`)
	hidden := func() bool { return must(c.operator.Room(t.Context(), id)).State.Seat[1].Video != room.Camera }
	atOnce := within(time.Second, hidden)
	c.joinWith(later, guest.Token)
	if older.until(`speaker.state === "replaced"`); atOnce || hidden() {
		t.Error("the client that was replaced has hidden the later one's video")
	}
}

// An encoder posts and never connects, as behind a firewall. Then the host turns their microphone off.
//
//e2e:shared 2
func TestAnEncoderThatNeverConnectsLeavesTheHostOnAir(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	r := c.openRoomOfThree(room.Synthetic)
	b := c.joinWith(c.openChromiumOr(false), r.HostToken)
	b.until("speaker.relay")
	eval[any](b, `
		const peer = new RTCPeerConnection({bundlePolicy: "max-bundle"});
		for (const kind of ["audio", "video"]) peer.addTransceiver(kind, {direction: "sendonly"});
		await peer.setLocalDescription();
		await fetch("%s/v1/rooms/%s/whip",
			{method: "POST", headers: {Authorization: "Bearer " + %q}, body: peer.localDescription.sdp});
		peer.close();
		speaker.setTrack("microphone", null);`, c.API[0], r.ID, r.HostToken)
	told := within(30*time.Second, func() bool { return must(c.operator.Room(t.Context(), r.ID)).State.Seat[0].MicOff })
	if state := eval[string](b, `return speaker.state`); state != "seated" || !told {
		t.Fatalf("the only client that ever connected is %s, and the room knows of its microphone: %v", state, told)
	}
	c.expectSpeakers(r.ID, 1)
}

// A second page has no camera, and cannot connect. Then an encoder posts, never connects, and is stopped.
//
//e2e:shared 2
func TestClientsThatNeverConnectLeaveTheSeatAsItWas(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	r := c.openRoomOfThree(room.Synthetic)
	seat := func() room.Seat { return must(c.operator.Room(t.Context(), r.ID)).State.Seat[0] }
	b := c.joinWith(c.openChromiumOr(false), r.HostToken)
	b.until("speaker.relay")
	eval[any](b, `speaker.setTrack("microphone", null)`)
	eventually(t, "the microphone to be off", func() bool { return seat().MicOff })

	status := eval[int](b, `
		const peer = new RTCPeerConnection({bundlePolicy: "max-bundle"});
		for (const kind of ["audio", "video"]) peer.addTransceiver(kind, {direction: "sendonly"});
		await peer.setLocalDescription();
		const [api, headers] = [%q, {Authorization: "Bearer " + %q}];
		const session = await fetch(api + "/v1/rooms/%s/whip", {method: "POST", headers, body: peer.localDescription.sdp});
		peer.close();
		return (await fetch(api + session.headers.get("Location"), {method: "DELETE", headers})).status;`, c.API[0], r.HostToken, r.ID)
	if !within(30*time.Second, func() bool { return seat().MicOff }) || status != http.StatusConflict {
		t.Errorf("the encoder's DELETE got %d, and the seat is %+v", status, seat())
	}

	eval[any](b, `
		const {Control, Speaker} = await import(%q);
		await new Speaker(new Control([%q], %q), new MediaStream(), {iceTransportPolicy: "relay"}).join();`,
		c.Edges[0]+"/static/client/kiteline.js", c.API[0], r.HostToken)
	if within(3*time.Second, func() bool { return seat().Video != room.Camera }) {
		t.Error("a page that never connected has hidden the host's video")
	}
}

// Each member is replaced as the runbook says, while a host is in a studio that came from one of them.
//
//e2e:shared 3
func TestTheStudioOutlivesTheReplacementOfEveryMember(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	r := c.openRoomOfThree(room.Synthetic)
	studio := openBrowser(t, c.API[0]+"/studio#token="+r.HostToken)
	studio.enter("Ann")
	for _, n := range c.ofRole(ledger.Control) {
		c.run("node replace " + n.name + " " + c.startControl(n).name)
		c.retire(n)
	}
	c.seatNewGuest(r.ID)
	studio.until("tiles.children.length === 2")
}

// The studio asks the edges for the control nodes once those that it knows are gone, so it must know the edges' successors by then.
//
//e2e:shared 2
func TestTheStudioLearnsOfANewEdge(t *testing.T) {
	c := startOpenManualCell(t)
	studio := openBrowser(t, c.API[0]+"/studio#token="+c.openRoomOfThree(room.Synthetic).HostToken)
	known := func() int { return eval[int](studio, `return (await import("/static/page.js")).cell.edges.length`) }
	before := known()
	c.add(ledger.Edge).start()
	if !within(40*time.Second, func() bool { return known() > before }) {
		t.Error("the studio knows only the edges that there were when it was loaded")
	}
}
