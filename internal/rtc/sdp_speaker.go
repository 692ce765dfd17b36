package rtc

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// The SSRCs on which our own speakers send.
const (
	AudioSSRC = 0x4b4c0100
	VideoSSRC = 0x4b4c0101
	FECSSRC   = 0x4b4c0102
	RTXSSRC   = 0x4b4c0103
)

// SpeakerFormats are what our own speakers offer. They send at a fixed rate, so
// they have no use for transport-cc.
var SpeakerFormats = Formats{
	Media: [Kinds]uint8{Audio: 0, Video: 96}, Camera: VideoFormats{H264: {Type: 96}}, SlotVideo: VideoFormats{H264: {Type: 96}},
	RED: 97, FEC: 98, FIR: true,
}

// StockFormats are what the lab's stock speakers offer. They are the means of repair and feedback that Chromium offers,
// with G.711 in place of Opus.
var StockFormats = Formats{
	Media: SpeakerFormats.Media, Camera: VideoFormats{H264: {Type: 96, RTX: 99}}, SlotVideo: VideoFormats{H264: {Type: 96, RTX: 99}},
	RED: 97, TransportCC: 3, FIR: true, SlotRED: [Codecs]uint8{PCMU: 97}, SlotFEC: 100, SlotTransportCC: [Kinds]uint8{3, 3},
	SlotPlayoutDelay: 5,
}

// SpeakerOffer returns the offer of SpeakerFormats.
func SpeakerOffer(ours Credentials, id *Identity) string { return SpeakerFormats.Offer(ours, id) }

// Offer returns our own speaker's offer: a section to send each kind, then a pair for every slot, unless it has no formats for those.
func (f Formats) Offer(ours Credentials, id *Identity) string {
	const h264 = "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f"
	mids := make([]string, Kinds*room.MaxSeats)
	if f.SlotVideo == (VideoFormats{}) {
		mids = mids[:Kinds]
	}
	for i := range mids {
		mids[i] = strconv.Itoa(i)
	}
	w := beginSession(mids, id)
	for i, mid := range mids {
		kind, r, direction := Kind(i%Kinds), downlink, "recvonly"
		if i < Kinds {
			r, direction = uplink, "sendonly"
		}
		formats := f.listAudio(r)
		if kind == Video {
			formats = f.listVideo(r, H264, &videoParameters{H264: h264})
		}
		w.section(mid, kind, 0, formats)
		w.transport(ours, "actpass")
		media := strconv.Itoa(int(f.Media[kind]))
		w.join("a=", direction, "\r\na=rtcp-rsize\r\na=rtcp-fb:", media, " nack")
		if kind == Video {
			w.join("a=rtcp-fb:", media, " nack pli\r\na=rtcp-fb:", media, " ccm fir")
		}
		if r == uplink {
			w.line("a=ssrc:%d cname:%s", AudioSSRC+uint32(kind), ours.Ufrag)
		}
		pair := func(semantics string, ssrc uint32, payloadType uint8) {
			if r == uplink && kind == Video && payloadType != 0 {
				w.line("a=ssrc:%d cname:%s\r\na=ssrc-group:%s %d %[1]d", ssrc, ours.Ufrag, semantics, VideoSSRC)
			}
		}
		pair("FEC-FR", FECSSRC, f.FEC)
		pair("FID", RTXSSRC, f.Camera[H264].RTX)
		if f.TransportCC != 0 {
			w.line("a=rtcp-fb:%d transport-cc\r\na=extmap:%d %s", f.Media[kind], f.TransportCC, transportCCURI)
		}
		if r == downlink && kind == Video && f.SlotPlayoutDelay != 0 {
			w.line("a=extmap:%d %s", f.SlotPlayoutDelay, playoutDelayURI)
		}
	}
	return w.String()
}

// An Answer is what a speaker needs of the relay's reply to its offer.
type Answer struct {
	Credentials Credentials
	Fingerprint Fingerprint
	Addr        netip.AddrPort
}

// ParseAnswer reads the relay's reply to a SpeakerOffer.
func ParseAnswer(text string) (Answer, error) {
	// The sections are bundled, so the first has the whole transport. The other 17 need not be parsed.
	if first := strings.Index(text, "\nm="); first >= 0 {
		if length := strings.Index(text[first+1:], "\nm="); length >= 0 {
			text = text[:first+length+2]
		}
	}
	d, err := parseSession(text)
	if err != nil {
		return Answer{}, err
	}
	candidate := d.attribute("candidate", "")
	if fields := strings.Fields(candidate); len(fields) >= 6 {
		ip, badIP := netip.ParseAddr(fields[4])
		port, badPort := strconv.ParseUint(fields[5], 10, 16)
		if badIP == nil && badPort == nil {
			return Answer{Credentials: d.credentials, Fingerprint: d.fingerprint, Addr: netip.AddrPortFrom(ip, uint16(port))}, nil
		}
	}
	return Answer{}, fmt.Errorf("the answer's candidate %q has no IP address and port", candidate)
}
