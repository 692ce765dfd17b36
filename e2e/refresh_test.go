package e2e

import (
	"context"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/media/avc/avctest"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// seatStream seats a stock PeerConnection that sends a stream once, and like OBS ignores requests for keyframes.
func (c *cell) seatStream(id room.ID, guest api.Invitation, stream avctest.Stream) api.Invitation {
	ctx := c.t.Context()
	must(c.operator.As(guest.Token).Change(ctx, id, room.Join, guest.Speaker))
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	peer := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	context.AfterFunc(ctx, func() { _ = peer.Close() })
	track := must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "camera", "pion"))
	must(peer.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	offer := peer.LocalDescription().SDP
	if sets, text := stream.Offered, base64.StdEncoding.EncodeToString; sets != nil {
		offer = strings.ReplaceAll(offer, "packetization-mode", "sprop-parameter-sets="+text(sets[0])+","+text(sets[1])+";packetization-mode")
	}
	answer := must(c.operator.As(guest.Token).Offer(ctx, id, "", offer))
	check(peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}))
	eventually(c.t, "the stream to connect", func() bool { return peer.ConnectionState() == webrtc.PeerConnectionStateConnected })
	go func() {
		start := time.Now()
		for n := 0; n < len(stream.Frames) && ctx.Err() == nil; n++ {
			time.Sleep(time.Until(start.Add(stream.Due[n])))
			for _, p := range stream.Frames[n] {
				header := rtp.Header{Version: 2, SequenceNumber: uint16(p.Seq), Timestamp: p.Time, Marker: p.Marker}
				_ = track.WriteRTP(&rtp.Packet{Header: header, Payload: p.Payload})
			}
		}
	}()
	return guest
}

// blinkingTiles returns how many of a grid of nine tiles show both red and blue in the feed's newest segment.
func (c *cell) blinkingTiles(id room.ID) (count int) {
	n, _ := c.segments(id)
	if n == 0 {
		return 0
	}
	data := slices.Concat(download(c.t, c.file(id, "init.mp4")), download(c.t, c.file(id, strconv.Itoa(n-1)+".m4s")))
	pixels := ffmpegFrom(c.t, data, "-i", "-", "-vf", "format=rgb24,scale=3:3:flags=neighbor+full_chroma_inp", "-f", "rawvideo")
	for tile := range 9 {
		var red, blue bool
		for frame := range slices.Chunk(pixels, 27) {
			red, blue = red || frame[3*tile] > 200, blue || frame[3*tile+2] > 200
		}
		if red && blue {
			count++
		}
	}
	return count
}

//e2e:cores 4
func TestEveryWayOfSendingH264IsSeenAfterAnUnmuteAndAFailover(t *testing.T) {
	t.Parallel()
	const blinks = "color=red:320x180:r=30,drawbox=c=blue:t=fill:enable='lt(mod(n,20),10)'"
	styles := []string{
		"sets once", "sets in the offer", "sets apart", "sets on a timer", "intra refresh sets once", "many slices", "open GOP", "B-frames",
		"intra refresh",
	}
	var streams []avctest.Stream
	for _, name := range styles {
		streams = append(streams, avctest.Styles[name].Encode(t, blinks, 120*30))
	}
	c := startCell(t, "control=--admission=off")
	r := c.createRoom(api.NewRoom{})
	var guests []api.Invitation
	for _, stream := range streams[:room.Slots] {
		guests = append(guests, c.seatStream(r.ID, must(c.operator.Invite(t.Context(), r.ID)), stream))
	}
	host := api.Invitation{Token: r.HostToken}
	host.Speaker = room.Host
	c.seatStream(r.ID, host, streams[room.Slots])
	allBlink := func() bool { return c.blinkingTiles(r.ID) == len(styles) }
	eventually(t, "every camera in the feed", allBlink)

	for _, op := range []room.Op{room.Mute, room.Unmute} {
		for _, guest := range guests {
			must(c.operator.Change(t.Context(), r.ID, op, guest.Speaker))
		}
		c.letRun(r.ID, 2)
	}
	eventually(t, "every camera after the unmute", allBlink)

	c.kill(must(c.operator.Room(t.Context(), r.ID)).Mixer)
	c.letRun(r.ID, 3)
	eventually(t, "every camera after the failover", allBlink)

	// A browser takes the host's seat, long after the parameter sets and the IDR pictures that some sent only once.
	b := c.join(r.HostToken)
	for i, name := range styles[:slices.Index(styles, "open GOP")] { // Chromium's WebRTC discards B-frames.
		b.until(`await (async (style) => {
			const video = document.querySelectorAll("video")[%d], pen = new OffscreenCanvas(1, 1).getContext("2d"), seen = new Set();
			for (let i = 0; i < 20; i++) {
				await new Promise((done, fail) => (video.requestVideoFrameCallback(done), setTimeout(fail, 500)));
				pen.drawImage(video, 0, 0, 1, 1);
				seen.add(pen.getImageData(0, 0, 1, 1).data.findIndex((value) => value > 200));
			}
			return seen.has(0) && seen.has(2);
		})(%q).catch(() => false)`, i+1, name)
	}
	b.until(`speaker.seats.filter((seat) => seat.problems.some(({message}) => message.includes("B-frames"))).length === 2`)
}
