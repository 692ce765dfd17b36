package rtc

import "kiteline.dev/kiteline/internal/clock"

// ULPFEC (RFC 5109) is the only FEC that a browser sends for video, and only for VP8. The browser wraps all of its video
// in RED with a single block, whose one-byte header tells media from FEC. An FEC packet's payload is:
//
//	flags and type (2) | first seq (2) | timestamp (4) | length (2) | size of the body (2) | mask (2 or 6) | body
//
// It protects the media packets as they would be without RED. FEC packets take sequence numbers among the media's, and
// are never retransmitted. So a Receiver hands each up as padding, and does the same for one that was lost.
const (
	ulpfecMaskAt = 12
	longMaskBit  = 0x40
	// maxULPFECGroup is how many consecutive packets the long mask can name. No more FEC packets than that come in a row.
	maxULPFECGroup = 48
	// ulpfecWindow is how many packets, and how many frames' boundaries, are remembered. It is a power of two.
	ulpfecWindow = 64
)

// A videoRED is the state of a stream that comes in RED.
type videoRED struct {
	// frames holds the sequence numbers of each frame's first and last packet, by picture id. An entry that is left
	// from an earlier frame is more than maxULPFECGroup packets old, which gives it away.
	frames    [ulpfecWindow]struct{ first, last Seq }
	newest    Header // of the latest media packet
	unwrapped []byte
}

// receiveVideoRED takes a video packet that is RED, or the RTX of one.
func (r *Receiver) receiveVideoRED(now clock.Time, p Packet, deliver func(Packet)) (repair bool) {
	if r.red == nil {
		r.red = new(videoRED)
		r.recovery = &recovery{media: make([]keptMedia, ulpfecWindow), fecPackets: make([]keptFEC, maxULPFECGroup/2)}
	}
	deliverMedia := func(p Packet) {
		deliver(p)
		r.noteBoundaries(now, p, deliver)
	}
	rtx, blockAt := p.Type == r.formats.VideoRED.RTX, 0
	if rtx {
		blockAt = 2 // after the original sequence number
	}
	if len(p.Payload) <= blockAt {
		p.Type = r.formats.Camera[VP8].Type
		return rtx || r.receiveMedia(now, p, deliver) // It is padding.
	}
	switch inner := p.Payload[blockAt]; {
	case inner == r.formats.ULPFEC && (rtx || !r.losses.started || p.SSRC != r.ssrc):
	case inner == r.formats.ULPFEC:
		h := r.red.placeholder(p.Seq)
		if fresh, _ := r.losses.arrived(now, h); fresh {
			r.deliverPadding(h, deliver)
		}
		r.recovery.addULPFEC(p.Payload[1:], p.Seq)
		r.rebuild(now, deliverMedia)
	case rtx:
		r.receiveRTX(now, r.red.unwrap(p, blockAt), deliverMedia)
	default:
		return r.receiveMedia(now, r.red.unwrap(p, blockAt), deliverMedia)
	}
	return true
}

// unwrap returns a copy of p without the RED header at an offset in its payload. It is valid until the next call.
func (v *videoRED) unwrap(p Packet, blockAt int) Packet {
	at := len(p.raw) - p.Padding - len(p.Payload) + blockAt
	v.unwrapped = append(append(v.unwrapped[:0], p.raw[:at]...), p.raw[at+1:]...)
	v.unwrapped[1] = v.unwrapped[1]&markerBit | p.raw[at]&^followsBit
	p, _ = parse(v.unwrapped, p.Seq) // It parsed with one more byte of payload.
	return p
}

// placeholder returns the header that stands for an FEC packet. Its marker says that no frame is left unfinished.
func (v *videoRED) placeholder(seq Seq) Header {
	return Header{Seq: seq, Time: v.newest.Time, SSRC: v.newest.SSRC, Type: v.newest.Type, Marker: true}
}

func (r *Receiver) deliverPadding(h Header, deliver func(Packet)) {
	h.Marker = false
	deliver(Packet{Header: h, Retransmitted: true}) // Like a retransmission's, its arrival says nothing of its capture.
}

// noteBoundaries notes a media packet that begins or ends a frame. Whatever lies between two frames with consecutive
// picture ids is not media, so nobody need wait for it.
func (r *Receiver) noteBoundaries(now clock.Time, p Packet, deliver func(Packet)) {
	v := r.red
	if p.Seq > v.newest.Seq || v.newest.SSRC == 0 {
		v.newest = p.Header
	}
	id, ok := vp8PictureID(p.Payload)
	if !ok || p.Type != r.formats.Camera[VP8].Type {
		return
	}
	skipBetween := func(last, first Seq) {
		for seq := last + 1; last != 0 && first-last <= maxULPFECGroup+1 && seq < first; seq++ {
			if h := v.placeholder(seq); r.losses.rebuilt(now, h) {
				r.deliverPadding(h, deliver)
			}
		}
	}
	if p.Payload[0]&(vp8Start|vp8Partition) == vp8Start {
		v.frames[id%ulpfecWindow].first = p.Seq
		skipBetween(v.frames[(id-1)%ulpfecWindow].last, p.Seq)
	}
	if p.Marker {
		v.frames[id%ulpfecWindow].last = p.Seq
		skipBetween(p.Seq, v.frames[(id+1)%ulpfecWindow].first)
	}
}

// addULPFEC keeps a ULPFEC payload that came with a sequence number.
func (r *recovery) addULPFEC(payload []byte, seq Seq) {
	bodyAt := ulpfecMaskAt + 2
	if len(payload) > 0 && payload[0]&longMaskBit != 0 {
		bodyAt = ulpfecMaskAt + maxULPFECGroup/8
	}
	if len(payload) < bodyAt {
		return
	}
	var mask [8]byte
	copy(mask[:], payload[ulpfecMaskAt:bodyAt])
	folded := [foldedBytes]byte(payload)
	copy(folded[2:4], payload[8:]) // FlexFEC has the length here.
	r.addFEC(folded, seq.Widen(be.Uint16(payload[2:])), be.Uint64(mask[:]), payload[bodyAt:])
}
