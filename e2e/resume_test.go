package e2e

import (
	"encoding/json"
	"testing"
)

// A stock Chromium takes its DTLS session to another relay with an ICE restart, and goes on sending and
// receiving under the keys of the first handshake.
func TestChromiumResumesASessionAtAnotherRelay(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	placed := must(c.operator.Room(t.Context(), c.demo))
	b := openBrowser(t, c.API[0]+"/openapi.json")
	eval[any](b, `
		const {Control} = await import(%q);
		window.control = new Control(%s, %q);
		await control.change("join");
		const media = await navigator.mediaDevices.getUserMedia({audio: true, video: {width: 320, height: 180, frameRate: 15}});
		window.peer = new RTCPeerConnection({bundlePolicy: "max-bundle"});
		for (const track of media.getTracks()) peer.addTransceiver(track, {direction: "sendonly"});
		for (let i = 0; i < 16; i++) peer.addTransceiver(i %% 2 ? "video" : "audio", {direction: "recvonly"});
		window.dtls = [];
		await peer.setLocalDescription();
		await peer.setRemoteDescription({type: "answer", sdp: (await control.offer(%[4]q, peer.localDescription.sdp)).sdp});
		window.decoding = async (generation) => [...(await peer.getStats()).values()].filter((s) =>
			s.type === "inbound-rtp" && s.framesDecoded > 0 && ((s.ssrc >> 8 & 255) > 0) === generation).length;
		setInterval(() => { const video = peer.getSenders()[1]; video.setParameters(video.getParameters(), {encodingOptions: [{keyFrame: true}]}); }, 2000);`,
		c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), must(c.operator.Invite(t.Context(), c.demo)).Token, placed.Relay)
	b.until(`await decoding(false) === 4`)
	c.expectSpeakers(c.demo, 5)
	eval[any](b, `
		window.ticket = (await control.offer(%q, peer.localDescription.sdp)).sdp.match(/a=x-kiteline-ticket:.*\r\n/)[0];
		const transport = peer.getSenders()[0].transport;
		transport.onstatechange = () => dtls.push(transport.state);`, placed.Relay)

	c.kill(placed.Relay)
	eventually(t, "the standby's promotion", func() bool { return must(c.operator.Room(t.Context(), c.demo)).Relay == placed.Standby })
	took := eval[float64](b, `
		const began = performance.now();
		await peer.setLocalDescription(await peer.createOffer({iceRestart: true}));
		const {sdp} = await control.offer(%q, peer.localDescription.sdp.replace("m=", ticket + "m="));
		await peer.setRemoteDescription({type: "answer", sdp});
		while (await decoding(true) === 0 && performance.now() - began < 20000) await new Promise((done) => setTimeout(done, 10));
		return performance.now() - began`, placed.Standby)
	t.Logf("the first frame from the new relay was decoded %.0f ms after the ICE restart", took)
	b.until(`await decoding(true) === 4`)
	c.expectSpeakers(c.demo, 5)
	if states := eval[[]string](b, "return dtls"); len(states) > 0 {
		t.Errorf("DTLS went through %v, so the session was not resumed", states)
	}
}
