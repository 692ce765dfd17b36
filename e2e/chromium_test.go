package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// join seats a Chromium, which plays every other seat. The page's `speaker` is
// the client, and `inbound(kind)` the figures of the slots that have had packets.
func (c *cell) join(token string) *browser {
	return c.joinWith(openBrowser(c.t, c.API[0]+"/openapi.json"), token)
}

func (c *cell) joinWith(b *browser, token string) *browser {
	eval[any](b, `
		const {Control, Speaker} = await import(%q);
		const media = await navigator.mediaDevices.getUserMedia({audio: true, video: {width: 320, height: 180, frameRate: 15}});
		window.speaker = new Speaker(new Control(%s, %q), media);
		const videos = Array.from({length: 9}, () => Object.assign(document.createElement("video"), {autoplay: true, width: 320}));
		document.body.replaceChildren(...videos);
		speaker.addEventListener("change", () => videos.forEach((video, i) => {
			const stream = speaker.seats.find(({seat, self}) => seat === i && !self)?.stream ?? null;
			if (video.srcObject !== stream) video.srcObject = stream;
		}));
		window.inbound = async (kind) => (await speaker.stats()).filter((s) => s.type === "inbound-rtp" && s.kind === kind && s.packetsReceived);
		await speaker.join();`, c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), token)
	return b
}

// lastSegment returns the parts of a room's newest segment, verified.
func (c *cell) lastSegment(id room.ID) (parts []*synthetic.Part) {
	n, _ := c.segments(id)
	var reader synthetic.Reader
	for _, data := range synthetic.Split(download(c.t, c.file(id, fmt.Sprint(n-1, ".m4s")))) {
		parts = append(parts, must(reader.Read(data)))
	}
	return parts
}

// expectSpeakers waits for a frame of the feed in which so many speakers move.
func (c *cell) expectSpeakers(id room.ID, count int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(count, " speakers in the feed"), func() bool {
		moving := map[int]bool{}
		for _, frame := range c.lastSegment(id)[1].Frames {
			for _, input := range frame.Inputs {
				if !input.Held {
					moving[input.Seat] = true
				}
			}
		}
		return len(moving) == count
	})
}

//e2e:quick
//e2e:shared 8
func TestChromiumTakesASeatAndKeepsItThroughARelaysDeath(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	first, second := must(c.operator.Invite(t.Context(), c.demo)), must(c.operator.Invite(t.Context(), c.demo))
	browsers := []*browser{c.join(first.Token), c.join(second.Token)}

	// Each gets the four synthetic speakers, and the other's camera and microphone.
	everyoneIsReceived := func() {
		for _, b := range browsers {
			b.until(`(await inbound("video")).filter((s) => s.framesDecoded > 45).length === 5`)
			b.until(`(await inbound("audio")).filter((s) => s.totalAudioEnergy > 0).length === 5`) // each talks sooner or later
		}
		c.expectSpeakers(c.demo, 6)
	}
	everyoneIsReceived()
	browsers[0].screenshot("chromium")

	dead := must(c.operator.Room(t.Context(), c.demo)).Relay
	c.kill(dead)
	for _, b := range browsers {
		b.until(`speaker.relay && speaker.relay !== %q`, dead)
	}
	everyoneIsReceived()

	must(c.operator.Change(t.Context(), c.demo, room.Kick, second.Speaker))
	browsers[1].until(`speaker.state === "kicked"`)
	browsers[0].until(`speaker.seats.length === 5`)
	c.expectSpeakers(c.demo, 5)
}

//e2e:cores 4
func TestChromiumStartsAtTheStandbyIfThePrimaryIsOutOfReach(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	primary := must(c.operator.Room(t.Context(), c.demo)).Relay
	b := openBrowser(t, c.API[0]+"/openapi.json")
	// The primary's answer names a port where nobody listens, and the standby's offer draws the longest wait.
	eval[any](b, `
		const {Control} = await import(%q);
		const offer = Control.prototype.offer;
		Control.prototype.offer = async function (relay, sdp) {
			const answer = await offer.call(this, relay, sdp);
			if (relay !== %q) return answer;
			window.answeredAt ??= performance.now();
			return {sdp: answer.sdp.replaceAll(/\d+ typ host/g, "1024 typ host")};
		};
		Math.random = () => 0.99;`, c.Edges[0]+"/static/client/kiteline.js", primary)
	c.joinWith(b, must(c.operator.Invite(t.Context(), c.demo)).Token)
	took := eval[float64](b, `
		while (!speaker.relay) await new Promise((done) => setTimeout(done, 10));
		return performance.now() - answeredAt`)
	relay := eval[string](b, "return speaker.relay")
	if t.Logf("started at %s after %.0f ms", relay, took); relay == primary || took > 1200 {
		t.Error("want the standby within 1200 ms of the primary's answer")
	}
	c.expectSpeakers(c.demo, 5)
}

//e2e:shared 2
func TestASpeakerWhoLeavesWhileJoiningNeverGoesOnAir(t *testing.T) {
	c := startOpenCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
	got := eval[string](openBrowser(t, c.API[0]+"/openapi.json"), `
		const {Control, Speaker} = await import(%q);
		const speaker = new Speaker(new Control(%s, %q), await navigator.mediaDevices.getUserMedia({audio: true}));
		const reach = fetch;
		window.fetch = () => (window.fetch = reach, Promise.reject(new TypeError("the first node is dead")));
		await Promise.all([speaker.join(), speaker.leave()]);
		return speaker.state + " " + speaker.onAir;`, c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), r.HostToken)
	if got != "left false" {
		t.Errorf("the state, and whether they are on air: %s", got)
	}
	if _, err := c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host); err != nil {
		t.Errorf("their seat is not free: %v", err)
	}
}
