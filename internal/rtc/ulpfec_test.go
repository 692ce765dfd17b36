package rtc

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var ulpfecFormats = Formats{Camera: VideoFormats{VP8: {Type: 96, RTX: 97}}, VideoRED: VideoFormat{Type: 116, RTX: 117}, ULPFEC: 118}

func inRED(h Header, payload []byte) Packet {
	inner := h.Type
	h.Type = ulpfecFormats.VideoRED.Type
	return clearPacket(h, append([]byte{inner}, payload...))
}

func asRTX(p Packet) Packet {
	h := Header{Seq: 1, SSRC: 2, Time: p.Time, Marker: p.Marker, Type: ulpfecFormats.VideoRED.RTX}
	return clearPacket(h, append(be.AppendUint16(nil, uint16(p.Seq)), p.Payload...))
}

// ulpfecOf encodes one FEC packet for consecutive packets, as section 8 of RFC 5109 describes it.
func ulpfecOf(group []Packet) []byte {
	header, mask, body := make([]byte, ulpfecMaskAt), make([]byte, 2), make([]byte, 0, MaxDatagram)
	if len(group) > 16 {
		header[0], mask = longMaskBit, make([]byte, 6)
	}
	for i, p := range group {
		header[0], header[1] = header[0]^p.raw[0]&flagsMask, header[1]^p.raw[1]
		be.PutUint32(header[4:], be.Uint32(header[4:])^p.Time)
		be.PutUint16(header[8:], be.Uint16(header[8:])^uint16(len(p.raw)-headerSize))
		mask[i/8] |= 0x80 >> (i % 8)
		body = body[:max(len(body), len(p.raw)-headerSize)]
		for at, b := range p.raw[headerSize:] {
			body[at] ^= b
		}
	}
	be.PutUint16(header[2:], uint16(group[0].Seq))
	be.PutUint16(header[10:], uint16(len(body)))
	return slices.Concat(header, mask, body)
}

// Each frame is followed by two FEC packets, and loses at most one of its own. It comes back by FEC, or by RTX if both
// of those are lost too. Every sequence number must come up once: those of FEC packets as padding, lost or not.
func TestULPFECRecoversVideoAndLeavesNoGapOfItsOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, want, got := NewReceiver(Video, ulpfecFormats), map[Seq][]byte{}, map[Seq][]byte{}
		receive := func(p Packet) {
			r.Receive(epoch, p, func(p Packet) {
				if _, twice := got[p.Seq]; twice || p.Type != 96 || p.Marker && len(p.Payload) == 0 {
					t.Fatalf("packet %+v is wrong, or came up twice", p.Header)
				}
				got[p.Seq] = slices.Clone(p.Payload)
			})
		}
		seq, id := Seq(65500), uint16(0x7ff0) // Both soon wrap on the wire.
		frame := func(size int) (packets []Packet) {
			for i := range size {
				payload := be.AppendUint16([]byte{vp8Extended, hasPictureID}, id|longPictureID<<8)
				if i == 0 {
					payload[0] |= vp8Start
				}
				payload = append(payload, bytes.Repeat([]byte{byte(seq)}, 1+int(seq)*37%300)...)
				h := Header{Seq: seq, SSRC: 1, Type: 96, Time: uint32(id) * 3000, Marker: i == size-1, TransportID: 3, TransportSeq: uint16(seq)}
				packets, want[seq] = append(packets, clearPacket(h, payload)), payload
				seq++
			}
			id++
			return packets
		}
		send := func(p Packet) { receive(inRED(p.Header, p.Payload)) }
		withExtension := func(p Packet) Packet { // parse does not fill in the fields that are for sending.
			p.TransportID, p.TransportSeq = 3, uint16(p.Seq)
			return p
		}
		send(withExtension(frame(1)[0]))
		for range rapid.IntRange(1, 80).Draw(t, "frames") {
			media := frame(rapid.IntRange(1, 40).Draw(t, "packets"))
			lost, fecs := rapid.IntRange(-1, len(media)-1).Draw(t, "lost"), 0
			var arriving []Packet
			for i, p := range media {
				if i != lost {
					arriving = append(arriving, withExtension(p))
				}
			}
			for range 2 {
				if want[seq] = nil; rapid.Bool().Draw(t, "FEC arrives") {
					arriving, fecs = append(arriving, Packet{Header: Header{Seq: seq, SSRC: 1, Type: 118}, Payload: ulpfecOf(media)}), fecs+1
				}
				seq++
			}
			for _, p := range rapid.Permutation(arriving).Draw(t, "order") {
				send(p)
			}
			if lost >= 0 && fecs == 0 {
				receive(asRTX(inRED(media[lost].Header, media[lost].Payload)))
			}
		}
		send(withExtension(frame(1)[0]))
		for seq, payload := range want {
			if delivered, ok := got[seq]; !ok || !bytes.Equal(delivered, payload) {
				t.Fatalf("packet %d came up as %x (%v), want %x", seq, delivered, ok, payload)
			}
		}
	})
}

func TestAFrameThatIsLostWholeIsNotTakenForFEC(t *testing.T) {
	r := NewReceiver(Video, ulpfecFormats)
	for id, seq := range map[byte]Seq{5: 10, 7: 13} {
		payload := []byte{vp8Extended | vp8Start, hasPictureID, id, 1}
		r.Receive(epoch, inRED(Header{Seq: seq, SSRC: 1, Type: 96, Marker: true}, payload), func(Packet) {})
	}
	if missing := r.Missing(epoch.Add(50*ms), 100*ms, nil); !slices.Contains(missing, 11) || !slices.Contains(missing, 12) {
		t.Errorf("NACKed %v, want 11 and 12 among them", missing)
	}
}

func TestULPFECIsAgreedOnlyWithVP8(t *testing.T) {
	const h264, fec = "a=rtpmap:96 H264/90000", "a=rtpmap:116 red/90000\r\na=rtpmap:117 rtx/90000\r\na=fmtp:117 apt=116\r\na=rtpmap:118 ulpfec/90000\r\n"
	id := testIdentity(t)
	for vp8, agreed := range map[string]bool{"": false, "a=rtpmap:120 VP8/90000\r\n": true} {
		offer, err := ParseOffer(strings.ReplaceAll(StockFormats.Offer(NewCredentials(), id), h264, vp8+fec+h264), Opus)
		if err != nil {
			t.Fatal(err)
		}
		answer := offer.Answer(NewCredentials(), id, netip.AddrPort{}, netip.AddrPort{})
		if strings.Contains(answer, fec) != agreed || strings.Count(answer, "ulpfec") > 1 {
			t.Errorf("with %q, the answer is:\n%s", vp8, answer)
		}
	}
}
