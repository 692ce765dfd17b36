package rtc

import (
	"encoding/hex"
	"image"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/pion/rtp"
)

const simulcastExtensions = "a=extmap:4 " + midURI + "\r\na=extmap:10/sendonly " + ridURI + "\r\na=extmap:11 " + repairedRIDURI + "\r\n"

// offerLayers returns our speaker's offer with some lines added to the camera's section.
func offerLayers(t *testing.T, lines string) *Offer {
	text := strings.Replace(SpeakerOffer(NewCredentials(), testIdentity(t)), "a=rtpmap:96 ", lines+"\r\na=rtpmap:96 ", 1)
	offer, err := ParseOffer(text, PCMU)
	if err != nil {
		t.Fatal(err)
	}
	return offer
}

func TestTheAnswerAcceptsUpToFourLayers(t *testing.T) {
	const extensions = "a=extmap:4 a=extmap:10 a=extmap:11 "
	for lines, want := range map[string]string{
		simulcastExtensions + "a=simulcast:send l;m;h":                 extensions + "a=rid:l a=rid:m a=rid:h a=simulcast:recv l;m;h",
		simulcastExtensions + "a=simulcast:recv x send ~0,9;0;1;2;3;4": extensions + "a=rid:0 a=rid:1 a=rid:2 a=rid:3 a=simulcast:recv ~0;1;2;3",
		simulcastExtensions + "a=simulcast:recv l;h":                   "",
		"a=simulcast:send l;h":                                         "", // Without the rid extension the layers cannot be told apart.
	} {
		answer := offerLayers(t, lines).Answer(NewCredentials(), testIdentity(t), netip.AddrPort{}, netip.AddrPort{})
		got := regexp.MustCompile(`a=extmap:(4|10|11)\b|a=rid:\w+|a=simulcast:[^\r]*`).FindAllString(answer, -1)
		if strings.Join(got, " ") != want {
			t.Errorf("the answer to %q has %q", lines, got)
		}
	}
}

func TestALayerKeepsTheFirstSSRCsThatNameIt(t *testing.T) {
	layers := offerLayers(t, simulcastExtensions+"a=simulcast:send l;h").Simulcast
	const rid, repaired, none = 10, 11, -1
	for _, c := range []struct {
		ssrc      uint32
		extension uint8
		value     string
		want      int
	}{
		{1, 0, "", none}, {1, rid, "x", none}, {1, rid, "h", 1}, {1, 0, "", 1}, {1, rid, "l", 1}, {2, rid, "h", none},
		{3, repaired, "l", 0}, {3, 0, "", 0}, {4, rid, "l", 0}, {5, repaired, "l", none}, {0, 0, "", none},
	} {
		sent := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: c.ssrc}, Payload: []byte{1}}
		if c.extension != 0 {
			_ = sent.SetExtension(c.extension, []byte(c.value))
		}
		raw, _ := sent.Marshal()
		p, _ := parse(raw, 0)
		if got, ok := layers.LayerOf(p); ok != (c.want != none) || ok && got != c.want {
			t.Errorf("%+v is of layer %d, %v", c, got, ok)
		}
	}
}

func TestFrameSize(t *testing.T) {
	const sps = "6742c01fda014016e840000003004000000c83c60ca8" // of x264, at 1280 by 720
	for _, c := range []struct {
		codec   Codec
		payload string
		want    image.Point
	}{
		{H264, sps, image.Pt(1280, 720)},
		{H264, "78" + "000209f0" + "0016" + sps, image.Pt(1280, 720)},
		{H264, sps[:8], image.Point{}},
		{VP8, "10" + "5042009d012a" + "4001b440", image.Pt(320, 180)},
		{VP8, "908012" + "5042009d012a" + "80026801", image.Pt(640, 360)},
		{VP8, "10" + "5142009d012a" + "4001b400", image.Point{}},
		{VP8, "10" + "5042009d012a" + "40", image.Point{}},
	} {
		payload, _ := hex.DecodeString(c.payload)
		if got := FrameSize(c.codec, payload); got != c.want {
			t.Errorf("%s is %v, want %v", c.payload, got, c.want)
		}
	}
}
