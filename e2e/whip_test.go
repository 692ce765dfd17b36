package e2e

import "testing"

// The encoder is a bare RTCPeerConnection that follows RFC 9725, with its default
// codecs and none of our client.
//
//e2e:quick
//e2e:shared 8
func TestAWHIPEncoderTakesASeatAndGivesItBack(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	guest := must(c.operator.Invite(t.Context(), c.demo))
	b := openBrowser(t, c.API[0]+"/openapi.json")
	status := eval[int](b, `
		window.headers = {Authorization: "Bearer " + %q, "Content-Type": "application/sdp"};
		window.peer = new RTCPeerConnection({bundlePolicy: "max-bundle"});
		const media = await navigator.mediaDevices.getUserMedia({audio: true, video: {width: 320, height: 180, frameRate: 15}});
		for (const track of media.getTracks()) peer.addTransceiver(track, {direction: "sendonly", streams: [media]});
		await peer.setLocalDescription();
		const response = await fetch("/v1/rooms/%s/whip", {method: "POST", headers, body: peer.localDescription.sdp});
		window.session = response.headers.get("Location");
		if (response.ok) await peer.setRemoteDescription({type: "answer", sdp: await response.text()});
		return response.status;`, guest.Token, c.demo)
	if status != 201 {
		t.Fatalf("the offer got status %d, want 201", status)
	}
	c.expectSpeakers(c.demo, 5)

	if !eval[bool](b, `return (await fetch(session, {method: "DELETE", headers})).ok`) {
		t.Fatal("the session could not be deleted")
	}
	c.expectSpeakers(c.demo, 4) // though the encoder still sends
}
