package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// FFmpeg reads one datagram for each frame that it writes, and skips one that holds two NACKs. This one writes 15 pictures a second.
func TestAnEncoderIsSentNoMoreDatagramsThanFFmpegReads(t *testing.T) {
	for _, silent := range []bool{true, false} {
		c := newCell(t)
		listener := c.join(clean)
		formats := c.offer().Formats
		formats.FEC = 0
		c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: formats, Interleaved: true} }
		g := c.join(wire{delay: 20 * ms, loss: 0.05})
		g.noRTCP, g.deaf, g.silent = true, true, silent

		e, longest := g.ends[primary], 0
		var socket [][]byte
		e.intercept = func(data []byte) {
			socket = append(socket, data)
			longest = max(longest, len(socket))
		}
		g.wrap = func(_ *end, h rtc.Header, payload []byte) (rtc.Header, []byte) {
			if (h.Marker || h.SSRC == rtc.AudioSSRC) && len(socket) > 0 {
				data := socket[0]
				socket = socket[1:]
				c.after(ms, func() { readAsFFmpeg(t, e, data) })
			}
			return h, payload
		}
		c.run(22 * time.Second)

		if longest > 4 {
			t.Errorf("silent %v: %d datagrams wait in the encoder's socket", silent, longest)
		}
		for frame := uint32(60); frame < 300; frame++ {
			if listener.whole[frameID{g.id, true, frame}] == 0 {
				t.Fatalf("silent %v: the listener lacks picture %d", silent, frame)
			}
		}
	}
}

func readAsFFmpeg(t *testing.T, e *end, data []byte) {
	if rtc.Classify(data) != rtc.RTCP {
		return
	}
	messages, _ := e.cipher.OpenRTCP(data)
	var ssrc uint32
	for m := range rtc.Messages(messages) {
		if m.Type != rtc.Nack {
			continue
		}
		if ssrc != 0 && m.SSRC != ssrc {
			t.Error("one datagram has NACKs of both kinds")
		}
		ssrc = m.SSRC
		if key := (rtc.Header{SSRC: ssrc, Seq: e.seq[ssrc-rtc.AudioSSRC].Widen(m.Seq)}); e.sent[key] != nil {
			e.transmit(key)
		}
	}
}
