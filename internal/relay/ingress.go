package relay

import (
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// newIngresses returns one for each of an offer's layers.
func newIngresses(offer *rtc.Offer, layers int) []avc.Ingress {
	ingresses := make([]avc.Ingress, layers)
	for i := range ingresses {
		ingresses[i].UseSets(offer.ParameterSets)
	}
	return ingresses
}

// readVideo fills in what a video packet's codec says of it, and sets p's timestamp to its decoding time, from which its capture
// time follows. It returns by how many ticks the sender's own timestamp is later, which is 0 unless the video has B-frames.
func (c *conn) readVideo(now clock.Time, p *rtc.Packet, packet *trunk.Packet) (lead int64) {
	switch codec, ok := c.formats.Camera.Find(p.Type); {
	case !ok || !packet.Video:
		return 0
	case codec == rtc.VP8:
		packet.VP8, packet.Key = true, rtc.StartsKeyframe(codec, p.Payload)
		packet.Payload = rtc.AppendPlainVP8(c.core().vp8[:0], p.Payload)
	default:
		read := avc.Packet{Seq: packet.Seq, Time: p.Time, Marker: p.Marker, Payload: p.Payload}
		packet.Key = c.ingresses[max(1, packet.Layer)-1].Take(&read)
		packet.Marker, packet.Payload = read.Marker, read.Payload
		lead, p.Time = int64(int32(p.Time-read.Time)), read.Time
	}
	if len(p.Payload) > 0 && c.unmarked.take(p.Header) {
		c.report(now, problem.Video, problem.Unsupported, "the other speakers get no picture; set the marker bit on each frame's last packet")
	}
	if p.Marker {
		if colour, ok := p.Colour(c.formats.ColourSpace); ok {
			c.colour = colour.Tag()
		}
	}
	if packet.Colour = c.colour; !packet.Key {
		c.videoReceiver(packet.Layer).NoOpening(now, p.Seq)
	}
	return lead
}

// unmarkedFrames counts the frames of video that have begun since a packet last had the marker bit. A mixer can end a frame
// at the next one's first packet, but we and the listeners go by the marker.
type unmarkedFrames struct {
	seq   rtc.Seq
	time  uint32
	count uint8
}

// take notes a packet, and reports whether many frames have had no marker. One whose last packet is missing does not count.
func (u *unmarkedFrames) take(h rtc.Header) bool {
	const many = 20
	if h.Marker {
		u.count = 0
	} else if h.Time != u.time && h.Seq == u.seq+1 && u.count <= many {
		u.count++
	}
	u.seq, u.time = h.Seq, h.Time
	return u.count > many
}

// reportOversized reports an RTP packet that is dropped for its size. It has not been authenticated, so nothing else follows from it.
func (c *conn) reportOversized(now clock.Time, datagram []byte) {
	if kind, ok := c.formats.KindOf(datagram[1] & 0x7f); ok {
		c.report(now, problem.Of(kind), problem.Unsupported, "a packet has over 1,500 bytes; set the sender's packet size or MTU to 1,200")
	}
}

// StoredPayload is for the FEC of video that has one layer: see [rtc.Archive].
func (c *conn) StoredPayload(seq rtc.Seq) []byte {
	var p trunk.Packet
	if c.stream != nil && c.stream.first.get(int64(seq), &p) {
		return p.Payload
	}
	return nil
}

// reportBFrames reports video with B-frames while another speaker gets it. We forward them, but Chromium's WebRTC discards them.
func (c *conn) reportBFrames(now clock.Time) {
	if !c.ingresses[0].HasBFrames() || now.Sub(c.rtpAt) > videoPause {
		return
	}
	for i := range c.room.seats {
		if i != c.seat && c.room.seats[i].codecs.receives.has(rtc.H264) {
			c.report(now, problem.Video, problem.Unsupported, "the feed plays B-frames, but the other speakers' browsers do not; turn them off")
		}
	}
}
