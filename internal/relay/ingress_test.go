package relay

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/avc/avctest"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestAnEncodersLastKeyframeIsKeptThroughALongGOP(t *testing.T) {
	c := newCell(t)
	c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats} }
	g := c.join(clean)
	c.run(time.Second)
	g.keyEvery, g.keyWanted = 0, true
	c.run(11 * time.Second)
	keyed := false
	c.relays[primary].mixer(1, c.now.Add(-time.Second)).deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			keyed = keyed || p.Key
		}
	}
	if c.run(100 * ms); !keyed {
		t.Error("a new mixer's replay has no keyframe")
	}
}

func TestALossyListenerDecodesAfterAnUnmuteWhatSendsItsParameterSetsOnce(t *testing.T) {
	t.Parallel()
	for _, style := range []string{"sets once", "intra refresh sets once"} {
		stream := avctest.Styles[style].Encode(t, "testsrc2=320x180:r=30", 240)
		c := newCell(t)
		listener, encoder := c.join(wire{delay: 20 * ms, loss: 0.1}), c.join(clean)
		encoder.camera = &camera{guest: encoder} // It has no layers, so the test sends the video.
		c.run(time.Second)
		var sent, got [][]byte
		for n, packets := range stream.Frames {
			if op, ok := map[int]room.Op{0: room.Mute, 40: room.Unmute}[n]; ok {
				c.change(op, encoder.id)
			}
			for _, p := range packets {
				h := rtc.Header{SSRC: rtc.VideoSSRC, Seq: rtc.Seq(p.Seq), Time: p.Time, Marker: p.Marker, Type: rtc.SpeakerFormats.Media[rtc.Video]}
				encoder.active.send(encoder.active.cipher.SealRTP(nil, h, p.Payload, 0))
				sent = append(sent, p.Payload)
			}
			c.run(33 * ms)
		}
		c.run(time.Second)
		arrived := listener.active.got[rtc.Video]
		slices.SortFunc(arrived, func(a, b rtc.Packet) int { return cmp.Compare(a.Seq, b.Seq) })
		for _, p := range arrived {
			got = append(got, p.Payload)
		}
		want, seen := avctest.Decode(t, sent), avctest.Decode(t, got)
		if len(seen) < 120 || !slices.EqualFunc(want[len(want)-120:], seen[len(seen)-120:], bytes.Equal) {
			t.Errorf("%s: the listener decodes %d frames, or their last 4 s differ from the sender's", style, len(seen))
		}
	}
}
